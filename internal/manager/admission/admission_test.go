package admission

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission/admissiontest"
)

func newPolicy(minReplicas, targetReplicas int, pinnedSites ...exnode.Site) exnode.Policy {
	return exnode.Policy{MinReplicas: minReplicas, TargetReplicas: targetReplicas, PinnedSites: pinnedSites}
}

// newPool returns empty sites with the names "0" and up.
func newPool(capacities ...int64) Pool {
	pool := Pool{DefaultReplicas: 3}
	for index, capacity := range capacities {
		pool.Sites = append(pool.Sites, SiteSpace{Site: exnode.Site(fmt.Sprint(index)), CapacityBytes: capacity, FreeBytes: capacity})
	}
	return pool
}

func (p Pool) withStored(policy exnode.Policy, byteCount int64) Pool {
	p.Stored = SumDemands(p.Stored, NewDemand(policy, byteCount))
	return p
}

func (p Pool) withReserved(policy exnode.Policy, byteCount int64) Pool {
	p.Reserved = SumDemands(p.Reserved, NewDemand(policy, byteCount))
	return p
}

func TestLargestUpload(t *testing.T) {
	triple := newPolicy(3, 3)
	excluding := exnode.Policy{MinReplicas: 3, TargetReplicas: 3, ExcludedSites: []exnode.Site{"0"}}
	withSlack := newPool(100, 100, 100, 100)
	withSlack.Sites[0].SlackBytes = 10
	for name, test := range map[string]struct {
		pool          Pool
		policy        exnode.Policy
		expectedBytes int64
		expectedError string
	}{
		"exactly k sites fill up":     {newPool(100, 100, 100), triple, 100, "too little space:"},
		"too few sites":               {newPool(100, 100), triple, 0, "too few sites"},
		"excluded site":               {newPool(9, 9, 9), excluding, 0, "too few sites"},
		"space at too few sites":      {newPool(1000, 1000, 99), triple, 99, "too little space:"},
		"one large site":              {newPool(1000, 100, 100, 100), triple, 100, "largest 1 of 4 sites"},
		"small sites share a replica": {newPool(200, 200, 200, 20, 20, 20, 20), triple, 40, "largest 2 of 7 sites"},
		"slack":                       {withSlack, triple, 90, "repair"},
		"stored data":                 {newPool(100, 100, 100, 100).withStored(triple, 70), triple, 30, "repair"},
		"reservation":                 {newPool(100, 100, 100).withReserved(triple, 60), triple, 40, "180 B is reserved"},
		"surplus gives way to repair": {newPool(90, 90, 90, 90, 90, 90, 90).withStored(newPolicy(3, 6), 50), triple, 100, "repair"},
		"surplus takes space":         {newPool(90, 90, 90, 90, 90, 90, 90).withStored(newPolicy(3, 7), 60), triple, 70, "too little space:"},
		"small file with a high k":    {newPool(90, 90, 90, 90, 90, 90, 90, 90).withStored(newPolicy(4, 4), 3), triple, 176, "largest 2"},
		"unknown pinned site":         {newPool(9, 9, 9), newPolicy(3, 3, "x"), 0, "pinned site x"},
		"pinned by a reservation":     {newPool(10, 99, 99, 99, 99, 99).withReserved(newPolicy(3, 3, "0"), 4), newPolicy(3, 3, "0"), 6, "pinned site 0"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expectedBytes, test.pool.FindLargestUpload(test.policy))
			require.ErrorContains(t, test.pool.CheckUpload(test.policy, test.expectedBytes+1), test.expectedError)
			require.Error(t, test.pool.CheckUpload(test.policy, math.MaxInt64))
		})
	}
}

func TestOvercommittedPoolRefusesOnlyGrowth(t *testing.T) {
	pool := newPool(100, 100, 100, 100).withStored(newPolicy(3, 4), 120)
	require.Error(t, pool.CheckSites())
	require.Error(t, pool.CheckUpload(newPolicy(3, 3), 1))
	require.NoError(t, pool.CheckUpload(newPolicy(3, 3), 0))
	require.NoError(t, pool.CheckChange(SumDemands(NewDemand(newPolicy(3, 4), -1), NewDemand(newPolicy(3, 3), 1))))
	repairable, required := pool.CountRepairableLosses()
	require.Equal(t, []int{0, 1}, []int{repairable, required})
}

func TestAddedReplicasThatNoLongerFitRefuseOnlyWhatNeedsTheirRoom(t *testing.T) {
	pool := newPool(100, 100, 100, 100, 100, 5).withStored(newPolicy(3, 6), 20)
	require.Error(t, pool.CheckAddedReplicas())
	require.NoError(t, pool.CheckUpload(newPolicy(3, 3), 50))
	require.NoError(t, pool.CheckChange(NewDemand(newPolicy(3, 4), 10)))
	require.Error(t, pool.CheckUpload(newPolicy(3, 6), 1))
	require.Error(t, pool.CheckUpload(newPolicy(5, 5), 81))
	pool.RefusesAnyShortage = true
	require.Error(t, pool.CheckUpload(newPolicy(3, 3), 50))
}

func TestStaleChangeIsNotRefusedForSpace(t *testing.T) {
	pool := newPool(100, 100, 100, 100, 100, 100).withStored(newPolicy(3, 3), 1)
	require.NoError(t, pool.CheckChange(SumDemands(NewDemand(newPolicy(3, 4), -1), NewDemand(newPolicy(3, 5), 1))))
}

// The oracle tries every set of lost sites, and knows nothing of the rule's formula.
func TestRuleMatchesMaxFlow(t *testing.T) {
	random, admittedCount := rand.New(rand.NewPCG(1, 0)), 0
	const caseCount = 1500
	for range caseCount {
		capacities := make([]int64, 3+random.IntN(5))
		for index := range capacities {
			capacities[index] = 1 + random.Int64N([]int64{8, 40}[random.IntN(2)])
		}
		var change Demand
		var minCounts, targetCounts []int
		lostLimit := 0
		for range 1 + random.IntN(3) {
			policy, byteCount := newPolicy(1+random.IntN(3), 0), 1+random.Int64N(8)
			policy.TargetReplicas = policy.MinReplicas + random.IntN(len(capacities)-policy.MinReplicas+1)*random.IntN(2)
			change.AddBytes(policy, byteCount)
			for range byteCount {
				minCounts, targetCounts = append(minCounts, policy.MinReplicas), append(targetCounts, policy.TargetReplicas)
			}
			lostLimit = max(lostLimit, min(policy.MinReplicas-1, len(capacities)-policy.MinReplicas))
		}
		fits := admissiontest.CanPlace(capacities, targetCounts)
		for lostSet := range uint(1) << len(capacities) {
			if bits.OnesCount(lostSet) <= lostLimit {
				fits = fits && admissiontest.CanPlace(admissiontest.ListSurvivors(capacities, lostSet), minCounts)
			}
		}
		err := newPool(capacities...).CheckChange(change)
		require.Equal(t, fits, err == nil, "capacities %v, demand %v: %v", capacities, change, err)
		if fits {
			admittedCount++
		}
	}
	require.InDelta(t, caseCount/2, admittedCount, caseCount/3, "the cases must test both answers")
}

func TestRefusalGivesTheSmallestOfUnequalSites(t *testing.T) {
	policy := newPolicy(3, 3)
	require.ErrorContains(t, newPool(1<<30, 1<<30, 1<<30, 1<<30, 1<<20).CheckUpload(policy, 2<<20), "the smallest only 1.0 MiB")
	require.NotContains(t, newPool(1<<20, 1<<20, 1<<20).CheckUpload(policy, 2<<20).Error(), "smallest")
	require.Error(t, newPool().CheckUpload(policy, 1))
}

func TestAddedReplicasMustFitOnTheRemainingSites(t *testing.T) {
	pinTo := func(site exnode.Site) exnode.Policy {
		return exnode.Policy{MinReplicas: 3, TargetReplicas: 3, PinnedSites: []exnode.Site{site}}
	}
	pool := newPool(20, 100, 100, 100, 100)
	require.ErrorContains(t, pool.withStored(pinTo("0"), 30).CheckAddedReplicas("0"), "pinned to site 0")
	require.NoError(t, pool.withStored(pinTo("0"), 30).CheckAddedReplicas("1"), "a drain at another site takes nothing from the pin")
	require.Error(t, pool.withStored(newPolicy(3, 5), 30).CheckAddedReplicas())
	require.NoError(t, pool.withStored(pinTo("drained"), 30).CheckAddedReplicas("drained"))
	require.NoError(t, pool.withStored(newPolicy(3, 6), 20).CheckAddedReplicas())
}
