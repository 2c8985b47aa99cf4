package reconcile

import (
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// siteBacklog is the bytes of repair that each site has yet to receive and to send. Pins, or free space
// at few sites, can give one site many times the average.
type siteBacklog struct {
	inbound, outbound siteBytes
	groups            map[string]targetGroup
}

// maxTargetGroups bounds the memory of a scan. The projection omits any further groups.
const maxTargetGroups = 1 << 14

// targetGroup is the repairs that can go to the same sites. Its ByteCount includes every missing replica.
type targetGroup struct {
	Delay
	sites     []exnode.Site
	windowEnd time.Time // the earliest that is known
}

func newSiteBacklog() siteBacklog {
	return siteBacklog{inbound: siteBytes{}, outbound: siteBytes{}, groups: map[string]targetGroup{}}
}

// addRepair divides the copies of work among the sources, and among the target sites that have space.
func (b siteBacklog) addRepair(current *snapshot, work plan, extent *extentState) {
	byteCount := extent.Length * int64(work.missingCount)
	for _, index := range work.sources {
		b.outbound[extent.resolved[index].Depot.Site] += byteCount / int64(len(work.sources))
	}
	targets := slices.DeleteFunc(slices.Clone(work.targetSites), func(site exnode.Site) bool {
		return slices.Contains(extent.content.Policy.ExcludedSites, site) || !current.space.hasSpace([]exnode.Site{site}, extent.Length)
	})
	for _, site := range targets {
		b.inbound[site] += byteCount / int64(len(targets))
	}
	targets = exnode.SubtractSites(targets, current.unansweredSites)
	key := newShortageKey(targets, true, 0).sites
	if group, exists := b.groups[key]; len(targets) > 0 && (exists || len(b.groups) < maxTargetGroups) {
		windowEnd := getEarlierTime(group.windowEnd, current.getUrgency(extent, work.priority).windowEnd)
		b.groups[key] = targetGroup{Delay{group.ExtentCount + 1, group.ByteCount + byteCount}, targets, windowEnd}
	}
}

func (t *shortageTable) listTargetGroups() (groups []targetGroup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, result := range t.results {
		groups = slices.AppendSeq(groups, maps.Values(result.backlog.groups))
	}
	return groups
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
