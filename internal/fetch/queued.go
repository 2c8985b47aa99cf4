package fetch

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
)

// recordQueued takes a depot's report that the attempt waits for its turn, which counts as progress.
func (a *attempt) recordQueued() {
	a.recordReply()
	a.job.mutex.Lock()
	defer a.job.mutex.Unlock()
	if !slices.Contains(a.job.attempts, a) {
		return
	}
	now := time.Now()
	a.queuedAt, a.startedAt, a.lastBlockAt, a.isLate, a.isSilent, a.wasLate = now, now, now, false, false, false
	a.job.idleTime = 0
	a.job.operation.hasTimedOut.Store(false)
	a.stream.RecordQueued()
	for _, request := range a.requests {
		if request.task.OnQueued != nil {
			request.task.OnQueued()
		}
	}
}

// leaveLongQueue cancels a queued attempt once it has waited much longer than is usual, and than another replica is expected
// to take for each of its ranges. A site's cache is not left, because it chooses the best source itself.
func (a *attempt) leaveLongQueue() {
	if a.isCancelled || a.source.kind == kindSiteCache || a.receivedBytes > 0 || time.Since(a.queuedAt) >= wire.QueueReportTimeout {
		return
	}
	waited := time.Duration(float64(time.Since(a.sentAt)) / a.getRequiredLateness())
	if a.requests[0].task.isBulk() && waited < a.job.flow.GetMaxQueueTime() { // the disk may be reading the section already
		return
	}
	lacksBetterSource := func(request *sourceRequest) bool {
		others := slices.DeleteFunc(a.job.listUntriedReplicas(request.task, a.queuedAt), func(other source) bool {
			return a.job.rankSource(other, request.task.AvoidedSites) >= rankSlow
		})
		_, cost := a.job.chooseCheapest(request.task, others, request.task.Length)
		return len(others) == 0 || cost > waited.Seconds()
	}
	if !slices.ContainsFunc(a.requests, lacksBetterSource) {
		a.isCancelled = true
		a.job.health.RecordLate(a.source.Depot.ID)
		a.cancel(errReplaced)
	}
}

// assessDelay returns how the attempt compares with a new one. A wait in a depot's queue or for the receiver is no delay.
func (a *attempt) assessDelay() link.Delay {
	switch {
	case time.Since(a.queuedAt) < wire.QueueReportTimeout:
		return link.Delay{}
	case a.source.kind == kindSiteCache:
		return a.assessSiteCacheDelay()
	case a.isInOnBlock || a.isLimitedByReceiver():
		return link.Delay{}
	default:
		return a.stream.AssessDelay()
	}
}
