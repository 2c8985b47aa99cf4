package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// fullFileSystem reports no free space, of a size whose reserve is 1,000 bytes.
type fullFileSystem struct{ disk.FileSystem }

func (fullFileSystem) GetSpace(string) (freeBytes, totalBytes int64, err error) {
	return 0, 1000 * diskReserveDivisor, nil
}

func TestUsedDiskReserveIsReportedAsADeficit(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 1<<30)
	s.storeAllocations(1, largeLength, 0)
	require.Zero(t, s.GetUsage().DeficitBytes)

	s.restart(func() { s.config.FileSystem = fullFileSystem{disk.OS} })

	require.Zero(t, s.GetUsage().FreeBytes)
	require.EqualValues(t, 1000, s.GetUsage().DeficitBytes)
}

func TestBytesAboveALoweredCapacityAreReportedAsADeficit(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 1<<30)
	s.storeAllocations(1, largeLength, 0)
	usedBytes := s.GetUsage().UsedBytes

	s.restart(func() { s.config.Capacity = usedBytes - 700 })

	require.EqualValues(t, 700, s.GetUsage().DeficitBytes)
}
