package reconcile

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
	"github.com/suvela/depotfs/internal/placement"
)

// ReplaceReplicas is an [audit.ReplaceFunc], and runs on any manager. The replicas on slowDepots stay listed.
// The leader removes the surplus once it has re-read the survivors.
func (r *Reconciler) ReplaceReplicas(ctx context.Context, extents []catalog.ExtentID, slowDepots []catalog.DepotNumber) bool {
	batches, err := r.planReplacements(ctx, extents, slowDepots)
	if err != nil {
		return false
	}
	var hasFailed atomic.Bool
	var copies sync.WaitGroup
	for _, batch := range batches {
		copies.Go(func() {
			transfer := r.transferBatch(ctx, batch, depotclient.CallOptions{StallTimeout: depotclient.DefaultStallTimeout})
			finishCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), confirmTimeout)
			defer cancel()
			if len(transfer.copied) < len(batch.items) {
				hasFailed.Store(true)
				_ = r.config.Depots.Free(finishCtx, batch.target.Depot, listTargetKeys(batch.items)) // or they expire
			} else if confirmErr, commitErr := r.listCopies(finishCtx, finishCtx, batch, batch.items); confirmErr != nil || commitErr != nil ||
				finishCtx.Err() != nil {
				hasFailed.Store(true)
				r.abandonBatch(batch)
			}
		})
	}
	copies.Wait()
	return !hasFailed.Load()
}

// maxAbandonedBatches bounds the batches that await their cleanup. The copies of any further ones expire with their leases.
const maxAbandonedBatches = 1024

// abandonedBatch has copies that may have the longest lease, and that a command may list until the catalog's time is past validUntil.
type abandonedBatch struct {
	depot      catalog.Depot
	ids        []exnode.AllocationID
	validUntil catalog.Time
	expiresAt  time.Time
}

func (r *Reconciler) abandonBatch(batch *copyBatch) {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	abandoned := abandonedBatch{validUntil: view.Time().Add(batch.lease / 2), expiresAt: time.Now().Add(batch.target.MaxLease)}
	abandoned.depot, _ = view.Depots().GetByID(batch.target.ID)
	for _, item := range batch.items {
		abandoned.ids = append(abandoned.ids, item.targetKey.AllocationID())
	}
	r.queueAbandoned(abandoned)
}

func (r *Reconciler) queueAbandoned(batch abandonedBatch) {
	select {
	case r.abandoned <- batch:
	default:
	}
}

// freeAbandonedCopies frees the unlisted copies of each batch whose commands are no longer valid. The others stay queued.
func (r *Reconciler) freeAbandonedCopies(ctx context.Context) {
	for range len(r.abandoned) {
		batch, view := <-r.abandoned, r.config.Catalog.OpenLocalView()
		isFinished := view.Time() > batch.validUntil
		if view.Close(); isFinished {
			_, err := reclaim.FreeIfUnlisted(ctx, r.config.Catalog, r.config.Depots, batch.depot, batch.ids)
			isFinished = err == nil
		}
		if !isFinished && time.Now().Before(batch.expiresAt) {
			r.queueAbandoned(batch)
		}
	}
}

func (r *Reconciler) planReplacements(ctx context.Context, extents []catalog.ExtentID, slowDepots []catalog.DepotNumber,
) (batches []*copyBatch, err error) {
	view, err := r.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	pool := placement.NewPool(plan.ListCandidates(view, r.config.Resolver.ListDepots(view)), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	openBatches := map[exnode.DepotID]*copyBatch{}
	for _, id := range extents {
		content, extent, found, err := view.GetLiveExtent(id)
		if err != nil {
			return nil, err
		}
		item, sites := newReplacementItem(view.Depots(), extent, slowDepots)
		if !found || len(sites) >= content.Policy.MinReplicas {
			continue
		}
		target, err := chooseReplacementTarget(pool, view.Depots(), extent, slices.Concat(sites, content.Policy.ExcludedSites))
		if err != nil || len(sites) == 0 {
			return nil, placement.ErrTooFewSites
		}
		batch := openBatches[target.ID]
		if batch == nil || len(batch.items) == maxBatchItems || batch.byteCount+extent.Length > wire.MaxFillBytes {
			// A copy that is tagged with the longest lease never looks extended, so the leader, which does not know this batch, cannot reclaim it.
			batch = &copyBatch{target: target, lease: view.Settings().GetUnlistedLease(), taggedLease: target.MaxLease}
			openBatches[target.ID], batches = batch, append(batches, batch)
		}
		batch.items, batch.byteCount = append(batch.items, item), batch.byteCount+extent.Length
		pool.StartTransfer(target.ID, extent.Length)
	}
	return batches, nil
}

// newReplacementItem returns a copy from the verified replicas of extent that are not on slowDepots, and their sites.
func newReplacementItem(depots *catalog.DepotTable, extent catalog.Extent, slowDepots []catalog.DepotNumber) (copyItem, []exnode.Site) {
	extent.Replicas = slices.DeleteFunc(slices.Clone(extent.Replicas), func(replica catalog.Replica) bool {
		return replica.State != exnode.StateVerified || slices.Contains(slowDepots, replica.Depot)
	})
	item := copyItem{extent: extent, targetKey: exnode.NewManageKey(), isDroppedByTrim: true}
	var sites []exnode.Site
	for _, replica := range extent.Replicas {
		depot, _ := depots.Get(replica.Depot)
		item.sources, sites = append(item.sources, exnode.Replica{Depot: depot.Depot, ReadKey: replica.Key.ReadKey()}), append(sites, depot.Site)
	}
	return item, plan.ListDistinctSites(sites)
}

// chooseReplacementTarget prefers a site without any replica of extent, because the depots of a site may share the slow storage.
func chooseReplacementTarget(pool *placement.Pool, depots *catalog.DepotTable, extent catalog.Extent, excludedSites []exnode.Site,
) (placement.Candidate, error) {
	var replicaDepots []exnode.DepotID
	request := placement.Request{Count: 1, Length: extent.Length, ExcludedSites: excludedSites}
	for _, replica := range extent.Replicas {
		depot, _ := depots.Get(replica.Depot)
		replicaDepots, request.ExcludedSites = append(replicaDepots, depot.ID), append(slices.Clip(request.ExcludedSites), depot.Site)
	}
	if !pool.CanChoose(request) {
		request.ExcludedSites, request.IsUsable = excludedSites, func(id exnode.DepotID) bool { return !slices.Contains(replicaDepots, id) }
	}
	chosen, err := pool.Choose(request)
	if err != nil {
		return placement.Candidate{}, err
	}
	return chosen[0], nil
}
