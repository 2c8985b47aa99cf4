package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/placement"
)

// restartTimeout is how long a purge for anything but a repair waits for a depot that has gone offline with free space.
const restartTimeout = 10 * time.Second

// unknownFreeBytes stands for the free space of a depot that has been down since this manager started. In doubt, the trash stays.
const unknownFreeBytes = 1 << 45

// listAwaitedSpace returns the last heartbeat of each depot that had room for new replicas, and is expected back.
func (s *snapshot) listAwaitedSpace() (entries []directory.Entry) {
	for _, depot := range s.view.Depots().List() {
		entry := s.resolver.Directory.Get(depot.ID)
		if entry.StartedAt.IsZero() && entry.CapacityBytes == 0 {
			entry.Site, entry.FreeBytes = depot.Site, unknownFreeBytes
		}
		hasRoom := !depot.Draining && entry.FreeBytes > placement.GetExtentLimit(entry.CapacityBytes)
		if entry.IsOffline() && hasRoom && classifyOfflineDepot(entry, depot.ID, s.view, s.resolver) == conditionAwaited {
			entries = append(entries, entry)
		}
	}
	return entries
}

func isRestarting(entry directory.Entry) bool { return time.Since(entry.OfflineSince) < restartTimeout }

// addAwaitedSpace returns sites, which it may modify, with the free space of the depots that are expected back.
// If uploads are blocked, it counts only those that may be restarting.
func (s *snapshot) addAwaitedSpace(sites []admission.SiteSpace, isBlocked bool) []admission.SiteSpace {
	for _, entry := range s.listAwaitedSpace() {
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
