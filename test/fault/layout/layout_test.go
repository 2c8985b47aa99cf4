package layout

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// placeGreedily counts the unit extents that fit if each goes to the k sites with the most free space, which is optimal.
func placeGreedily(capacities []int64) (extentCount int64) {
	for free := slices.Clone(capacities); ; extentCount++ {
		slices.Sort(free)
		for index := len(free) - MinReplicas; index < len(free); index++ {
			if index < 0 || free[index] == 0 {
				return extentCount
			}
			free[index]--
		}
	}
}

func TestStorableBytesMatchGreedyPlacement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		capacities := make([]int64, random.IntN(8))
		for index := range capacities {
			capacities[index] = random.Int64N(1 + random.Int64N(100))
		}
		require.Equal(t, placeGreedily(capacities), ComputeStorableBytes(capacities), "%v", capacities)
	}
}

func TestAdmissibleBytesSurviveTheLossOfTheLargestSites(t *testing.T) {
	require.EqualValues(t, 40, ComputeAdmissibleBytes([]int64{200, 20, 200, 20, 20, 200, 20}))
	require.EqualValues(t, 100, ComputeAdmissibleBytes([]int64{1000, 100, 100, 100}))
}

func TestDrawCoversTheRangeOfSitesAndStandbys(t *testing.T) {
	var siteCounts, managerCounts []int
	for seed := range uint64(500) {
		l := Draw(rand.New(rand.NewPCG(seed, 0)))
		require.GreaterOrEqual(t, ComputeAdmissibleBytes(l.ListCapacities()), int64(minAdmissibleBytes))
		siteCounts, managerCounts = append(siteCounts, len(l.Sites)), append(managerCounts, l.ManagerCount)
	}
	require.Equal(t, []int{4, 40, 4, 7}, []int{slices.Min(siteCounts), slices.Max(siteCounts), slices.Min(managerCounts), slices.Max(managerCounts)})
}
