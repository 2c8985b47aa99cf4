package reconcile

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

const (
	// purgeGrowthFactor multiplies each further purge for one shortage, because the
	// oldest trash may not be at the sites that are short.
	purgeGrowthFactor = 4
	maxPurgeBytes     = 1 << 56
)

// trashPurger empties the trash, oldest first, as far as uploads and copies need its space.
type trashPurger struct {
	*Reconciler
	lastBytes int64 // requested by the last purge for this shortage
	// isPlentiful means that the trash had that much. Only then is its space worth waiting for.
	isPlentiful bool
	// The space of the last purge is expected at reportedAt, which moves while the collector works, until collectedAt.
	reportedAt, collectedAt time.Time
}

// purgeForSpace purges trash if space is short. It reports whether other ways to make room should wait for the result.
func (p *trashPurger) purgeForSpace(ctx context.Context, current *snapshot, shortages []shortage) (isPending bool, err error) {
	neededBytes, err := current.estimatePurgeBytes(shortages)
	// A shortage that has outgrown the last purge does not wait for it.
	if now := time.Now(); now.Before(p.reportedAt) && (!p.isPlentiful || neededBytes <= p.lastBytes*purgeGrowthFactor) {
		isCollecting, err := hasUncollectedFiles(current.view)
		if isCollecting && now.Before(p.collectedAt) {
			p.reportedAt = now.Add(p.getFreeReportDelay())
		}
		return p.isPlentiful, err
	}
	if current.hasUnreportedDepot() {
		return false, nil
	}
	hasTrash, trashErr := current.view.HasTrash()
	if neededBytes == 0 && time.Since(p.reportedAt) > p.getFreeReportDelay() {
		p.lastBytes = 0
	}
	if err = cmp.Or(trashErr, err); err != nil || !hasTrash || neededBytes == 0 {
		return false, err
	}
	p.lastBytes = min(max(neededBytes, p.lastBytes*purgeGrowthFactor), maxPurgeBytes)
	purgedBytes, err := p.config.Catalog.PurgeTrash(ctx, p.lastBytes)
	if err != nil {
		return false, err
	}
	p.isPlentiful = purgedBytes >= p.lastBytes
	p.config.Logger.Info("purged trash to make room", "bytes", purgedBytes)
	p.reportedAt, p.collectedAt = time.Now().Add(p.getFreeReportDelay()), time.Now().Add(current.view.Settings().RepairWindow/graceDivisor)
	return p.isPlentiful, nil
}

// hasUnreportedDepot reports whether a depot has neither sent this manager a heartbeat nor timed out, as just
// after a start. Its free space then counts as zero, which must not cost the trash.
func (s *snapshot) hasUnreportedDepot() bool {
	return slices.ContainsFunc(s.view.Depots().List(), func(depot catalog.Depot) bool {
		entry := s.resolver.Directory.Get(depot.ID)
		return !entry.Online && !entry.IsOffline()
	})
}

func hasUncollectedFiles(view *catalog.View) (bool, error) {
	hasEntries, entriesErr := view.HasPurgedEntries()
	_, hasGarbage, err := catalog.Collect(view.ScanGarbage(), 0)
	return hasEntries || hasGarbage, cmp.Or(entriesErr, err)
}

// estimatePurgeBytes returns how much trash, before replication, should free the space that is short.
func (s *snapshot) estimatePurgeBytes(shortages []shortage) (int64, error) {
	pool, err := s.view.ReadPoolWithTrash(s.resolver.EstimateSpace(s.view))
	replicaCount, siteCount := int64(pool.DefaultReplicas), int64(len(s.space.sites))
	replicaBytes := pool.CountMissingUploadBytes()
	// Of the replicas that a purge frees, only a part is at the sites that are short.
	for _, next := range shortages {
		replicaBytes += 2 * next.missingBytes * siteCount / int64(len(next.sites))
	}
	return (replicaBytes + replicaCount - 1) / replicaCount, err
}
