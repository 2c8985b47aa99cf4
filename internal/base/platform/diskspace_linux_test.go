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

func TestMountsOfOneNetworkFileSystemHaveOneID(t *testing.T) {
	identify := func(stat unix.Statfs_t) uint64 {
		stat.Frsize = 4096
		return computeNetworkFileSystemID(&stat)
	}
	id := identify(unix.Statfs_t{Type: unix.NFS_SUPER_MAGIC, Blocks: 1 << 30, Bavail: 10, Fsid: unix.Fsid{Val: [2]int32{1}}})

	require.NotZero(t, id)
	require.Equal(t, id, identify(unix.Statfs_t{Type: unix.NFS_SUPER_MAGIC, Blocks: 1<<30 + 1, Bavail: 20}))
	require.NotEqual(t, id, identify(unix.Statfs_t{Type: unix.NFS_SUPER_MAGIC, Blocks: 1 << 31}))
	require.NotEqual(t, id, identify(unix.Statfs_t{Type: unix.FUSE_SUPER_MAGIC, Blocks: 1 << 30}))
	require.Zero(t, identify(unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Blocks: 1 << 30}))
}
