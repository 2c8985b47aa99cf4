package renewal

import "time"

// Summary tells whether leases are being renewed, by this manager or by those that it hears from.
type Summary struct {
	// LeasedDepotCount counts the depots with a listed replica, and
	// RenewedDepotCount those that are not offline, and whose last sweep is known and is not overdue.
	LeasedDepotCount, RenewedDepotCount int
	// MinLeaseRemaining is the least lease on the renewed depots.
	MinLeaseRemaining time.Duration
}

// Summarize does no I/O and needs no quorum.
func (r *Renewer) Summarize() (summary Summary) {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, depot := range view.Depots().List() {
		if view.GetDepotUsage(depot.Number).Replicas == 0 {
			continue
		}
		summary.LeasedDepotCount++
		remaining, _ := getLeaseRemaining(r.config.Resolver.Leases, view, depot)
		if remaining == 0 || r.ensureState(depot.ID).overdue || r.config.Resolver.Directory.Get(depot.ID).IsOffline() {
			continue
		}
		summary.RenewedDepotCount++
		if summary.RenewedDepotCount == 1 || remaining < summary.MinLeaseRemaining {
			summary.MinLeaseRemaining = remaining
		}
	}
	return summary
}
