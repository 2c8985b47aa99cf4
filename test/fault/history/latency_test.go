package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencySummaryCoversOneKindUnderLoad(t *testing.T) {
	record := History{Operations: []Operation{
		{Kind: Put, Interval: Interval{To: time.Hour}},
		{Kind: Get, Interval: Interval{To: time.Hour}, IsFinal: true},
		{Kind: Get, Interval: Interval{To: time.Hour}, IsPastPromise: true},
	}}
	for duration := time.Duration(200); duration > 0; duration-- {
		record.Operations = append(record.Operations, Operation{Kind: Get, Interval: Interval{From: 7, To: 7 + duration}})
	}
	require.Equal(t, LatencySummary{P50: 100, P99: 198, Max: 200}, record.SummarizeLatency(Get))
	require.Zero(t, record.SummarizeLatency(Trim))
}
