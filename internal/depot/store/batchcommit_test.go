package store

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

func openStoreOn(t *testing.T, fileSystem disk.FileSystem) *testStore {
	s := newUnopenedStore(t)
	logger := slog.New(slog.DiscardHandler)
	s.open(Config{Directory: "/depot", Capacity: 1 << 30, MaxLease: testMaxLease, FileSystem: fileSystem, Logger: logger})
	t.Cleanup(s.Close)
	return s
}

// commitConcurrently commits each allocation in a batch of its own, and calls onResult as each commit returns.
func (s *testStore) commitConcurrently(allocations []testAllocation, onResult func(index int, err error)) {
	var commits sync.WaitGroup
	for index, allocation := range allocations {
		batch := s.buildBatch(allocation)
		commits.Go(func() {
			results, _ := batch.Commit(0)
			onResult(index, results[0])
		})
	}
	commits.Wait()
}

func TestCommitsOnAHardDiskShareSyncsAndAreDurableWhenTheyReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := disktest.New()
		hardDisk := disktest.NewHardDisk(memory)
		s := openStoreOn(t, hardDisk)
		allocations := append(s.generateAllocations(20, largeLength), s.generateAllocations(4, 100)...)
		afterPowerLoss, earlierSyncCount := make([]*disktest.FileSystem, len(allocations)), hardDisk.GetUsage().SyncCount

		s.commitConcurrently(allocations, func(index int, err error) {
			assert.NoError(t, err)
			afterPowerLoss[index] = memory.CloneAfterPowerLoss(0, rand.New(rand.NewPCG(1, 1)))
		})

		require.Less(t, hardDisk.GetUsage().SyncCount-earlierSyncCount, int64(len(allocations)))
		for index, allocation := range allocations {
			openStoreOn(t, afterPowerLoss[index]).requireReadable(allocation)
		}
	})
}

func TestFailedSyncFailsOnlyItsOwnCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := disktest.New()
		s := openStoreOn(t, disktest.NewHardDisk(memory))
		allocations := s.generateAllocations(8, largeLength)
		memory.SetInterceptor(func(operation disktest.Operation, path string, call func() error) error {
			if operation == disktest.Sync && strings.Contains(path, allocations[2].id.String()) {
				return syscall.EIO
			}
			return call()
		})

		s.commitConcurrently(allocations, func(index int, err error) {
			assert.Equal(t, index == 2, err != nil, "commit %d: %v", index, err)
		})

		s.requireReadError(depoterr.ErrAbsent, allocations[2])
		s.requireReadable(allocations[3:]...)
	})
}

// lossyFileSystem fails every writeback, and like Linux does not repeat that error at the next sync.
type lossyFileSystem struct{ disk.FileSystem }

type lossyFile struct{ disk.File }

func (s lossyFileSystem) OpenFile(path string, flags int) (disk.File, error) {
	file, err := s.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return lossyFile{file}, nil
}

func (lossyFile) WriteBack(_, _ int64) error { return syscall.EIO }

func TestFailedWritebackFailsTheCommit(t *testing.T) {
	s := openStoreOn(t, lossyFileSystem{disktest.New()})
	allocations := append(s.generateAllocations(1, largeLength), s.generateAllocations(1, 100)...)

	s.commitConcurrently(allocations, func(_ int, err error) { assert.ErrorIs(t, err, syscall.EIO) })

	s.requireReadError(depoterr.ErrAbsent, allocations...)
}

func TestRefreshDoesNotWaitForQueuedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hardDisk := disktest.NewHardDisk(disktest.New())
		s := openStoreOn(t, hardDisk)
		ids := collectIDs(s.storeAllocations(1, 1, testMaxLease/2))
		allocations := s.generateAllocations(4, 8<<20)
		hardDisk.SetSpeed(0.1)
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { s.commitConcurrently(allocations, func(_ int, err error) { assert.NoError(t, err) }) })
		time.Sleep(600 * time.Millisecond)
		startedAt := time.Now()

		_, err := s.Refresh(ids, 0, func(_ int, err error) { assert.NoError(t, err) })

		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), 5*10*disktest.HardDiskSeekTime)
		require.Positive(t, s.directory.queue.GetLoad().BacklogBytes)
	})
}
