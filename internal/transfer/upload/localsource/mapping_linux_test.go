package localsource

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
			before, err := OpenTree(file.Name())
			require.NoError(t, err)
			_, err = before.Root.ReadAt(make([]byte, 1), 0)
			require.NoError(t, err)
			mapping[0] = 2
			require.NoError(t, unix.Munmap(mapping))

			after, err := OpenTree(file.Name())
			require.NoError(t, err)
			if after.IsFingerprintReliable(after.Root) {
				require.NotEqual(t, before.Root.Fingerprint(), after.Root.Fingerprint())
			}
		})
	}
}
