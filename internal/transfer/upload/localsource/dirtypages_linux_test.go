package localsource

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

func TestWriteToALongDirtyPageIsDetectedWithoutALease(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/field")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(1))
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	mapping[0] = 1

	before := openRoot(t, file.Name())
	if !before.HasReliableTimes() {
		t.Skip("files in the temporary directory are always hashed")
	}
	withoutLeases := before.getFilesystem()
	withoutLeases.refusesLeases, before.isRecent = true, false
	before.source.tree.filesystems.Store(before.version.Device, withoutLeases)
	_, err = before.ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)

	mapping[0] = 2
	require.NoError(t, unix.Munmap(mapping))
	require.False(t, fingerprint.IsSame(openRoot(t, file.Name()).Fingerprint(), before.Fingerprint()))
}
