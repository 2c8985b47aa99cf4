package reconcile

import (
	"cmp"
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

// penaltyTable holds the time of the last unanswered request to each depot or site. The fault may be
// at the other end, so it stays usable where there is no alternative. It is safe for concurrent use.
type penaltyTable[K comparable] struct {
	mutex    sync.Mutex
	failedAt map[K]time.Time
}

func (t *penaltyTable[K]) addPenalty(key K, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.failedAt == nil {
		t.failedAt = map[K]time.Time{}
	}
	t.failedAt[key] = now
}

func (t *penaltyTable[K]) clearPenalty(key K) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.failedAt, key)
}

// listPenalties returns the remaining time of each penalty, which is highest for the most recent failure.
func (t *penaltyTable[K]) listPenalties(now time.Time) map[K]time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	penalties := map[K]time.Duration{}
	for key, failedAt := range t.failedAt {
		if penalty := penaltyDuration - now.Sub(failedAt); penalty > 0 {
			penalties[key] = penalty
		}
	}
	return penalties
}

// listPenalized returns the keys that have a penalty, the one that failed longest ago first.
func (t *penaltyTable[K]) listPenalized(now time.Time) []K {
	penalties := t.listPenalties(now)
	return slices.SortedFunc(maps.Keys(penalties), func(a, b K) int { return cmp.Compare(penalties[a], penalties[b]) })
}

// recordPenalties penalizes the sources that were unreachable, and the site of a target that did not answer
// or reached no online source. Only a delivered copy clears a penalty.
func (d *dispatcher) recordPenalties(target exnode.Depot, outcome copyOutcome, now time.Time) {
	isCutOff := errors.Is(outcome.targetErr, depotclient.ErrUnreachable)
	for source, err := range outcome.sourceErrs {
		if errors.Is(err, depotclient.ErrUnreachable) {
			d.readPenalties.addPenalty(source, now)
			isCutOff = isCutOff || d.config.Resolver.Directory.Get(source).Online
		} else if err == nil && len(outcome.copied) > 0 {
			d.readPenalties.clearPenalty(source)
		}
	}
	if len(outcome.copied) > 0 {
		d.targetPenalties.clearPenalty(target.Site)
		d.cutOffTargets.clearPenalty(target.ID)
	} else if isCutOff && d.config.Resolver.Directory.Get(target.ID).Online {
		d.targetPenalties.addPenalty(target.Site, now)
		d.cutOffTargets.addPenalty(target.ID, now)
	}
}
