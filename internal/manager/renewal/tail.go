package renewal

import (
	"context"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// renewLogTail refreshes the replicas in log entries that the local catalog has
// not applied. Such an entry may have been acknowledged just before the quorum
// was lost, and then no surviving manager's sweep includes it.
func (r *Renewer) renewLogTail(ctx context.Context, workers *sync.WaitGroup) {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	keysByDepot, err := r.listTailKeys(view.Revision())
	if err != nil && ctx.Err() == nil {
		r.config.Logger.Warn("reading the unapplied log entries failed", "after_index", view.Revision(), "error", err)
	}
	for number, keys := range keysByDepot {
		registered, found := view.Depots().Get(number)
		if !found {
			continue
		}
		depot := applyHeartbeat(registered, r.config.Resolver.Directory.Get(registered.ID))
		workers.Go(func() {
			if _, err := r.refreshBatch(ctx, depot.Depot, keys, maxRequestTimeout); err != nil {
				r.config.Logger.Debug("refreshing unapplied replicas failed", "depot", depot.ID, "error", err)
			}
		})
	}
}

// listTailKeys returns the keys read so far even if it fails.
func (r *Renewer) listTailKeys(applied catalog.Revision) (map[catalog.DepotNumber][]exnode.ManageKey, error) {
	entries, err := r.config.ReadLogTail(uint64(applied))
	keysByDepot := make(map[catalog.DepotNumber][]exnode.ManageKey)
	for _, entry := range entries {
		replicas, err := catalog.ListProposedReplicas(entry)
		if err != nil {
			return keysByDepot, err
		}
		for _, replica := range replicas {
			keysByDepot[replica.Depot] = append(keysByDepot[replica.Depot], replica.Key)
		}
	}
	return keysByDepot, err
}
