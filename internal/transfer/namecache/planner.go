package namecache

import "path"

const (
	// entriesPerRoundTrip is about how many entries a listing brings in the time of one more wide-area request.
	entriesPerRoundTrip = 4096
	maxHistoryLength    = 1 << 16
)

// loadPlanner decides how much to load on a miss. Each miss costs a round trip, and earns the directory and its
// ancestors the right to a load that takes as long. A single lookup thus loads little, and a walk in any order soon
// loads its whole tree, in about twice the time that loading it at once would have taken.
type loadPlanner struct {
	root       string
	maxEntries int // of one load
	history    map[string]*missHistory
}

type missHistory struct {
	missCount int // at or below the directory, since it was last loaded as a tree
	// exceededLimits are the last entry limits that a load of the directory exceeded, by whether it was of the tree.
	exceededLimits map[bool]int
}

// loadPlan is a scope, and the number of entries at which its load is abandoned.
type loadPlan struct {
	scope      scope
	entryLimit int
	// isStreamed is false for a scope that should fit in one reply, since a stream takes a second request.
	isStreamed bool
}

// planLoad records a miss of a directory. It returns false if the directory is too large to load yet.
func (p *loadPlanner) planLoad(missedPath string, estimateTreeSize func(string) (int, bool)) (plan loadPlan, ok bool) {
	if len(p.history) > maxHistoryLength {
		clear(p.history)
	}
	for directory := missedPath; ; directory = path.Dir(directory) {
		history := p.getHistory(directory)
		allowance := min(history.missCount*entriesPerRoundTrip, p.maxEntries)
		history.missCount++
		if directory == missedPath {
			allowance = min(allowance+entriesPerRoundTrip, p.maxEntries)
			plan, ok = loadPlan{scope{path: directory}, allowance, allowance > entriesPerRoundTrip}, history.permitsRetry(false, allowance)
		}
		if size, isKnown := estimateTreeSize(directory); isKnown && size < allowance && history.permitsRetry(true, allowance) {
			plan, ok = loadPlan{scope{directory, true}, min(2*allowance, p.maxEntries), size >= entriesPerRoundTrip}, true // the tree may have grown
		}
		if directory == p.root || directory == "/" {
			return plan, ok
		}
	}
}

func (h *missHistory) permitsRetry(isTree bool, allowance int) bool {
	return allowance >= 2*h.exceededLimits[isTree]
}

func (p *loadPlanner) recordOutcome(plan loadPlan, hasExceededLimit bool) {
	if history := p.getHistory(plan.scope.path); hasExceededLimit {
		history.exceededLimits[plan.scope.isTree] = plan.entryLimit
	} else if plan.scope.isTree {
		history.missCount = 0
	}
}

func (p *loadPlanner) getHistory(directory string) *missHistory {
	if p.history[directory] == nil {
		p.history[directory] = &missHistory{exceededLimits: map[bool]int{}}
	}
	return p.history[directory]
}
