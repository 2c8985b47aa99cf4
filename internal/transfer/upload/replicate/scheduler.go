package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

// tickInterval is the period of the checks for slow transfers, blocked extents and due leases.
const tickInterval = 100 * time.Millisecond

// DepotClient is the part of [depotclient.Client] that uploads use.
type DepotClient interface {
	Store(context.Context, depotclient.StoreRequest) ([]depotclient.StoreResult, error)
	Copy(context.Context, depotclient.CopyRequest) ([]depotclient.CopyResult, error)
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
	// Epoch is the upload's epoch: an input of the manage keys, and the tag of the allocations.
	Epoch uint64
	// Timeout is how long an extent may go without progress before its job fails.
	Timeout time.Duration
	// IsLatencyBound means that callers submit a small job only after their previous one is saved.
	IsLatencyBound bool
	// GetRemainingBytes returns the bytes that the upload has yet to place. It must not block.
	GetRemainingBytes func() int64
	// OnSent receives the number of bytes that each store request sent, and how many of those an
	// earlier request had sent too. It must not block.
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
	dispatched chan struct{} // has a value if the queue may have become shorter

	mutex                      sync.Mutex
	queue                      queue
	chains                     *chainPool
	transfers                  map[*transfer]struct{}
	pacer                      pacer
	inFlightBytes, storedBytes int64
	repeatBudget               int64 // bytes
	blockedErr                 error // why some queued extents could not be dispatched at the last tick
}

// Start returns a scheduler that works until ctx ends or Close is called.
func Start(ctx context.Context, config Config) *Scheduler {
	s := &Scheduler{
		config: config, flow: config.Network.Send, health: config.Network.Health, dispatched: make(chan struct{}, 1),
		leases: newLeaseRefresher(config.Depots, config.Network.Health), chains: newChainPool(config),
		transfers: map[*transfer]struct{}{}, repeatBudget: initialRepeatBytes,
	}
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
		numbers = append(numbers, s.chains.known[id].Number)
	}
	return numbers
}

// Submit queues a job. Extents are sent in the order of submission, after those being retried.
// The caller bounds the number of outstanding jobs, and must call Wait.
func (s *Scheduler) Submit(job *Job) {
	job.remainingCount, job.done = len(job.Extents), make(chan struct{})
	if len(job.Extents) == 0 {
		close(job.done)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, extent := range job.Extents {
		extent.job = job
		s.advanceExtent(extent)
	}
	s.dispatchTransfers()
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failJob(job, cmp.Or(context.Cause(ctx), context.Cause(s.ctx)))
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
	s.chains.updateCandidates(candidates)
}

// GetStallTimeout returns how long a depot may be silent at present before it is suspected.
func (s *Scheduler) GetStallTimeout() time.Duration { return s.health.GetStallTimeout() }

// RecordUnconfirmed takes a depot that a manager could not confirm. This client may well reach it, so it is avoided
// even after a successful probe. That does not apply to silentNumbers, about which the manager only repeated the client's word.
func (s *Scheduler) RecordUnconfirmed(depot exnode.Depot, silentNumbers []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if candidate, isKnown := s.chains.known[depot.ID]; !isKnown || !slices.Contains(silentNumbers, candidate.Number) {
		s.health.RecordFailure(depot, link.FailureUnreachable)
		s.health.Avoid(depot.ID, failedLinkAvoidance)
	}
}

// ListSilentDepots returns the numbers of the depots that were unreachable and have not answered since.
func (s *Scheduler) ListSilentDepots() (numbers []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.health.ListSilentDepots() {
		if candidate, isKnown := s.chains.known[id]; isKnown {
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
	for {
		_, limitRaised := s.flow.WatchLimit()
		s.mutex.Lock()
		s.dispatchTransfers()
		s.mutex.Unlock()
		select {
		case <-s.ctx.Done():
			return
		case <-limitRaised:
		case <-ticker.C:
			s.leases.sendDueRequests(s.ctx)
			s.mutex.Lock()
			s.cancelLateTransfers()
			s.retryBlockedExtents()
			s.mutex.Unlock()
		}
	}
}

// The methods below require s.mutex.

// advanceExtent completes, fails or queues an extent that is neither queued nor in a transfer.
func (s *Scheduler) advanceExtent(extent *Extent) {
	job := extent.job
	switch {
	case job.err != nil:
	case len(extent.Sites) >= s.config.Policy.MinReplicas:
		s.finishExtent(job)
	case extent.Data == nil && len(extent.Sources) == 0,
		extent.Data == nil && extent.blockedTime > s.config.Timeout && errors.Is(extent.lastErr, errSourcesUnreachable):
		job.missing = append(job.missing, exnode.MissingExtent{Path: job.Path, Offset: extent.Offset, Length: extent.Length})
		s.finishExtent(job)
	case extent.blockedTime > s.config.Timeout:
		s.failJob(job, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("no progress for %v with replicas at %d of %d sites: %w",
			s.config.Timeout, len(extent.Sites), s.config.Policy.MinReplicas, extent.lastErr)))
	default:
		s.queue.push(s.chooseRoute(extent), extent)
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

// dispatchTransfers starts transfers up to the stream limit. Batches are formed only here, so they
// are small and prompt while streams are idle, and full under load.
func (s *Scheduler) dispatchTransfers() {
	defer wait.Notify(s.dispatched)
	for len(s.transfers) < s.flow.GetLimit() && !s.flow.IsPaced() && s.ctx.Err() == nil {
		group := s.queue.findReadyGroup()
		if group == nil || s.deferSmallBatch(group) {
			return
		}
		group.blockedErr = s.startTransfer(group)
	}
}

// retryBlockedExtents routes the extents of blocked groups afresh, or fails them after the timeout.
func (s *Scheduler) retryBlockedExtents() {
	s.blockedErr = nil
	for _, group := range s.queue.removeBlockedGroups() {
		s.blockedErr = group.blockedErr
		for _, extent := range group.extents {
			extent.lastErr = group.blockedErr
			if !s.isSourceUsable(group.route) {
				extent.lastErr = errSourcesUnreachable
			}
			if extent.job.FailFast {
				s.failJob(extent.job, connect.NewError(connect.CodeResourceExhausted, extent.lastErr))
			}
			extent.blockedTime += tickInterval
			s.advanceExtent(extent)
		}
	}
}
