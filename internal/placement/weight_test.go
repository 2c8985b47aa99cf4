package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func newPoolWithRates(rates ...int64) *Pool {
	depotCounts := make([]int, len(rates))
	for index := range depotCounts {
		depotCounts[index] = 1
	}
	candidates := buildCandidates(1<<40, depotCounts...)
	for index := range candidates {
		candidates[index].LinkRate = rates[index]
	}
	return newSeededPool(candidates)
}

func chooseSites(t *testing.T, pool *Pool, request Request) []exnode.Site {
	chosen, err := pool.Choose(request)
	require.NoError(t, err)
	return listSites(chosen)
}

func TestSlowSiteIsDrawnRarely(t *testing.T) {
	pool, counts := newPoolWithRates(1000, 900, 800, 400, 0, 10), map[exnode.Site]int{}
	for range 10_000 {
		counts[chooseSites(t, pool, Request{Count: 1, Length: 1})[0]]++
	}
	for index := range 5 {
		require.InDelta(t, 2000, counts[formatSite(index)], 200, "site %d", index)
	}
	require.InDelta(t, 20, counts[formatSite(5)], 19)
}

func TestSimilarRatesDoNotChangePlacement(t *testing.T) {
	measured, unmeasured := newPoolWithRates(1000, 900, 800, 400, 0, 350), newPoolWithRates(0, 0, 0, 0, 0, 0)
	for range 100 {
		request := Request{Count: 3, Length: 1}
		require.Equal(t, chooseSites(t, unmeasured, request), chooseSites(t, measured, request))
	}
}

func TestSlowSiteIsUsedWhenItIsNeeded(t *testing.T) {
	pool := newPoolWithRates(1000, 1000, 1000, 1)
	require.Contains(t, chooseSites(t, pool, Request{Count: 4, Length: 1}), formatSite(3))
	require.Contains(t, chooseSites(t, pool, Request{Count: 3, Length: 1, PinnedSites: []exnode.Site{formatSite(3)}}), formatSite(3))
	require.Contains(t, chooseSites(t, pool, Request{Count: 3, Length: 1, WriterSite: formatSite(3)}), formatSite(3))
}
