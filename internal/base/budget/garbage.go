package budget

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	minGarbagePercent, defaultGarbagePercent = 25, 100
	// minGarbageBytes keeps collections of a small heap rare.
	minGarbageBytes = 64 << 20
	// minHeapBytes is the size from which the runtime computes the goal of a smaller heap.
	minHeapBytes = 4 << 20
)

// ReduceGarbage is for the main program of a server whose heap is mostly buffers. Those hold no pointers and cost the
// garbage collector nothing, yet by default it lets the heap grow to twice their size. ReduceGarbage allows a quarter instead,
// or minGarbageBytes if that is more. It runs again after each collection (journal/process-limits.md).
func ReduceGarbage() { followLiveHeap(minGarbageBytes, math.MaxInt) }

// ConfigureServer is for the main program of a server whose heap is mostly a cache. It allows as much garbage as by default up to
// garbageBytes, and then a quarter of the live heap. Unlike a low memory limit, that does not make the garbage collector
// run continuously when the live heap grows. GOGC and GOMEMLIMIT override it.
func (b Budget) ConfigureServer(garbageBytes uint64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.ServerHeapBytes)
	}
	followLiveHeap(garbageBytes, defaultGarbagePercent)
}

var isFullGarbageAllowed atomic.Bool

// AllowFullGarbage lets a server with a small heap have all of its garbageBytes, from the next collection on. It is for the
// duration of steady background work, which otherwise causes several collections a second, each of which delays requests.
func AllowFullGarbage(isAllowed bool) { isFullGarbageAllowed.Store(isAllowed) }

func followLiveHeap(garbageBytes uint64, maxPercent int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveHeap)
	percentLimit := maxPercent
	if isFullGarbageAllowed.Load() {
		percentLimit = math.MaxInt
	}
	debug.SetGCPercent(chooseGarbagePercent(liveHeap[0].Value.Uint64(), garbageBytes, percentLimit))
	// An object with a pointer is not batched with others, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(struct{}) { followLiveHeap(garbageBytes, maxPercent) }, struct{}{})
}

func chooseGarbagePercent(liveBytes, garbageBytes uint64, maxPercent int) int {
	return min(maxPercent, int(max(minGarbagePercent, 100*garbageBytes/max(liveBytes, minHeapBytes))))
}
