package collector

import (
	"context"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/catalog"
	"github.com/suvela/depotfs/internal/pb"
	"github.com/suvela/depotfs/internal/wait"
)

const (
	// maxFreeKeys ends a request at the next batch boundary. It bounds the memory held for each depot.
	maxFreeKeys   = 16 << 10
	freeTimeout   = 30 * time.Second
	maxRetryDelay = 5 * time.Second
)

// freeScheduler drains the free queue with one worker per depot, so that a
// stalled depot delays no other.
type freeScheduler struct {
	*Collector
	jobs    map[catalog.DepotNumber]freeJob
	workers sync.WaitGroup
}

// freeJob is the first batches of one depot's queue.
type freeJob struct {
	batches []*pb.DequeueFreesCommand_Batch
	done    chan struct{}
}

func newFreeScheduler(collector *Collector) *freeScheduler {
	return &freeScheduler{Collector: collector, jobs: map[catalog.DepotNumber]freeJob{}}
}

func (s *freeScheduler) runPass(ctx context.Context, view *catalog.View) error {
	depots, err := view.ListDepotsWithFrees()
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
	job := freeJob{done: make(chan struct{})}
	var manageKeys []exnode.ManageKey
	for batch, err := range view.ScanFreeQueue(number) {
		if err != nil {
			return err
		}
		job.batches = append(job.batches, &pb.DequeueFreesCommand_Batch{DepotNumber: uint32(number), Revision: uint64(batch.Revision)})
		if manageKeys = append(manageKeys, batch.Keys...); len(manageKeys) >= maxFreeKeys {
			break
		}
	}
	s.jobs[number] = job
	s.workers.Go(func() {
		if s.freeAllocations(ctx, number, manageKeys) {
			close(job.done)
		}
	})
	return nil
}

// freeAllocations retries until the depot has freed the allocations, or their
// leases, which nobody renews, must have ended. It returns false if ctx ends first.
func (s *freeScheduler) freeAllocations(ctx context.Context, number catalog.DepotNumber, manageKeys []exnode.ManageKey) bool {
	start := time.Now()
	for delay := passInterval; ; delay = min(2*delay, maxRetryDelay) {
		view := s.catalog.OpenLocalView()
		depot, _ := view.Depots().Get(number) // its address may change between attempts
		view.Close()
		attemptCtx, cancel := context.WithTimeout(ctx, freeTimeout)
		err := s.depots.Free(attemptCtx, depot.Depot, manageKeys)
		cancel()
		if err == nil || time.Since(start) > depot.MaxLease {
			return true
		}
		if wait.Sleep(ctx, delay) != nil {
			return false
		}
	}
}

// dequeueFinishedJobs commits the finished jobs. If that fails, they are run again.
func (s *freeScheduler) dequeueFinishedJobs(ctx context.Context) error {
	command := &pb.DequeueFreesCommand{}
	for number, job := range s.jobs {
		select {
		case <-job.done:
			command.Batches = append(command.Batches, job.batches...)
			delete(s.jobs, number)
		default:
		}
	}
	if len(command.Batches) == 0 {
		return nil
	}
	_, err := s.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_DequeueFrees{DequeueFrees: command}})
	return err
}
