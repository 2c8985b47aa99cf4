package renewal

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
)

func TestEveryRankIsDueInTurnWithHalfOfTheLeaseLeft(t *testing.T) {
	random, sweptAt := rand.New(rand.NewPCG(1, 0)), time.Now()
	for range 1000 {
		maxLease := time.Second << random.IntN(33) // up to 136 years
		plan := schedule{
			timing:       timing{minLease: maxLease / 2, repairWindow: time.Second << random.IntN(20)},
			coverage:     lease.Coverage{SweptAt: sweptAt, EarliestDeadline: sweptAt.Add(maxLease)},
			maxLease:     maxLease,
			managerCount: 1 + random.IntN(40),
			jitter:       random.Float64(),
		}
		require.LessOrEqual(t, plan.getDueTime().Sub(sweptAt), min(maxLease/3, plan.repairWindow/4))
		previous := sweptAt
		for plan.rank = range plan.managerCount {
			require.True(t, plan.getDueTime().After(previous), "%+v", plan)
			previous = plan.getDueTime()
		}
		require.GreaterOrEqual(t, plan.coverage.EarliestDeadline.Sub(previous), maxLease/2)
	}
}

func TestManagersAgreeOnRanksAndShareTheDepots(t *testing.T) {
	managers := []string{"a", "b", "c", "d", "e"}
	firstCounts := make([]int, len(managers))
	for number := range 1000 {
		ranks := make([]int, len(managers))
		for index, name := range managers {
			peers := slices.Delete(slices.Clone(managers), index, index+1)
			ranks[index] = rankManager(exnode.DepotID{byte(number), byte(number >> 8)}, name, peers)
		}
		require.ElementsMatch(t, []int{0, 1, 2, 3, 4}, ranks)
		firstCounts[slices.Index(ranks, 0)]++
	}
	require.Greater(t, slices.Min(firstCounts), 150)
}
