package renewal

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// AttachLeaseTable returns config with the hooks through which leases learns what the store lists.
func AttachLeaseTable(leases *lease.Table, config catalog.StoreConfig) catalog.StoreConfig {
	config.OnReplicasAdded = func(depots *catalog.DepotTable, replicas []catalog.Replica, confirmation *pb.Confirmation) {
		deadlines := make(map[catalog.DepotNumber]time.Time, len(confirmation.GetDepots()))
		for _, answer := range confirmation.GetDepots() {
			deadline := leases.ToLocalTime(confirmation.GetClock(), time.Duration(answer.GetLeaseNanos()))
			deadlines[catalog.DepotNumber(answer.GetNumber())] = deadline
		}
		keysByDepot := make(map[catalog.DepotNumber][]exnode.ManageKey, len(deadlines))
		for _, replica := range replicas {
			if keys := keysByDepot[replica.Depot]; deadlines[replica.Depot].IsZero() {
				keysByDepot[replica.Depot] = append(keys, replica.Key)
			} else {
				keysByDepot[replica.Depot] = nil
			}
		}
		for number, unknownKeys := range keysByDepot {
			depot, _ := depots.Get(number)
			leases.ObserveAddition(depot.ID, replicas[0].Added, deadlines[number], unknownKeys)
		}
	}
	config.OnReplicasLoaded = func(depot catalog.Depot, lastAdded catalog.Revision) { leases.ObserveLoad(depot.ID, lastAdded) }
	config.OnRevisionReached = leases.ObserveRevision
	return config
}

// EncodeLease returns the confirmation for a command whose new replicas on depot have leases until deadline.
func (r *Resolver) EncodeLease(depot catalog.DepotNumber, deadline time.Time) *pb.Confirmation {
	now := time.Now()
	answer := &pb.Confirmation_Depot{Number: uint32(depot), LeaseNanos: int64(deadline.Sub(now))}
	return &pb.Confirmation{Depots: []*pb.Confirmation_Depot{answer}, Clock: r.Leases.ReadClock(now)}
}
