package fetch

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

// starvingLoader delivers no block of one extent before resumeAt. If err is set, it ends each request for the extent after a second.
type starvingLoader struct {
	Loader
	digest   exnode.Digest
	resumeAt time.Time
	err      error
}

func (l starvingLoader) Load(ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	for items[0].Digest == l.digest && time.Now().Before(l.resumeAt) {
		if wait.Sleep(ctx, time.Second) != nil {
			return []depotclient.LoadResult{{Err: context.Cause(ctx)}}, context.Cause(ctx)
		}
		if IsReplicaFault(l.err) {
			return []depotclient.LoadResult{{Err: l.err}}, nil
		} else if l.err != nil {
			return []depotclient.LoadResult{{Err: l.err}}, l.err
		}
	}
	return l.Loader.Load(ctx, depot, items, deliver)
}

func TestStarvedRangeWaitsWhileItsDepotServesTheOperation(t *testing.T) {
	const forever = 100 * testTimeout
	for name, test := range map[string]struct {
		starvationTime time.Duration
		requestErr     error
		// A second job reads from Depots[otherDepotIndex], which is paused after pauseDelay.
		otherDepotIndex  int
		pauseDelay       time.Duration
		isOtherOperation bool
		expectedErr      error
		expectedDuration time.Duration
	}{
		"silent connection":     {starvationTime: 3 * testTimeout, pauseDelay: forever, expectedDuration: 3 * testTimeout},
		"closed connections":    {starvationTime: 3 * testTimeout, requestErr: depotclient.ErrUnreachable, pauseDelay: forever, expectedDuration: 3 * testTimeout},
		"extent hangs":          {starvationTime: forever, pauseDelay: forever, expectedErr: ErrMissing, expectedDuration: 10 * testTimeout},
		"depot hangs":           {starvationTime: forever, pauseDelay: testTimeout / 2, expectedErr: ErrMissing, expectedDuration: testTimeout * 3 / 2},
		"disk error":            {starvationTime: forever, requestErr: depotclient.ErrIO, pauseDelay: forever, expectedErr: ErrMissing, expectedDuration: testTimeout},
		"other depot sends":     {starvationTime: forever, otherDepotIndex: 1, pauseDelay: forever, expectedErr: ErrMissing, expectedDuration: testTimeout},
		"other operation reads": {starvationTime: forever, isOtherOperation: true, pauseDelay: forever, expectedErr: ErrMissing, expectedDuration: testTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				startedAt, otherDepot := time.Now(), f.Depots[test.otherDepotIndex]
				starved := &Range{Extent: f.StoreExtent(0, f.data[:100], f.Depots[0]), Buffer: make([]byte, 100)}
				other := &Range{Extent: f.StoreExtent(0, f.data, otherDepot), Buffer: make([]byte, len(f.data))}
				loader := starvingLoader{f.Network, starved.Extent.Digest, startedAt.Add(test.starvationTime), test.requestErr}
				fetcher := New(Config{Loader: loader, Timeout: testTimeout, Network: f.NewLinkNetwork(t.Context(), "")})
				f.SetBehavior(fetchtest.Behavior{BlockTime: time.Second}, f.Depots...)
				defer time.AfterFunc(test.pauseDelay, func() { f.SetBehavior(fetchtest.Behavior{IsPaused: true}, otherDepot) }).Stop()

				ctx, cancel := context.WithCancel(StartOperation(t.Context()))
				otherCtx := ctx
				if test.isOtherOperation {
					otherCtx = StartOperation(ctx)
				}
				var otherJobs sync.WaitGroup
				otherJobs.Go(func() {
					for other.Err == nil {
						fetcher.Fetch(otherCtx, []*Range{other})
					}
				})
				fetcher.Fetch(ctx, []*Range{starved})
				elapsed := time.Since(startedAt)
				cancel()
				otherJobs.Wait()

				require.ErrorIs(t, starved.Err, test.expectedErr)
				require.InDelta(t, test.expectedDuration.Seconds(), elapsed.Seconds(), 5)
				if test.expectedErr == nil {
					require.Equal(t, f.data[:100], starved.Buffer)
				}
			})
		})
	}
}

// stalledConnectionLoader never answers its first stalledCount requests.
type stalledConnectionLoader struct {
	Loader
	stalledCount *atomic.Int32
}

func (l stalledConnectionLoader) Load(
	ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc,
) ([]depotclient.LoadResult, error) {
	if l.stalledCount.Add(-1) >= 0 {
		<-ctx.Done()
		return []depotclient.LoadResult{{Err: context.Cause(ctx)}}, context.Cause(ctx)
	}
	return l.Loader.Load(ctx, depot, items, deliver)
}

func TestOnlyRangeOfAReadWaitsWhileItsDepotAnswersProbes(t *testing.T) {
	for name, test := range map[string]struct {
		starvationTime         time.Duration
		stalledConnectionCount int32
		isPaused               bool
		expectedErr            error
		expectedDuration       time.Duration
	}{
		"starved link":            {starvationTime: 2 * testTimeout, expectedDuration: 2 * testTimeout},
		"one stalled connection":  {stalledConnectionCount: 1, expectedDuration: testTimeout},
		"two stalled connections": {stalledConnectionCount: 2, expectedDuration: 3 * testTimeout},
		"extent hangs":            {starvationTime: 100 * testTimeout, expectedErr: ErrMissing, expectedDuration: 4 * testTimeout},
		"depot hangs":             {isPaused: true, expectedErr: ErrMissing, expectedDuration: testTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				startedAt, stalledCount := time.Now(), &atomic.Int32{}
				stalledCount.Store(test.stalledConnectionCount)
				starved := &Range{Extent: f.StoreExtent(0, f.data[:100], f.Depots[0]), Buffer: make([]byte, 100)}
				f.SetBehavior(fetchtest.Behavior{IsPaused: test.isPaused}, f.Depots...)
				stalling, network := stalledConnectionLoader{f.Network, stalledCount}, f.NewLinkNetwork(t.Context(), "")
				loader := starvingLoader{stalling, starved.Extent.Digest, startedAt.Add(test.starvationTime), nil}
				fetcher := New(Config{Loader: loader, Timeout: testTimeout, ProbesSilentDepots: true, Network: network})
				fetcher.Fetch(t.Context(), []*Range{starved})
				require.ErrorIs(t, starved.Err, test.expectedErr)
				require.InDelta(t, test.expectedDuration.Seconds(), time.Since(startedAt).Seconds(), 5)
				if test.expectedErr == nil {
					require.Equal(t, f.data[:100], starved.Buffer)
				}
			})
		})
	}
}
