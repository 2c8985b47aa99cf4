package store

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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
