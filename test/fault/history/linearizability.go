package history

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the search for one path. An inconclusive search is a violation.
const searchTimeout = 2 * time.Minute

func (h *History) groupByPath() map[string][]Operation {
	groups := make(map[string][]Operation)
	for _, operation := range h.Operations {
		groups[operation.Path] = append(groups[operation.Path], operation)
	}
	return groups
}

func (h *History) checkLinearizability(result *Result) {
	for path, operations := range h.groupByPath() {
		verdict := searchLinearization(removeImpliedOperations(operations))
		result.require(verdict == porcupine.Ok, "the %d operations on %s: %s", len(operations), path, verdict)
	}
}

func searchLinearization(operations []Operation) porcupine.CheckResult {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{FileState{}} },
		Step: func(state, operation, _ any) []any { return listNextStates(state.(FileState), operation.(Operation)) },
	}
	var calls []porcupine.Operation
	for _, operation := range operations {
		call := porcupine.Operation{ClientId: operation.Client, Input: operation, Call: int64(operation.From), Return: int64(operation.To)}
		if operation.Outcome == Unknown && !operation.isRead() {
			call.Return = math.MaxInt64
		}
		calls = append(calls, call)
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), calls, searchTimeout)
}

// removeImpliedOperations shrinks the search, which is exponential in the count of concurrent operations,
// without changing its verdict. A put with a conflict is valid in any state and changes none. A read
// whose interval strictly contains another read with the same result can be ordered next to that read.
func removeImpliedOperations(operations []Operation) []Operation {
	return slices.DeleteFunc(slices.Clone(operations), func(outer Operation) bool {
		if !outer.isRead() {
			return outer.Kind == Put && outer.Outcome == Conflict
		}
		return slices.ContainsFunc(operations, func(inner Operation) bool {
			// A stat also implies the result of a get, which reads only the size.
			hasSameState := inner.Kind == Stat && inner.State == outer.State || outer.Kind == Get && inner.State.Size == outer.State.Size
			return outer.From < inner.From && inner.To < outer.To && inner.isRead() && inner.Outcome == outer.Outcome && hasSameState
		})
	})
}

// listNextStates is the sequential specification of one path. It returns the
// states that can follow the operation, or none if its result is impossible.
func listNextStates(state FileState, operation Operation) []any {
	next, isPossible := applyOperation(state, operation)
	switch {
	case operation.Outcome == Succeeded && isPossible:
		return []any{next}
	case operation.Outcome == Succeeded:
		return nil
	case operation.Outcome == Refused: // a refusal changes nothing
	case operation.Outcome == Unknown, operation.Kind == Augment, operation.Kind == Trim:
		// A policy change can be accepted, and then be overridden while its client waits for the replicas.
		if isPossible {
			return []any{state, next}
		}
	case operation.Outcome == NotFound && state != FileState{}:
		return nil
	}
	return []any{state}
}

func applyOperation(state FileState, operation Operation) (next FileState, isPossible bool) {
	exists := state != FileState{}
	switch operation.Kind {
	case Put: // the path keeps its added replicas
		return FileState{operation.State.Size, max(state.TargetReplicas, operation.State.TargetReplicas)}, operation.Condition == nil || *operation.Condition == state
	case Remove:
		return FileState{}, exists
	case Augment:
		return FileState{state.Size, max(state.TargetReplicas, operation.State.TargetReplicas)}, exists
	case Trim:
		return FileState{state.Size, min(state.TargetReplicas, operation.State.TargetReplicas)}, exists
	case Get:
		return state, exists && state.Size == operation.State.Size
	default:
		return state, exists && state == operation.State
	}
}

func (h *History) checkVersions(result *Result) {
	for _, operations := range h.groupByPath() {
		for _, later := range operations {
			if later.Version == 0 {
				continue
			}
			var newest Operation
			for index := range operations {
				if earlier := &operations[index]; earlier.To < later.From && earlier.Version > newest.Version {
					newest = *earlier
				}
			}
			// Every put has new content, and so needs a new version.
			result.require(later.Version > newest.Version || later.Version == newest.Version && later.Kind != Put, "%+v followed %+v", later, newest)
		}
	}
}

// checkConflicts requires that another change overlaps each conflict. A
// conditional put is exposed from the start of its client's previous operation, the stat.
func (h *History) checkConflicts(result *Result) {
	for _, operations := range h.groupByPath() {
		previousStarts := make(map[int]time.Duration)
		for index, operation := range operations {
			since := operation.From
			if operation.Condition != nil {
				since = previousStarts[operation.Client]
			}
			previousStarts[operation.Client] = operation.From
			isCause := func(other Operation) bool {
				return !other.isRead() && other.From <= operation.To && (since <= other.To || other.Outcome == Unknown)
			}
			if operation.Outcome == Conflict {
				result.require(slices.ContainsFunc(operations[:index], isCause) || slices.ContainsFunc(operations[index+1:], isCause), "%+v", operation)
			}
		}
	}
}

func (o Operation) isRead() bool { return o.Kind == Get || o.Kind == Stat }
