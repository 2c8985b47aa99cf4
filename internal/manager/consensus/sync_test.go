package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreWakesOnlyTheWaitersWhoseConditionHolds(t *testing.T) {
	var index observable[int]
	var waiters []<-chan struct{}
	for target := range 4 {
		satisfied, stop := index.watchCondition(func(value int) bool { return value >= target })
		defer stop()
		waiters = append(waiters, satisfied)
	}
	index.store(2)
	var closedIndexes []int
	for target, satisfied := range waiters {
		select {
		case <-satisfied:
			closedIndexes = append(closedIndexes, target)
		default:
		}
	}
	require.Equal(t, []int{0, 1, 2}, closedIndexes)
	require.Len(t, index.waiters, 1)
}
