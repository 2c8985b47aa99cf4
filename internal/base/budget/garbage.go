package budget

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	minGarbagePercent = 25
	// minGarbageBytes keeps collections of a small heap rare.
	minGarbageBytes = 64 << 20
	// minHeapBytes is the size from which the runtime computes the goal of a smaller heap.
	minHeapBytes = 4 << 20
)

// ReduceGarbage is for the main program of a server whose heap is mostly buffers. Those hold no pointers and cost the
// garbage collector nothing, yet by default it lets the heap grow to twice their size. ReduceGarbage allows a quarter instead,
// or minGarbageBytes if that is more. It runs again after each collection (journal/process-limits.md).
func ReduceGarbage() {
	if os.Getenv("GOGC") != "" {
		return
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveHeap)
	debug.SetGCPercent(chooseGarbagePercent(liveHeap[0].Value.Uint64()))
	// An object with a pointer is not batched with others, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(struct{}) { ReduceGarbage() }, struct{}{})
}

func chooseGarbagePercent(liveBytes uint64) int {
	return int(max(minGarbagePercent, 100*minGarbageBytes/max(liveBytes, minHeapBytes)))
}
