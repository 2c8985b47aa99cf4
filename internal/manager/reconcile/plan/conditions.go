package plan

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
)

// Condition says how the replicas on a depot are treated.
type Condition uint8

// The conditions.
const (
	ConditionUsable   Condition = iota
	ConditionAwaited            // offline, but briefly enough that it is expected back
	ConditionFailed             // offline: its replicas are replaced
	ConditionDraining           // its replicas are replaced, and are sources while it is online
)

// GraceDivisor limits the wait for an offline depot to this part of the repair window.
const GraceDivisor = 8

// Conditions holds the condition of every depot that lists replicas and is not usable.
type Conditions map[catalog.DepotNumber]Condition

// ReadConditions classifies the depots of view.
func ReadConditions(view *catalog.View, resolver *renewal.Resolver) Conditions {
	conditions := Conditions{}
	for _, depot := range view.Depots().List() {
		switch entry := resolver.Directory.Get(depot.ID); {
		case view.GetDepotUsage(depot.Number).Replicas == 0:
		case depot.Draining:
			conditions[depot.Number] = ConditionDraining
		case entry.IsOffline():
			conditions[depot.Number] = ClassifyOfflineDepot(entry, depot.ID, view, resolver)
		}
	}
	return conditions
}

// ClassifyOfflineDepot returns ConditionAwaited or ConditionFailed.
func ClassifyOfflineDepot(entry directory.Entry, id exnode.DepotID, view *catalog.View, resolver *renewal.Resolver) Condition {
	leaseAtOutage := resolver.Leases.GetCoverage(id).EarliestDeadline.Sub(entry.OfflineSince)
	startedAt := findOutageStart(entry, resolver.Directory.GetHeartbeatInterval())
	return classifyOutage(entry.EarlierDowntime+time.Since(startedAt), leaseAtOutage, view.Settings())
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
func classifyOutage(duration, leaseAtOutage time.Duration, settings catalog.Settings) Condition {
	if leaseAtOutage <= 0 {
		leaseAtOutage = settings.MinLease
	}
	if duration < min(settings.RepairWindow/GraceDivisor, leaseAtOutage/2) {
		return ConditionAwaited
	}
	return ConditionFailed
}
