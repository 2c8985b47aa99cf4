package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// fileCache is a cache that consists of one file.
type fileCache string

func (c fileCache) GetSize() int64 {
	info, _ := disk.OS.Stat(string(c))
	return info.Size
}

func (c fileCache) Evict(int64) { _ = os.Remove(string(c)) }

func TestCacheCountsAsFreeAndIsClearedForAStore(t *testing.T) {
	runOnSmallFileSystem(t, func(t *testing.T, directory string) {
		s, cache := newTestStore(t, filepath.Join(directory, "depot"), 1<<30), fileCache(filepath.Join(directory, "cache"))
		s.restart(func() { s.config.Cache = cache })
		freeBytes := s.GetUsage().FreeBytes
		require.NoError(t, os.WriteFile(string(cache), make([]byte, freeBytes), 0o600))
		require.InDelta(t, freeBytes, s.GetUsage().FreeBytes, 64<<10)
		s.requireReadable(s.storeAllocations(1, largeLength, 0)...)
		require.Zero(t, cache.GetSize())
	})
}
