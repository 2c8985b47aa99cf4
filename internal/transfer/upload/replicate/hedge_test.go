package replicate

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

func TestHedgeAtTheEndLeavesOneReplicaSet(t *testing.T) {
	const extentSize = 2 * maxFanOutBytes
	slow, failsLate := fault{slowness: 500 * time.Millisecond}, fault{slowness: 300 * time.Millisecond, itemErr: depotclient.ErrIO}
	for name, test := range map[string]struct {
		original, hedge fault
		maxDuration     time.Duration
	}{
		"hedge wins":     {slow, fault{}, time.Second},
		"original wins":  {slow, fault{slowness: time.Hour}, 2 * time.Second},
		"hedge fails":    {slow, fault{isDown: true}, 2 * time.Second},
		"original fails": {failsLate, slow, 3 * time.Second},
		"both fail":      {failsLate, fault{isDown: true}, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				depots := newFakeDepots(6, 2)
				scheduler := depots.startScheduler(t)
				depots.mustRunJob(t, scheduler, newRandomJob(3, MaxBatchBytes)) // leaves idle chains and a budget
				depots.storeFaults = map[int64]fault{4: test.original, 5: test.hedge}
				require.Less(t, depots.mustRunJob(t, scheduler, newRandomJob(1, extentSize)), test.maxDuration)
				require.GreaterOrEqual(t, depots.storeCount.Load(), int64(5))
				require.EqualValues(t, 3*MaxBatchBytes+extentSize, depots.sentBytes.Load()-depots.repeatedBytes.Load())
				time.Sleep(testLease / 2)
				require.Equal(t, 4*3, depots.countAllocations())
			})
		})
	}
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(6, 2)
		depots.storeFaults = map[int64]fault{1: {slowness: 500 * time.Millisecond}}
		depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(3, MaxBatchBytes))
		require.EqualValues(t, 3*MaxBatchBytes, depots.sentBytes.Load())
	})
}

func TestSlowerSiteIsTheLaterHop(t *testing.T) {
	candidates := newFakeDepots(3, 1).candidates
	chains := newChainPool(Config{WriterSite: "site-0"})
	chains.siteRates = map[exnode.Site]float64{"site-0": 1, "site-1": 2, "site-2": 3}
	hops := slices.Clone(candidates)
	chains.orderHops(hops)
	slices.Reverse(candidates[1:])
	require.Equal(t, candidates, hops)
}
