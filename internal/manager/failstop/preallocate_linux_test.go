package failstop

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/platform/platformtest"
)

func TestLogInMemoryIsNotPreallocated(t *testing.T) {
	path := platformtest.MountFileSystem(t, 8<<20) + "/000001.log"
	monitor := &Monitor{FS: vfs.Default, Exit: func(err error) { t.Error(err) }}
	log, err := monitor.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, log.Preallocate(0, 4<<20))
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	require.Zero(t, status.Blocks)
}
