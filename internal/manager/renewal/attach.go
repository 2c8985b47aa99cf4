package renewal

import (
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
)

// AttachLeaseTable returns config with the hooks through which leases learns what the store lists.
func AttachLeaseTable(leases *lease.Table, config catalog.StoreConfig) catalog.StoreConfig {
	config.OnReplicasAdded = func(depot catalog.Depot, revision catalog.Revision) { leases.ObserveAddition(depot.ID, revision) }
	config.OnReplicasLoaded = func(depot catalog.Depot, lastAdded catalog.Revision) { leases.ObserveLoad(depot.ID, lastAdded) }
	config.OnRevisionReached = leases.ObserveRevision
	return config
}
