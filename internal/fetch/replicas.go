package fetch

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
)

// costJitter spreads readers of one file over replicas that seem equally good.
const costJitter = 0.25

// rank orders the replicas of an extent. Cost decides only within one rank.
type rank int

const (
	rankLocal       rank = iota // uses no wide-area link
	rankRemote                  // at another site
	rankSlow                    // at a site whose link has its share of streams or is busy, or on a depot that was late
	rankAvoided                 // at one of Range.AvoidedSites
	rankUnreachable             // by the catalog or a recent request
	rankBad                     // the catalog lists it as absent or corrupt
)

func (f *Fetcher) rankReplica(replica exnode.Replica, avoidedSites, slowSites []exnode.Site) rank {
	switch condition := f.health.GetCondition(replica.Depot); {
	case replica.State == exnode.StateAbsent || replica.State == exnode.StateCorrupt:
		return rankBad
	case replica.State == exnode.StateUnreachable || condition == link.Unreachable:
		return rankUnreachable
	case replica.Depot.Site != f.config.Site && slices.Contains(avoidedSites, replica.Depot.Site):
		return rankAvoided
	case condition == link.Avoided || slices.Contains(slowSites, replica.Depot.Site):
		return rankSlow
	case replica.Depot.Site == f.config.Site:
		return rankLocal
	default:
		return rankRemote
	}
}

// listBestRanked returns the replicas that share the best rank.
func (f *Fetcher) listBestRanked(replicas []exnode.Replica, avoidedSites, slowSites []exnode.Site) (best []exnode.Replica) {
	bestRank := rankBad
	slowSites = append(f.listSparedSites(replicas), slowSites...)
	for _, replica := range replicas {
		switch rank := f.rankReplica(replica, avoidedSites, slowSites); {
		case rank < bestRank:
			best, bestRank = append(best[:0], replica), rank
		case rank == bestRank:
			best = append(best, replica)
		}
	}
	return best
}

// listSparedSites returns the other sites of replicas that are busy writing. If those are the majority it
// returns none, since all readers would then turn to one site, however slow it is.
func (f *Fetcher) listSparedSites(replicas []exnode.Replica) (sites []exnode.Site) {
	busySites := f.config.Network.BusySites.Get()
	for _, replica := range replicas {
		if site := replica.Depot.Site; site != f.config.Site && slices.Contains(busySites, site) {
			sites = append(sites, site)
		}
	}
	if 2*len(sites) > len(replicas) {
		return nil
	}
	return sites
}

// chooseCheapest returns the replica that is expected to deliver byteCount bytes first.
func (f *Fetcher) chooseCheapest(replicas []exnode.Replica, byteCount int64) (cheapest exnode.Replica) {
	var leastCost float64
	for index, replica := range replicas {
		if cost := f.flow.EstimateCost(replica.Depot.Site, byteCount) * (1 + costJitter*rand.Float64()); index == 0 || cost < leastCost {
			cheapest, leastCost = replica, cost
		}
	}
	return cheapest
}

// timeoutTable has the time at which a job last gave up on each depot that has not answered since.
type timeoutTable struct{ times sync.Map }

func (t *timeoutTable) getLastTimeout(id exnode.DepotID) time.Time {
	value, _ := t.times.Load(id)
	timedOutAt, _ := value.(time.Time)
	return timedOutAt
}
