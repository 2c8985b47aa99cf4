package managerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// The retry budget: a call that has failed at every manager pauses, for longer after each round. The pause grows to
// maxSmallRetryDelay plus the time to send a round's requests at retryBytesPerSecond, up to maxRetryDelay.
const (
	minRetryDelay       = 200 * time.Millisecond
	maxSmallRetryDelay  = 500 * time.Millisecond
	maxRetryDelay       = 2 * time.Second
	retryBytesPerSecond = 256 << 10
)

// maxCallCount leaves some of a connection's 256 streams to the probes. Behind the calls, those would make a busy manager look
// silent, and the client would spread over several. Further calls wait in order, and cause no probes.
const maxCallCount = 224

// A large request queues behind all of its user's others, which can take minutes at starved managers.
// It waits up to queueTimeFactor timeouts longer for one that is still ready.
const queueTimeFactor = 10

// A verification yields to users on the depots' disks, so its duration depends on their load. The manager ends it if a depot stalls.
const maxVerificationTime = 24 * time.Hour

// call is one RPC. It has one attempt in flight at a time.
type call struct {
	client  *Client
	request *http.Request
	body    []byte
	periods *callValidity
	dueAt   time.Time // the start of the call, plus the time for which the manager is expected to work or wait
}

// run gives up after timeout. It waits up to serverTime longer for an attempt at a manager that is still ready.
func (c call) run(parent context.Context, timeout, serverTime time.Duration) (*http.Response, error) {
	maxTime := timeout + serverTime
	if len(c.body) >= minLargeRequestBytes {
		maxTime += queueTimeFactor * min(timeout, time.Hour)
	}
	if c.request.URL.Path == pbconnect.MaintenanceServiceVerifyFilesProcedure {
		maxTime = max(maxTime, maxVerificationTime)
	}
	c.periods, c.dueAt = c.newValidity(parent, timeout, maxTime), time.Now().Add(serverTime)
	attemptCtx, _, stop := wait.WithStallTimeout(parent, maxTime, context.DeadlineExceeded)
	defer stop()
	retryCtx, _, stopRetries := wait.WithStallTimeout(attemptCtx, timeout, context.DeadlineExceeded)
	defer stopRetries()
	failures := c.client.startFailureLog(parent, serverTime)
	defer failures.stop()

	select {
	case c.client.callSlots <- struct{}{}:
		defer func() { <-c.client.callSlots }()
	case <-retryCtx.Done():
	}
	firstIndex := int(c.client.preferred.Load())
	for index, failureCount, moveCount := firstIndex, 0, 0; retryCtx.Err() == nil; {
		managerCount := len(c.client.listEndpoints())
		response, err := c.runAttempt(attemptCtx, retryCtx, index, failureCount+moveCount >= managerCount, moveCount)
		if err == nil {
			c.client.preferred.CompareAndSwap(int64(firstIndex), int64(index)) // keeps a choice made meanwhile
			c.client.learnManagers(response.Header)
			c.client.followLeader(index, response.Header.Get(transport.LeaderHeader))
			return response, nil
		} else if connect.CodeOf(err) == connect.CodeUnauthenticated { // from a relay
			return nil, err
		}
		if move, isMove := errors.AsType[moveError](err); isMove || attemptCtx.Err() != nil {
			index, moveCount = move.index, moveCount+1
			continue
		}
		index, failureCount = (index+1)%managerCount, failureCount+1
		failures.recordFailure(err, failureCount+moveCount >= managerCount)
		if failureCount%managerCount == 0 {
			_ = wait.Sleep(retryCtx, c.computeRetryDelay(failureCount/managerCount-1)) // the loop checks retryCtx
		}
	}
	c.periods.waitForExpiry(parent)
	// The cause is not wrapped: a timeout inside it must not pass for the caller's deadline.
	return nil, cmp.Or[error](parent.Err(), connect.NewError(connect.CodeUnavailable,
		fmt.Errorf("the catalog is unavailable: no manager answered within %v: %s", timeout, failures.getCause().Error())))
}

// moveError ends an attempt, so that the call can continue at the manager with index.
type moveError struct{ index int }

func (moveError) Error() string { return "another manager is more responsive" }

// runAttempt sends the request to the manager with index. It fails with a moveError
// once there is a better manager, or once retryCtx has ended and this one is not ready.
func (c call) runAttempt(ctx, retryCtx context.Context, index int, isRepeated bool, moveCount int) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := c.client.listEndpoints()[index]
	searchCtx, stopSearch := context.WithCancel(retryCtx)
	defer stopSearch()
	defer time.AfterFunc(max(probeInterval, c.client.getBusyTimeout()), func() {
		for ; searchCtx.Err() == nil; _ = wait.Sleep(searchCtx, c.getProbeDelay()) {
			if successor, isFound := c.client.findSuccessor(searchCtx, index, moveCount); isFound {
				cancel(moveError{successor})
				return
			}
		}
		for ctx.Err() == nil && current.startProbe().waitForResult(ctx, max(probeTimeout, c.client.timeout/3)) == ready {
			_ = wait.Sleep(ctx, c.getProbeDelay()) // the loop checks ctx
		}
		cancel(moveError{index})
	}).Stop()

	request := c.request.Clone(ctx)
	if isRepeated {
		request.Header.Set(transport.RepeatedAttemptHeader, "1")
	}
	response, err := c.periods.sendAttempt(ctx, current, request)
	switch {
	case err == nil:
		current.failedAt.Store(nil)
		current.answeredAt.Store(new(time.Now()))
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case !isReply(err):
		current.recordFailure()
	}
	return response, err
}

// getProbeDelay grows with the time for which the call is overdue, so that the probes of a queue of calls do not lengthen it.
func (c call) getProbeDelay() time.Duration {
	return min(max(probeInterval, time.Since(c.dueAt)/probeDelayDivisor, c.client.getBusyTimeout()), maxProbeDelay)
}

// computeRetryDelay is random, so that the clients of a group that has been unavailable do not return at once.
func (c call) computeRetryDelay(roundIndex int) time.Duration {
	sendTime := time.Duration(len(c.body)*len(c.client.listEndpoints())) * time.Second / retryBytesPerSecond
	delay := wait.ComputeBackoff(minRetryDelay, roundIndex, min(maxSmallRetryDelay+sendTime, maxRetryDelay))
	return delay - rand.N(delay/2)
}
