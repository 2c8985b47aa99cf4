package store

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

// unmeasurableFileSystem fails GetSpace while isFailing is set.
type unmeasurableFileSystem struct {
	*disktest.FileSystem
	isFailing atomic.Bool
}

func (s *unmeasurableFileSystem) GetSpace(path string) (freeBytes, totalBytes int64, err error) {
	if s.isFailing.Load() {
		return 0, 0, syscall.EIO
	}
	return s.FileSystem.GetSpace(path)
}

func TestDiskThatCannotBeQueriedHasADeficitOfAllItsBytes(t *testing.T) {
	s, fileSystem := newUnopenedStore(t), &unmeasurableFileSystem{FileSystem: disktest.New()}
	s.open(Config{Directory: "/depot", Capacity: 1 << 30, MaxLease: testMaxLease, FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	defer s.Close()
	s.storeAllocations(1, largeLength, testMaxLease)

	fileSystem.isFailing.Store(true)

	usage := s.GetUsage()
	require.Zero(t, usage.FreeBytes)
	require.Equal(t, usage.UsedBytes, usage.DeficitBytes)
}

func TestFileSystemIDIsSharedByContainersButNotByMachines(t *testing.T) {
	boot, unknownBoot := platform.BootID{1}, platform.BootID{}
	id := computeFileSystemID(boot, 1, "first", 7)
	require.Equal(t, id, computeFileSystemID(boot, 1, "second", 7), "another container")
	require.NotEqual(t, id, computeFileSystemID(boot, 1, "first", 8), "another device")
	require.NotEqual(t, id, computeFileSystemID(platform.BootID{2}, 1, "first", 7), "another host")
	require.NotEqual(t, id, computeFileSystemID(boot, 2, "first", 7), "a clone of a running machine")
	require.NotEqual(t, computeFileSystemID(unknownBoot, 1, "first", 7), computeFileSystemID(unknownBoot, 1, "second", 7))
	require.NotEqual(t, computeFileSystemID(boot, 0, "first", 7), computeFileSystemID(boot, 0, "second", 7))
}
