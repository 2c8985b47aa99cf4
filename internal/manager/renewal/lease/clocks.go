package lease

import (
	"time"

	"github.com/suvela/depotfs/exnode"
)

// Only the manager that proposes a save has heard its leases, and it may stop before the others poll it. So the command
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

// ObserveLoggedLease follows ObserveAddition if the command shows that the new replicas' leases last until deadline.
func (t *Table) ObserveLoggedLease(depot exnode.DepotID, revision exnode.Version, deadline Instant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	leases := t.findDepot(depot)
	if index, found := leases.searchAdditions(revision); found {
		leases.additions[index].loggedDeadline = t.ToLocalTime(deadline)
	}
}
