package history

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/statistics"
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
	return LatencySummary{P50: statistics.Percentile(durations, 50), P99: statistics.Percentile(durations, 99), Max: slices.Max(durations)}
}
