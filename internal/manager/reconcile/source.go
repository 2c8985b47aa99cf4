package reconcile

import (
	"cmp"
	"slices"
	"time"
)

// sourceOption is a verified replica from which an extent could be copied.
type sourceOption struct {
	replicaIndex int
	penalty      time.Duration
	isAvailable  bool // its depot is not in backoff, and its site's link admits the copy
	load         int  // streams on its site's outbound link with this copy, or zero if the copy can join a batch
}

// chooseSource returns the first least loaded of the available options with the
// least penalty. If none of those is available, the copy must wait: a source
// that is cut off always has an idle link, and each attempt costs a stall timeout.
func chooseSource(options []sourceOption) (replicaIndex int, found bool) {
	leastPenalty := slices.MinFunc(options, func(a, b sourceOption) int { return cmp.Compare(a.penalty, b.penalty) }).penalty
	var best sourceOption
	for _, option := range options {
		if option.penalty == leastPenalty && option.isAvailable && (!found || option.load < best.load) {
			best, found = option, true
		}
	}
	return best.replicaIndex, found
}
