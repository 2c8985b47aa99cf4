package outputs

import (
	"fmt"
	"path"
	"slices"
	"time"
)

// series is the sibling outputs whose names differ only in digits.
type series struct {
	pattern string
	outputs []*output
	// greatestAppeared is the path with the highest number among the outputs of originAppeared.
	greatestAppeared string
	// isUnordered means that an output has changed after it seemed finished. It is never reset.
	isUnordered bool

	isEvaluated     bool
	removablePaths  []string
	reportedReasons []string
}

// step is the outputs of a series that appeared within one minimum age of the first, in order of appearance.
type step []*output

func (s step) getLastChange() time.Time {
	return slices.MaxFunc(s, func(a, b *output) int { return a.changedAt.Compare(b.changedAt) }).changedAt
}

func (s step) hasFiles() bool {
	return slices.ContainsFunc(s, func(o *output) bool { return o.fileCount > 0 })
}

func (s step) isClosed() bool {
	return !slices.ContainsFunc(s, func(o *output) bool { return !o.isClosed })
}

// evaluate brings isFinished of every output, and removablePaths, up to date.
func (s *series) evaluate(options Options) {
	if s.isEvaluated {
		return
	}
	steps := s.splitIntoSteps(options.MinAge)
	s.isEvaluated, s.removablePaths = true, nil
	s.isUnordered = s.isUnordered || !options.ByAge && hasLateChange(steps)
	if s.isUnordered {
		for _, o := range s.outputs {
			o.isFinished = false
		}
		s.reportOnce(options, "all of them until the run ends, because one changed after it had seemed finished")
		return
	}
	switch {
	case !options.ByAge:
		s.reportOnce(options, fmt.Sprintf("each until a later one appears, and the newest %d of the finished ones", options.KeepCount))
	case !hasNumber(path.Base(s.outputs[0].path)):
		options.KeepCount = 0
	case options.KeepCount > 0:
		s.reportOnce(options, fmt.Sprintf("the newest %d", options.KeepCount))
	}

	var successor *output // the last to have appeared in a later step
	var oldestKept step
	keptCount := 0
	for index, current := range slices.Backward(steps) {
		isSucceeded := !options.ByAge && successor != nil && successor.appearedAt.Sub(current.getLastChange()) >= options.MinAge && !isRewind(current, successor)
		for _, o := range slices.Backward(current) {
			o.isFinished = isSucceeded || o.isClosed
			if successor == nil && o.origin != originRewritten {
				successor = o
			}
		}
		// The ranks rename their files one after another, so a step with fewer than the one before may get more.
		isComplete := isSucceeded || current.isClosed() && (options.KeepCount == 0 || index == 0 || len(current) >= len(steps[index-1]))
		switch {
		case !isComplete || !current.hasFiles():
		case keptCount < options.KeepCount:
			keptCount, oldestKept = keptCount+1, current
		case oldestKept != nil && oldestKept[0].appearedAt.Sub(current[len(current)-1].appearedAt) < options.MinAge:
			// No pause separates the two steps, so they may be the files of one checkpoint.
		default:
			s.addRemovable(current)
		}
	}
	slices.Reverse(s.removablePaths)
}

func (s *series) splitIntoSteps(minAge time.Duration) (steps []step) {
	slices.SortFunc(s.outputs, func(a, b *output) int { return a.appearedAt.Compare(b.appearedAt) })
	start := 0
	for index, o := range s.outputs {
		if gap := o.appearedAt.Sub(s.outputs[start].appearedAt); gap > 0 && gap >= minAge {
			steps, start = append(steps, s.outputs[start:index]), index
		}
	}
	return append(steps, s.outputs[start:])
}

// hasLateChange reports whether a step has changed after the next one appeared.
func hasLateChange(steps []step) bool {
	for index, next := range steps[1:] {
		if steps[index].getLastChange().After(next[0].appearedAt) {
			return true
		}
	}
	return false
}

// isRewind reports whether a job has restarted from before an inherited step, which an earlier job may have left half written.
func isRewind(earlier step, successor *output) bool {
	return slices.ContainsFunc(earlier, func(o *output) bool { return o.origin == originInherited && compareNumbers(successor.path, o.path) < 0 })
}

func (s *series) addRemovable(removable step) {
	for _, o := range slices.Backward(removable) {
		if o.fileCount > 0 {
			s.removablePaths = append(s.removablePaths, o.path)
		}
	}
}

func (s *series) reportOnce(options Options, reason string) {
	if options.OnKeep != nil && !slices.Contains(s.reportedReasons, reason) {
		s.reportedReasons = append(s.reportedReasons, reason)
		options.OnKeep(s.pattern, reason)
	}
}
