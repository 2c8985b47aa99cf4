package replicate

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

// surveySites asks the coordinator of each site for the loads, once in each placement.QueueTime while a large upload
// runs. That also finds dead sites before they get an offer. It requires s.mutex.
func (s *Scheduler) surveySites(now time.Time) {
	if now.Sub(s.surveyedAt) < placement.QueueTime || len(s.batches) == 0 || s.batches[0].byteCount <= maxDirectBytes || s.config.GetRemainingBytes() <= MaxBatchBytes {
		return
	}
	listDepots := s.pool.ListCoordinators
	if s.surveyedAt.IsZero() {
		listDepots = s.pool.ListFirstDepots // which opens the connections for the first offers
	}
	s.surveyedAt = now
	for _, depot := range listDepots(placement.Request{ExcludedSites: s.config.Policy.ExcludedSites, IsUsable: s.isReachable}) {
		if !s.isSurveying[depot.ID] {
			s.isSurveying[depot.ID] = true
			s.goroutines.Go(func() { s.surveyDepot(depot) })
		}
	}
}

// isReachable requires s.mutex.
func (s *Scheduler) isReachable(id exnode.DepotID) bool {
	return s.health.GetCondition(s.known[id].Depot) != link.Unreachable
}

func (s *Scheduler) surveyDepot(depot exnode.Depot) {
	ctx, cancel := context.WithTimeout(s.ctx, depotclient.DefaultStallTimeout)
	defer cancel()
	status, err := s.config.Depots.GetStatus(ctx, depot)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.isSurveying, depot.ID)
	if err == nil {
		s.pool.RecordLoad(time.Now(), depot.ID, status.GetLoad())
	} else if s.ctx.Err() == nil {
		s.health.RequireProbe(depot)
	}
}
