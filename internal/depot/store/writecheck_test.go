package store

import (
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

// openOnFaultyDisk returns a store whose calls on the files of large allocations pass through intercept. It needs a synctest bubble.
func openOnFaultyDisk(t *testing.T, intercept func(disktest.Operation) error) *testStore {
	s, fileSystem := newUnopenedStore(t), disktest.New()
	s.open(Config{Directory: "/depot", Capacity: 1 << 30, MaxLease: testMaxLease, FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(s.Close)
	fileSystem.SetInterceptor(func(operation disktest.Operation, path string, call func() error) error {
		if filepath.Dir(path) == s.directory.getPath(allocationsName) {
			if err := intercept(operation); err != nil {
				return err
			}
		}
		return call()
	})
	return s
}

func TestDiskThatRefusesWritesHasNoFreeBytes(t *testing.T) {
	for fault, failingOperation := range map[syscall.Errno]disktest.Operation{
		syscall.ENOSPC: disktest.Open, syscall.EROFS: disktest.Open, syscall.EMFILE: disktest.Open, syscall.EDQUOT: disktest.Write, syscall.EIO: disktest.Sync,
	} {
		synctest.Test(t, func(t *testing.T) {
			var isRepaired atomic.Bool
			s := openOnFaultyDisk(t, func(operation disktest.Operation) error {
				if operation == failingOperation && !isRepaired.Load() {
					return fault
				}
				return nil
			})
			results, _ := s.buildBatch(s.generateAllocations(1, largeLength)...).Commit(0)
			require.ErrorIs(t, results[0], fault)
			time.Sleep(time.Minute)
			require.Equal(t, fault == syscall.EMFILE, s.GetUsage().FreeBytes > 0, "after %v", fault)

			isRepaired.Store(true)
			time.Sleep(2 * retryInterval)
			require.Equal(t, s.config.Capacity, s.GetUsage().FreeBytes)
			paths, err := s.directory.listDataFiles()
			require.NoError(t, err)
			require.Empty(t, paths)
		})
	}
}
