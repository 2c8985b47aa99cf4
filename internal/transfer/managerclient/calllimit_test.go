package managerclient

import (
	"net/http"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallsBeyondTheLimitWaitAtTheClientAndKeepTheirTimeout(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with more threads, so many timers in one bubble crash the race detector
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
		}
		synctest.Wait()
		require.EqualValues(t, maxCallCount, silent.callCount.Load())
		calls.Wait()
	})
}
