package localsource

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

func TestWriteToADirtyMappedPageChangesAReliableFingerprint(t *testing.T) {
	for name, directory := range map[string]string{"temporary directory": t.TempDir(), "tmpfs": "/dev/shm"} {
		t.Run(name, func(t *testing.T) {
			file, err := os.CreateTemp(directory, "depotfs-test")
			if err != nil {
				t.Skip(err)
			}
			defer os.Remove(file.Name())
			require.NoError(t, file.Truncate(1))
			mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, err)
			require.NoError(t, file.Close())

			mapping[0] = 1
			before := openRoot(t, file.Name())
			_, err = before.ReadAt(make([]byte, 1), 0)
			require.NoError(t, err)
			mapping[0] = 2
			require.NoError(t, unix.Munmap(mapping))

			if after := openRoot(t, file.Name()); after.HasReliableTimes() {
				require.False(t, fingerprint.IsSame(after.Fingerprint(), before.Fingerprint()))
			}
		})
	}
}

func TestWriterIsFoundWithAndWithoutALease(t *testing.T) {
	for _, kind := range []filesystem{{}, {refusesLeases: true}} {
		path := t.TempDir() + "/checkpoint"
		writer, err := os.Create(path)
		require.NoError(t, err)
		hasWriter := func() bool {
			root := openRoot(t, path)
			root.source.tree.filesystems.Store(root.version.Device, kind)
			return root.HasWriter()
		}
		require.True(t, hasWriter(), kind)
		require.NoError(t, writer.Close())
		require.False(t, hasWriter(), kind)
	}
}
