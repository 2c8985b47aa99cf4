package platform

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDiskSpaceIgnoresTheTransferSize(t *testing.T) {
	freeBytes, totalBytes := computeDiskSpace(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1000, Bavail: 10})
	require.EqualValues(t, 40_960, freeBytes)
	require.EqualValues(t, 4_096_000, totalBytes)
}
