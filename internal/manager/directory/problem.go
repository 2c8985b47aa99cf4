package directory

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// DescribeProblem returns why a running depot cannot take uploads that need minLease (T), or "".
func (e Entry) DescribeProblem(minLease time.Duration) string {
	if e.Online && e.MaxLease/2 < minLease {
		return fmt.Sprintf("its maximum lease is %v, and uploads need %v; raise --max-lease", e.MaxLease, 2*minLease)
	}
	if e.Online && e.LacksFill {
		return "its release cannot take copies from other depots; upgrade it"
	}
	return e.blocker
}

// FindOldDepots sets [Entry.LacksFill] for each online depot for which lacksFill returns true. It asks only about
// those whose heartbeats do not prove a later release, and once for each process, which it records in checked.
func (d *Directory) FindOldDepots(checked map[exnode.DepotID]time.Time, lacksFill func(exnode.Depot) (bool, error)) {
	for _, entry := range d.ListOnline() {
		if entry.FileSystemID != 0 || checked[entry.ID].Equal(entry.StartedAt) {
			continue
		}
		if isOld, err := lacksFill(entry.Depot); err == nil {
			checked[entry.ID] = entry.StartedAt
			d.mutex.Lock()
			if record := d.records[entry.ID]; record != nil && record.StartedAt.Equal(entry.StartedAt) {
				record.LacksFill = isOld
			}
			d.mutex.Unlock()
		}
	}
}

// Blocker is a finding of the managers that keeps a depot offline despite its heartbeats.
type Blocker int

// A grant ends BlockerPortClosed, and overrules BlockerRenewalFailing for one silence timeout. It has no effect on the others.
const (
	BlockerPortClosed         Blocker = iota // no manager can connect to the depot
	BlockerPortFiltered                      // only established connections to it work
	BlockerUnreadable                        // this manager can load no block from it
	BlockerReportedUnreadable                // another manager's ListUnreadable has it
	BlockerRenewalFailing                    // no manager can renew its leases, so repair must start before they end
	blockerCount
)

// describeBlocker returns what keeps the depot offline despite its heartbeats, or "".
func (r *record) describeBlocker() string {
	switch {
	case r.blockers[BlockerPortClosed]:
		return fmt.Sprintf("no manager can connect to %s; open the port, or correct --address", r.Address)
	case r.blockers[BlockerPortFiltered]:
		return fmt.Sprintf("no manager can open a new connection to %s; open the port in the firewall", r.Address)
	case r.HasStalledRead:
		return reasonStalledRead
	case r.IsMostlyStopped:
		return reasonMostlyStopped
	case r.blockers[BlockerUnreadable] || r.blockers[BlockerReportedUnreadable]:
		return "the leading manager receives no data from it; check the firewall and the path MTU"
	case r.blockers[BlockerRenewalFailing]:
		return reasonRenewalFailing
	default:
		return ""
	}
}

// SetBlocker starts or ends one of a depot's blockers.
func (d *Directory) SetBlocker(id exnode.DepotID, blocker Blocker, isBlocked bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record := d.ensureRecord(id)
	if record.blockers[blocker] = isBlocked; isBlocked {
		d.markOffline(id, record.describeBlocker())
	}
}

// ListUnreadable returns the depots that have BlockerUnreadable.
func (d *Directory) ListUnreadable() (ids []exnode.DepotID) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for id, record := range d.records {
		if record.blockers[BlockerUnreadable] {
			ids = append(ids, id)
		}
	}
	return ids
}

// problemLog writes what the managers say about a depot to its own log, once for each change.
type problemLog struct {
	mutex    sync.Mutex
	problems map[string]string // by manager address; never empty strings
}

func (l *problemLog) recordReply(logger *slog.Logger, manager, problem string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := slices.Collect(maps.Values(l.problems))
	if delete(l.problems, manager); problem != "" {
		l.problems[manager] = problem
	}
	if problem != "" && !slices.Contains(previous, problem) {
		logger.Error("this depot is unusable", "reason", problem, "manager", manager)
	} else if len(previous) > 0 && len(l.problems) == 0 {
		logger.Info("this depot is usable again")
	}
}
