package collector

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const maxRetryDelay = 5 * time.Second

// freeJob is the first rows of one depot's queue.
type freeJob struct {
	// attempt frees the rows' allocations. It is repeated after an error.
	attempt func(context.Context, catalog.Depot) error
	dequeue *pb.DequeueFreesCommand
	done    chan struct{}
	// plannedAt is the revision of the view that has the rows.
	plannedAt catalog.Revision
}

// freeScheduler drains one of the catalog's queues with one worker per depot, so that a
// stalled depot delays no other.
type freeScheduler struct {
	*Collector
	listDepots func(*catalog.View) ([]catalog.DepotNumber, error)
	planJob    func(*catalog.View, catalog.DepotNumber) (freeJob, error)
	jobs       map[catalog.DepotNumber]freeJob
	workers    sync.WaitGroup
}

// run frees the allocations of one queue until ctx ends.
func (s *freeScheduler) run(ctx context.Context, name string) {
	s.jobs = map[catalog.DepotNumber]freeJob{}
	s.repeatPass(ctx, name, s.runPass)
	s.workers.Wait()
}

func (s *freeScheduler) runPass(ctx context.Context, view *catalog.View) error {
	depots, err := s.listDepots(view)
	if err != nil {
		return err
	}
	for _, number := range depots {
		if _, isRunning := s.jobs[number]; isRunning {
			continue
		}
		job, err := s.planJob(view, number)
		if err != nil {
			return err
		}
		job.done, job.plannedAt = make(chan struct{}), view.Revision()
		s.jobs[number] = job
		s.workers.Go(func() { s.runJob(ctx, number, job) })
	}
	return s.dequeueFinishedJobs(ctx)
}

// runJob retries until the depot has freed the allocations, or their leases, which nobody
// renews, must have ended. It then closes job.done, unless ctx has ended first.
func (s *freeScheduler) runJob(ctx context.Context, number catalog.DepotNumber, job freeJob) {
	for retryCount, start := 0, time.Now(); !s.attemptJob(ctx, number, job, start); retryCount++ {
		if wait.Sleep(ctx, wait.ComputeBackoff(passInterval, retryCount, maxRetryDelay)) != nil {
			return
		}
	}
	close(job.done)
}

// attemptJob reports whether job has ended. A restored or recovered catalog may list its allocations
// again, so each attempt needs a linearizable view of the same epoch, with no hold.
func (s *freeScheduler) attemptJob(ctx context.Context, number catalog.DepotNumber, job freeJob, start time.Time) (hasEnded bool) {
	viewCtx, cancel := context.WithTimeout(ctx, depotTimeout)
	defer cancel()
	view, err := s.catalog.OpenView(viewCtx)
	if err != nil {
		return false
	}
	depot, _ := view.Depots().Get(number) // its address may change between attempts
	isHeld, err := view.IsHeld()
	isSameEpoch := consensus.GetEpochStart(uint64(view.Revision())) == consensus.GetEpochStart(uint64(job.plannedAt))
	view.Close()
	if isHeld || err != nil || !isSameEpoch {
		proto.Reset(job.dequeue) // rows that are still queued get a new job
		return true
	}
	return job.attempt(ctx, depot) == nil || time.Since(start) > depot.MaxLease
}

// dequeueFinishedJobs commits the finished jobs. If that fails, they are run again.
func (s *freeScheduler) dequeueFinishedJobs(ctx context.Context) error {
	command := &pb.DequeueFreesCommand{}
	for number, job := range s.jobs {
		select {
		case <-job.done:
			proto.Merge(command, job.dequeue)
			delete(s.jobs, number)
		default:
		}
	}
	if proto.Size(command) == 0 {
		return nil
	}
	_, err := s.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_DequeueFrees{DequeueFrees: command}})
	return err
}
