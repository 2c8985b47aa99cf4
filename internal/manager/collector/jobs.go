package collector

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// maxJobItems is the keys or tags after which a job takes no further row. It bounds the memory held for each depot.
	maxJobItems  = 16 << 10
	depotTimeout = 30 * time.Second
)

// planDelistedJob frees the allocations in a depot's free queue.
func (c *Collector) planDelistedJob(view *catalog.View, number catalog.DepotNumber) (freeJob, error) {
	dequeue := &pb.DequeueFreesCommand{}
	var manageKeys []exnode.ManageKey
	for batch, err := range view.ScanFreeQueue(number) {
		if err != nil {
			return freeJob{}, err
		}
		dequeue.Batches = append(dequeue.Batches, &pb.DequeueFreesCommand_Batch{DepotNumber: uint32(number), Revision: uint64(batch.Revision)})
		if manageKeys = append(manageKeys, batch.Keys...); len(manageKeys) >= maxJobItems {
			break
		}
	}
	return freeJob{dequeue: dequeue, attempt: func(ctx context.Context, depot catalog.Depot) error {
		ctx, cancel := context.WithTimeout(ctx, depotTimeout)
		defer cancel()
		return c.depots.Free(ctx, depot.Depot, manageKeys)
	}}, nil
}

// planOrphanJob frees what the uploads whose tags are in a depot's orphan queue stored there and did not register.
func (c *Collector) planOrphanJob(view *catalog.View, number catalog.DepotNumber) (freeJob, error) {
	tags, _, err := catalog.Collect(view.ScanOrphanQueue(number), maxJobItems)
	dequeue := &pb.DequeueFreesCommand{}
	for _, tag := range tags {
		dequeue.OrphanBatches = append(dequeue.OrphanBatches, &pb.DequeueFreesCommand_Batch{DepotNumber: uint32(number), Revision: tag})
	}
	return freeJob{dequeue: dequeue, attempt: func(ctx context.Context, depot catalog.Depot) error {
		orphans, err := c.findOrphans(ctx, depot, tags)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, depotTimeout)
		defer cancel()
		return c.depots.FreeAllocations(ctx, depot.Depot, orphans)
	}}, err
}

func (c *Collector) findOrphans(ctx context.Context, depot catalog.Depot, tags []uint64) ([]exnode.AllocationID, error) {
	depotCtx, cancel := context.WithTimeout(ctx, depotTimeout)
	defer cancel()
	tagged, err := c.depots.FenceTags(depotCtx, depot.Depot, tags)
	if err != nil || len(tagged) == 0 {
		return nil, err
	}
	c.indexScanMutex.Lock()
	defer c.indexScanMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	view := c.catalog.OpenLocalView()
	defer view.Close()
	return view.FindOrphans(depot.Number, tags, tagged)
}
