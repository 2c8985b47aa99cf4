package managerclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// retryInterval is the least time between two attempts of one call at one manager.
const retryInterval = 200 * time.Millisecond

// call is one RPC, with at most one attempt in flight at each manager.
type call struct {
	client  *Client
	request *http.Request
	body    []byte

	idle      []int // indexes of the endpoints to try next, in order
	outcomes  chan outcome
	suspected chan struct{} // an attempt has failed, or its manager is not ready
	retryable chan int      // index of an endpoint that may be tried again
}

type outcome struct {
	index    int
	response *http.Response
	err      error
}

func newCall(client *Client, request *http.Request) (*call, error) {
	c := &call{
		client: client, request: request,
		outcomes: make(chan outcome), suspected: make(chan struct{}), retryable: make(chan int),
	}
	preferred := int(client.preferred.Load())
	for offset := range client.endpoints {
		c.idle = append(c.idle, (preferred+offset)%len(client.endpoints))
	}
	if request.Body == nil {
		return c, nil
	}
	defer request.Body.Close()
	var err error
	c.body, err = io.ReadAll(request.Body)
	return c, err
}

// run gives up after timeout. It waits up to serverTime longer for an attempt at a manager that is still ready.
func (c *call) run(ctx context.Context, timeout, serverTime time.Duration) (*http.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	expired := make(chan struct{}, 1)
	timer := wait.AfterRunning(timeout, func() { wait.Notify(expired) })
	defer func() { timer.Stop() }()
	firstIndex := c.idle[0]
	lastErr := errors.New("no reply")
	unsuspectedCount, isOverdue := 0, false
	attemptCount, startedAt := 0, time.Now()
	slowTimer := time.NewTimer(slowNoticeDelay + serverTime)
	defer slowTimer.Stop()
	for needsAttempt := true; !isOverdue || unsuspectedCount > 0; {
		if needsAttempt && len(c.idle) > 0 && !isOverdue {
			unsuspectedCount++
			attemptCount++
			go c.runAttempt(ctx, c.idle[0], attemptCount > len(c.client.endpoints))
			c.idle, needsAttempt = c.idle[1:], false
		}
		select {
		case result := <-c.outcomes:
			if result.err == nil {
				c.client.preferred.CompareAndSwap(int64(firstIndex), int64(result.index)) // keeps a choice made meanwhile
				c.client.followLeader(result.index, result.response.Header.Get(transport.LeaderHeader))
				return result.response, nil
			}
			// A manager's own reason says more than the failure to reach another, which may be long retired.
			if isReply(result.err) || !isReply(lastErr) {
				lastErr = result.err
			}
		case <-c.suspected:
			needsAttempt = true
			unsuspectedCount--
			if attemptCount-unsuspectedCount >= len(c.client.endpoints) && time.Since(startedAt) >= failedNoticeDelay {
				c.client.reportWait(ctx, lastErr)
			}
		case <-slowTimer.C:
			c.client.reportWait(ctx, lastErr)
		case index := <-c.retryable:
			c.idle = append(c.idle, index)
		case <-expired:
			if isOverdue {
				unsuspectedCount = 0
			}
			isOverdue, timer = true, wait.AfterRunning(serverTime, func() { wait.Notify(expired) })
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	// lastErr is not wrapped: a timeout inside it must not pass for the caller's deadline.
	return nil, connect.NewError(connect.CodeUnavailable,
		fmt.Errorf("the catalog is unavailable: no manager answered within %v: %s", timeout, lastErr.Error()))
}

// runAttempt sends the request to one manager. Unless it succeeds first, it signals c.suspected exactly once.
func (c *call) runAttempt(ctx context.Context, index int, isRepeated bool) {
	endpoint := c.client.endpoints[index]
	attemptCtx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go func() {
		endpoint.waitUntilNotReady(attemptCtx)
		sendValue(ctx, c.suspected, struct{}{})
	}()

	response, err := endpoint.sendRequest(ctx, c.request, c.body, isRepeated) //nolint:bodyclose // the body is in memory
	if err == nil {
		endpoint.failedAt.Store(nil)
	} else if ctx.Err() == nil && !isReply(err) {
		endpoint.recordFailure()
	}
	sendValue(ctx, c.outcomes, outcome{index: index, response: response, err: err})
	if err != nil {
		time.AfterFunc(retryInterval, func() { sendValue(ctx, c.retryable, index) })
	}
}

func sendValue[T any](ctx context.Context, channel chan<- T, value T) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}
