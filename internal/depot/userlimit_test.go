package depot

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestUsersYieldASaturatedLinkToAnUrgentCopy(t *testing.T) {
	const linkRate, userCount, duration = 4 << 20, 15, linkRateLifetime + time.Minute
	for name, test := range map[string]struct {
		isUrgent, isOutbound, isOppositeDirection bool
		copyDelay                                 time.Duration // for each block, as from a slow source
		minCopyShare, minUserShare                float64
	}{
		"uploads":             {isUrgent: true, minCopyShare: 0.65, minUserShare: 0.125},
		"reads":               {isUrgent: true, isOutbound: true, minCopyShare: 0.65, minUserShare: 0.125},
		"a slow source":       {isUrgent: true, copyDelay: time.Second, minUserShare: 0.23},
		"the other direction": {isUrgent: true, isOppositeDirection: true, minUserShare: 0.9},
		"no urgent copy":      {minUserShare: 0.9},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var shaper trafficShaper
			var running sync.WaitGroup
			link := newBandwidthLimit(linkRate) // gives each stream an equal share, as TCP does
			startStream := func(stream *transfer, isOutbound bool, delay time.Duration) {
				record := stream.recordReceived
				if isOutbound {
					record = stream.recordSent
				}
				running.Go(func() {
					for link.waitInOrder(ctx, exnode.BlockSize) == nil && record(exnode.BlockSize) == nil {
						time.Sleep(delay)
					}
				})
			}
			repair, direction := beginTestTransfer(ctx, &shaper, false), &shaper.inboundUsers
			if test.isOutbound {
				direction = &shaper.outboundUsers
			}
			if test.isUrgent {
				defer repair.markUrgent(direction)()
			}
			startStream(repair, test.isOutbound, test.copyDelay)
			var users []*transfer
			for index := range userCount {
				users = append(users, beginTestTransfer(ctx, &shaper, false))
				startStream(users[index], test.isOutbound != test.isOppositeDirection, 0)
			}
			running.Wait()

			getShare := func(stream *transfer) float64 {
				return float64(stream.processedBytes.Load()) / linkRate / duration.Seconds()
			}
			require.GreaterOrEqual(t, getShare(repair), test.minCopyShare, name)
			for _, user := range users {
				require.GreaterOrEqual(t, userCount*getShare(user), test.minUserShare, name)
			}
		})
	}
}
