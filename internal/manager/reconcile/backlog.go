package reconcile

import (
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
)

// siteBacklog is the bytes of repair that each site has yet to receive and to send. Pins, or free space
// at few sites, can give one site many times the average.
type siteBacklog struct {
	inbound, outbound reclaim.SiteBytes
	groups            map[string]targetGroup
	overloadedSites   []exnode.Site // see [linkBudget]
}

// maxTargetGroups bounds the memory of a scan. The projection omits any further groups.
const maxTargetGroups = 1 << 14

// targetGroup is the repairs that can go to the same sites. Its ByteCount includes every missing replica.
type targetGroup struct {
	plan.Delay
	sites     []exnode.Site
	windowEnd time.Time // the earliest that is known
}

func newSiteBacklog() siteBacklog {
	return siteBacklog{inbound: reclaim.SiteBytes{}, outbound: reclaim.SiteBytes{}, groups: map[string]targetGroup{}}
}

// addRepair divides the copies of work among the sources, and among the target sites that have space.
func (b siteBacklog) addRepair(current *plan.Snapshot, work plan.Work, extent *plan.Extent) {
	byteCount := extent.Length * int64(work.MissingCount)
	for _, index := range work.Sources {
		b.outbound[extent.Resolved[index].Depot.Site] += byteCount / int64(len(work.Sources))
	}
	targets := slices.DeleteFunc(slices.Clone(work.TargetSites), func(site exnode.Site) bool {
		return slices.Contains(extent.File.Policy.ExcludedSites, site) || !current.Space.HasSpace([]exnode.Site{site}, extent.Length)
	})
	for _, site := range targets {
		b.inbound[site] += byteCount / int64(len(targets))
	}
	targets = exnode.SubtractSites(targets, current.UnansweredSites)
	key := plan.FormatSiteKey(targets)
	if group, exists := b.groups[key]; len(targets) > 0 && (exists || len(b.groups) < maxTargetGroups) {
		group.windowEnd = getEarlierTime(group.windowEnd, getUrgency(current, extent, work.Priority).windowEnd)
		group.sites, group.ExtentCount, group.ByteCount = targets, group.ExtentCount+1, group.ByteCount+byteCount
		b.groups[key] = group
	}
}

func (d *dispatcher) listTargetGroups() (groups []targetGroup) {
	for index := range d.backlogs {
		groups = slices.AppendSeq(groups, maps.Values(d.backlogs[index].Load().groups))
	}
	return groups
}

// sumBacklogs adds up the last result of each scanner.
func (d *dispatcher) sumBacklogs() siteBacklog {
	total := newSiteBacklog()
	for index := range d.backlogs {
		for site, byteCount := range d.backlogs[index].Load().inbound {
			total.inbound[site] += byteCount
		}
		for site, byteCount := range d.backlogs[index].Load().outbound {
			total.outbound[site] += byteCount
		}
	}
	return total
}
