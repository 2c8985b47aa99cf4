package audit

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// batchLimits end a batch of replicas.
type batchLimits struct {
	replicaCount int
	byteCount    int64
}

var (
	readBatchLimits  = batchLimits{replicaCount: 256, byteCount: exnode.MaxExtentSize}
	probeBatchLimits = batchLimits{replicaCount: 1024, byteCount: math.MaxInt64}
)

// replicaBatch holds extents, each with only its replica on one depot.
type replicaBatch struct {
	depots    *catalog.DepotTable
	extents   []catalog.Extent
	byteCount int64
}

var errNoAnswer = errors.New("the depot did not answer")

// scanReplicas calls visit with each batch of the replicas of a shard that are listed on depot.
func (a *Auditor) scanReplicas(ctx context.Context, depot catalog.Depot, selected shard, limits batchLimits, visit func(replicaBatch) error) error {
	var cursor catalog.IndexRow
	for ctx.Err() == nil {
		a.scanMutex.Lock()
		view := a.config.Catalog.OpenLocalView()
		batch, err := readBatch(view, depot.Number, selected, limits, &cursor)
		view.Close()
		a.scanMutex.Unlock()
		if err != nil || len(batch.extents) == 0 {
			return err
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// checkBatch returns errNoAnswer unless the depot answers for every replica.
func (a *Auditor) checkBatch(ctx context.Context, batch replicaBatch, ask query) error {
	for _, extent := range a.checkExtents(ctx, batch.depots, batch.extents, ask) {
		if slices.ContainsFunc(extent.Replicas, func(replica exnode.Replica) bool { return replica.State == exnode.StateUnreachable }) {
			return errNoAnswer
		}
	}
	return nil
}

// readBatch advances cursor over the next replicas of a shard.
func readBatch(view *catalog.View, depot catalog.DepotNumber, selected shard, limits batchLimits, cursor *catalog.IndexRow) (replicaBatch, error) {
	batch := replicaBatch{depots: view.Depots()}
	for row, err := range view.ScanDepotIndex(depot, *cursor) {
		if err != nil || len(batch.extents) == limits.replicaCount || batch.byteCount >= limits.byteCount {
			return batch, err
		}
		*cursor = row
		if !selected.contains(row.Key) {
			continue
		}
		_, extent, found, err := view.GetLiveExtent(row.ExtentID)
		if err != nil {
			return replicaBatch{}, err
		}
		if found {
			extent.Replicas = slices.DeleteFunc(extent.Replicas, func(replica catalog.Replica) bool { return replica.Key != row.Key })
			batch.extents, batch.byteCount = append(batch.extents, extent), batch.byteCount+extent.Length
		}
	}
	return batch, nil
}
