// Package budget divides the descriptors, threads and memory that the process may use among its
// transfers. Login nodes and batch jobs limit all three, and a low limit must only cost concurrency.
package budget

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

const (
	// reservedDescriptors are for the standard streams, the runtime and short-lived files.
	reservedDescriptors = 16
	// reservedThreads are for the runtime's monitor, signal handling and name lookups.
	reservedThreads = 8
	// baseBufferBytes gives a lone transfer 256 MiB, unless its path needs more.
	baseBufferBytes = 320 << 20
	// maxCount stands in for an absent limit on descriptors or threads.
	maxCount = 1 << 20
)

// Budget is what each kind of work may use at once. Every count is at least 1.
type Budget struct {
	// Connections bounds the sockets to depots and managers, idle ones included.
	Connections int
	// LocalFiles bounds the descriptors of local files and directories. The rest of the
	// descriptor limit is left for the connections that a gateway accepts.
	LocalFiles int
	// BlockingCalls bounds the goroutines that are in slow system calls such as fsync, since each occupies a thread.
	BlockingCalls int
	// Buffers is the memory for file bytes in transit.
	Buffers *Memory

	// ServerHeapBytes is the soft limit on the heap of a server that is the main process of its host.
	ServerHeapBytes int64

	coreCount int
	heapBytes int64
}

var getProcessBudget = sync.OnceValue(func() Budget { return divideLimits(readLimits(os.DirFS("/"))) })

// Get returns the budget of the process.
func Get() Budget { return getProcessBudget() }

func divideLimits(available limits) Budget {
	descriptors := int(min(available.descriptors, maxCount)) - reservedDescriptors
	threads := int(min(available.threads, maxCount)) - reservedThreads
	return Budget{
		Connections: max(1, descriptors/2), LocalFiles: max(1, descriptors/4),
		// A goroutine that runs on a core can enter a system call too, and the core then gets another thread.
		BlockingCalls: max(1, threads/4), coreCount: max(1, threads/8),
		// The rest of the memory holds the program, socket buffers and dirty pages.
		Buffers:   &Memory{minCapacity: baseBufferBytes, maxCapacity: min(available.memoryBytes, available.hostMemoryBytes) / 4},
		heapBytes: available.memoryBytes / 8 * 5, ServerHeapBytes: min(available.memoryBytes, available.hostMemoryBytes) / 8 * 5,
	}
}

// ConfigureRuntime keeps the scheduler and the garbage collector within the limits. Only a main program should call it.
func (b Budget) ConfigureRuntime() {
	if b.coreCount < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(b.coreCount)
	}
	debug.SetMemoryLimit(min(b.heapBytes, debug.SetMemoryLimit(-1)))
}
