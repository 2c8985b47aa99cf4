package managerclient

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newDistantManager(latency time.Duration) *fakeManager {
	return &fakeManager{status: http.StatusOK, probeDelay: latency, callDelay: latency}
}

func TestSelectFastestPrefersAReadyManagerThatSavesMinLatencyGain(t *testing.T) {
	const currentLatency = 240 * time.Millisecond
	for otherLatency, expectedLatency := range map[time.Duration]time.Duration{
		currentLatency - minLatencyGain:   currentLatency - minLatencyGain,
		currentLatency - minLatencyGain/2: currentLatency,
	} {
		synctest.Test(t, func(t *testing.T) {
			client := newTestClient(t, newDistantManager(currentLatency), &fakeManager{}, &fakeManager{status: http.StatusServiceUnavailable},
				newDistantManager(time.Hour), newDistantManager(otherLatency))
			client.SelectFastest(t.Context())
			_, elapsed, err := timeCall(t, client)
			require.NoError(t, err)
			require.Equal(t, expectedLatency, elapsed)
		})
	}
}

func TestCallInFlightDoesNotUndoASelection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := &fakeManager{status: http.StatusOK, probeDelay: 100 * time.Millisecond, callDelay: time.Second}
		client := newTestClient(t, slow, newDistantManager(0))
		go client.SelectFastest(t.Context())
		for _, expectedElapsed := range []time.Duration{time.Second, 0} {
			_, elapsed, err := timeCall(t, client)
			require.NoError(t, err)
			require.Equal(t, expectedElapsed, elapsed)
		}
		time.Sleep(probeTimeout) // lets the last probe end
	})
}
