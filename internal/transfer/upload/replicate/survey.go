package replicate

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

// surveySites asks the first depot of each site for its load, once in each placement.QueueTime while a large upload
// runs. That also opens the connections for later offers, and finds dead depots before they get one. It requires s.mutex.
func (s *Scheduler) surveySites(now time.Time) {
	if now.Sub(s.surveyedAt) < placement.QueueTime || len(s.batches) == 0 || s.batches[0].byteCount <= maxDirectBytes || s.config.GetRemainingBytes() <= MaxBatchBytes {
		return
	}
	s.surveyedAt = now
	isUsable := func(id exnode.DepotID) bool { return s.health.GetCondition(s.known[id].Depot) == link.Healthy }
	for _, depot := range s.pool.ListFirstDepots(placement.Request{Length: s.batches[0].byteCount, ExcludedSites: s.config.Policy.ExcludedSites, IsUsable: isUsable}) {
		if !s.isSurveying[depot.ID] {
			s.isSurveying[depot.ID] = true
			s.goroutines.Go(func() { s.surveyDepot(depot) })
		}
	}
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
