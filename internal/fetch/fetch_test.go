package fetch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/link"
)

const testTimeout = 30 * time.Second

var wideArea = fetchtest.Behavior{Latency: 80 * time.Millisecond, BlockTime: 2 * time.Millisecond}

// fixture is a reader at site-0, and one extent on the first three of four depots. It is its own Catalog.
type fixture struct {
	*fetchtest.Network
	t       *testing.T
	fetcher *Fetcher
	data    []byte
	extent  exnode.Extent

	readExtents func(context.Context) ([]exnode.Extent, error)
	reported    sync.Map // of exnode.AllocationID
}

// runWithFixture runs test on a fake clock, so the durations that it asserts are exact.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Network: fetchtest.NewNetwork(4), t: t, data: fetchtest.GenerateData(1, MaxRequestBytes-7)}
		f.extent = f.StoreExtent(0, f.data, f.Depots[:3]...)
		f.readExtents = func(context.Context) ([]exnode.Extent, error) { return []exnode.Extent{f.extent}, nil }
		f.fetcher = New(Config{Loader: f.Network, Catalog: f, Site: "site-0", Timeout: testTimeout, Network: f.NewLinkNetwork(t.Context(), "site-0")})
		f.SetBehavior(wideArea, f.Depots...)
		test(t, f)
	})
}

func (f *fixture) ReadExtents(ctx context.Context, _ exnode.ContentID, _ int64, _ int) ([]exnode.Extent, error) {
	return f.readExtents(ctx)
}

func (f *fixture) ReportReplica(_ exnode.ContentID, _ int64, allocation exnode.AllocationID) {
	f.reported.Store(allocation, true)
}

// fetchExtent reads the whole extent with streamCount concurrent calls, and checks the bytes of those that succeed.
func (f *fixture) fetchExtent(streamCount int) (elapsed time.Duration, err error) {
	startedAt, ranges := time.Now(), make([]*Range, streamCount)
	var streams sync.WaitGroup
	for index := range ranges {
		ranges[index] = &Range{Extent: f.extent, Buffer: make([]byte, len(f.data))}
		streams.Go(func() { f.fetcher.Fetch(f.t.Context(), ranges[index:index+1]) })
	}
	streams.Wait()
	for _, fetched := range ranges {
		if fetched.Err != nil {
			return time.Since(startedAt), fetched.Err
		}
		require.Equal(f.t, f.extent.Digest, exnode.ComputeDigest(fetched.Buffer))
	}
	return time.Since(startedAt), nil
}

func (f *fixture) requireFetchWithin(streamCount int, limit time.Duration) {
	f.t.Helper()
	elapsed, err := f.fetchExtent(streamCount)
	require.NoError(f.t, err)
	require.LessOrEqual(f.t, elapsed, limit)
}

func TestHealthyReadUsesOnlyTheLocalSite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.requireFetchWithin(4, time.Second)
		require.Zero(t, f.GetTraffic(f.Depots[1:]...))
		require.EqualValues(t, 4*len(f.data), f.GetTraffic(f.Depots[0]).ByteCount)
	})
}

func TestRemoteReadsAreSpreadOverSites(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var jobs sync.WaitGroup
		for index := range 9 {
			data := f.data[index:]
			requested := &Range{Extent: f.StoreExtent(0, data, f.Depots[1:]...), Buffer: make([]byte, len(data))}
			jobs.Go(func() {
				f.fetcher.Fetch(t.Context(), []*Range{requested})
				assert.NoError(t, requested.Err)
			})
		}
		jobs.Wait()
		for _, depot := range f.Depots[1:] {
			require.InDelta(t, 3, f.GetTraffic(depot).RequestCount, 1)
		}
	})
}

func TestAvoidedSiteIsUsedOnlyAsALastResort(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		extent := f.StoreExtent(0, f.data[:100], f.Depots[1:3]...)
		for _, expectedRequestCount := range []int{0, 1} {
			requested := &Range{Extent: extent, Buffer: make([]byte, 100), AvoidedSites: []exnode.Site{"site-1"}}
			f.fetcher.Fetch(t.Context(), []*Range{requested})
			require.NoError(t, requested.Err)
			require.Equal(t, expectedRequestCount, f.GetTraffic(f.Depots[1]).RequestCount)
			f.FreeReplicas(extent.Replicas[1])
		}
	})
}

func TestSmallExtentsShareARequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var ranges []*Range
		for index := range MaxRequestRanges + 1 {
			ranges = append(ranges, &Range{Extent: f.StoreExtent(0, f.data[index:index+64], f.Depots[1:]...), Buffer: make([]byte, 64)})
		}
		f.fetcher.Fetch(t.Context(), ranges)
		for index, fetched := range ranges {
			require.Equal(t, f.data[index:index+64], fetched.Buffer)
		}
		require.Equal(t, 2, f.GetTraffic(f.Depots...).RequestCount)
	})
}

func TestDepotThatFailsMidTransferIsReplaced(t *testing.T) {
	for name, behavior := range map[string]fetchtest.Behavior{
		"paused":    {IsPaused: true},
		"killed":    {IsUnreachable: true},
		"throttled": {BlockTime: 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				time.AfterFunc(100*time.Millisecond, func() { f.SetBehavior(behavior, f.Depots[0]) })
				f.requireFetchWithin(8, 2*time.Second)
				require.InEpsilon(t, 8*len(f.data), f.GetTraffic(f.Depots...).ByteCount, 0.1)

				before := f.GetTraffic(f.Depots[0])
				f.requireFetchWithin(2, 300*time.Millisecond)
				require.Equal(t, before, f.GetTraffic(f.Depots[0]), "a suspect depot gets no request")

				f.SetBehavior(wideArea, f.Depots[0])
				time.Sleep(fetchtest.MaxProbeBackoff)
				f.requireFetchWithin(2, time.Second) // has it probed
				before = f.GetTraffic(f.Depots[0])
				f.requireFetchWithin(2, time.Second)
				require.Equal(t, before.RequestCount+2, f.GetTraffic(f.Depots[0]).RequestCount, "it is used again")
			})
		})
	}
}

func TestConcurrentJobsSendNoRequestToASuspectDepot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.data = f.data[:100]
		f.extent = f.StoreExtent(0, f.data, f.Depots[:3]...)
		f.SetBehavior(fetchtest.Behavior{Latency: time.Millisecond, IsUnreachable: true}, f.Depots[0])
		f.requireFetchWithin(1, time.Second)
		for range 200 {
			time.Sleep(fetchtest.MaxProbeBackoff)
			before := f.GetTraffic(f.Depots[0])
			f.requireFetchWithin(64, time.Second)
			require.Equal(t, before.RequestCount, f.GetTraffic(f.Depots[0]).RequestCount)
		}
	})
}

func TestReplacementThatStartsBehindASlowRequestCatchesUp(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.extent.Replicas = f.extent.Replicas[:2]
		f.requireFetchWithin(1, time.Second)
		f.SetBehavior(fetchtest.Behavior{BlockTime: 50 * time.Millisecond}, f.Depots[0])
		f.SetBehavior(fetchtest.Behavior{Latency: 550 * time.Millisecond, BlockTime: 15 * time.Millisecond}, f.Depots[1])
		f.requireFetchWithin(1, 2*time.Second)
	})
}

func TestSlowLinkIsNotAFailureAndCausesFewRepeats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.SetBehavior(fetchtest.Behavior{BlockTime: time.Second}, f.Depots...)
		f.requireFetchWithin(2, 3*testTimeout)
		before := f.GetTraffic(f.Depots...)
		f.requireFetchWithin(2, 3*testTimeout)
		require.EqualValues(t, 2*len(f.data), f.GetTraffic(f.Depots...).ByteCount-before.ByteCount)
		require.Less(t, before.ByteCount, int64(3*len(f.data)), "before any request has completed")
	})
}

func TestReplicasCorruptInDifferentBlocksCombine(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.extent.Replicas = f.extent.Replicas[:2]
		f.CorruptBlock(f.extent.Replicas[0], 3)
		f.CorruptBlock(f.extent.Replicas[1], 9)
		f.requireFetchWithin(1, time.Second)
		for _, replica := range f.extent.Replicas {
			_, isReported := f.reported.Load(replica.ReadKey.AllocationID())
			require.True(t, isReported)
		}
	})
}

func TestMovedReplicasAreFoundInTheCatalog(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		moved := f.StoreExtent(0, f.data, f.Depots[3])
		f.readExtents = func(context.Context) ([]exnode.Extent, error) { return []exnode.Extent{moved}, nil }
		f.FreeReplicas(f.extent.Replicas[:2]...)
		f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots[2])
		f.requireFetchWithin(1, 2*time.Second)
	})
}

func TestAbsentExtentFailsWithoutWaitingForTheTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.FreeReplicas(f.extent.Replicas...)
		elapsed, err := f.fetchExtent(1)
		require.ErrorIs(t, err, ErrMissing)
		require.Less(t, elapsed, time.Second)

		f.readExtents = func(context.Context) ([]exnode.Extent, error) { return nil, ErrContentReplaced }
		_, err = f.fetchExtent(1)
		require.ErrorIs(t, err, ErrContentReplaced)
	})
}

func TestTimeoutIsWaitedForOnce(t *testing.T) {
	for _, behavior := range []fetchtest.Behavior{{IsPaused: true}, {IsUnreachable: true}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.SetBehavior(behavior, f.Depots...)
			elapsed, err := f.fetchExtent(1)
			require.ErrorIs(t, err, ErrMissing)
			require.InDelta(t, testTimeout+time.Second, elapsed, float64(time.Second))

			elapsed, err = f.fetchExtent(1)
			require.ErrorIs(t, err, ErrMissing)
			require.Less(t, elapsed, 3*time.Second)

			f.SetBehavior(wideArea, f.Depots[2])
			f.requireFetchWithin(1, 3*time.Second)
		})
	}
}

func TestOutageShorterThanTheTimeoutIsSurvivedWithoutACatalog(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.readExtents = func(ctx context.Context) ([]exnode.Extent, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		f.SetBehavior(fetchtest.Behavior{IsUnreachable: true}, f.Depots...)
		time.AfterFunc(testTimeout-3*time.Second, func() { f.SetBehavior(wideArea, f.Depots[1]) })
		f.requireFetchWithin(1, testTimeout)
	})
}

func TestWaitForDepotsIsReportedOnceAndPromptly(t *testing.T) {
	for _, behavior := range []fetchtest.Behavior{{IsPaused: true}, {IsUnreachable: true}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.SetBehavior(behavior, f.Depots...)
			startedAt, reasons := time.Now(), []error{}
			ctx := WithWaitHandler(t.Context(), func(reason error) {
				assert.Less(t, time.Since(startedAt), 4*time.Second)
				reasons = append(reasons, reason)
			})
			f.fetcher.Fetch(ctx, []*Range{{Extent: f.extent, Buffer: make([]byte, 10)}})
			require.Len(t, reasons, 1)
			require.ErrorContains(t, reasons[0], "site-1: ")
		})
	}
}

func TestRateLimitIsKept(t *testing.T) {
	for _, maxRate := range []int64{50e3, 1e6, 20e6} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.fetcher = New(Config{Loader: f.Network, Timeout: testTimeout, Network: link.NewNetwork(t.Context(), link.Config{MaxRate: maxRate})})
			jobCount := 2 + int(maxRate/1e6)*2
			elapsed, err := f.fetchExtent(jobCount)
			require.NoError(t, err)
			require.InEpsilon(t, maxRate, float64(jobCount*len(f.data))/elapsed.Seconds(), 0.05)
		})
	}
}

func TestCancellationEndsAStalledFetch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots...)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		requested := &Range{Extent: f.extent, Buffer: make([]byte, 10)}
		f.fetcher.Fetch(ctx, []*Range{requested})
		require.ErrorIs(t, requested.Err, context.DeadlineExceeded)
	})
}

// Under random faults, a range fails if and only if its extent has no readable replica.
func TestRangeIsExactOrMissing(t *testing.T) {
	behaviors := []fetchtest.Behavior{wideArea, {}, {BlockTime: time.Second}, {Latency: 8 * time.Second}, {IsPaused: true}, {IsUnreachable: true}}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, network := rand.New(rand.NewPCG(seed, 0)), fetchtest.NewNetwork(12)
				isReachable := map[exnode.Depot]bool{}
				for _, depot := range network.Depots {
					behavior := behaviors[random.IntN(len(behaviors))]
					network.SetBehavior(behavior, depot)
					isReachable[depot] = !behavior.IsPaused && !behavior.IsUnreachable
				}
				fetcher := New(Config{Loader: network, Timeout: 10 * time.Second, Network: network.NewLinkNetwork(t.Context(), "")})
				for range 2 {
					checkRandomRanges(t, random, network, fetcher, isReachable)
				}
			})
		})
	}
}

func checkRandomRanges(t *testing.T, random *rand.Rand, network *fetchtest.Network, fetcher *Fetcher, isReachable map[exnode.Depot]bool) {
	ranges, expected := make([]*Range, 15), map[*Range][]byte{}
	for index := range ranges {
		data, firstDepot := fetchtest.GenerateData(index, 1+random.IntN(4*exnode.BlockSize)), random.IntN(10)
		extent := network.StoreExtent(1000, data, network.Depots[firstDepot:firstDepot+3]...)
		start := random.IntN(len(data))
		end := start + 1 + random.IntN(len(data)-start)
		ranges[index] = &Range{Extent: extent, Offset: extent.Offset + int64(start), Buffer: make([]byte, end-start)}
		for _, replica := range extent.Replicas {
			if random.IntN(3) == 0 {
				network.FreeReplicas(replica)
			} else if isReachable[replica.Depot] {
				expected[ranges[index]] = data[start:end]
			}
		}
	}
	fetcher.Fetch(t.Context(), ranges)
	for _, fetched := range ranges {
		if expected[fetched] == nil {
			require.ErrorIs(t, fetched.Err, ErrMissing)
		} else {
			require.NoError(t, fetched.Err)
			require.Equal(t, expected[fetched], fetched.Buffer)
		}
	}
}

func TestOperationThatTimedOutDoesNotWaitAgainForOtherDepots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots[:2]...)
		f.SetBehavior(fetchtest.Behavior{IsUnreachable: true}, f.Depots[2])
		fetcher, ctx, startedAt := New(Config{Loader: f.Network, Timeout: testTimeout, Network: f.NewLinkNetwork(t.Context(), "")}), StartOperation(t.Context()), time.Now()
		for index, depot := range f.Depots {
			requested := &Range{Extent: f.StoreExtent(0, f.data[:10], depot), Buffer: make([]byte, 10)}
			fetcher.Fetch(ctx, []*Range{requested})
			require.Equal(t, index == 3, requested.Err == nil)
		}
		require.Less(t, time.Since(startedAt), testTimeout+2*maxSilenceAfterTimeout)
	})
}

func TestReaderThatIsCutOffWaitsForTheTimeoutOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.readExtents = func(ctx context.Context) ([]exnode.Extent, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		f.useCache(f.Depots[1:], f.newWorkingCache(fetchtest.Behavior{IsPaused: true}))
		f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots[1:]...)
		ctx, startedAt := StartOperation(t.Context()), time.Now()
		for index := range 100 {
			requested := &Range{Extent: f.extent, Buffer: make([]byte, minWaitingBytes)}
			f.fetcher.Fetch(ctx, []*Range{requested})
			require.ErrorIs(t, requested.Err, []error{ErrMissing, ErrCutOff}[min(index, 1)])
		}
		require.Less(t, time.Since(startedAt), testTimeout+2*maxSilenceAfterTimeout)
	})
}

func TestEachBlockIsDeliveredOnceAndABadOneNamesItsSource(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := fetchtest.GenerateData(2, 3*MaxRequestBytes+7)
		extent, received := f.StoreExtent(0, data, f.Depots[:3]...), make([]byte, len(data))
		f.CorruptBlock(extent.Replicas[0], 70)
		time.AfterFunc(150*time.Millisecond, func() { f.SetBehavior(fetchtest.Behavior{BlockTime: time.Second}, f.Depots[0]) })
		var byteCount atomic.Int64
		requested := &Range{Extent: extent, Length: extent.Length, OnBlock: func(offset int64, block []byte, _ exnode.BlockHashes) error {
			byteCount.Add(int64(copy(received[offset:], block)))
			return nil
		}}
		f.fetcher.Fetch(t.Context(), []*Range{requested})
		require.NoError(t, requested.Err)
		require.Equal(t, extent.Length, byteCount.Load())
		require.Equal(t, extent.Digest, exnode.ComputeDigest(received))
		require.Equal(t, map[exnode.DepotID]error{f.Depots[0].ID: depotclient.ErrCorrupt}, requested.Failures)

		requested.OnBlock = func(int64, []byte, exnode.BlockHashes) error { return depotclient.ErrNoSpace }
		f.fetcher.Fetch(t.Context(), []*Range{requested})
		require.ErrorIs(t, requested.Err, depotclient.ErrNoSpace)
	})
}

// addressCheckingLoader gets no answer from the address "outdated".
type addressCheckingLoader struct{ Loader }

func (l addressCheckingLoader) Load(ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	if depot.Address == "outdated" {
		return []depotclient.LoadResult{{Err: depotclient.ErrUnreachable}}, depotclient.ErrUnreachable
	}
	return l.Loader.Load(ctx, depot, items, deliver)
}

func TestTimeoutAtAnOutdatedAddressDoesNotFailOtherReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		network := link.NewNetwork(t.Context(), link.Config{MaxStreams: 1, ProbeDepot: func(context.Context, exnode.Depot) error { return nil }})
		fetcher := New(Config{Loader: addressCheckingLoader{f.Network}, Timeout: testTimeout, Network: network})
		ctx, current := StartOperation(t.Context()), Range{Extent: f.StoreExtent(0, f.data[:100], f.Depots[1]), Buffer: make([]byte, 100)}
		outdated := current
		outdated.Extent.Replicas = []exnode.Replica{current.Extent.Replicas[0]}
		outdated.Extent.Replicas[0].Depot.Address = "outdated"
		fetcher.Fetch(t.Context(), []*Range{&outdated})
		require.ErrorIs(t, outdated.Err, ErrMissing)
		fetcher.Fetch(ctx, []*Range{&current})
		require.NoError(t, current.Err)
	})
}

func TestSlowReceiverMakesNoSourceLate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requested := &Range{Extent: f.extent, Length: 8 * exnode.BlockSize, OnBlock: func(int64, []byte, exnode.BlockHashes) error {
			time.Sleep(3 * time.Second)
			return nil
		}}
		f.fetcher.Fetch(t.Context(), []*Range{requested})
		require.NoError(t, requested.Err)
		require.Equal(t, 1, f.GetTraffic(f.Depots...).RequestCount)
	})
}

func TestJobsThatShareSourcesRunFewStreamsEach(t *testing.T) {
	for jobCount, expectedCount := range map[int]int{1: sharedAttempts, 3: 3 * sharedAttempts} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			extent := f.StoreExtent(0, make([]byte, 4*MaxRequestBytes), f.Depots[1])
			var jobs sync.WaitGroup
			for range jobCount {
				jobs.Go(func() {
					pulled := &Range{Extent: extent, Length: extent.Length, SharesSources: true, OnBlock: func(int64, []byte, exnode.BlockHashes) error { return nil }}
					f.fetcher.Fetch(t.Context(), []*Range{pulled})
					assert.NoError(t, pulled.Err)
				})
			}
			synctest.Wait()
			assert.Equal(t, expectedCount, f.GetTraffic(f.Depots[1]).RequestCount)
			jobs.Wait()
		})
	}
}

func TestSlowJobsThatShareSourcesGetNoFurtherStreams(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const jobCount = 3
		extent := f.StoreExtent(0, make([]byte, MaxRequestBytes), f.Depots[1])
		f.SetBehavior(fetchtest.Behavior{BlockTime: 200 * time.Millisecond}, f.Depots[1])
		var jobs sync.WaitGroup
		for range jobCount {
			jobs.Go(func() {
				pulled := &Range{Extent: extent, Length: extent.Length, SharesSources: true}
				pulled.OnBlock = func(int64, []byte, exnode.BlockHashes) error { return nil }
				f.fetcher.Fetch(t.Context(), []*Range{pulled})
				assert.NoError(t, pulled.Err)
			})
		}
		time.Sleep(2 * sharedStartTime)
		assert.Equal(t, jobCount*minSharedAttempts, f.fetcher.flow.CountStreams())
		jobs.Wait()
	})
}

func TestLateRequestForAnUnlistedExtentDoesNotMoveToAnAvoidedSite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		extent := f.StoreExtent(0, f.data[:100], f.Depots[1:3]...)
		f.extent = extent
		f.SetBehavior(fetchtest.Behavior{Latency: 3 * time.Second}, f.Depots[2])
		for expectedRequestCount, replicaCount := range []int{2, 1} {
			extent.Replicas = extent.Replicas[:replicaCount]
			requested := &Range{Extent: extent, Buffer: make([]byte, 100), AvoidedSites: []exnode.Site{"site-1"}, IsUnlisted: true}
			require.Len(t, (&task{Range: *requested, origin: requested}).getCacheSources("site-0").Replicas, 1)
			f.fetcher.Fetch(t.Context(), []*Range{requested})
			require.NoError(t, requested.Err)
			require.Equal(t, expectedRequestCount, f.GetTraffic(f.Depots[1]).RequestCount, "of %d replicas", replicaCount)
		}
	})
}

func TestUnlistedRangeFailsSoonIfOnlyAnAvoidedSiteAnswers(t *testing.T) {
	for _, behavior := range []fetchtest.Behavior{{IsPaused: true}, {IsUnreachable: true}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.extent = f.StoreExtent(0, f.data[:100], f.Depots[1:3]...)
			f.SetBehavior(behavior, f.Depots[2])
			requested, startedAt := &Range{Extent: f.extent, Buffer: make([]byte, 100), AvoidedSites: []exnode.Site{"site-1"}, IsUnlisted: true}, time.Now()
			f.fetcher.Fetch(t.Context(), []*Range{requested})
			require.ErrorIs(t, requested.Err, ErrMissing)
			require.Less(t, time.Since(startedAt), testTimeout/2)
		})
	}
}
