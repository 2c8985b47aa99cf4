package depot

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestCancelledRequestsUseNoBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newBandwidthLimit(chunk.Size)
		var cancels []context.CancelFunc
		for range 100 {
			ctx, cancel := context.WithCancel(t.Context())
			cancels = append(cancels, cancel)
			go func() { _ = limit.waitForBytes(ctx, chunk.Size, func() {}) }()
			synctest.Wait()
		}
		for _, cancel := range cancels {
			cancel()
			synctest.Wait()
		}

		start := time.Now()
		require.NoError(t, limit.waitForBytes(t.Context(), chunk.Size, func() {}))
		require.Less(t, time.Since(start), 2*time.Second)
	})
}

func TestFillWaitsLongerOnceABlockHasArrived(t *testing.T) {
	for hasBlock, expected := range map[bool]time.Duration{false: time.Second, true: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			ctx, reportBlock, stop := withIdleTimeouts(t.Context(), &pb.FillRequest{IdleTimeoutNanos: int64(time.Second), StartedIdleTimeoutNanos: int64(time.Minute)})
			defer stop()
			if hasBlock {
				reportBlock()
			}
			<-ctx.Done()
			require.ErrorIs(t, context.Cause(ctx), errNoBlock)
			require.Equal(t, expected, time.Since(start))
		})
	}
}
