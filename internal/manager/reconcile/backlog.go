package reconcile

import (
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// siteBacklog is the bytes of repair that each site has yet to receive and to send. Pins, or free space
// at few sites, can give one site many times the average.
type siteBacklog struct{ inbound, outbound siteBytes }

func newSiteBacklog() siteBacklog { return siteBacklog{inbound: siteBytes{}, outbound: siteBytes{}} }

// addRepair divides the copies of work among the sources, and among the target sites that have space.
func (b siteBacklog) addRepair(space *spaceMap, work plan, extent *extentState) {
	byteCount := extent.Length * int64(work.missingCount)
	for _, index := range work.sources {
		b.outbound[extent.resolved[index].Depot.Site] += byteCount / int64(len(work.sources))
	}
	targets := slices.DeleteFunc(slices.Clone(work.targetSites), func(site exnode.Site) bool {
		return slices.Contains(extent.content.Policy.ExcludedSites, site) || !space.hasSpace([]exnode.Site{site}, extent.Length)
	})
	for _, site := range targets {
		b.inbound[site] += byteCount / int64(len(targets))
	}
}

// sumBacklogs adds up the last result of each scanner.
func (t *shortageTable) sumBacklogs() siteBacklog {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	total := newSiteBacklog()
	for _, result := range t.results {
		for site, byteCount := range result.backlog.inbound {
			total.inbound[site] += byteCount
		}
		for site, byteCount := range result.backlog.outbound {
			total.outbound[site] += byteCount
		}
	}
	return total
}
