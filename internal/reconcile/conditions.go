package reconcile

import (
	"time"

	"github.com/suvela/depotfs/internal/catalog"
	"github.com/suvela/depotfs/internal/renewal"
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
			leaseAtOutage := resolver.Leases.GetCoverage(depot.ID).EarliestDeadline.Sub(entry.OfflineSince)
			conditions[depot.Number] = classifyOutage(time.Since(entry.OfflineSince), leaseAtOutage, view.Settings())
		}
	}
	return conditions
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
