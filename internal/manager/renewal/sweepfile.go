package renewal

import (
	"errors"
	"io/fs"
	"maps"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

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
