package renewal

import "time"

// Summary tells whether leases are being renewed, by this manager or by those that it hears from.
type Summary struct {
	// LeasedDepotCount counts the depots with a listed replica, and
	// RenewedDepotCount those whose last sweep is known and is not overdue, and that have not gone offline since.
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
		state, entry := r.ensureState(depot.ID), r.config.Resolver.Directory.Get(depot.ID)
		isStillSwept := entry.LastGrantAt.After(entry.OfflineSince) && state.failureCount == 0 // a depot may lack only its heartbeats
		if remaining == 0 || state.overdue || entry.IsOffline() && !isStillSwept {
			continue
		}
		if unlisted, isStalled := r.config.Resolver.getUnlistedLease(view, depot); isStalled {
			remaining = min(remaining, unlisted)
		}
		summary.RenewedDepotCount++
		if summary.RenewedDepotCount == 1 || remaining < summary.MinLeaseRemaining {
			summary.MinLeaseRemaining = remaining
		}
	}
	return summary
}
