package managerclient

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallsBeyondTheLimitWaitAtTheClientAndKeepTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := &fakeManager{status: http.StatusOK, probeDelay: time.Hour, callDelay: time.Hour}
		client := newTestClient(t, silent)
		var calls sync.WaitGroup
		for range 3 * maxCallCount {
			calls.Go(func() {
				_, elapsed, err := timeCall(t, client)
				assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
				assert.Equal(t, client.timeout, elapsed)
			})
			time.Sleep(time.Nanosecond) // hundreds of timers that fire at one instant crash the race detector
		}
		synctest.Wait()
		require.EqualValues(t, maxCallCount, silent.callCount.Load())
		calls.Wait()
	})
}
