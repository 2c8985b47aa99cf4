package depot

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/chunk"
)

func beginTestTransfer(ctx context.Context, shaper *trafficShaper, isBackground bool) *transfer {
	return shaper.beginTransfer(ctx, isBackground, prometheus.NewCounter(prometheus.CounterOpts{Name: "test"}))
}

func TestBackgroundYieldsButIsNotStarved(t *testing.T) {
	const duration, backgroundInterval = 10 * time.Second, 2 * time.Millisecond
	for name, test := range map[string]struct{ userInterval, expectedInterval time.Duration }{
		"fast user sets the share": {2 * time.Millisecond, userShare * 2 * time.Millisecond},
		"slow user leaves a floor": {maxYieldTime / 2, maxYieldTime},
		"idle user costs nothing":  {2 * duration, backgroundInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var shaper trafficShaper
			user, background := beginTestTransfer(ctx, &shaper, false), beginTestTransfer(ctx, &shaper, true)
			var running sync.WaitGroup
			for transfer, interval := range map[*transfer]time.Duration{user: test.userInterval, background: backgroundInterval} {
				running.Go(func() {
					for transfer.recordBytes(chunk.Size) == nil {
						time.Sleep(interval)
					}
				})
			}
			running.Wait()
			require.InEpsilon(t, int64(duration/test.expectedInterval), background.processedBytes.Load()/chunk.Size, 0.05, name)
		})
	}
}

func TestRecentUserCountRemembersShortTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shaper trafficShaper
		defer beginTestTransfer(t.Context(), &shaper, true).end()
		defer beginTestTransfer(t.Context(), &shaper, false).end()
		beginTestTransfer(t.Context(), &shaper, false).end()
		require.Equal(t, 2, shaper.getRecentUserCount())
		time.Sleep(peakWindow)
		require.Equal(t, 1, shaper.getRecentUserCount())
	})
}
