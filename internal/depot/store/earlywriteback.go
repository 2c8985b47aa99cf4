package store

import (
	"slices"
	"sync"

	"github.com/suvela/depotfs/exnode"
)

// A slow disk writes a fill in one piece, to save seeks. While it is idle a seek costs nothing, so it writes the first blocks of a fill
// that is still arriving, once they are 1/earlyPartDivisor of it and minEarlyPartBytes. Little is then left for the commit.
const earlyPartDivisor, minEarlyPartBytes = 8, 512 << 10

// earlyWriteback is the state of those writes. The mutex of its fill guards it.
type earlyWriteback struct {
	running    sync.WaitGroup
	isRunning  bool
	blockCount int // of the prefix that has been given to the disk
}

func (f *Fill) startEarlyWritebackLocked() {
	queue, early := f.batch.store.directory.queue, &f.early
	if f.file == nil || f.batch.OnEarlyWriteback == nil || early.isRunning || !queue.IsSlow() || !queue.IsIdle() {
		return
	}
	blockCount := slices.Index(f.isPresent[early.blockCount:], false) // the commit writes a complete fill
	if int64(blockCount)*exnode.BlockSize < max(int64(f.entry.length)/earlyPartDivisor, minEarlyPartBytes) {
		return
	}
	start := int64(early.blockCount) * exnode.BlockSize
	early.isRunning, early.blockCount = true, early.blockCount+blockCount
	early.running.Go(func() {
		requester, finish := f.batch.OnEarlyWriteback()
		defer finish()
		if requester.Context, requester.OnWait = nil, nil; start == 0 {
			f.file.preallocate(0, f.entry.getStoredSize())
		}
		f.file.writeBack(requester, start, start+int64(blockCount)*exnode.BlockSize)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		early.isRunning = false
	})
}
