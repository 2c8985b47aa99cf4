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

type (
	listDepotsFunc func(*catalog.View) ([]catalog.DepotNumber, error)
	planJobFunc    func(*catalog.View, catalog.DepotNumber) (freeJob, error)
)

// freeScheduler drains one of the catalog's queues with one worker per depot, so that a
// stalled depot delays no other.
type freeScheduler struct {
	*Collector
	listDepots listDepotsFunc
	planJob    planJobFunc
	jobs       map[catalog.DepotNumber]freeJob
	workers    sync.WaitGroup
}

func newFreeScheduler(collector *Collector, listDepots listDepotsFunc, planJob planJobFunc) *freeScheduler {
	return &freeScheduler{Collector: collector, listDepots: listDepots, planJob: planJob, jobs: map[catalog.DepotNumber]freeJob{}}
}

func (s *freeScheduler) runPass(ctx context.Context, view *catalog.View) error {
	depots, err := s.listDepots(view)
	if err != nil {
		return err
	}
	for _, number := range depots {
		if _, running := s.jobs[number]; !running {
			if err := s.startJob(ctx, view, number); err != nil {
				return err
			}
		}
	}
	return s.dequeueFinishedJobs(ctx)
}

func (s *freeScheduler) startJob(ctx context.Context, view *catalog.View, number catalog.DepotNumber) error {
	job, err := s.planJob(view, number)
	if err != nil {
		return err
	}
	job.done, job.plannedAt = make(chan struct{}), view.Revision()
	s.jobs[number] = job
	s.workers.Go(func() {
		if s.runJob(ctx, number, job) {
			close(job.done)
		}
	})
	return nil
}

// runJob retries until the depot has freed the allocations, or their
// leases, which nobody renews, must have ended. It returns false if ctx ends first.
func (s *freeScheduler) runJob(ctx context.Context, number catalog.DepotNumber, job freeJob) bool {
	start := time.Now()
	for retryCount := 0; ; retryCount++ {
		if s.attemptJob(ctx, number, job, start) {
			return true
		}
		if wait.Sleep(ctx, wait.ComputeBackoff(passInterval, retryCount, maxRetryDelay)) != nil {
			return false
		}
	}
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
