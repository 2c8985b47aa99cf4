package store

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

const earlyFillLength = 4 << 20

// buildEarlyBatch returns a batch with a complete fill, whose blocks have arrived in order and more slowly than a hard disk writes.
func (s *testStore) buildEarlyBatch(t *testing.T, allocation testAllocation) *Batch {
	batch := s.NewBatch(0)
	batch.OnEarlyWriteback = func() (diskqueue.Requester, func()) { return diskqueue.Requester{}, func() {} }
	fill, err := allocation.addFill(batch)
	require.NoError(t, err)
	for index := range exnode.CountBlocks(earlyFillLength) {
		require.NoError(t, fill.Write(allocation.getBlock(index)))
		time.Sleep(10 * time.Millisecond)
	}
	return batch
}

func TestIdleHardDiskWritesMostOfAFillBeforeItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hardDisk := disktest.NewHardDisk(disktest.New())
		hardDisk.SetSpeed(0.2)
		s := openStoreOn(t, hardDisk)
		allocation, initialBytes := s.generateAllocations(1, earlyFillLength)[0], hardDisk.GetUsage().ByteCount

		batch := s.buildEarlyBatch(t, allocation)

		require.Greater(t, hardDisk.GetUsage().ByteCount-initialBytes, int64(earlyFillLength*3/4))
		results, _ := batch.Commit(0)
		require.NoError(t, results[0])
		require.InEpsilon(t, earlyFillLength, hardDisk.GetUsage().ByteCount-initialBytes, 0.1, "each byte is written once")
	})
}

// firstRangeFault fails the writeback of the start of a file. As with sync_file_range, no later call repeats the error.
type firstRangeFault struct{ disk.FileSystem }

type firstRangeFaultFile struct{ disk.File }

func (s firstRangeFault) OpenFile(path string, flags int) (disk.File, error) {
	file, err := s.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return firstRangeFaultFile{file}, nil
}

func (f firstRangeFaultFile) WriteBack(offset, length int64) error {
	if offset == 0 && length < earlyFillLength {
		return syscall.EIO
	}
	return f.File.WriteBack(offset, length)
}

func TestErrorOfAnEarlyWritebackFailsTheCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStoreOn(t, firstRangeFault{disktest.NewHardDisk(disktest.New())})
		results, _ := s.buildEarlyBatch(t, s.generateAllocations(1, earlyFillLength)[0]).Commit(0)
		require.ErrorIs(t, results[0], syscall.EIO)
	})
}
