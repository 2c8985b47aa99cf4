package replicate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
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
		flow := link.NewNetwork(t.Context(), link.Config{MaxStreams: test.maxStreams}).Send
		flow.MeasurePath(exnode.Depot{}) // ends the start-up of the stream limit
		for range test.requestCount {
			flow.StartStream([]exnode.Depot{{}}, 1)
		}
		scheduler := &Scheduler{config: Config{IsLatencyBound: test.isLatencyBound}, flow: flow}
		require.True(t, scheduler.shouldFanOut(test.expectedLimit), "%+v", test)
		require.False(t, scheduler.shouldFanOut(test.expectedLimit+1), "%+v", test)
	}
}
