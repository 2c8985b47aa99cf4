package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/platform/platformtest"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestManagerWaitsForItsNodeDirectoryAfterAStorageFault(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"node.json", "authority.pem"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, localcluster.Options{Managers: 4})
			manager := c.Managers()[0]
			disk := moveToDisks(t, c, smallDiskSize, manager)[0]
			path := filepath.Join(string(manager.Directory), name)
			require.NoError(t, os.Rename(path, path+".intact"))
			require.NoError(t, os.Symlink("/proc/self/mem", path)) // a read at offset 0 returns EIO

			filler, fileCount := platformtest.FillFileSystem(t, disk), 0
			harness.WaitUntil(t, "the restarted manager has failed to read the file", func() bool {
				fileCount++
				putMarkerFile(c, fmt.Sprint("/file-", fileCount))
				return strings.Contains(c.ReadLog(manager), name+": input/output error")
			})

			process, err := manager.Directory.InspectProcess()
			require.NoError(t, err)
			require.True(t, process.Running, "the lock is taken only after node.json is read")

			require.NoError(t, os.Rename(path+".intact", path))
			require.NoError(t, os.Remove(filler))
			waitForVoters(t, c, c.Managers())
			c.Stop(c.Managers()[1]) // so that the upload needs the recovered manager
			putMarkerFile(c, "/later")
		})
	}
}
