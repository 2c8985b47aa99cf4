package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func formatSite(index int) exnode.Site { return exnode.Site(fmt.Sprintf("site-%d", index)) }

// buildCandidates returns empty depots of the given capacity, depotCounts[i] of them at site i.
func buildCandidates(capacity int64, depotCounts ...int) []Candidate {
	var candidates []Candidate
	for siteIndex, depotCount := range depotCounts {
		for range depotCount {
			candidates = append(candidates, Candidate{
				Depot:         exnode.Depot{ID: exnode.NewDepotID(), Site: formatSite(siteIndex)},
				CapacityBytes: capacity, FreeBytes: capacity, MaxLease: time.Hour,
			})
		}
	}
	return candidates
}

func newSeededPool(candidates []Candidate) *Pool {
	return NewPool(candidates, rand.New(rand.NewPCG(1, 2)))
}

func listSites(chosen []Candidate) []exnode.Site {
	var sites []exnode.Site
	for _, candidate := range chosen {
		sites = append(sites, candidate.Site)
	}
	return sites
}

func TestChooseRespectsHardRules(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		candidates := buildCandidates(100, 1, 2, 40, 3, 1, 5)
		freeBytes, deadDepots := map[exnode.DepotID]int64{}, map[exnode.DepotID]bool{}
		request := Request{
			Count: 1 + random.IntN(6), Length: random.Int64N(100), RemainingBytes: random.Int64N(300),
			ExcludedSites: []exnode.Site{formatSite(random.IntN(7))},
			PinnedSites:   []exnode.Site{formatSite(random.IntN(7))},
			WriterSite:    formatSite(random.IntN(7)),
			IsUsable:      func(id exnode.DepotID) bool { return !deadDepots[id] },
		}
		usableSites := map[exnode.Site]bool{}
		for index := range candidates {
			candidate := &candidates[index]
			candidate.FreeBytes = random.Int64N(101)
			freeBytes[candidate.ID], deadDepots[candidate.ID] = candidate.FreeBytes, random.IntN(5) == 0
			if candidate.FreeBytes >= request.Length && !deadDepots[candidate.ID] && candidate.Site != request.ExcludedSites[0] {
				usableSites[candidate.Site] = true
			}
		}

		chosen, err := NewPool(candidates, random).Choose(request)

		require.Len(t, chosen, min(request.Count, len(usableSites)))
		require.Equal(t, len(chosen) < request.Count, err != nil)
		require.Equal(t, usableSites[request.PinnedSites[0]], slices.Contains(listSites(chosen), request.PinnedSites[0]))
		for _, candidate := range chosen {
			require.True(t, usableSites[candidate.Site], "site %s is unusable or repeated", candidate.Site)
			require.False(t, deadDepots[candidate.ID])
			require.GreaterOrEqual(t, freeBytes[candidate.ID], request.Length)
			delete(usableSites, candidate.Site)
		}
	}
}

func TestWriterSiteComesFirst(t *testing.T) {
	pool := newSeededPool(buildCandidates(100, 1, 1, 1, 1))
	chosen, _ := pool.Choose(Request{Count: 3, Length: 1, WriterSite: "site-2", PinnedSites: []exnode.Site{"site-0"}})
	require.Equal(t, []exnode.Site{"site-2", "site-0"}, listSites(chosen)[:2])
}

func TestTransfersSpreadOverSitesNotDepots(t *testing.T) {
	pool := newSeededPool(buildCandidates(1<<40, 40, 2, 2, 2))
	transfersBySite := map[exnode.Site]int{}
	for range 400 {
		chosen, err := pool.Choose(Request{Count: 1, Length: 1})
		require.NoError(t, err)
		pool.StartTransfer(chosen[0].ID, 1)
		transfersBySite[chosen[0].Site]++
	}
	for _, transferCount := range transfersBySite {
		require.InDelta(t, 100, transferCount, 5)
	}
}

func TestUploadThatExactlyFitsIsPlaced(t *testing.T) {
	pool := newSeededPool(buildCandidates(100, 3, 3, 1, 1, 1))
	for remainingBytes := int64(300); remainingBytes > 0; remainingBytes-- {
		chosen, err := pool.Choose(Request{Count: 3, Length: 1, RemainingBytes: remainingBytes, WriterSite: "site-4"})
		require.NoError(t, err, "%d bytes remain", remainingBytes)
		for _, candidate := range chosen {
			require.True(t, pool.HasSpace(candidate.ID, 1))
			pool.StartTransfer(candidate.ID, 1)
			pool.FinishTransfer(candidate.ID, 0)
		}
	}
	_, err := pool.Choose(Request{Count: 1, Length: 1})
	require.ErrorIs(t, err, ErrTooFewSites)
}

func TestListCandidatesSkipsIneligibleDepots(t *testing.T) {
	depot := &pb.Depot{Number: 7, Id: make([]byte, exnode.KeySize)}
	candidates := ListCandidates([]*pb.DepotInfo{
		{Depot: depot, Online: true, MaxLeaseNanos: 20, FreeBytes: 5},
		{Depot: depot, Online: true, MaxLeaseNanos: 19},
		{Depot: depot, Online: true, MaxLeaseNanos: 20, Draining: true},
		{Depot: depot, MaxLeaseNanos: 20},
	}, 10)
	require.Equal(t, []Candidate{{Number: 7, MaxLease: 20, FreeBytes: 5}}, candidates)
}
