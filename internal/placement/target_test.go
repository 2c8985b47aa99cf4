package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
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

var testTime = time.Unix(1e9, 0)

func countTargets(t *testing.T, pool *Pool, request TargetRequest) map[exnode.Site]int {
	counts := map[exnode.Site]int{}
	for range 1000 {
		target, err := pool.ChooseTarget(testTime, request)
		require.NoError(t, err)
		counts[target.Site]++
	}
	return counts
}

func TestSlowSiteIsUsedOnlyWhileTheFastOnesLackRoom(t *testing.T) {
	pool := newPoolWithRates(1000, 1000, 0, 100)
	request := TargetRequest{Request: Request{Count: 1, Length: 1000}, RemainingTime: time.Minute}
	counts := countTargets(t, pool, request)
	require.NotZero(t, counts[formatSite(2)], "a site without a rate is tried")
	require.Zero(t, counts[formatSite(3)])
	for _, site := range pool.sites[:3] {
		pool.RecordLoad(testTime, site.depots[0].candidate.ID, &pb.DepotLoad{QueuedBytes: 5000})
	}
	require.NotZero(t, countTargets(t, pool, request)[formatSite(3)])

	pool = newPoolWithRates(1000, 100)
	pool.ChargeSpace(pool.sites[0].depots[0].candidate.ID, 95<<40/100)
	require.Zero(t, countTargets(t, pool, request)[formatSite(0)], "a fast site keeps its reserve")
}

func TestSiteWithALongOutboundQueueIsLastRatherThanARelay(t *testing.T) {
	pool := newPoolWithRates(1000, 1000, 1000)
	pool.RecordLoad(testTime, pool.sites[0].depots[0].candidate.ID, &pb.DepotLoad{OutboundBytes: 10_000})
	require.Zero(t, countTargets(t, pool, TargetRequest{Request: Request{Count: 2, Length: 1000}})[formatSite(0)])
	require.InDelta(t, 333, countTargets(t, pool, TargetRequest{Request: Request{Count: 1, Length: 1000}})[formatSite(0)], 60)
}

func TestLoadMeterReportsQueuesRateAndSaturation(t *testing.T) {
	meter, fill := NewLoadMeter(exnode.NewDepotID()), Fill{Size: 100e6, IsRelay: true, MaxQueuedBytes: new(int64(10e6))}
	meter.RecordFill(testTime, fill, fill.Size, 0, 1)
	now := testTime.Add(time.Second)
	meter.RecordFill(now, fill, -90e6, 90e6, 0)
	load := meter.GetLoad(now)
	require.EqualValues(t, 10e6, load.GetQueuedBytes())
	require.EqualValues(t, 90e6, load.GetLinkRate())
	require.True(t, meter.Admits(now, Fill{MaxQueuedBytes: fill.MaxQueuedBytes}))
	require.False(t, meter.Admits(now, fill), "the first relay has yet to be sent")
	meter.RecordSent(now, fill.Size)
	require.True(t, meter.Admits(now, fill))

	meter.AddWaits(now, 1)
	now = now.Add(2 * time.Second)
	require.True(t, meter.GetLoad(now).GetSaturated())
	require.False(t, meter.Admits(now, Fill{MaxUnsealedBytes: new(fill.Size - 1)}))
	require.True(t, meter.Admits(now, Fill{}))
	meter.RecordFill(now, fill, -10e6, 0, -1)
	require.Zero(t, meter.GetLoad(now.Add(2*maxRateRetention)).GetLinkRate())
}

func TestSlowSiteIsUsedWhenItIsNeeded(t *testing.T) {
	pool := newPoolWithRates(1000, 1000, 1000, 1)
	require.Contains(t, chooseSites(t, pool, Request{Count: 4, Length: 1}), formatSite(3))
	require.Contains(t, chooseSites(t, pool, Request{Count: 3, Length: 1, PinnedSites: []exnode.Site{formatSite(3)}}), formatSite(3))
	require.Contains(t, chooseSites(t, pool, Request{Count: 3, Length: 1, WriterSite: formatSite(3)}), formatSite(3))
}

func TestSlowSiteIsNeitherARelayNorTheTail(t *testing.T) {
	pool := newPoolWithRates(1000, 1000, 1000, 200)
	for _, site := range pool.sites[:3] {
		pool.RecordLoad(testTime, site.depots[0].candidate.ID, &pb.DepotLoad{QueuedBytes: 9000})
	}
	countSlow := func(count int, length int64, remainingTime time.Duration) int {
		request := TargetRequest{Request: Request{Count: count, Length: length}, RemainingTime: remainingTime}
		return countTargets(t, pool, request)[formatSite(3)]
	}
	require.NotZero(t, countSlow(1, 2000, time.Minute))
	require.Zero(t, countSlow(2, 500, time.Minute))
	require.Zero(t, countSlow(1, 2000, 0), "it would need 10 s, and the others 11")
	require.NotZero(t, countSlow(1, 500, 0))

	pool = newPoolWithRates(1000, 1000, 1000, 200)
	for _, site := range pool.sites[:3] {
		pool.RecordLoad(testTime, site.depots[0].candidate.ID, &pb.DepotLoad{QueuedBytes: 9000, HasWriter: true})
	}
	require.NotZero(t, countSlow(2, 500, time.Minute), "the uplinks of the fast sites are busy")
}
