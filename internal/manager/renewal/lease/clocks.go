package lease

import (
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Only the manager that proposes a command has heard the leases of its replicas. So the command
// states each deadline on that manager's clock. Every poll bounds the offset of that clock from the poller's.

// maxClockCount bounds the clocks of other processes that a table remembers.
const maxClockCount = 64

// ReadClock returns what this table's monotonic clock shows at a local time.
func (t *Table) ReadClock(local time.Time) *pb.ClockReading {
	return &pb.ClockReading{ClockId: t.clockID, ElapsedNanos: int64(local.Sub(t.createdAt))}
}

// ObserveClock records that another table's clock showed reading at or after the local time notBefore.
func (t *Table) ObserveClock(reading *pb.ClockReading, notBefore time.Time) {
	t.clockOrigins.Add(reading.GetClockId(), notBefore.Add(-time.Duration(reading.GetElapsedNanos())))
}

// ToLocalTime returns the earliest local time that can follow reading by delay, or the zero time if its clock is unknown.
func (t *Table) ToLocalTime(reading *pb.ClockReading, delay time.Duration) time.Time {
	elapsed := time.Duration(reading.GetElapsedNanos()) + delay
	if reading.GetClockId() == t.clockID {
		return t.createdAt.Add(elapsed)
	}
	if origin, found := t.clockOrigins.Peek(reading.GetClockId()); found {
		return origin.Add(elapsed)
	}
	return time.Time{}
}
