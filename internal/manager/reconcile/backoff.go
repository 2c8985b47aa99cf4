package reconcile

import (
	"time"

	"github.com/suvela/depotfs/exnode"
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
