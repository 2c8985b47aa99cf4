package reconcile

import (
	"errors"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// A failing depot is avoided for initialBackoff, doubled up to maxBackoffDoublings times.
const (
	initialBackoff      = 250 * time.Millisecond
	maxBackoffDoublings = 5
)

// backoffTable records the depots that have recently failed in one role, source or target.
type backoffTable map[exnode.DepotID]backoff

type backoff struct {
	doublings int
	until     time.Time
}

func (t backoffTable) isReady(depot exnode.DepotID, now time.Time) bool {
	return !now.Before(t[depot].until)
}

// recordResult counts the concurrent failures of a depot as one.
func (t backoffTable) recordResult(depot exnode.DepotID, err error, now time.Time) {
	if err == nil {
		delete(t, depot)
	} else if doublings := t[depot].doublings; t.isReady(depot, now) {
		t[depot] = backoff{doublings: min(doublings+1, maxBackoffDoublings), until: now.Add(initialBackoff << doublings)}
	}
}

// pathPenalty is how long other sources are preferred to one that could not reach its target.
const pathPenalty = time.Minute

// pathTable records when each source last failed to reach a target. Either end may be
// cut off, so the source stays usable, but a retry should not wait for its timeout again.
type pathTable map[exnode.DepotID]time.Time

func (t pathTable) recordResult(source exnode.DepotID, targetErr error, now time.Time) {
	if errors.Is(targetErr, depotclient.ErrUnreachable) {
		t[source] = now
	} else {
		delete(t, source)
	}
}

// getPenalty is zero without a recent failure, and highest for the most recent one.
func (t pathTable) getPenalty(source exnode.DepotID, now time.Time) time.Duration {
	return max(0, t[source].Add(pathPenalty).Sub(now))
}
