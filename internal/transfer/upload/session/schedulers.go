package session

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

// schedulerSet has one scheduler for each placement policy among the files of a session. There are
// several only if files inherit their policies. It is safe for concurrent use.
type schedulerSet struct {
	ctx context.Context

	mutex    sync.Mutex
	config   replicate.Config // without a Policy
	byPolicy map[string]*replicate.Scheduler
}

// getScheduler returns the scheduler for policy, and starts it if necessary.
func (s *schedulerSet) getScheduler(policy exnode.Policy) *replicate.Scheduler {
	policy.Retention = 0
	key := fmt.Sprint(policy)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPolicy[key] == nil {
		config := s.config
		config.Policy, config.Candidates = policy, slices.Clone(config.Candidates)
		s.byPolicy[key] = replicate.Start(s.ctx, config)
	}
	return s.byPolicy[key]
}

func (s *schedulerSet) listSchedulers() []*replicate.Scheduler {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.byPolicy))
}

func (s *schedulerSet) updateCandidates(candidates []placement.Candidate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.config.Candidates = candidates
	for _, scheduler := range s.byPolicy {
		scheduler.UpdateCandidates(slices.Clone(candidates))
	}
}

// getBlockedError returns the reason why some extents cannot be placed at present, or nil.
func (s *schedulerSet) getBlockedError() error {
	for _, scheduler := range s.listSchedulers() {
		if err := scheduler.GetBlockedError(); err != nil {
			return err
		}
	}
	return nil
}

// close stops all schedulers, and returns the numbers of the depots that may have orphans.
func (s *schedulerSet) close() (orphanDepots []uint32) {
	for _, scheduler := range s.listSchedulers() {
		scheduler.Close()
		orphanDepots = append(orphanDepots, scheduler.ListOrphanDepots()...)
	}
	slices.Sort(orphanDepots)
	return slices.Compact(orphanDepots)
}
