package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestRunningManagerWhoseFilesAreDeletedIsRebuiltUnlessItHasTheLastCopy(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{})
	putMarkerFile(c, "/kept")
	deleteFiles := func(manager localcluster.Node) {
		require.NoError(t, os.RemoveAll(filepath.Join(manager.DataDirectory(), "raft", "log")))
	}
	deleteFiles(c.Managers()[0])
	harness.WaitUntil(t, "the manager is rebuilt", func() bool { return strings.Contains(c.ReadLog(c.Managers()[0]), "the damaged catalog is replaced") })
	waitForVoters(t, c, c.Managers())

	for _, manager := range c.Managers() {
		deleteFiles(manager)
	}
	for _, manager := range c.Managers() {
		harness.WaitUntil(t, "the fault is reported", func() bool { return c.ScrapeMetrics(manager)["depotfs_manager_storage_fault"] == 1 })
	}
	c.Run("rm", "--timeout", "5s", "/kept").RequireExitCode(7)
	requireMarkerFile(t, c, "/kept")
	c.MustRun("catalog", "backup", filepath.Join(t.TempDir(), "backup"))
}
