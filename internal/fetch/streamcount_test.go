package fetch

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

func TestJobsAddStreamsUpToStreamCountAsBlocksArrive(t *testing.T) {
	const jobCount, streamCount, blockTime = 2, 40, 20 * time.Millisecond
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.SetBehavior(fetchtest.Behavior{BlockTime: blockTime}, f.Depots...)
		extent := f.StoreExtent(0, make([]byte, 4*MaxRequestBytes), f.Depots[1])
		var jobs sync.WaitGroup
		for range jobCount {
			jobs.Go(func() {
				pulled := &Range{Extent: extent, Length: extent.Length, SharesSources: true, StreamCount: streamCount, OnBlock: func(int64, []byte, exnode.BlockHashes) error { return nil }}
				f.fetcher.Fetch(t.Context(), []*Range{pulled})
				assert.NoError(t, pulled.Err)
			})
		}
		synctest.Wait()
		assert.LessOrEqual(t, f.fetcher.flow.CountStreams(), maxSharedStreams, "before the first block")
		peakCount := 0
		for range 100 {
			time.Sleep(blockTime / 2)
			synctest.Wait()
			peakCount = max(peakCount, f.fetcher.flow.CountStreams())
		}
		assert.InDelta(t, streamCount, peakCount, jobCount*minSharedAttempts)
		jobs.Wait()
	})
}
