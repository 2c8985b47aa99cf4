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
	a.leaveQueue()
}

// leaveQueue cancels a short read that waits in a queue, if each of its ranges has another replica that is not known to be busy.
// A site's cache is not left, because it chooses the best source itself.
func (a *attempt) leaveQueue() {
	if a.source.kind == kindSiteCache || a.requests[0].task.isBulk() {
		return
	}
	a.job.health.RecordLate(a.source.Depot.ID)
	if !a.isCancelled && !slices.ContainsFunc(a.requests, a.lacksIdleSource) {
		a.isCancelled = true
		a.cancel(errReplaced)
	}
}

func (a *attempt) lacksIdleSource(request *sourceRequest) bool {
	return !slices.ContainsFunc(a.job.listUntriedReplicas(request.task, a.queuedAt), func(other source) bool {
		return a.job.rankSource(other, request.task) < rankSlow
	})
}

// assessDelay returns how the attempt compares with a new one. A wait for the receiver is no delay, and nor is
// one in a depot's queue, unless a bulk read waits far longer than others do. Its disk may be reading the section already.
func (a *attempt) assessDelay() link.Delay {
	switch isQueued := time.Since(a.queuedAt) < wire.QueueReportTimeout; {
	case isQueued && a.source.kind == kindReplica && a.receivedBytes == 0 && a.requests[0].task.isBulk():
		return a.stream.AssessQueueTime()
	case isQueued:
		return link.Delay{}
	case a.source.kind == kindSiteCache:
		return a.assessSiteCacheDelay()
	case a.isInOnBlock || a.isLimitedByReceiver():
		return link.Delay{}
	default:
		return a.stream.AssessDelay()
	}
}
