package catalog_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s session) interruptUploads(count int) {
	for index := range count {
		root := fmt.Sprint("/runs/interrupted-", index)
		s.startTree(root, "source", root+"/file").closeUpload(true)
	}
}

func (s session) saveRun(index int) {
	root := fmt.Sprint("/runs/finished-", index)
	s.startTree(root, "source", root+"/file").completeUpload()
}

// Allocated bytes stand in for time, which a test cannot measure reliably.
func TestCostOfAPutIsIndependentOfInterruptedUploads(t *testing.T) {
	const runCount = 20
	s := startSession(t)
	measureLeastBytes := func(firstIndex int) uint64 {
		leastBytes := ^uint64(0)
		for index := range runCount {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			s.saveRun(firstIndex + index)
			runtime.ReadMemStats(&after)
			leastBytes = min(leastBytes, after.TotalAlloc-before.TotalAlloc)
		}
		return leastBytes
	}
	idleBytes := measureLeastBytes(0)
	s.interruptUploads(500)
	require.Less(t, measureLeastBytes(runCount), 2*idleBytes)
}

func BenchmarkPutBesideInterruptedUploads(b *testing.B) {
	for _, count := range []int{0, 3000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			s := startSession(b)
			s.interruptUploads(count)
			for index := 0; b.Loop(); index++ {
				s.saveRun(index)
			}
		})
	}
}
