package lease

import "time"

// Only the manager that proposes a command has heard the leases of its replicas. So the command
// states each deadline on that manager's clock. Every poll bounds the offset of that clock from the poller's.

// maxClockCount bounds the clocks of other processes that a table remembers.
const maxClockCount = 64

// Instant is a reading of the monotonic clock of one table.
type Instant struct {
	ClockID uint64
	Elapsed time.Duration
}

// ToInstant converts a local time.
func (t *Table) ToInstant(local time.Time) Instant {
	return Instant{ClockID: t.clockID, Elapsed: local.Sub(t.createdAt)}
}

// ObserveClock records that another table's clock showed instant at or after the local time notBefore.
func (t *Table) ObserveClock(instant Instant, notBefore time.Time) {
	t.clockOrigins.Add(instant.ClockID, notBefore.Add(-instant.Elapsed))
}

// ToLocalTime returns the earliest local time that instant can be, or the zero time if its clock is unknown.
func (t *Table) ToLocalTime(instant Instant) time.Time {
	if instant.ClockID == t.clockID {
		return t.createdAt.Add(instant.Elapsed)
	}
	if origin, found := t.clockOrigins.Peek(instant.ClockID); found {
		return origin.Add(instant.Elapsed)
	}
	return time.Time{}
}
