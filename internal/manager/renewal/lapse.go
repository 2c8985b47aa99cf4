package renewal

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/jsonfile"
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

// A depot that was rolled back expires leases that it had extended. Only the managers know that they were renewed in
// time, so each stores its last sweeps for its next start. They decide only what counts as a lapse, never what is renewed.

const sweepFileVersion = 1

type sweepFile struct {
	Version int                    `json:"version"`
	Sweeps  map[string]storedSweep `json:"sweeps"` // by depot ID
}

// storedSweep says that the replicas that were listed at Revision had a lease until Deadline, by the wall clock.
type storedSweep struct {
	Revision catalog.Revision `json:"revision"`
	Deadline time.Time        `json:"deadline"`
}

// loadSweeps reads the sweeps of this manager's previous process.
func (r *Renewer) loadSweeps() {
	var file sweepFile
	err := jsonfile.ReadVersioned(r.config.SweepsPath, sweepFileVersion, &file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.config.Logger.Warn("cannot read the stored sweeps", "error", err)
	}
	r.config.Resolver.earlierSweeps = file.Sweeps
}

func (r *Renewer) storeSweeps() {
	sweeps, now := maps.Collect(maps.All(r.config.Resolver.earlierSweeps)), clock.Wall()
	for depot, sweep := range r.config.Resolver.Leases.GetLastSweeps() {
		sweeps[depot.String()] = storedSweep{Revision: sweep.Revision, Deadline: now.Add(time.Until(sweep.Deadline))}
	}
	maps.DeleteFunc(sweeps, func(_ string, sweep storedSweep) bool { return sweep.Deadline.Before(now) })
	if len(sweeps) == 0 {
		return
	}
	if err := jsonfile.Write(r.config.SweepsPath, sweepFile{Version: sweepFileVersion, Sweeps: sweeps}); err != nil {
		r.config.Logger.Warn("cannot store the sweeps", "error", err)
	}
}

// wasRenewedBeforeStart reports whether the previous process knew of a lease of replica that has not ended.
func (r *Resolver) wasRenewedBeforeStart(depot exnode.DepotID, replica catalog.Replica) bool {
	sweep := r.earlierSweeps[depot.String()]
	return replica.Added <= sweep.Revision && sweep.Deadline.After(clock.Wall())
}
