package session

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

// The window bounds what is between Add and registration, and with it the session's memory: about
// 32,000 small files or tiny extents, or 256 GiB, which is 20 s at 100 Gbit/s. It holds none of their bytes.
const (
	windowWeight   = 1 << 15
	bytesPerWeight = 8 << 20
)

// The stored batches of a local file wait for a registration period, so that they share a request, which
// costs nearly the same CPU for one extent as for many (journal/depot-data-path.md). A commit has to wait
// for a registration in flight, so the period grows with the managers' latency (journal/round-trips.md).
const (
	minRegistrationPeriod = 50 * time.Millisecond
	maxRegistrationPeriod = 500 * time.Millisecond
	// In the last maxShortUploadBytes of an upload, a file's first period is firstPeriodFactor times as long, so that one
	// request registers and commits it. Before then, followers would fall behind by that time.
	firstPeriodFactor, maxShortUploadBytes = 4, 128 << 20
	// maxDeferredExtents is the most extents of Add that a commit registers itself.
	maxDeferredExtents = 1024
)

// Batch is extents of one file in order of offset, of at most one depot request's size.
type Batch struct {
	Extents []*replicate.Extent
	// OnRegistered, if set, is called once the catalog lists the extents and their Data is no longer read.
	OnRegistered func()
	// OnProgress is as in [replicate.Job], but the last byte counts only once the batch is registered.
	OnProgress func(byteCount int64)
}

// Saved identifies a committed file.
type Saved struct {
	Version exnode.Version
	Content exnode.ContentID
	// HasStricterMode means that the mode of the source would have opened the entry to more users.
	HasStricterMode bool
	// HasLostExpiry means that the file is permanent, and that its path had one with a retention.
	HasLostExpiry bool
}

// File is a file being written. One goroutine at a time calls Add any number of times, AddLast at
// most once, and then Commit or Abort. A session has at most one File per path at a time.
type File struct {
	session *Session
	path    string
	data    io.ReaderAt

	pendingMode *uint32
	minReplicas int
	// piece, once set, travels with each update, and join is the last answer to it.
	piece     *pb.Piece
	join      *pb.JoinResult
	scheduler *replicate.Scheduler

	parent        context.Context
	ctx           context.Context // ends with the file's first error
	cancel        context.CancelCauseFunc
	stores        sync.WaitGroup // of the batches of Add
	registrations sync.WaitGroup
	last          *submittedBatch
	isQueued      atomic.Bool   // Commit has been called
	isRegistering atomic.Bool   // a period has ended before the commit
	committing    chan struct{} // closed once Commit has been called and no batch is being stored

	mutex               sync.Mutex
	missing             []exnode.MissingExtent
	periodEndsAt        time.Time
	deferred            []*submittedBatch // stored, and left for the commit to register
	deferredExtentCount int
}

type submittedBatch struct {
	Batch
	job       replicate.Job
	byteCount int64
	weight    int64
	// reportedBytes has gone to OnProgress.
	reportedBytes int64
}

// reportProgress raises the reported bytes to totalBytes.
func (b *submittedBatch) reportProgress(totalBytes int64) {
	if b.OnProgress != nil && totalBytes > b.reportedBytes {
		b.OnProgress(totalBytes - b.reportedBytes)
		b.reportedBytes = totalBytes
	}
}

// NewFile starts the file at a canonical path. data, if set, can supply any of its bytes until the commit.
func (s *Session) NewFile(parent context.Context, path string, data io.ReaderAt) *File {
	ctx, cancel := context.WithCancelCause(parent)
	s.completion.addUpdate()
	return &File{
		session: s, path: path, data: data, minReplicas: s.Policy.MinReplicas, scheduler: s.scheduler,
		parent: parent, ctx: ctx, cancel: cancel, committing: make(chan struct{}),
	}
}

// SetPendingMode lets those who may read a file with mode follow this one before its commit. No batch may be in progress.
func (f *File) SetPendingMode(mode fs.FileMode) { f.pendingMode = new(uint32(mode.Perm())) }

// SetPolicy makes the file place its replicas by a policy that it inherits. No batch may be in progress.
// Without the call, the commit finds out about a higher k, and repair moves replicas to the pinned sites.
func (f *File) SetPolicy(policy exnode.Policy) {
	f.minReplicas, f.scheduler = policy.MinReplicas, f.session.schedulers.getScheduler(policy)
}

// Context returns a context that ends, with the error as its cause, when the file fails.
func (f *File) Context() context.Context { return f.ctx }

// Add stores and registers a batch in the background. It blocks while the session's window is
// full, and fails if an earlier batch has.
func (f *File) Add(batch Batch) error {
	submitted, err := f.submitBatch(batch)
	if err != nil {
		return err
	}
	f.stores.Add(1)
	f.registrations.Go(func() {
		err := f.waitUntilStored(submitted)
		f.recordError(err)
		f.stores.Done()
		if err == nil {
			if f.deferToCommit(submitted) {
				return
			}
			_, err = f.registerBatches([]*submittedBatch{submitted}, nil)
			f.recordError(err)
		}
		f.releaseBatch(submitted)
	})
	return nil
}

// deferToCommit waits for the end of the registration period. If the file is ready for its commit before
// then, it leaves the batch to Commit and returns true. A file without data does not wait, because its
// batches hold buffers until they are registered.
func (f *File) deferToCommit(batch *submittedBatch) bool {
	if f.data == nil {
		return false
	}
	period := min(max(2*f.session.openLatency, minRegistrationPeriod), maxRegistrationPeriod)
	endsAt := f.joinRegistrationPeriod(period)
	isReady := f.waitForCommit(endsAt)
	if !isReady && f.isQueued.Load() && f.session.reservation.getRemainingBytes() <= maxShortUploadBytes && !f.isRegistering.Load() {
		isReady = f.waitForCommit(endsAt.Add((firstPeriodFactor - 1) * period))
	}
	if !isReady {
		f.isRegistering.Store(true)
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ctx.Err() != nil || f.deferredExtentCount+len(batch.Extents) > maxDeferredExtents {
		return false
	}
	f.deferred, f.deferredExtentCount = append(f.deferred, batch), f.deferredExtentCount+len(batch.Extents)
	return true
}

// waitForCommit reports whether the file has become ready for its commit, or has failed, before deadline.
func (f *File) waitForCommit(deadline time.Time) bool {
	select {
	case <-time.After(time.Until(deadline)):
		return false
	case <-f.committing:
	case <-f.ctx.Done():
	}
	return true
}

// joinRegistrationPeriod returns the end of the current period, which it starts if there is none.
func (f *File) joinRegistrationPeriod(period time.Duration) time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now := time.Now(); now.After(f.periodEndsAt) {
		f.periodEndsAt = now.Add(period)
	}
	return f.periodEndsAt
}

// AddLast is like Add, but the batch is registered by the request that commits the file.
func (f *File) AddLast(batch Batch) (err error) {
	f.last, err = f.submitBatch(batch)
	return err
}

// Abort stops the file's transfers. The extents that are registered stay until the session closes.
func (f *File) Abort() {
	f.cancel(nil)
	_, _ = f.Commit(nil, nil) // it only cleans up
}

// Commit saves the file once all its batches are stored. checkSource, if set, is called just
// before, and can veto the commit. Success means that the file passes the health rule now. With a nil commit, it stays pending.
func (f *File) Commit(commit *pb.FileCommit, checkSource func() error) (Saved, error) {
	defer f.cancel(nil)
	f.isQueued.Store(true)
	last := cmp.Or(f.last, &submittedBatch{})
	defer f.releaseBatch(last)
	if f.last != nil {
		if err := f.waitUntilStored(last); err != nil {
			f.recordError(err)
			return Saved{}, f.waitForRegistrations()
		}
	}
	f.stores.Wait()
	close(f.committing)
	err := f.waitForRegistrations()
	defer func() {
		for _, batch := range f.deferred {
			f.releaseBatch(batch)
		}
	}()
	batches := append([]*submittedBatch{last}, f.deferred...)
	if err == nil && checkSource != nil {
		err = checkSource()
	}
	if err != nil {
		for _, batch := range batches {
			f.scheduler.Discard(&batch.job)
		}
		return Saved{}, err
	}
	if commit != nil {
		commit.SetsMinReplicas = f.session.options.Policy.MinReplicas != 0
	}
	reply, err := f.registerBatches(batches, commit)
	if err != nil {
		return Saved{}, err
	}
	if commit.GetSize() > 0 {
		err = f.session.checkLateCommit(f.ctx, reply)
	}
	return reply.getSaved(), err
}

// JoinPiece is Commit for a shard's share of a file, which stays pending. getPiece stands for checkSource.
func (f *File) JoinPiece(getPiece func() (*pb.Piece, error)) (Saved, *pb.JoinResult, error) {
	pending, err := f.Commit(nil, func() (err error) {
		f.piece, err = getPiece()
		return err
	})
	for err == nil && f.join.GetMustRepeat() {
		_, err = f.sendJobs(nil, nil, 0)
	}
	return pending, f.join, err
}

// recordError stops the file's other batches, unless err is nil or only names missing extents: the others may have more.
func (f *File) recordError(err error) {
	if noSource, isMissing := errors.AsType[*replicate.NoSourceError](err); isMissing {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.missing = append(f.missing, noSource.Extents...)
	} else if err != nil {
		f.cancel(err)
	}
}

// waitForRegistrations returns the file's error once no batch of Add is in progress.
func (f *File) waitForRegistrations() error {
	f.registrations.Wait()
	if len(f.missing) > 0 {
		f.cancel(&replicate.NoSourceError{Extents: f.missing})
	}
	return context.Cause(f.ctx)
}

func (f *File) submitBatch(batch Batch) (*submittedBatch, error) {
	submitted := &submittedBatch{Batch: batch, job: replicate.Job{Path: f.path, Extents: batch.Extents, PreferredSites: f.listRuleSites()}}
	for _, extent := range batch.Extents {
		submitted.byteCount += extent.Length
	}
	submitted.job.OnProgress = func(byteCount int64) {
		submitted.reportProgress(min(submitted.reportedBytes+byteCount, submitted.byteCount-1))
	}
	if !f.session.options.IsShared {
		submitted.job.OnReadable = f.announceExtent
	}
	submitted.weight = int64(len(batch.Extents)) + submitted.byteCount/bytesPerWeight
	if f.session.window.Acquire(f.ctx, submitted.weight) != nil {
		return nil, context.Cause(f.ctx)
	}
	f.scheduler.Submit(&submitted.job)
	return submitted, nil
}

// releaseBatch takes a batch that is registered or abandoned out of the window and the reservation.
func (f *File) releaseBatch(batch *submittedBatch) {
	f.session.reservation.placedBytes.Add(batch.byteCount)
	f.session.window.Release(batch.weight)
}

func (f *File) waitUntilStored(batch *submittedBatch) error {
	return f.scheduler.Wait(f.ctx, &batch.job)
}
