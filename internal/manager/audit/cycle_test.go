package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

const week = 7 * 24 * time.Hour

func TestShardCountFollowsTheRateLimitsUpToAWeek(t *testing.T) {
	countShards := func(depotBytes, clusterReplicas int64) uint64 {
		return planCycle(0, 4*time.Hour, exnode.DepotID{}, depotBytes, clusterReplicas).shardCount
	}
	require.EqualValues(t, 1, countShards(1e9, 1000))
	require.EqualValues(t, 16, countShards(1e9, 50e6))
	require.EqualValues(t, 64, countShards(20e12, 50e6))
}

func TestEveryReplicaIsReadWithinAWeek(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, repairWindow := range []time.Duration{20 * time.Minute, 4 * time.Hour, 9 * time.Hour, 24 * time.Hour} {
		for _, finalBytes := range []int64{1e9, 3e12, 20e12, 200e12} {
			simulateCycles(t, random, repairWindow, finalBytes, false)
			simulateCycles(t, random, repairWindow, finalBytes, true)
		}
	}
}

// simulateCycles has a depot read each shard at the planned rate, grow, and go offline for up to half a day each week.
func simulateCycles(t *testing.T, random *rand.Rand, repairWindow time.Duration, finalBytes int64, isAlwaysRepairing bool) {
	const start, duration = 1000 * week, 6 * week
	readAt := map[exnode.ManageKey]time.Duration{}
	for range 50 {
		readAt[exnode.ManageKey{6: byte(random.Uint32()), 7: byte(random.Uint32())}] = start
	}
	firstPeriod := planCycle(catalog.Time(start), repairWindow, exnode.DepotID{}, 0, 0).periodNumber
	for now, nextOutage := start, start; now < start+duration; now += time.Minute {
		if now > nextOutage {
			now, nextOutage = now+time.Duration(random.Int64N(int64(12*time.Hour))), now+week
		}
		depotBytes := int64(float64(finalBytes) * min(1, 2*float64(now-start)/float64(duration)))
		plan := planCycle(catalog.Time(now), repairWindow, exnode.DepotID{}, depotBytes, 1e6)
		due, periodNumber, isDue := plan.findDueShard(firstPeriod)
		if !isDue {
			continue
		}
		if isAlwaysRepairing {
			now += max(0, plan.getPauseLimit(periodNumber))
		}
		now += time.Duration(float64(depotBytes) / float64(due.count) / plan.bytesPerSecond * float64(time.Second))
		firstPeriod = periodNumber + 1
		for key, previous := range readAt {
			if now-previous > week {
				t.Fatalf("a replica is unread for %v with W = %v and %d bytes", now-previous, repairWindow, finalBytes)
			} else if due.contains(key) {
				readAt[key] = now
			}
		}
	}
}

func TestCycleRestartsWhenTheRepairWindowGrows(t *testing.T) {
	const now = catalog.Time(1000 * week)
	firstPeriod := planCycle(now, time.Hour, exnode.DepotID{}, 0, 0).periodNumber + 1
	_, _, isDue := planCycle(now, 4*time.Hour, exnode.DepotID{}, 0, 0).findDueShard(firstPeriod)
	require.True(t, isDue)
}
