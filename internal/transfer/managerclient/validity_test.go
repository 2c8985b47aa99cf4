package managerclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/validity"
)

const testTimeout = 30 * time.Second

// queueingManager keeps each change in a queue for queueTime, and then checks its validity, as a busy manager does.
type queueingManager struct {
	queueTime, oneWayDelay time.Duration
	handler                http.Handler

	isPaused                atomic.Bool
	callCount, expiredCount atomic.Int32
	mutex                   sync.Mutex
	changes                 []context.Context
}

func newQueueingClient(t *testing.T, m *queueingManager) *Client {
	m.handler = validity.GuardRequests(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if ctx := request.Context(); request.URL.Path != ReadyPath {
			m.callCount.Add(1)
			m.mutex.Lock()
			m.changes = append(m.changes, ctx)
			m.mutex.Unlock()
			if wait.Sleep(ctx, m.queueTime) == nil && validity.HasPassed(validity.GetDeadline(ctx)) {
				m.expiredCount.Add(1)
			}
		}
		writer.WriteHeader(http.StatusOK)
	}))
	client := newTestClient(t, &fakeManager{})
	client.timeout, client.listEndpoints()[0].transport = testTimeout, m
	return client
}

func (m *queueingManager) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, recorder := request.Context(), httptest.NewRecorder()
	if trace := httptrace.ContextClientTrace(ctx); trace != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	if wait.Sleep(ctx, m.oneWayDelay) == nil && !m.isPaused.Load() {
		m.handler.ServeHTTP(recorder, request)
	}
	if m.isPaused.Load() {
		<-ctx.Done()
	}
	if err := wait.Sleep(ctx, m.oneWayDelay); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func (m *queueingManager) requireExpiredChanges(t *testing.T, expectedCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	require.Len(t, m.changes, expectedCount)
	for _, ctx := range m.changes {
		require.True(t, validity.HasPassed(validity.GetDeadline(ctx)))
	}
}

func sendChange(ctx context.Context, client *Client, byteCount int) error {
	body := strings.NewReader(strings.Repeat("x", byteCount))
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://manager.invalid/rpc", body)
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestChangesStayValidInTheQueueOfABusyManager(t *testing.T) {
	for byteCount, queueTime := range map[int]time.Duration{1: testTimeout - 5*time.Second, minLargeRequestBytes: 9 * testTimeout} {
		synctest.Test(t, func(t *testing.T) {
			manager := &queueingManager{queueTime: queueTime, oneWayDelay: 100 * time.Millisecond}
			client := newQueueingClient(t, manager)
			var calls sync.WaitGroup
			for range maxCallCount {
				calls.Go(func() { assert.NoError(t, sendChange(t.Context(), client, byteCount)) })
			}
			calls.Wait()
			require.Zero(t, manager.expiredCount.Load())
			require.EqualValues(t, maxCallCount, manager.callCount.Load(), "no request is repeated")
		})
	}
}

func TestChangeHasExpiredWhenItsCallFails(t *testing.T) {
	for _, byteCount := range []int{1, minLargeRequestBytes} {
		for _, pauseTime := range []time.Duration{time.Second, testTimeout - time.Second, 3 * testTimeout} {
			synctest.Test(t, func(t *testing.T) {
				manager, startedAt := &queueingManager{queueTime: time.Hour, oneWayDelay: 100 * time.Millisecond}, time.Now()
				defer time.AfterFunc(pauseTime, func() { manager.isPaused.Store(true) }).Stop()

				err := sendChange(t.Context(), newQueueingClient(t, manager), byteCount)

				require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
				manager.requireExpiredChanges(t, 1)
				if byteCount == 1 {
					require.Equal(t, testTimeout, time.Since(startedAt))
				}
			})
		}
	}
}

func TestCancelledChangeWaitsForItsExpiryOnlyAfterAnotherHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := &queueingManager{queueTime: time.Hour}
		client := newQueueingClient(t, manager)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			assert.Error(t, sendChange(ctx, client, 1))
		}()
		time.Sleep(testTimeout - time.Second)
		require.ErrorIs(t, sendChange(ctx, client, 1), context.Canceled)
		manager.requireExpiredChanges(t, 2)

		ctx, cancel = context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		startedAt := time.Now()
		require.ErrorIs(t, sendChange(ctx, client, 1), context.Canceled)
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}
