package renewal

import (
	"context"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// findLapsesTimeout is generous, because the depot has just answered another request.
const findLapsesTimeout = 10 * time.Second

// FindLapses reports, for each replica that depot has reported absent, whether
// the cause is the end of its lease. A result holds only if the replica is still listed.
func (r *Resolver) FindLapses(ctx context.Context, depot exnode.Depot, absent []catalog.Replica) []bool {
	ids, deadlines := make([]exnode.AllocationID, len(absent)), make([]time.Time, len(absent))
	for index, replica := range absent {
		ids[index], deadlines[index] = replica.Key.AllocationID(), r.Leases.GetLastDeadline(depot.ID, replica.Key, replica.Added)
	}
	foundAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, findLapsesTimeout)
	defer cancel()
	expired, err := r.Depots.FindExpired(ctx, depot, ids)
	lapses := make([]bool, len(absent))
	for index, deadline := range deadlines {
		switch {
		case deadline.After(foundAt), r.wasRenewedBeforeStart(depot.ID, absent[index]): // a depot that was rolled back also expires leases that it had extended
		case err != nil:
			lapses[index] = !deadline.IsZero()
		default:
			lapses[index] = expired[index]
		}
	}
	return lapses
}
