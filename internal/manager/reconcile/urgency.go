package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// urgency says how a copy may compete with users.
type urgency struct {
	priority plan.Priority
	// A repair is paced to end by deadline, and must end by windowEnd. They are zero if the age of the damage is unknown.
	deadline, windowEnd time.Time
	// isHedge means that the extent has other copies, and isOverdue that none of them will end in time.
	isHedge, isOverdue bool
}

func (u urgency) isBackground() bool { return u.priority != plan.PriorityLastReplica }

// minRetryTime covers a change of leader and a few stalled copies, which take as long with any repair window.
const minRetryTime = 30 * time.Second

// getRepairReserve returns the part of the repair window that follows a repair's deadline.
func getRepairReserve(window time.Duration) time.Duration { return max(window/4, minRetryTime) }

// getUrgency allows 3/4 of the repair window from the start of the extent's oldest outage, and leaves at least minRetryTime.
// While space is short it allows 1/4, because room may have to be made several times in turn. Damage of any other
// kind has an unknown age, so it is not paced, and its window counts from the start of its copies.
func getUrgency(current *plan.Snapshot, extent *plan.Extent, level plan.Priority) urgency {
	var outageStarts []time.Time
	for _, replica := range extent.Resolved {
		// An outage starts at the last proof that the depot worked. This manager may have detected it much later.
		// A depot that only cannot connect outward is still renewed, so its proofs may also follow the detection.
		if entry := current.Resolver.Directory.Get(replica.Depot.ID); entry.IsOffline() {
			proofs := []time.Time{entry.LastHealthyAt, current.Resolver.Leases.GetCoverage(replica.Depot.ID).SweptAt}
			outageStarts = append(outageStarts, slices.MaxFunc(proofs, time.Time.Compare), entry.OfflineSince)
		}
	}
	if len(outageStarts) == 0 || !level.IsRepair() {
		return urgency{priority: level}
	}
	window := current.View.Settings().RepairWindow
	allowance := window - getRepairReserve(window)
	if len(current.Space.ReservedSites) > 0 {
		allowance = min(allowance, window/4)
	}
	// A manager that has never heard the depot does not pace, and counts the window from when it noticed.
	work := urgency{priority: level, deadline: slices.MinFunc(outageStarts, time.Time.Compare).Add(allowance)}
	for _, start := range slices.DeleteFunc(outageStarts, time.Time.IsZero) {
		work.windowEnd = getEarlierTime(work.windowEnd, start.Add(window))
	}
	return work
}

// getEarlierTime ignores a time that is zero.
func getEarlierTime(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}
