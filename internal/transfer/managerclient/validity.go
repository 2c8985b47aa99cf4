package managerclient

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/validity"
)

const (
	// A small request is valid for a periodDivisor-th of the timeout, and at least minPeriod, which bounds what a killed client leaves
	// behind. The period grows with the call's age, so that it exceeds any delay that load adds. It is renewed renewalsPerPeriod times.
	minPeriod                        = 5 * time.Second
	periodDivisor, renewalsPerPeriod = 3, 3
	minRenewalDelay                  = 100 * time.Millisecond
	// maxRenewalCount leaves half of the streams beyond maxCallCount to the probes.
	maxRenewalCount = 16
)

// readProcedures need no validity period. Every other procedure gets one.
var readProcedures = []string{
	pbconnect.FileServiceStatProcedure, pbconnect.FileServiceStatBatchProcedure, pbconnect.FileServiceListProcedure,
	pbconnect.FileServiceListExtentsProcedure, pbconnect.FileServiceListPendingProcedure, pbconnect.FileServicePollChangesProcedure,
	pbconnect.FileServiceListStagedTreesProcedure,
	pbconnect.FileServiceRevalidateProcedure, pbconnect.FileServiceListTrashProcedure, pbconnect.UploadServiceListUploadsProcedure,
	pbconnect.MaintenanceServiceGetStatusProcedure, pbconnect.MaintenanceServiceListDepotsProcedure,
	pbconnect.MaintenanceServiceSumSiteUsageProcedure,
	pbconnect.TaskServiceGetTaskProcedure, pbconnect.TaskServiceListTasksProcedure, pbconnect.MaintenanceServiceVerifyFilesProcedure,
	pbconnect.MaintenanceServiceRefreshFilesProcedure, pbconnect.GroupServiceTakeInventoryProcedure,
	pbconnect.DirectoryServiceListNodesProcedure, pbconnect.MaintenanceServiceListDamagedFilesProcedure,
}

// callValidity issues the validity periods of one call's attempts. No period outlasts the time at which the call would give up.
type callValidity struct {
	call
	startedAt time.Time
	// The call lasts until retryDeadline, or until finalDeadline at a manager that is ready.
	retryDeadline, finalDeadline time.Time

	mutex     sync.Mutex
	expiresAt time.Time // the end of the last period that a manager can have received
}

func (c call) newValidity(parent context.Context, timeout, maxTime time.Duration) *callValidity {
	now := time.Now()
	if deadline, hasDeadline := parent.Deadline(); hasDeadline {
		timeout, maxTime = min(timeout, deadline.Sub(now)), min(maxTime, deadline.Sub(now))
	}
	return &callValidity{call: c, startedAt: now, retryDeadline: now.Add(timeout), finalDeadline: now.Add(maxTime)}
}

func (v *callValidity) choosePeriod(deadline time.Time) time.Duration {
	period := v.client.timeout
	if len(v.body) < minLargeRequestBytes {
		period = min(period, max(minPeriod, period/periodDivisor, time.Since(v.startedAt)))
	}
	// A call that is far past deadline belongs to a process that was paused, which its timeouts do not count.
	if remaining := time.Until(deadline); remaining > -time.Second {
		return max(0, min(period, remaining))
	}
	return period
}

// sendWithPeriod sends a request that makes the attempt with attemptID valid for period.
func (v *callValidity) sendWithPeriod(ctx context.Context, manager *endpoint, request call, attemptID string, period time.Duration) (
	*http.Response, error,
) {
	manager.clock.SetPeriod(request.request.Header, attemptID, period)
	return manager.sendRequest(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.expiresAt = slices.MaxFunc([]time.Time{v.expiresAt, time.Now().Add(period)}, time.Time.Compare)
	}}), request.request, request.body)
}

// sendAttempt sends request to manager, and renews its period until the reply.
func (v *callValidity) sendAttempt(ctx context.Context, manager *endpoint, request *http.Request) (*http.Response, error) {
	if slices.Contains(readProcedures, request.URL.Path) {
		return manager.sendRequest(ctx, request, v.body)
	}
	attemptID, period := rand.Text(), v.choosePeriod(v.retryDeadline)
	var renewer sync.WaitGroup
	defer renewer.Wait()
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	defer stopRenewals()
	renewer.Go(func() { v.renewPeriods(renewalCtx, manager, attemptID, period) })
	return v.sendWithPeriod(ctx, manager, call{request: request, body: v.body}, attemptID, period)
}

// renewPeriods sends each renewal after the reply to the one before, so a paused manager is sent only one.
func (v *callValidity) renewPeriods(ctx context.Context, manager *endpoint, attemptID string, period time.Duration) {
	for wait.Sleep(ctx, max(minRenewalDelay, period/renewalsPerPeriod)) == nil {
		deadline := v.retryDeadline
		if v.choosePeriod(deadline) < v.choosePeriod(v.finalDeadline)-minRenewalDelay &&
			manager.startProbe().waitForResult(ctx, maxProbeTime) == ready {
			deadline = v.finalDeadline
		}
		select {
		case v.client.renewalSlots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		period = v.choosePeriod(deadline)
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, validity.RenewalPath, nil) // the arguments are valid
		if response, err := v.sendWithPeriod(ctx, manager, call{request: request}, attemptID, period); err == nil {
			_ = response.Body.Close() // it is in memory
		}
		<-v.client.renewalSlots
	}
}

// waitForExpiry follows the last attempt of a call that has no answer. It returns once no attempt can enter the log any more.
// A cancelled call does not wait, unless another call has failed meanwhile: the cancellation may be the result of that failure.
func (v *callValidity) waitForExpiry(parent context.Context) {
	if !errors.Is(parent.Err(), context.Canceled) {
		v.client.failedAt.Store(new(time.Now()))
	}
	if failedAt := v.client.failedAt.Load(); failedAt != nil && !failedAt.Before(v.startedAt) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		time.Sleep(time.Until(v.expiresAt))
	}
}
