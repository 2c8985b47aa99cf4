package replicate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/link/streams"
)

func TestFanOutIsLimitedByTheRequestsOfTheWholeClient(t *testing.T) {
	for _, test := range []struct {
		isLatencyBound           bool
		maxStreams, requestCount int
		expectedLimit            int64
	}{
		{isLatencyBound: false, maxStreams: 8, expectedLimit: 16 << 10},
		{isLatencyBound: true, maxStreams: 8, expectedLimit: 256 << 10},
		{isLatencyBound: true, maxStreams: 8, requestCount: 3, expectedLimit: 64 << 10},
		{isLatencyBound: true, maxStreams: 8, requestCount: 127, expectedLimit: 2 << 10},
		{isLatencyBound: true, maxStreams: 1, expectedLimit: 32 << 10},
	} {
		controller := NewStreamController(streams.Options{MaxStreams: test.maxStreams}, "site-0")
		controller.StartRequest(nil)(0) // ends the start-up of the stream limit
		for range test.requestCount {
			controller.StartRequest(nil)
		}
		scheduler := &Scheduler{config: Config{Streams: controller, IsLatencyBound: test.isLatencyBound}}
		require.True(t, scheduler.shouldFanOut(test.expectedLimit), "%+v", test)
		require.False(t, scheduler.shouldFanOut(test.expectedLimit+1), "%+v", test)
	}
}
