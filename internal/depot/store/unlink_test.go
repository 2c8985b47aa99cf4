package store

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

func TestFailedUnlinkIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		s := openOnFaultyDisk(t, func(operation disktest.Operation) error {
			if operation == disktest.Remove && isFailing.Load() {
				return syscall.EIO
			}
			return nil
		})
		allocations := s.storeAllocations(1, largeLength, testMaxLease)
		isFailing.Store(true)
		require.NoError(t, s.Free(collectIDs(allocations)))
		time.Sleep(time.Second)

		isFailing.Store(false)
		time.Sleep(2 * retryInterval)

		paths, err := s.directory.listDataFiles()
		require.NoError(t, err)
		require.Empty(t, paths)
	})
}
