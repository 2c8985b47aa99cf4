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

// ObserveLoggedLease follows ObserveAddition if the command shows that the new replicas' leases last until deadline.
func (t *Table) ObserveLoggedLease(depot exnode.DepotID, revision exnode.Version, deadline Instant) {
	origin, found := t.clockOrigins.Peek(deadline.ClockID)
	if !found {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	leases := t.findDepot(depot)
	if index, found := leases.searchAdditions(revision); found {
		leases.additions[index].loggedDeadline = origin.Add(deadline.Elapsed)
	}
}
