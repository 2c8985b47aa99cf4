package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
)

// condition says how the replicas on a depot are treated.
type condition uint8

const (
	conditionUsable   condition = iota
	conditionAwaited            // offline, but briefly enough that it is expected back
	conditionFailed             // offline: its replicas are replaced
	conditionDraining           // its replicas are replaced, and are sources while it is online
)

// graceDivisor limits the wait for an offline depot to this part of the repair window.
const graceDivisor = 8

// minRetryTime covers a change of leader and a few stalled copies, which take as long with any repair window.
const minRetryTime = 30 * time.Second

// depotConditions holds the condition of every depot that lists replicas and is not usable.
type depotConditions map[catalog.DepotNumber]condition

func readConditions(view *catalog.View, resolver *renewal.Resolver) depotConditions {
	conditions := depotConditions{}
	for _, depot := range view.Depots().List() {
		switch entry := resolver.Directory.Get(depot.ID); {
		case view.GetDepotUsage(depot.Number).Replicas == 0:
		case depot.Draining:
			conditions[depot.Number] = conditionDraining
		case entry.IsOffline():
			conditions[depot.Number] = classifyOfflineDepot(entry, depot.ID, view, resolver)
		}
	}
	return conditions
}

func classifyOfflineDepot(entry directory.Entry, id exnode.DepotID, view *catalog.View, resolver *renewal.Resolver) condition {
	leaseAtOutage := resolver.Leases.GetCoverage(id).EarliestDeadline.Sub(entry.OfflineSince)
	return classifyOutage(entry.EarlierDowntime+time.Since(findOutageStart(entry, resolver.Directory.GetHeartbeatInterval())), leaseAtOutage, view.Settings())
}

// findOutageStart returns when an offline depot's next heartbeat was due, or when it was marked
// offline if that is sooner. So the time that it took to detect a silent depot is part of the wait for it.
func findOutageStart(entry directory.Entry, heartbeatInterval time.Duration) time.Time {
	dueAt := slices.MaxFunc([]time.Time{entry.LastHealthyAt.Add(heartbeatInterval), entry.LastGrantAt}, time.Time.Compare)
	if !entry.LastHealthyAt.IsZero() && dueAt.Before(entry.OfflineSince) {
		return dueAt
	}
	return entry.OfflineSince
}

// classifyOutage waits for a depot for half of the lease that it had when it
// went offline, so that repair starts before the lease ends. An unknown lease counts as T.
func classifyOutage(duration, leaseAtOutage time.Duration, settings catalog.Settings) condition {
	if leaseAtOutage <= 0 {
		leaseAtOutage = settings.MinLease
	}
	if duration < min(settings.RepairWindow/graceDivisor, leaseAtOutage/2) {
		return conditionAwaited
	}
	return conditionFailed
}

// getRepairReserve returns the part of the repair window that follows a repair's deadline.
func getRepairReserve(window time.Duration) time.Duration { return max(window/4, minRetryTime) }

// getUrgency allows 3/4 of the repair window from the start of the extent's oldest outage, and leaves at least minRetryTime.
// While space is short it allows 1/4, because room may have to be made several times in turn. Damage of any other
// kind has an unknown age, so it is not paced, and its window counts from the start of its copies.
func (s *snapshot) getUrgency(extent *extentState, level priority) urgency {
	var outageStarts []time.Time
	for _, replica := range extent.resolved {
		// An outage starts at the last proof that the depot worked. This manager may have detected it much later.
		// A depot that only cannot connect outward is still renewed, so its proofs may also follow the detection.
		if entry := s.resolver.Directory.Get(replica.Depot.ID); entry.IsOffline() {
			proofs := []time.Time{entry.LastHealthyAt, s.resolver.Leases.GetCoverage(replica.Depot.ID).SweptAt}
			outageStarts = append(outageStarts, slices.MaxFunc(proofs, time.Time.Compare), entry.OfflineSince)
		}
	}
	if len(outageStarts) == 0 || !level.isRepair() {
		return urgency{priority: level}
	}
	window := s.view.Settings().RepairWindow
	allowance := window - getRepairReserve(window)
	if len(s.space.reservedSites) > 0 {
		allowance = min(allowance, window/4)
	}
	// A manager that has never heard the depot does not pace, and counts the window from when it noticed.
	work := urgency{priority: level, deadline: slices.MinFunc(outageStarts, time.Time.Compare).Add(allowance)}
	for _, start := range slices.DeleteFunc(outageStarts, time.Time.IsZero) {
		work.windowEnd = getEarlierTime(work.windowEnd, start.Add(window))
	}
	return work
}
