package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestPutFailsIfARestoreHasLostRemovedSources(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	run := newWatchedRun(t, c.User, "/watched")
	watch := run.startWatch("--remove-source", "--output", "rename:plt#")
	run.waitUntilPublished("plt1", run.renameIntoPlace("plt1", "a", "first"))
	run.waitUntilPublished("plt2", run.renameIntoPlace("plt2", "a", "second"))
	waitUntilEmpty := func(directory string) {
		harness.WaitUntil(t, "the first output is removed", func() bool {
			children, err := os.ReadDir(directory)
			return err == nil && len(children) == 0
		})
	}
	run.waitUntilRemoved("plt1")
	source := t.TempDir() + "/"
	harness.WriteRandomFile(t, source+"plt1/a", 100)
	c.MustRun("put", source, "/plain") // so that the next put removes it before it sends anything
	content := harness.WriteRandomFile(t, source+"plt2/a", 5_000_000)
	put := c.Command("put", source, "/plain", "--remove-source", "--bwlimit", "500KB").Start()
	waitUntilEmpty(source + "plt1")
	require.NoError(t, put.Process.Signal(syscall.SIGSTOP))

	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	require.NoError(t, put.Process.Signal(syscall.SIGCONT))
	run.waitUntilPublished("plt3", run.renameIntoPlace("plt3", "a", "third"))
	run.writeStatus("0")
	require.Contains(t, watch.Wait().RequireExitCode(6).Stderr, `has lost 1 files of /watched whose sources were removed, such as ["plt1/a"]`)
	run.requireExitCodes(map[string]int{"": 6, "plt2": 0, "plt3": 0})
	require.NotZero(t, run.runGet("plt1").ExitCode)
	require.Contains(t, put.Wait().RequireExitCode(6).Stderr, "has lost 1 files of /plain")
	requireRemoteContent(t, c.User, "/plain/plt2/a", content)
	c.Run("get", "/plain", t.TempDir()).RequireExitCode(6)
}

func TestWatchFailsIfARestoreHasTakenARemovedOutputBackToStaging(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	run, manager := newWatchedRun(t, c.User, "/watched"), c.Managers()[0]
	watch := run.startWatch("--remove-source", "--output", "next:plt#")
	run.writeAndStage("plt1/a")
	backupPath := writeBackup(t, c)
	run.writeAndStage("plt2/a", "plt3/a")
	run.waitUntilRemoved("plt1")

	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	run.writeStatus("0")

	require.Contains(t, watch.Wait().RequireExitCode(6).Stderr, `"plt1/a"`)
	run.requireExitCodes(map[string]int{"": 6})
}

func TestPartWatchesBelowAnotherUsersDirectoryOutlastARecovery(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	putMarkerFile(c, "/project/file")
	c.MustRun("chmod", "777", "/project")
	const partCount = 4
	user, manager := c.LogInNewUser("mira"), c.Managers()[0]
	var runs []watchedRun
	var watches []*harness.Command
	for part := range partCount {
		run := newWatchedRun(t, user, "/project/run")
		runs = append(runs, run)
		watches = append(watches, run.startWatch("--part", fmt.Sprint(part, "/", partCount), "--attempt", "job", "--output", "rename:plt#"))
	}
	harness.WaitUntil(t, "the watches have started", func() bool { return strings.Count(c.MustRun("uploads", "ls", "--json").Stdout, "\n") == partCount })

	c.Stop(manager)
	c.MustRun("manager", "recover", "--dir", string(manager.Directory))
	c.Start(manager)
	for _, run := range runs {
		run.waitForMessage("confirm-modes")
	}
	c.MustRun("catalog", "confirm-modes", "--all")

	for part, run := range runs {
		run.renameIntoPlace("plt1", fmt.Sprint("rank", part), "data")
		run.writeStatus("0")
	}
	for _, watch := range watches {
		watch.Wait().RequireExitCode(0)
	}
	require.Equal(t, partCount, countRemoteFiles(user, "/project/run/plt1"))
}
