package renewal

import (
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// AttachLeaseTable returns config with the hooks through which leases learns what the store lists.
func AttachLeaseTable(leases *lease.Table, config catalog.StoreConfig) catalog.StoreConfig {
	config.OnReplicasAdded = func(depot catalog.Depot, revision catalog.Revision, confirmation *pb.Confirmation) {
		leases.ObserveAddition(depot.ID, revision)
		for _, answer := range confirmation.GetDepots() {
			if answer.GetNumber() == uint32(depot.Number) {
				leases.ObserveLoggedLease(depot.ID, revision, decodeInstant(confirmation.GetClock(), time.Duration(answer.GetLeaseNanos())))
			}
		}
	}
	config.OnReplicasLoaded = func(depot catalog.Depot, lastAdded catalog.Revision) { leases.ObserveLoad(depot.ID, lastAdded) }
	config.OnRevisionReached = leases.ObserveRevision
	return config
}
