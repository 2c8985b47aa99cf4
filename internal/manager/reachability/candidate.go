package reachability

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/internal/manager/consensus"
)

// reach is the part of a set of depots, and of the managers' sites, that one manager connects with in both directions.
type reach struct{ siteCount, managerSiteCount, depotCount int }

func (r reach) compareSites(other reach) int {
	return cmp.Or(cmp.Compare(r.siteCount, other.siteCount), cmp.Compare(r.managerSiteCount, other.managerSiteCount))
}

// clearlyExceeds reports whether r has another site, or as many sites and over a tenth more
// depots. It is a strict partial order, so transfers end on a network that does not change.
func (r reach) clearlyExceeds(other reach) bool {
	return cmp.Or(r.compareSites(other), cmp.Compare(10*r.depotCount, 11*other.depotCount)) > 0
}

// candidate is a voter that could take over leadership, with its last measured reach.
type candidate struct {
	consensus.Member
	reach
}

func listCandidates(status consensus.Status) []candidate {
	var candidates []candidate
	for _, member := range status.Members {
		if member.Voter && member.CaughtUp && member.Name != status.Leader {
			candidates = append(candidates, candidate{Member: member.Member})
		}
	}
	return candidates
}

// rankCandidates keeps, in place, the candidates that clearly exceed the leader's reach, best first.
func rankCandidates(candidates []candidate, leader reach) []candidate {
	candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return !other.clearlyExceeds(leader) })
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(b.compareSites(a.reach), cmp.Compare(b.depotCount, a.depotCount))
	})
	return candidates
}
