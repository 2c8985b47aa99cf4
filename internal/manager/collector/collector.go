// Package collector returns the space of removed data. On the leader, it
// expires files and trash, deletes the entries and extents of purged files
// in bounded batches, and frees delisted and orphaned allocations on their depots.
//
// It acts only on committed removals, so a deposed leader that keeps running
// can do no harm. If it stops, lease expiry still returns delisted allocations.
package collector

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// passInterval is the pause between passes. It batches the removals of a busy cluster.
const passInterval = 200 * time.Millisecond

// expiryBatchSize is below [catalog.BatchLimit], because a move to the trash costs several deletions.
const expiryBatchSize = 256

// DepotClient is the part of [depotclient.Client] that a Collector uses.
type DepotClient interface {
	Free(ctx context.Context, depot exnode.Depot, keys []exnode.ManageKey) error
	FenceTags(ctx context.Context, depot exnode.Depot, tags []uint64) ([]exnode.AllocationID, error)
	FreeAllocations(ctx context.Context, depot exnode.Depot, ids []exnode.AllocationID) error
}

// Collector is one manager's garbage collector.
type Collector struct {
	catalog *catalog.Catalog
	depots  DepotClient
	logger  *slog.Logger
	expiry  catalog.ExpiryPlanner

	// indexScanMutex keeps the search for orphans on many depots from taking more than one core from renewal.
	indexScanMutex sync.Mutex
}

// New returns a Collector. The caller must call Run.
func New(replicated *catalog.Catalog, depots DepotClient, logger *slog.Logger) *Collector {
	return &Collector{catalog: replicated, depots: depots, logger: logger, expiry: catalog.NewExpiryPlanner()}
}

// Run collects garbage whenever this manager leads, until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	frees := &freeScheduler{Collector: c, listDepots: (*catalog.View).ListDepotsWithFrees, planJob: c.planDelistedJob}
	orphans := &freeScheduler{Collector: c, listDepots: (*catalog.View).ListDepotsWithOrphans, planJob: c.planOrphanJob}
	var loops sync.WaitGroup
	loops.Go(func() { c.repeatPass(ctx, "expire files", c.expireFiles) })
	loops.Go(func() { c.repeatPass(ctx, "expire trash", c.expireTrash) })
	loops.Go(func() { c.repeatPass(ctx, "delete entries", c.deleteEntries) })
	loops.Go(func() { c.repeatPass(ctx, "delete extents", c.deleteExtents) })
	loops.Go(func() { frees.run(ctx, "free allocations") })
	loops.Go(func() { orphans.run(ctx, "free orphans") })
	loops.Wait()
}

func (c *Collector) repeatPass(ctx context.Context, name string, runPass func(context.Context, *catalog.View) error) {
	for wait.Sleep(ctx, passInterval) == nil {
		if !c.catalog.IsLeader() {
			continue
		}
		view := c.catalog.OpenLocalView()
		err := runPass(ctx, view)
		view.Close()
		if err != nil && ctx.Err() == nil {
			c.logger.Warn("garbage collection failed", "pass", name, "error", err)
		}
	}
}

func (c *Collector) expireFiles(ctx context.Context, view *catalog.View) error {
	return c.forEachBatch(ctx, view.ScanExpired(), expiryBatchSize, func(contents []uint64) error {
		command, err := c.expiry.PlanCommand(view, contents)
		if err == nil {
			_, err = c.catalog.Propose(ctx, command)
		}
		return err
	})
}

func (c *Collector) expireTrash(ctx context.Context, view *catalog.View) error {
	hasExpired, err := view.HasExpiredTrash()
	if err != nil {
		return err
	}
	excessBytes, err := c.catalog.CountExcessTrashBytes(view)
	if err == nil && (hasExpired || excessBytes > 0) {
		_, err = c.catalog.PurgeTrash(ctx, excessBytes)
	}
	return err
}

func (c *Collector) deleteEntries(ctx context.Context, _ *catalog.View) error {
	for {
		view := c.catalog.OpenLocalView()
		hasEntries, err := view.HasPurgedEntries()
		view.Close()
		if !hasEntries {
			return err
		}
		if _, err := c.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}}); err != nil {
			return err
		}
	}
}

func (c *Collector) deleteExtents(ctx context.Context, view *catalog.View) error {
	return c.forEachBatch(ctx, view.ScanGarbage(), catalog.BatchLimit, func(contents []uint64) error {
		for len(contents) > 0 {
			command := &pb.CollectGarbageCommand{Contents: contents}
			result, err := c.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_CollectGarbage{CollectGarbage: command}})
			if err != nil {
				return err
			}
			contents = contents[result.GetCollectGarbage().GetCompletedContents():]
		}
		return nil
	})
}

func (c *Collector) forEachBatch(ctx context.Context, scan catalog.Scan[exnode.ContentID], fullSize int, process func([]uint64) error) error {
	var batch []uint64
	for id, err := range scan {
		if err != nil {
			return err
		}
		if batch = append(batch, uint64(id)); len(batch) >= c.catalog.ShrinkBatch(ctx, fullSize) {
			if err := process(batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	if len(batch) == 0 {
		return nil
	}
	return process(batch)
}
