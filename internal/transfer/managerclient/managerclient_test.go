package managerclient

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/rpc/validity"
)

// fakeManager answers probes after probeDelay and calls after callDelay. A zero status refuses connections.
type fakeManager struct {
	status                int
	probeDelay, callDelay time.Duration
	leaderAddress         string
	callCount, probeCount atomic.Int32
}

func (m *fakeManager) RoundTrip(request *http.Request) (*http.Response, error) {
	delay := m.probeDelay
	if request.URL.Path != ReadyPath && request.URL.Path != validity.RenewalPath {
		delay = m.callDelay
		m.callCount.Add(1)
	} else if request.URL.Path == ReadyPath {
		m.probeCount.Add(1)
	}
	if m.status == 0 {
		return nil, syscall.ECONNREFUSED
	}
	select {
	case <-time.After(delay):
		header := http.Header{transport.LeaderHeader: {m.leaderAddress}}
		return &http.Response{StatusCode: m.status, Header: header, Body: io.NopCloser(strings.NewReader(`{"message": "no leader"}`))}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func newTestClient(t *testing.T, managers ...*fakeManager) *Client {
	client, endpoints := &Client{timeout: time.Minute, lifetime: t.Context(), callSlots: make(chan struct{}, maxCallCount)}, []*endpoint{}
	client.renewalSlots = make(chan struct{}, maxRenewalCount)
	for _, manager := range managers {
		endpoints = append(endpoints, &endpoint{address: "manager.invalid", transport: manager, lifetime: t.Context()})
	}
	client.endpoints.Store(&endpoints)
	return client
}

func timeCall(t *testing.T, client *Client) (status int, elapsed time.Duration, err error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://manager.invalid/rpc", strings.NewReader("body"))
	require.NoError(t, err)
	start := time.Now()
	response, err := client.Do(request)
	if err != nil {
		return 0, time.Since(start), err
	}
	return response.StatusCode, time.Since(start), response.Body.Close()
}

func TestCallSkipsFailedManagersAndRemembersTheOneThatAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paused := &fakeManager{status: http.StatusOK, probeDelay: time.Hour, callDelay: time.Hour}
		client := newTestClient(t, &fakeManager{}, paused, &fakeManager{status: http.StatusServiceUnavailable}, &fakeManager{status: http.StatusNotFound})
		for _, expectedElapsed := range []time.Duration{probeInterval + probeTimeout, 0} {
			status, elapsed, err := timeCall(t, client)
			require.NoError(t, err)
			require.Equal(t, http.StatusNotFound, status)
			require.Equal(t, expectedElapsed, elapsed)
		}
	})
}

func TestSlowCallToReadyManagerIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spare := &fakeManager{status: http.StatusOK}
		_, _, err := timeCall(t, newTestClient(t, &fakeManager{status: http.StatusOK, callDelay: 30 * time.Second}, spare))
		require.NoError(t, err)
		require.Zero(t, spare.callCount.Load())
	})
}

func TestProbesOfAnOverdueCallSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := &fakeManager{status: http.StatusOK, callDelay: 30 * time.Second}
		_, _, err := timeCall(t, newTestClient(t, busy))
		require.NoError(t, err)
		require.Less(t, busy.probeCount.Load(), int32(20), "one for each probeInterval would be 75")
	})
}

func TestCallFailsAsUnavailableAndNamesTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, elapsed, err := timeCall(t, newTestClient(t, &fakeManager{status: http.StatusServiceUnavailable, callDelay: 7 * time.Second}, &fakeManager{}))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
		require.ErrorContains(t, err, "no leader")
		require.Equal(t, time.Minute, elapsed)
	})
}

func TestCallToABusyGroupIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var managers []*fakeManager
		for _, probeDelay := range []time.Duration{3 * time.Second, 2 * time.Second, 4 * time.Second} {
			managers = append(managers, &fakeManager{status: http.StatusOK, probeDelay: probeDelay, callDelay: 30 * time.Second})
		}
		_, elapsed, err := timeCall(t, newTestClient(t, managers...))
		require.NoError(t, err)
		require.Equal(t, 30*time.Second, elapsed)
		require.Zero(t, managers[1].callCount.Load()+managers[2].callCount.Load())
	})
}

func TestLongPollOutlastsTheTimeoutOnlyAtAReadyManager(t *testing.T) {
	for probeDelay, expectedElapsed := range map[time.Duration]time.Duration{0: 90 * time.Second, time.Hour: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			request, err := http.NewRequestWithContext(WithServerTime(t.Context(), time.Minute), http.MethodPost, "https://manager.invalid/rpc", nil)
			require.NoError(t, err)
			start := time.Now()
			_, err = newTestClient(t, &fakeManager{status: http.StatusOK, probeDelay: probeDelay, callDelay: 90 * time.Second}).Do(request) //nolint:bodyclose // it is in memory
			require.Equal(t, probeDelay == 0, err == nil)
			require.Equal(t, expectedElapsed, time.Since(start))
		})
	}
}

func TestVerificationOnBusyDisksLastsAsLongAsItsManagerIsReady(t *testing.T) {
	const callDelay, url = 20 * time.Minute, "https://manager.invalid" + pbconnect.MaintenanceServiceVerifyFilesProcedure
	for probeDelay, expectedElapsed := range map[time.Duration]time.Duration{0: callDelay, time.Hour: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			request, err := http.NewRequestWithContext(WithServerTime(t.Context(), time.Minute), http.MethodPost, url, nil)
			require.NoError(t, err)
			client, start := newTestClient(t, &fakeManager{status: http.StatusOK, probeDelay: probeDelay, callDelay: callDelay}), time.Now()
			_, err = client.Do(request) //nolint:bodyclose // it is in memory
			require.Equal(t, probeDelay == 0, err == nil)
			require.Equal(t, expectedElapsed, time.Since(start))
		})
	}
}

func TestCallBeyondTheLimitWaitsAtTheClientAndKeepsItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := &fakeManager{status: http.StatusOK}
		client := newTestClient(t, manager)
		for range maxCallCount {
			client.callSlots <- struct{}{}
		}
		_, elapsed, err := timeCall(t, client)
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
		require.Equal(t, client.timeout, elapsed)
		require.Zero(t, manager.callCount.Load())

		<-client.callSlots
		for range 2 {
			_, _, err = timeCall(t, client)
			require.NoError(t, err)
		}
	})
}

func TestLargeRequestOutlastsTheTimeoutOnlyAtAReadyManager(t *testing.T) {
	const queueTime = 5 * time.Minute
	for probeDelay, expectedElapsed := range map[time.Duration]time.Duration{5 * time.Second: queueTime, time.Hour: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://manager.invalid/rpc", strings.NewReader(strings.Repeat("x", minLargeRequestBytes)))
			require.NoError(t, err)
			start := time.Now()
			_, err = newTestClient(t, &fakeManager{status: http.StatusOK, probeDelay: probeDelay, callDelay: queueTime}).Do(request) //nolint:bodyclose // it is in memory
			require.Equal(t, expectedElapsed == queueTime, err == nil)
			require.Equal(t, expectedElapsed, time.Since(start))
		})
	}
}
