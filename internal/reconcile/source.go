package reconcile

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// sourceOption is a verified replica from which an extent could be copied.
type sourceOption struct {
	replicaIndex int
	penalty      time.Duration
	isAvailable  bool  // its depot is not in backoff, and its site's link admits the copy
	inFlight     int64 // on its site's outbound link
}

// chooseSource returns the first least loaded of the available options with the
// least penalty. If none of those is available, the copy must wait: a source
// that is cut off always has an idle link, and each attempt costs a stall timeout.
func chooseSource(options []sourceOption) (replicaIndex int, found bool) {
	leastPenalty := slices.MinFunc(options, func(a, b sourceOption) int { return cmp.Compare(a.penalty, b.penalty) }).penalty
	var best sourceOption
	for _, option := range options {
		if option.penalty == leastPenalty && option.isAvailable && (!found || option.inFlight < best.inFlight) {
			best, found = option, true
		}
	}
	return best.replicaIndex, found
}

// penaltyDuration is how long other depots are preferred to one whose request got no answer.
const penaltyDuration = time.Minute

// penaltyTable holds the time of each depot's last unanswered request. The fault
// may be at the other end, so the depot stays usable where there is no alternative.
type penaltyTable map[exnode.DepotID]time.Time

// getPenalty is zero without a recent failure, and highest for the most recent one.
func (t penaltyTable) getPenalty(depot exnode.DepotID, now time.Time) time.Duration {
	return max(0, t[depot].Add(penaltyDuration).Sub(now))
}

// recordTransfer penalizes a source that was unreachable, or could not reach an
// online target. Only a delivered copy clears the penalty.
func (t penaltyTable) recordTransfer(source exnode.DepotID, outcome copyOutcome, isTargetOnline bool, now time.Time) {
	switch {
	case errors.Is(outcome.sourceErr, depotclient.ErrUnreachable), isTargetOnline && errors.Is(outcome.targetErr, depotclient.ErrUnreachable):
		t[source] = now
	case len(outcome.copied) > 0:
		delete(t, source)
	}
}
