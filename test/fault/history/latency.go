package history

import (
	"slices"
	"time"
)

// LatencySummary holds nearest-rank percentiles of the durations of operations.
type LatencySummary struct{ P50, P99, Max time.Duration }

// SummarizeLatency covers the operations of one kind that were made under load, whatever their outcome.
func (h *History) SummarizeLatency(kind OperationKind) LatencySummary {
	var durations []time.Duration
	for _, operation := range h.Operations {
		if operation.Kind == kind && !operation.IsFinal && !operation.IsPastPromise {
			durations = append(durations, operation.To-operation.From)
		}
	}
	if len(durations) == 0 {
		return LatencySummary{}
	}
	slices.Sort(durations)
	getPercentile := func(percent int) time.Duration { return durations[(len(durations)*percent-1)/100] }
	return LatencySummary{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}
