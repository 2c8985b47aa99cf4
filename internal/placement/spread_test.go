package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// placeReplicas returns how many of replicaCount batches each depot gets, if each is stored before the next is placed.
func placeReplicas(t *testing.T, pool *Pool, replicaCount, extentCount int, length int64) map[exnode.DepotID]int {
	counts := map[exnode.DepotID]int{}
	pool.OrderDepots(testTime)
	for index := range replicaCount {
		request := Request{Count: 1, Length: length, RemainingBytes: int64(replicaCount-index) * length}
		target, err := pool.ChooseTarget(testTime, TargetRequest{Request: request})
		require.NoError(t, err)
		pool.RecordPlaced(target.ID, extentCount, length)
		counts[target.ID]++
	}
	return counts
}

func TestNoDepotGetsTwiceItsShareOfARun(t *testing.T) {
	for name, test := range map[string]struct {
		replicaCount, extentCount int
		length                    int64
	}{
		"large extents": {1000, 1, 64 << 20},
		"tiny files":    {1000, 1024, 64 << 10},
	} {
		candidates := buildCandidates(1<<42, 20)
		var totalCapacity int64
		for index := range candidates {
			candidates[index].CapacityBytes *= int64(1 + index%3)
			candidates[index].FreeBytes = candidates[index].CapacityBytes * 3 / 10
			totalCapacity += candidates[index].CapacityBytes
		}
		candidates[0].FreeBytes = candidates[0].CapacityBytes
		counts := placeReplicas(t, newSeededPool(candidates), test.replicaCount, test.extentCount, test.length)
		getRatio := func(candidate Candidate) float64 {
			return float64(counts[candidate.ID]) / float64(test.replicaCount) * float64(totalCapacity) / float64(candidate.CapacityBytes)
		}
		for _, candidate := range candidates {
			require.Less(t, getRatio(candidate), 2.0, name)
		}
		require.GreaterOrEqual(t, getRatio(candidates[0]), 1.0, "%s: a new depot takes its share", name)
	}
}

func TestShortUploadsOfAllClientsUseTheFirstDepot(t *testing.T) {
	candidates := buildCandidates(1<<40, 5)
	first, second := newSeededPool(candidates), newSeededPool(slices.Concat(candidates[2:], candidates[:2]))
	counts := placeReplicas(t, first, 4, 1, 1<<20)
	require.Equal(t, counts, placeReplicas(t, second, 4, 1, 1<<20))
	require.Equal(t, []exnode.DepotID{first.ListFirstDepots(Request{})[0].ID}, slices.Collect(maps.Keys(counts)))
	require.Equal(t, first.ListCoordinators(Request{}), second.ListCoordinators(Request{}))
}

func TestReplicaGoesToTheDepotThatWouldFinishFirst(t *testing.T) {
	const length = 16 << 20
	candidates := buildCandidates(1<<40, 4)
	pool := newSeededPool(candidates)
	newLoad := func(index int, unsealedBytes, diskRate int64) *pb.DepotLoad {
		return &pb.DepotLoad{DepotId: candidates[index].ID[:], FreeBytes: 1 << 40, UnsealedBytes: unsealedBytes, DiskRate: diskRate}
	}
	load := newLoad(0, 4*length, 200e6)
	load.Peers = []*pb.DepotLoad{newLoad(1, 0, 4e6), newLoad(2, 0, 200e6), newLoad(3, length, 200e6)}
	pool.RecordLoad(testTime, candidates[0].ID, load)
	pool.AddUnreportedBytes(candidates[2].ID, 3*length)

	target, err := pool.ChooseTarget(testTime, TargetRequest{Request: Request{Count: 1, Length: length}})

	require.NoError(t, err)
	require.Equal(t, candidates[3].ID, target.ID)
	require.Less(t, *target.MaxUnsealedBytes, int64(2*length), "the depot refuses if another upload has come first")
}

func TestWriterSiteIsPassedOverOnceItIsMuchFullerThanThePool(t *testing.T) {
	pool := newSeededPool(buildCandidates(1000, slices.Repeat([]int{1}, 20)...))
	request := Request{Count: 3, Length: 1, WriterSite: formatSite(0)}
	for pool.total.getFreeShare() > 0.5 {
		chosen, err := pool.Choose(request)
		require.NoError(t, err)
		for _, candidate := range chosen {
			pool.ChargeSpace(candidate.ID, 1)
		}
	}
	require.Greater(t, pool.sitesByName[formatSite(0)].getFreeShare(), 0.25)
}

func TestScarceSpaceOfManySitesIsUsedByTheirLoad(t *testing.T) {
	candidates := buildCandidates(100, slices.Repeat([]int{1}, 31)...)
	candidates[0].FreeBytes++
	pool := newSeededPool(candidates)
	require.Len(t, countTargets(t, pool, TargetRequest{Request: Request{Count: 3, Length: 1, RemainingBytes: 1000}}), len(candidates))
}

func TestSlowSiteGetsNoReplicaWhileItHasReaders(t *testing.T) {
	pool := newPoolWithRates(100e6, 100e6, 10e6, 10e6)
	for _, index := range []int{1, 2} {
		pool.RecordLoad(testTime, pool.sites[index].depots[0].candidate.ID, &pb.DepotLoad{HasReader: true, FreeBytes: 1 << 40})
	}
	counts := countTargets(t, pool, TargetRequest{Request: Request{Count: 1, Length: 1 << 20}})
	require.ElementsMatch(t, []exnode.Site{formatSite(0), formatSite(1), formatSite(3)}, slices.Collect(maps.Keys(counts)))
}

func TestSiteThatItsReadersMakeSeemSlowIsUsedWhileAllFastSitesWrite(t *testing.T) {
	pool := newPoolWithRates(100e6, 100e6, 20e6, 10e6)
	for index, site := range pool.sites {
		pool.RecordLoad(testTime, site.depots[0].candidate.ID, &pb.DepotLoad{HasReader: true, HasWriter: index < 2, FreeBytes: 1 << 40})
	}
	counts := countTargets(t, pool, TargetRequest{Request: Request{Count: 1, Length: 1 << 20}})
	require.ElementsMatch(t, []exnode.Site{formatSite(0), formatSite(1), formatSite(2)}, slices.Collect(maps.Keys(counts)))
}

func exchangeLoad(now time.Time, meter, coordinator *LoadMeter) {
	report, _ := meter.GetReport(now)
	coordinator.RecordReport(now, report)
	answer, _ := coordinator.GetReport(now)
	answer.Peers = coordinator.ListPeers(now)
	meter.RecordAnswer(now, answer)
}

func TestEachDepotKnowsTheQueueAndRateOfItsSite(t *testing.T) {
	meters, fill, now := make([]*LoadMeter, 4), Fill{Size: 100e6}, testTime
	for index := range meters {
		meters[index] = NewLoadMeter(exnode.NewDepotID())
	}
	coordinator, receivers, idle := meters[0], meters[1:3], meters[3]
	for _, meter := range receivers {
		meter.RecordFill(now, fill, fill.Size, 0, 1)
		exchangeLoad(now, meter, coordinator)
	}
	for range 10 {
		now = now.Add(ExchangeInterval)
		for _, meter := range receivers {
			meter.RecordFill(now, fill, -2e6, 2e6, 0)
			exchangeLoad(now, meter, coordinator)
		}
	}
	exchangeLoad(now, idle, coordinator)

	require.InEpsilon(t, 20e6, idle.GetLoad(now).GetLinkRate(), 0.15)
	require.True(t, idle.Admits(now, Fill{MaxQueuedBytes: new(int64(160e6))}))
	require.False(t, idle.Admits(now, Fill{MaxQueuedBytes: new(int64(160e6 - 1))}))
	require.True(t, idle.Admits(now.Add(maxReportAge), Fill{MaxQueuedBytes: new(int64(0))}), "the loads of silent peers expire")
	require.Empty(t, coordinator.ListPeers(now.Add(diskRateRetention)))
}

func TestDiskRateFallsWhileACommitHangs(t *testing.T) {
	meter, fill := NewLoadMeter(exnode.NewDepotID()), Fill{Size: 16 << 20}
	meter.AddWaits(testTime, 1)
	now := testTime.Add(100 * time.Millisecond)
	meter.AddWaits(now, -1)
	meter.RecordSealed(fill.Size)
	require.InEpsilon(t, 10*fill.Size, meter.GetLoad(now).GetDiskRate(), 0.05)

	meter.RecordFill(now, fill, 0, fill.Size, 1)
	meter.AddWaits(now, 1)
	now = now.Add(5 * time.Second)
	require.Less(t, meter.GetLoad(now).GetDiskRate(), fill.Size/3)

	meter.AddWaits(now, -1)
	require.Zero(t, meter.GetLoad(now.Add(diskRateRetention+time.Second)).GetDiskRate(), "an idle disk is tried again")
}

func TestUploadsOfThousandsOfTinyExtentsDoNotShareTheFirstDepots(t *testing.T) {
	const siteCount, depotsPerSite, uploadCount, batchCount = 40, 10, 1000, 24
	candidates, counts := buildCandidates(1<<40, slices.Repeat([]int{depotsPerSite}, siteCount)...), map[exnode.DepotID]int{}
	for upload := range uint64(uploadCount) {
		for id, count := range placeReplicas(t, NewPool(candidates, rand.New(rand.NewPCG(upload, 0))), batchCount, 512, 32<<10) {
			counts[id] += count
		}
	}
	require.Len(t, counts, len(candidates))
	require.Less(t, slices.Max(slices.Collect(maps.Values(counts))), 4*uploadCount*batchCount/len(candidates))
}

func TestOnlyTheBacklogOfASlowDiskIsWorthADuplicate(t *testing.T) {
	pool := newPoolWithRates(0, 0, 0)
	for index, rate := range []int64{200e6, 150e6, 4e6} {
		pool.RecordLoad(testTime, pool.sites[index].depots[0].candidate.ID, &pb.DepotLoad{UnsealedBytes: 1e9, DiskRate: rate})
	}
	require.Zero(t, pool.EstimateSlowBacklogTime(testTime, pool.sites[1].depots[0].candidate.ID))
	require.Equal(t, 250*time.Second, pool.EstimateSlowBacklogTime(testTime, pool.sites[2].depots[0].candidate.ID))
}

func TestDepotWhoseReadersFillItsLinkGetsNoReplica(t *testing.T) {
	const length = 16 << 20
	candidates := buildCandidates(1<<40, 2)
	for busyIndex, busy := range candidates {
		pool := newSeededPool(candidates)
		pool.RecordLoad(testTime, busy.ID, &pb.DepotLoad{FreeBytes: 1 << 40, UnsentBytes: 4 * length})
		target, err := pool.ChooseTarget(testTime, TargetRequest{Request: Request{Count: 1, Length: length}})
		require.NoError(t, err)
		require.Equal(t, candidates[1-busyIndex].ID, target.ID)
	}
}
