package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

func TestBlockedReadIsReportedUntilItReturns(t *testing.T) {
	for _, blockedOperation := range []disktest.Operation{disktest.Open, disktest.Read} {
		synctest.Test(t, func(t *testing.T) {
			var isBlocked atomic.Bool
			s := openOnFaultyDisk(t, func(operation disktest.Operation) error {
				if operation == blockedOperation && isBlocked.Swap(false) {
					time.Sleep(2 * readStallTimeout)
				}
				return nil
			})
			allocations := s.storeAllocations(1, largeLength, 0)
			isBlocked.Store(true)
			var reports []bool
			var observer sync.WaitGroup
			observer.Go(func() {
				for range 3 {
					time.Sleep(readStallTimeout - time.Second)
					reports = append(reports, s.GetUsage().HasStalledRead)
				}
			})

			s.requireReadable(allocations...)

			observer.Wait()
			require.Equal(t, []bool{false, true, false}, reports)
		})
	}
}

func TestStoreHasNoFreeBytesWhileAWriteIsBlocked(t *testing.T) {
	for _, blockedOperation := range []disktest.Operation{disktest.Open, disktest.Write, disktest.Sync} {
		synctest.Test(t, func(t *testing.T) {
			var isBlocked atomic.Bool
			s := openOnFaultyDisk(t, func(operation disktest.Operation) error {
				if operation == blockedOperation && isBlocked.Swap(false) {
					time.Sleep(2 * writeStallTimeout)
				}
				return nil
			})
			synctest.Wait()
			isBlocked.Store(true)
			var reports []bool
			var observer sync.WaitGroup
			observer.Go(func() {
				for range 3 {
					time.Sleep(writeStallTimeout - time.Second)
					reports = append(reports, s.GetUsage().FreeBytes > 0)
				}
			})

			s.storeAllocations(1, largeLength, 0)

			observer.Wait()
			require.Equal(t, []bool{true, false, true}, reports)
		})
	}
}
