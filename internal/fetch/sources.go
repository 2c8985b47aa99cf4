package fetch

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
)

const (
	// costJitter spreads readers of one file over sources that seem equally good.
	costJitter = 0.1
	// recentSectionCount exceeds the streams of any link.
	recentSectionCount = 1 << 13
	// maxUnlistedTimeout is short, because the reader waits for an unlisted range before it asks for the listed one, which has more sources.
	maxUnlistedTimeout = 5 * time.Second
)

// source is a depot that can be asked for an extent, and the key to ask with.
type source struct {
	exnode.Replica
	kind sourceKind
}

// sourceKind says how a source is read. Only the failure of a replica is reported or waited for,
// so a cache can cost time but cannot cause an error.
type sourceKind int

const (
	kindReplica   sourceKind = iota
	kindSiteCache            // at the reader's site; it loads what it lacks from the replicas
	kindPeer                 // the cache of another site; it serves only what it has or is loading
)

func (s source) sharesRequestWith(other source) bool {
	return s.Depot == other.Depot && s.kind == other.kind
}

func compareReadKeys(a, b exnode.Replica) int { return bytes.Compare(a.ReadKey[:], b.ReadKey[:]) }

// newCacheSource uses the least read key of an extent, which must have a replica.
func newCacheSource(kind sourceKind, cache exnode.Depot, extent exnode.Extent) source {
	return source{exnode.Replica{Depot: cache, ReadKey: slices.MinFunc(extent.Replicas, compareReadKeys).ReadKey}, kind}
}

// listEligibleReplicas omits the avoided sites of an unlisted extent, if it has others. Those still pull it from
// there, so a reader that left them for being late would make them later.
func (t *task) listEligibleReplicas(readerSite exnode.Site) []exnode.Replica {
	isAvoided := func(replica exnode.Replica) bool {
		return replica.Depot.Site != readerSite && slices.Contains(t.AvoidedSites, replica.Depot.Site)
	}
	if t.IsUnlisted {
		if others := slices.DeleteFunc(slices.Clone(t.Extent.Replicas), isAvoided); len(others) > 0 {
			return others
		}
	}
	return t.Extent.Replicas
}

// listUntriedReplicas omits those that are being read, have failed, or have timed out during the operation.
func (j *job) listUntriedReplicas(t *task, now time.Time) (sources []source) {
	for _, replica := range t.listEligibleReplicas(j.config.Site) {
		if candidate := (source{replica, kindReplica}); t.findRequest(candidate) == nil && !j.hasTimedOutSince(replica.Depot, cmp.Or(t.DueAt, j.operation.startedAt), now) {
			sources = append(sources, candidate)
		}
	}
	return sources
}

func (j *job) listUntriedSources(t *task, now time.Time) []source {
	sources := j.listUntriedReplicas(t, now)
	if len(t.Extent.Replicas) == 0 {
		return nil
	}
	isUsable := func(kind sourceKind, cache exnode.Depot) bool {
		return j.health.GetCondition(cache) == link.Healthy && t.findRequest(newCacheSource(kind, cache, t.Extent)) == nil
	}
	for _, peer := range t.announcement.getPeers() {
		if isUsable(kindPeer, peer) {
			sources = append(sources, newCacheSource(kindPeer, peer, t.Extent))
		}
	}
	if !t.skipsSiteCache {
		cache, exists := j.config.Cache.chooseDepot(&t.Range, func(cache exnode.Depot) bool { return isUsable(kindSiteCache, cache) })
		if exists && j.config.Cache.isWorthAsking(cache.ID, t) {
			sources = append(sources, newCacheSource(kindSiteCache, cache, t.Extent))
		}
	}
	return sources
}

// rank orders the sources of an extent. Cost decides only within one rank.
type rank int

const (
	rankLocal       rank = iota // uses no wide-area link
	rankCache                   // spares the site's link, or those of the replicas, which every other site needs too
	rankRemote                  // at another site
	rankSlow                    // on a depot that was late, or on a local one that is slower than the link
	rankAvoided                 // at one of Range.AvoidedSites
	rankUnreachable             // by the catalog or a recent request
	rankBad                     // the catalog lists it as absent or corrupt
)

func (f *Fetcher) rankSource(candidate source, t *task) rank {
	// A cache was healthy when it was chosen. If it has failed since, the next cache should replace it, not a replica.
	condition := link.Healthy
	if candidate.kind == kindReplica {
		condition = f.health.GetCondition(candidate.Depot)
	}
	mayWaitForPeers := candidate.kind == kindSiteCache && len(t.AvoidedSites) > 0 // only followers avoid sites
	switch site := candidate.Depot.Site; {
	case candidate.State == exnode.StateAbsent || candidate.State == exnode.StateCorrupt:
		return rankBad
	case candidate.State == exnode.StateUnreachable || condition == link.Unreachable:
		return rankUnreachable
	case site != f.config.Site && slices.Contains(t.AvoidedSites, site):
		return rankAvoided
	case condition == link.Avoided || site == f.config.Site && t.isBulk() && f.flow.IsLocalDepotSlow(candidate.Depot, mayWaitForPeers):
		return rankSlow
	case candidate.kind != kindReplica:
		return rankCache
	case site == f.config.Site:
		return rankLocal
	default:
		return rankRemote
	}
}

// listBestRanked returns the sources that share the best rank.
func (f *Fetcher) listBestRanked(sources []source, t *task) (best []source) {
	bestRank := rankBad
	for _, candidate := range sources {
		switch rank := f.rankSource(candidate, t); {
		case rank < bestRank:
			best, bestRank = append(best[:0], candidate), rank
		case rank == bestRank:
			best = append(best, candidate)
		}
	}
	return best
}

// sectionKey identifies SectionBytes of an extent.
type sectionKey struct {
	digest exnode.Digest
	index  int64
}

func (t *task) getSection() sectionKey {
	start, _ := t.getRemainingRange()
	return sectionKey{t.Extent.Digest, start / SectionBytes}
}

// listBestSources keeps a bulk read with the source of its section while disks are the limit, since another would read the section again.
func (f *Fetcher) listBestSources(t *task, sources []source) []source {
	if id, exists := f.sectionDepots.Peek(t.getSection()); exists && t.isBulk() && f.flow.HasDiskWaits() {
		index := slices.IndexFunc(sources, func(candidate source) bool { return candidate.Depot.ID == id })
		if index >= 0 && f.health.GetCondition(sources[index].Depot) == link.Healthy &&
			f.rankSource(sources[index], t) <= rankSlow {
			return sources[index : index+1]
		}
	}
	return f.listBestRanked(sources, t)
}

// chooseCheapest returns the source that is expected to deliver byteCount bytes of a task first.
func (f *Fetcher) chooseCheapest(t *task, sources []source, byteCount int64) (cheapest source) {
	var leastCost float64
	sectionDepot, hasSectionDepot := f.sectionDepots.Peek(t.getSection())
	for index, candidate := range sources {
		cost := f.flow.EstimateCost(candidate.Depot, byteCount, hasSectionDepot && candidate.Depot.ID == sectionDepot)
		if cost *= 1 + costJitter*rand.Float64(); index == 0 || cost < leastCost {
			cheapest, leastCost = candidate, cost
		}
	}
	return cheapest
}
