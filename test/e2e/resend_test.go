package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func deleteAllocationFiles(t *testing.T, c *harness.Cluster) {
	paths := listAllocationFiles(t, c)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
	}
}

func TestRepeatedPartSendsItsSealedOutputAgain(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	hosts := []watchedRun{newWatchedRun(t, c.User, "/run"), newWatchedRun(t, c.User, "/run")}
	putPart := func(index int) {
		hosts[index].putTree("--output", "rename:plt#", "--part", fmt.Sprint(index, "/2"), "--attempt", "job").RequireExitCode(0)
	}
	for index, host := range hosts {
		harness.WriteRandomFile(t, fmt.Sprint(host.source, "/plt1/rank", index), 1<<20)
	}
	harness.WriteRandomFile(t, hosts[0].source+"/plt2", 1<<20)
	putPart(0)
	deleteAllocationFiles(t, c)
	putPart(0)
	putPart(1)
	hosts[0].runGet("").RequireExitCode(0)
	hosts[0].requireExitCodes(map[string]int{"plt1/rank0": 0, "plt1/rank1": 0, "plt2": 0})
}

func TestWatchSendsLostOutputsAgainAfterARestore(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	run, manager := newWatchedRun(t, c.User, "/run"), c.Managers()[0]
	watch := run.startWatch("--output", "rename:plt#")
	content := strings.Repeat("x", 1<<20) // large enough for a data file of its own
	published := run.renameIntoPlace("plt1", "a", content)
	run.waitUntilPublished("plt1", published)
	run.writeFile("plt2.temp/a", content)
	run.waitForMessage("plt2.temp/a as")
	backupPath := writeBackup(t, c)
	run.renameEntry("plt2.temp", "plt2")
	run.waitUntilPublished("plt2", published)

	c.Wipe(manager)
	deleteAllocationFiles(t, c)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	run.waitUntilPublished("plt3", run.renameIntoPlace("plt3", "a", "third"))
	run.waitUntilPublished("plt2", published)
	run.requireWhole("plt1", published)
	run.endWatch(watch)
}
