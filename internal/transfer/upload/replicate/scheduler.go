package replicate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// tickInterval is the period of the checks for slow transfers, blocked extents and due leases.
const tickInterval = 100 * time.Millisecond

// goodputTimeConstant is the time over which an upload forgets its peak rate.
const goodputTimeConstant = 10 * time.Second

// DepotClient is the part of [depotclient.Client] that uploads use.
type DepotClient interface {
	Store(context.Context, depotclient.StoreRequest) ([]depotclient.StoreResult, error)
	Fill(context.Context, depotclient.FillRequest) ([]depotclient.FillResult, error)
	Write(context.Context, depotclient.WriteRequest) error
	GetStatus(context.Context, exnode.Depot) (*pb.GetDepotStatusResponse, error)
	Refresh(context.Context, exnode.Depot, []exnode.ManageKey, time.Duration) (depotclient.RefreshResult, error)
	Free(context.Context, exnode.Depot, []exnode.ManageKey) error
}

// Config describes the upload that a Scheduler works for.
type Config struct {
	Depots     DepotClient
	Network    *link.Network
	Candidates []placement.Candidate
	Policy     exnode.Policy
	WriterSite exnode.Site
	// Tag identifies this attempt of the upload. It is an input of the manage keys, and the tag of the allocations.
	Tag uint64
	// Timeout is how long an extent may go without progress before its job fails.
	Timeout time.Duration
	// GetRemainingBytes returns the bytes that the upload has yet to place. It must not block.
	GetRemainingBytes func() int64
	// OnSent receives the number of bytes that each transfer sent, and how many of those an
	// earlier one had sent too. It must not block.
	OnSent func(sentBytes, repeatedBytes int64)
}

// Scheduler replicates the extents of one upload. It is safe for concurrent use.
type Scheduler struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	leases     *leaseRefresher
	flow       *link.Flow
	health     *link.Health

	// mutex guards the fields below.
	mutex       sync.Mutex
	queue       []*Extent // in no batch yet, oldest first
	batches     []*batch  // open, oldest first
	streams     streamCounts
	batchLimit  int64 // bytes; lets tiny depots fill evenly
	pool        *placement.Pool
	known       map[exnode.DepotID]*placement.Candidate // every depot that has been a candidate
	isSurveying map[exnode.DepotID]bool
	slowSites   map[exnode.Site]*probation
	corruptAt   map[exnode.DepotID]time.Time // when a depot last returned wrong bytes of a new replica
	trial       directTrial
	endedRates  []endedRate
	// goodput measures the bytes that leave the writer's site, and pushed those that the client sends.
	goodput, pushed placement.RateMeter
	// diskWindowBytes bounds the size of the open batches. It is zero while the disks are no limit.
	diskWindowBytes float64
	backloggedTime  time.Duration // see deferBatches
	// Moving averages of the time until a depot admits a fill, and until a hop to another site ends.
	answerTime, hopTime time.Duration
	// idleTime is as in a batch, for all batches together. Extents that wait behind idle batches inherit it.
	idleTime                       time.Duration
	openedAt, surveyedAt, wakeUpAt time.Time
	sentAt                         time.Time // when bytes last left the writer's site
	sentDirectlyAt                 time.Time // when the last stream of bulk data to another site began
	isPushingLocally               bool      // the last store or write that was planned went to the writer's site
	blockedErr                     error     // why some batch could not be placed at the last tick
}

// Start returns a scheduler that works until ctx ends or Close is called.
func Start(ctx context.Context, config Config) *Scheduler {
	s := &Scheduler{
		config: config, flow: config.Network.Send, health: config.Network.Health, leases: newLeaseRefresher(config.Depots, config.Network.Health),
		pool: placement.NewPool(nil, rand.New(rand.NewPCG(config.Tag, uint64(time.Now().UnixNano())))), goodput: placement.RateMeter{TimeConstant: goodputTimeConstant},
		known: map[exnode.DepotID]*placement.Candidate{}, pushed: placement.RateMeter{TimeConstant: goodputTimeConstant},
		streams:     streamCounts{byDepot: map[exnode.DepotID]int{}},
		slowSites:   map[exnode.Site]*probation{},
		corruptAt:   map[exnode.DepotID]time.Time{},
		isSurveying: map[exnode.DepotID]bool{},
	}
	s.UpdateCandidates(config.Candidates)
	s.isPushingLocally = slices.ContainsFunc(config.Candidates, func(c placement.Candidate) bool { return c.Site == config.WriterSite })
	s.ctx, s.cancel = context.WithCancel(ctx)
	if len(config.Candidates) > 0 {
		s.flow.MeasurePath(config.Candidates[rand.IntN(len(config.Candidates))].Depot)
	}
	s.goroutines.Go(s.runTicker)
	return s
}

// Close stops all transfers and frees the allocations of the jobs that failed or were discarded.
func (s *Scheduler) Close() {
	s.mutex.Lock() // no transfer starts after this
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
	s.leases.close()
}

// ListOrphanDepots returns, after Close, the numbers of the depots with allocations that may be neither listed nor freed.
func (s *Scheduler) ListOrphanDepots() (numbers []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.leases.listOrphanDepots() {
		numbers = append(numbers, s.known[id].Number)
	}
	return numbers
}

// Submit queues a job. Extents are sent in the order of submission, after those of jobs with FailFast.
// The caller bounds the number of outstanding jobs, and must call Wait.
func (s *Scheduler) Submit(job *Job) {
	job.submittedAt, job.remainingCount, job.done = time.Now(), len(job.Extents)+1, make(chan struct{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := len(s.queue)
	if job.FailFast {
		index = 0
	}
	if index == 0 { // otherwise whatever unblocks the extents ahead dispatches these too
		defer s.dispatch()
	}
	for _, extent := range job.Extents {
		if extent.job = job; len(extent.Sites) >= s.config.Policy.MinReplicas {
			s.finishExtent(job)
		} else {
			s.queue, index = slices.Insert(s.queue, index, extent), index+1
		}
	}
	s.finishExtent(job) // the extra count, which ends a job without extents
}

// Wait returns nil once every extent of job has replicas at Policy.MinReplicas sites. Their leases
// are then refreshed until Release or Discard. If too few depots accept an extent within the
// timeout, the error has the code [connect.CodeResourceExhausted].
func (s *Scheduler) Wait(ctx context.Context, job *Job) error {
	select {
	case <-job.done:
		return job.err
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	s.update(func() { s.failJob(job, cmp.Or(context.Cause(ctx), context.Cause(s.ctx))) })
	return job.err
}

// Release stops refreshing the replicas of a job that has been, or may have been, registered.
func (s *Scheduler) Release(job *Job) {
	for _, extent := range job.Extents {
		s.leases.stopRefreshing(extent.Replicas)
	}
}

// Abandon has Close report the depots of a released job whose registration failed or has an unknown outcome.
func (s *Scheduler) Abandon(job *Job) {
	for _, extent := range job.Extents {
		for _, replica := range extent.Replicas {
			s.leases.recordOrphans(replica.Depot.ID)
		}
	}
}

// Discard frees the replicas of a job. They must never have been sent to a manager.
func (s *Scheduler) Discard(job *Job) {
	for _, extent := range job.Extents {
		s.leases.discard(extent.Replicas)
	}
}

// UpdateCandidates replaces the depots that may receive replicas.
func (s *Scheduler) UpdateCandidates(candidates []placement.Candidate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pool.Update(candidates)
	s.pool.OrderDepots(time.Now())
	for _, candidate := range candidates {
		s.known[candidate.ID] = &candidate
		s.leases.updateDepot(candidate.Depot)
		s.batchLimit = max(s.batchLimit, placement.GetExtentLimit(candidate.CapacityBytes))
	}
}

// GetStallTimeout returns how long a depot may be silent at present before it is suspected.
func (s *Scheduler) GetStallTimeout() time.Duration { return s.health.GetStallTimeout() }

// RecordUnconfirmed takes a depot that a manager could not confirm. This client may well reach it, so it is avoided
// even after a successful probe. That does not apply to silentNumbers, about which the manager only repeated the client's word.
func (s *Scheduler) RecordUnconfirmed(depot exnode.Depot, silentNumbers []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if candidate, isKnown := s.known[depot.ID]; !isKnown || !slices.Contains(silentNumbers, candidate.Number) {
		s.health.RecordFailure(depot, link.FailureUnreachable)
		s.health.Avoid(depot.ID, failureAvoidance)
	}
}

// ListSilentDepots returns the numbers of the depots that were unreachable and have not answered since.
func (s *Scheduler) ListSilentDepots() (numbers []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.health.ListSilentDepots() {
		if candidate, isKnown := s.known[id]; isKnown {
			numbers = append(numbers, candidate.Number)
		}
	}
	return numbers
}

// GetBlockedError returns the reason why some extents cannot be placed at present, or nil.
func (s *Scheduler) GetBlockedError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blockedErr
}

func (s *Scheduler) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tickedAt := time.Now(); ; {
		_, limitRaised := s.flow.WatchLimit()
		select {
		case <-s.ctx.Done():
			return
		case <-limitRaised:
			s.update(func() {})
		case <-ticker.C:
			s.leases.sendDueRequests(s.ctx)
			s.update(func() {
				now := time.Now()
				if now.Sub(tickedAt) < link.BaseStallTimeout/2 { // otherwise this process was suspended, and has yet to read the depots' reports
					s.replaceStragglers(now)
					s.replaceLateHops(now)
					s.cancelLateWrites(now)
				}
				s.deferBatches()
				s.checkIdleBatches(now)
				s.reportReadableExtents(now)
				s.adjustDiskWindow(now)
				s.advanceTrial(now)
				tickedAt = now
			})
		}
	}
}

// update calls change with s.mutex held, and then starts whatever that has made possible.
func (s *Scheduler) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.dispatch()
}

// The methods below require s.mutex.

// dispatchAt makes sure that dispatch runs again by dueAt.
func (s *Scheduler) dispatchAt(dueAt time.Time) {
	if now := time.Now(); !s.wakeUpAt.After(now) || dueAt.Before(s.wakeUpAt) {
		s.wakeUpAt = dueAt
		time.AfterFunc(dueAt.Sub(now), func() { s.update(func() {}) })
	}
}

func (s *Scheduler) markMissing(extent *Extent) {
	if job := extent.job; !extent.hasEnded() {
		extent.isMissing, job.missing = true, append(job.missing, exnode.MissingExtent{Path: job.Path, Offset: extent.Offset, Length: extent.Length})
		s.finishExtent(job)
	}
}

// finishExtent counts an extent of job that is stored or missing.
func (s *Scheduler) finishExtent(job *Job) {
	if job.remainingCount == 1 && len(job.missing) > 0 {
		s.failJob(job, &NoSourceError{Extents: job.missing})
	} else if job.remainingCount--; job.remainingCount == 0 {
		close(job.done)
	}
}

func (s *Scheduler) failJob(job *Job, err error) {
	if job.err == nil && job.remainingCount > 0 {
		job.err = err
		s.Discard(job)
		close(job.done)
	}
}
