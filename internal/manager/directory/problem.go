package directory

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// DescribeProblem returns why a running depot cannot take uploads that need minLease (T), or "".
func (e Entry) DescribeProblem(minLease time.Duration) string {
	if e.Online && e.MaxLease/2 < minLease {
		return fmt.Sprintf("its maximum lease is %v, and uploads need %v; raise --max-lease", e.MaxLease, 2*minLease)
	}
	return e.blocker
}

// getBlocker returns what keeps the depot offline despite its heartbeats, or "".
func (r *record) getBlocker() string {
	switch {
	case r.isPortClosed:
		return fmt.Sprintf("no manager can connect to %s; open the port, or correct --address", r.Address)
	case r.isPortFiltered:
		return fmt.Sprintf("no manager can open a new connection to %s; open the port in the firewall", r.Address)
	case r.HasStalledRead:
		return reasonStalledRead
	case r.IsMostlyStopped:
		return reasonMostlyStopped
	case r.isUnreadable || r.isReportedUnreadable:
		return "the leading manager receives no data from it; check the firewall and the path MTU"
	case r.renewalFailing:
		return reasonRenewalFailing
	default:
		return ""
	}
}

// SetPortClosed keeps a depot offline, despite its heartbeats, while no manager can connect to it.
func (d *Directory) SetPortClosed(id exnode.DepotID, isClosed bool) {
	d.updateBlocker(id, isClosed, func(record *record) { record.isPortClosed = isClosed })
}

// SetPortFiltered keeps a depot offline, despite its heartbeats and grants, while only established connections to it work.
func (d *Directory) SetPortFiltered(id exnode.DepotID, isFiltered bool) {
	d.updateBlocker(id, isFiltered, func(record *record) { record.isPortFiltered = isFiltered })
}

// SetUnreadable keeps a depot offline, despite its heartbeats and grants, while this manager can load no block from it.
func (d *Directory) SetUnreadable(id exnode.DepotID, isUnreadable bool) {
	d.updateBlocker(id, isUnreadable, func(record *record) { record.isUnreadable = isUnreadable })
}

// ListUnreadable returns the depots that [Directory.SetUnreadable] keeps offline.
func (d *Directory) ListUnreadable() (ids []exnode.DepotID) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for id, record := range d.records {
		if record.isUnreadable {
			ids = append(ids, id)
		}
	}
	return ids
}

// SetReportedUnreadable keeps a depot offline while another manager's [Directory.ListUnreadable] has it.
func (d *Directory) SetReportedUnreadable(id exnode.DepotID, isUnreadable bool) {
	d.updateBlocker(id, isUnreadable, func(record *record) { record.isReportedUnreadable = isUnreadable })
}

func (d *Directory) updateBlocker(id exnode.DepotID, isBlocked bool, update func(*record)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record := d.ensureRecord(id)
	update(record)
	if isBlocked {
		d.markOffline(id, record.getBlocker())
	}
}

// problemLog writes what the managers say about a depot to its own log, once for each change.
type problemLog struct {
	mutex    sync.Mutex
	problems map[string]string // by manager address; never empty strings
}

func (l *problemLog) recordReply(logger *slog.Logger, manager, problem string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if problem == "" {
		if l.problems[manager] != "" {
			delete(l.problems, manager)
			if len(l.problems) == 0 {
				logger.Info("this depot is usable again")
			}
		}
		return
	}
	isKnown := false
	for _, known := range l.problems {
		isKnown = isKnown || known == problem
	}
	l.problems[manager] = problem
	if !isKnown {
		logger.Error("this depot is unusable", "reason", problem, "manager", manager)
	}
}
