package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/platform/platformtest"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestManagerWithAFullDiskExitsAndRecoversOnceThereIsSpace(t *testing.T) {
	t.Parallel()
	const diskSize = 8 << 20 // too small for Pebble to preallocate its logs, so the first new page fails
	disk := platformtest.MountFileSystem(t, diskSize)
	c := harness.StartCluster(t, localcluster.Options{Managers: 4})
	manager := c.Managers()[0]
	c.Stop(manager)
	require.NoError(t, os.CopyFS(filepath.Join(disk, "data"), os.DirFS(manager.DataDirectory())))
	c.Wipe(manager)
	require.NoError(t, os.Symlink(filepath.Join(disk, "data"), manager.DataDirectory()))
	c.Start(manager)
	c.WaitUntilReady()
	metrics := c.ScrapeMetrics(manager)
	require.EqualValues(t, diskSize, metrics["depotfs_manager_disk_size_bytes"])
	require.Positive(t, metrics["depotfs_manager_disk_free_bytes"])

	var paths []string
	putNextFile := func() {
		paths = append(paths, fmt.Sprint("/file-", len(paths)))
		putMarkerFile(c, paths[len(paths)-1])
	}
	putNextFile()
	filler := platformtest.FillFileSystem(t, disk)
	harness.WaitUntil(t, "the manager has exited", func() bool {
		putNextFile()
		process, err := manager.Directory.InspectProcess()
		require.NoError(t, err)
		return !process.Running
	})
	require.Regexp(t, `"ERROR".*"directory":"`+regexp.QuoteMeta(manager.DataDirectory())+`".*no space left on device`, c.ReadLog(manager))
	putNextFile()
	require.ErrorContains(t, c.Cluster.Start(t.Context(), manager), "no space left on device")

	require.NoError(t, os.Remove(filler))
	c.Start(manager)
	c.WaitUntilReady()
	c.Stop(c.Managers()[1]) // so that the quorum needs the recovered manager
	putNextFile()
	for _, path := range paths {
		requireMarkerFile(t, c, path)
	}
}
