package reclaim

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/placement"
)

// restartTimeout is how long a purge for a blocked upload waits for a depot that has gone offline with free space.
const restartTimeout = 10 * time.Second

// unknownFreeBytes stands for the free space of a depot that has been down since this manager started. In doubt, the trash stays.
const unknownFreeBytes = 1 << 45

// listAwaitedSpace returns the last heartbeat of each depot that had room for new replicas, and is expected back.
func listAwaitedSpace(current *plan.Snapshot) (entries []directory.Entry) {
	for _, depot := range current.View.Depots().List() {
		entry := current.Resolver.Directory.Get(depot.ID)
		if entry.StartedAt.IsZero() && entry.CapacityBytes == 0 {
			entry.Site, entry.FreeBytes = depot.Site, unknownFreeBytes
		}
		hasRoom := !depot.Draining && entry.FreeBytes > placement.GetExtentLimit(entry.CapacityBytes)
		if entry.IsOffline() && hasRoom && plan.ClassifyOfflineDepot(entry, depot.ID, current.View, current.Resolver) == plan.ConditionAwaited {
			entries = append(entries, entry)
		}
	}
	return entries
}

func isRestarting(entry directory.Entry) bool { return time.Since(entry.OfflineSince) < restartTimeout }

// addAwaitedSpace returns sites, which it may modify, with the free space of the depots that are expected back.
// If uploads are blocked, it counts only those that may be restarting.
func addAwaitedSpace(current *plan.Snapshot, sites []admission.SiteSpace, isBlocked bool) []admission.SiteSpace {
	for _, entry := range listAwaitedSpace(current) {
		if isBlocked && !isRestarting(entry) {
			continue
		}
		index := slices.IndexFunc(sites, func(site admission.SiteSpace) bool { return site.Site == entry.Site })
		if index < 0 {
			index, sites = len(sites), append(sites, admission.SiteSpace{Site: entry.Site})
		}
		sites[index].FreeBytes += entry.FreeBytes
		sites[index].SlackBytes += placement.GetExtentLimit(entry.CapacityBytes)
	}
	return sites
}
