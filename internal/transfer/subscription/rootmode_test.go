package subscription

import (
	"io/fs"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func getPermissions(t *testing.T, localPath string) fs.FileMode {
	info, err := os.Stat(localPath)
	require.NoError(t, err)
	return info.Mode().Perm()
}

func TestNewLocalDirectoryIsNoMoreOpenThanTheRemoteRoot(t *testing.T) {
	for _, test := range []struct {
		localName                string
		remoteMode, expectedMask fs.FileMode
	}{{"new", 0o700, 0o700}, {"new", 0o550, 0o750}, {"new", 0o777, 0o777}, {".", 0o700, 0o777}} {
		synctest.Test(t, func(t *testing.T) {
			f, config := newFixture(t), Config{LocalDirectory: t.TempDir() + "/" + test.localName, Include: []string{"plt*"}}
			var initialMode fs.FileMode
			f.subscribeDuring(config, func() { initialMode = getPermissions(t, config.LocalDirectory) }) // the remote root is still absent
			f.saveFiles("/run/sub/plt1")
			_, err := f.files.ChangeAccess(f.writer, &pb.ChangeAccessRequest{
				Path: []byte("/run"), ModeChanges: []*pb.ModeChange{{ClearBits: 0o7777, SetBits: uint32(test.remoteMode)}},
			})
			require.NoError(t, err)
			f.subscribeDuring(config, func() {})
			require.Equal(t, initialMode&test.expectedMask, getPermissions(t, config.LocalDirectory))

			require.NoError(t, os.Chmod(config.LocalDirectory, 0o755))
			f.subscribeDuring(config, func() { f.saveFiles("/run/sub/plt2") })
			require.Equal(t, fs.FileMode(0o755), getPermissions(t, config.LocalDirectory))
			require.Equal(t, []string{"plt1", "plt2"}, f.processed)
		})
	}
}
