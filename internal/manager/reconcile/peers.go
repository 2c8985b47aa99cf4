package reconcile

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

const (
	// A failing depot is not used for initialBackoff, doubled up to maxBackoffDoublings times.
	initialBackoff      = 250 * time.Millisecond
	maxBackoffDoublings = 5
	// penaltyDuration is how long other depots are preferred to one whose request got no answer.
	// The fault may be at the other end, so it stays usable where there is no alternative.
	penaltyDuration = time.Minute
)

// peer holds the recent failures of one depot. Its rates are in its [depotLoad].
type peer struct {
	asSource, asTarget roleRecord
	trial              sourceTrial
	rereadTimeout      time.Duration // zero unless a re-read has stalled; see rereadStallTimeout
}

// roleRecord holds a depot's recent failures as a source or as a target.
type roleRecord struct {
	doublings             int
	retryAt, unansweredAt time.Time
}

// recordResult counts the concurrent failures of a depot as one.
func (r *roleRecord) recordResult(err error, now time.Time) {
	if err == nil {
		r.doublings, r.retryAt = 0, time.Time{}
	} else if r.isReady(now) {
		r.doublings, r.retryAt = min(r.doublings+1, maxBackoffDoublings), now.Add(initialBackoff<<r.doublings)
	}
}

func (r *roleRecord) isReady(now time.Time) bool { return !now.Before(r.retryAt) }

// peerTable belongs to the dispatcher's goroutine. Any goroutine may call listPenalizedSites.
type peerTable struct {
	depots map[exnode.DepotID]*peer
	// sites has the time at which a copy or a re-read last failed to reach an online depot. A firewall cuts off a whole site.
	sites atomic.Pointer[map[exnode.Site]time.Time]
}

func newPeerTable() *peerTable {
	table := &peerTable{depots: map[exnode.DepotID]*peer{}}
	table.sites.Store(&map[exnode.Site]time.Time{})
	return table
}

func (t *peerTable) get(id exnode.DepotID) *peer {
	if t.depots[id] == nil {
		t.depots[id] = &peer{}
	}
	return t.depots[id]
}

// dropExpired deletes the records that no longer have an effect.
func (t *peerTable) dropExpired(now time.Time) {
	isExpired := func(r roleRecord) bool { return min(now.Sub(r.retryAt), now.Sub(r.unansweredAt)) > penaltyDuration }
	maps.DeleteFunc(t.depots, func(_ exnode.DepotID, known *peer) bool {
		return known.trial == sourceTrial{} && isExpired(known.asSource) && isExpired(known.asTarget)
	})
}

// listPenalties returns the remaining time of each penalty, which is highest for the most recent failure.
func (t *peerTable) listPenalties(now time.Time) (sources, targets map[exnode.DepotID]time.Duration) {
	sources, targets = map[exnode.DepotID]time.Duration{}, map[exnode.DepotID]time.Duration{}
	for id, known := range t.depots {
		if age := now.Sub(known.asSource.unansweredAt); age < penaltyDuration {
			sources[id] = penaltyDuration - age
		}
		if age := now.Sub(known.asTarget.unansweredAt); age < penaltyDuration {
			targets[id] = penaltyDuration - age
		}
	}
	return sources, targets
}

// setSiteUnanswered ends the site's penalty if failedAt is zero.
func (t *peerTable) setSiteUnanswered(site exnode.Site, failedAt time.Time) {
	sites := maps.Clone(*t.sites.Load())
	sites[site] = failedAt
	t.sites.Store(&sites)
}

// recordSiteProgress ends a penalty from before a depot at site received a block.
func (t *peerTable) recordSiteProgress(site exnode.Site, receivedAt time.Time) {
	if failedAt := (*t.sites.Load())[site]; !failedAt.IsZero() && failedAt.Before(receivedAt) {
		t.setSiteUnanswered(site, time.Time{})
	}
}

// listPenalizedSites puts the site that failed longest ago first.
func (t *peerTable) listPenalizedSites(now time.Time) []exnode.Site {
	failedAt := *t.sites.Load()
	sites := slices.Sorted(maps.Keys(failedAt))
	slices.SortStableFunc(sites, func(a, b exnode.Site) int { return failedAt[a].Compare(failedAt[b]) })
	return slices.DeleteFunc(sites, func(site exnode.Site) bool { return now.Sub(failedAt[site]) >= penaltyDuration })
}

// recordPenalties penalizes the sources that were unreachable, and a target that did not answer
// or reached no online source, with its site. Only delivered bytes clear a penalty.
func (d *dispatcher) recordPenalties(target exnode.Depot, outcome copyOutcome, hasOtherSources bool, now time.Time) {
	isCutOff := errors.Is(outcome.targetErr, depotclient.ErrUnreachable)
	for source, err := range outcome.sourceErrs {
		if errors.Is(err, depotclient.ErrUnreachable) {
			d.peers.get(source).asSource.unansweredAt = now
			isCutOff = isCutOff || !hasOtherSources && d.config.Resolver.Directory.Get(source).Online
		} else if err == nil && len(outcome.copied) > 0 {
			d.peers.get(source).asSource.unansweredAt = time.Time{}
		}
	}
	if len(outcome.copied) > 0 {
		now = time.Time{}
	} else if !isCutOff || !d.config.Resolver.Directory.Get(target.ID).Online {
		return
	}
	d.peers.get(target.ID).asTarget.unansweredAt = now
	d.peers.setSiteUnanswered(target.Site, now)
}

func (t *peerTable) recordBackoffs(target exnode.DepotID, outcome copyOutcome, now time.Time) {
	for source, err := range outcome.sourceErrs {
		t.get(source).asSource.recordResult(err, now)
	}
	record := &t.get(target).asTarget
	if errors.Is(outcome.targetErr, depotclient.ErrNoSpace) {
		record.recordResult(nil, now) // the delay must not grow, because room is being made for the next copy
	}
	record.recordResult(outcome.targetErr, now)
}
