package reconcile

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// penaltyDuration is how long other depots are preferred to one whose request got no answer.
const penaltyDuration = time.Minute

// penaltyTable holds the time of each depot's last unanswered request. The fault
// may be at the other end, so the depot stays usable where there is no alternative.
type penaltyTable map[exnode.DepotID]time.Time

// getPenalty is zero without a recent failure, and highest for the most recent one.
func (t penaltyTable) getPenalty(depot exnode.DepotID, now time.Time) time.Duration {
	return max(0, t[depot].Add(penaltyDuration).Sub(now))
}

// listPenalties returns the penalties that are not zero.
func (t penaltyTable) listPenalties(now time.Time) map[exnode.DepotID]time.Duration {
	penalties := map[exnode.DepotID]time.Duration{}
	for depot := range t {
		if penalty := t.getPenalty(depot, now); penalty > 0 {
			penalties[depot] = penalty
		}
	}
	return penalties
}

// recordPenalties penalizes the sources that were unreachable, and the site of a target that did not answer
// or reached no online source. Only a delivered copy clears a penalty.
func (d *dispatcher) recordPenalties(target exnode.Depot, outcome copyOutcome, now time.Time) {
	isCutOff := errors.Is(outcome.targetErr, depotclient.ErrUnreachable)
	for source, err := range outcome.sourceErrs {
		if errors.Is(err, depotclient.ErrUnreachable) {
			d.readPenalties[source], isCutOff = now, isCutOff || d.config.Resolver.Directory.Get(source).Online
		} else if err == nil && len(outcome.copied) > 0 {
			delete(d.readPenalties, source)
		}
	}
	if len(outcome.copied) > 0 {
		d.targetPenalties.clearSite(target.Site)
	} else if isCutOff && d.config.Resolver.Directory.Get(target.ID).Online {
		d.targetPenalties.penalizeSite(target.Site, now)
	}
}

// targetPenalties holds the time at which a copy or a re-read last failed to reach an online depot at each site.
// A firewall cuts off a whole site, so its depots share the penalty. It is safe for concurrent use.
type targetPenalties struct {
	mutex    sync.Mutex
	failedAt map[exnode.Site]time.Time
}

func (p *targetPenalties) clearSite(site exnode.Site) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.failedAt, site)
}

func (p *targetPenalties) penalizeSite(site exnode.Site, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failedAt == nil {
		p.failedAt = map[exnode.Site]time.Time{}
	}
	p.failedAt[site] = now
}

// listSites returns the sites that have a penalty, the one that failed longest ago first.
func (p *targetPenalties) listSites(now time.Time) []exnode.Site {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.failedAt, func(_ exnode.Site, failedAt time.Time) bool { return now.Sub(failedAt) >= penaltyDuration })
	return slices.SortedFunc(maps.Keys(p.failedAt), func(a, b exnode.Site) int { return p.failedAt[a].Compare(p.failedAt[b]) })
}
