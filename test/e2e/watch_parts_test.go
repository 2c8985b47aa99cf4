package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func testOutputWaitsForSlowHost(t *testing.T, user harness.User) {
	fast, slow := newWatchedRun(t, user, "/waits-for-host"), newWatchedRun(t, user, "/waits-for-host")
	fastWatch, slowWatch := fast.startWatch("--remove-source", "--keep-last", "0"), slow.startWatch()
	slow.waitForScan()
	for _, output := range []string{"plt1", "plt2", "chk1"} {
		fast.writeAndWait(output + ".temp/level/fast")
		fast.renameEntry(output+".temp", output)
		fast.waitUntilRemoved(output + "/level/fast")
		fast.runGet(output).RequireExitCode(6)
	}
	slow.writeAndWait("plt1.temp/slow")
	slow.renameEntry("plt1.temp", "plt1")
	harness.WaitUntil(t, "both parts are finished", func() bool { return fast.runGet("plt1").ExitCode == 0 })
	require.Len(t, downloadFiles(t, user, fast.remotePath+"/plt1"), 2)
	fast.endWatch(fastWatch)
	fast.requireExitCodes(map[string]int{"plt2": 6, "chk1": 6})
	slow.endWatch(slowWatch)
	fast.runGet("").RequireExitCode(0)
}

func testFileOutputOfFailedRunIsUnfinished(t *testing.T, user harness.User) {
	run, export := newWatchedRun(t, user, "/half-file"), t.TempDir()+"/export"
	watch := run.startWatch()
	run.writeAndWait("chk_1", "chk_2", "log")
	run.crashJob(watch)
	run.requireExitCodes(map[string]int{"chk_1": 0, "chk_2": 6, "log": 0})
	user.MustRun("get", "--partial", "/half-file/chk_2", t.TempDir())
	user.Run("export", "/half-file/chk_2", export).RequireExitCode(6)
	user.Run("import", export, "/half-file-copy").RequireExitCode(6)

	run.source = t.TempDir()
	watch = run.startWatch("--remove-source", "--keep-last", "0")
	run.waitForScan()
	run.writeFile("chk_2", "whole")
	run.waitUntilSaved("chk_2", []byte("whole"))
	run.writeAndWait("chk_3")
	run.waitUntilRemoved("chk_2")
	run.runGet("chk_2").RequireExitCode(0)
	run.endWatch(watch)
}

func testRemovedOutputDoesNotReturnEmpty(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/stays-removed")
	require.NoError(t, os.Mkdir(run.source+"/empty1", 0o755))
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	run.writeAndWait("plt1/level/a", "plt2/a")
	run.waitUntilRemoved("plt1/level/a")
	user.MustRun("rm", "-r", "/stays-removed/plt1")
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	watch.Wait().RequireExitCode(1) // for the only copy that was removed
	require.Equal(t, []string{"empty1/", "plt2/", "plt2/a"}, listRemoteNames(user, run.remotePath))
}

func testRecreatedPrivateOutputStaysPrivate(t *testing.T, user harness.User) {
	run, reader := newWatchedRun(t, user, "/recreated-private"), user.LogInNewUser("outsider")
	require.NoError(t, os.Chmod(run.source, 0o755))
	require.NoError(t, os.Mkdir(run.source+"/plt1", 0o700))
	watch := run.startWatch()
	run.writeAndWait("log", "plt1/old")
	run.deleteEntries("plt1")
	run.writeAndWait("plt1/new")
	reader.Run("cat", "/recreated-private/plt1/old").RequireExitCode(1)
	run.endUnfinishedWatch(watch)
	reader.MustRun("cat", "/recreated-private/log")
	reader.Run("cat", "/recreated-private/plt1/old").RequireExitCode(1)
}

func testOnlyAnImportFinishesAnImportedPart(t *testing.T, user harness.User) {
	run, copied, export := newWatchedRun(t, user, "/exported-part"), newWatchedRun(t, user, "/imported-part"), t.TempDir()+"/export"
	run.writeFile("a", "a")
	runPut(user, run.source, run.remotePath, "--partial")
	user.Run("export", run.remotePath, export).RequireExitCode(6)
	user.Run("import", export, copied.remotePath).RequireExitCode(6)
	copied.writeFile("notes", "notes")
	runPut(user, copied.source, copied.remotePath)
	copied.runGet("").RequireExitCode(6)
	runPut(user, run.source, run.remotePath)
	user.MustRun("export", run.remotePath, export)
	user.MustRun("import", export, copied.remotePath)
	copied.runGet("").RequireExitCode(0)
}

// The output is still open for the other host, but has no missing name.
func testRenameReplacesHeldOutputOfKilledJob(t *testing.T, user harness.User) {
	run, idle := newWatchedRun(t, user, "/held-rewritten"), newWatchedRun(t, user, "/held-rewritten")
	watch, idleWatch := run.startWatch("--remove-source", "--keep-last", "0"), idle.startWatch()
	idle.waitForScan()
	run.writeAndWait("plt1.temp/Header", "plt1.temp/stale")
	run.renameEntry("plt1.temp", "plt1")
	run.waitUntilRemoved("plt1/Header")
	run.waitUntilRemoved("plt1/stale")
	killCommand(t, watch)
	run.deleteEntries("plt1")
	watch = run.startWatch()
	run.writeAndWait("plt1.temp/Header")
	run.renameEntry("plt1.temp", "plt1")
	idle.endWatch(idleWatch)
	run.endWatch(watch)
	require.Equal(t, map[string]string{"Header": "plt1.temp/Header"}, downloadFiles(t, user, run.remotePath+"/plt1"))
	require.Regexp(t, `plt1\.~[0-9]+~/stale`, listRemoteNames(user, run.remotePath))
}

func testCommitRecreatesNoRenamedDirectory(t *testing.T, user harness.User) {
	fast, slow := newWatchedRun(t, user, "/renamed-under-commit"), newWatchedRun(t, user, "/renamed-under-commit")
	fastWatch, slowWatch := fast.startWatch(), slow.startWatch("--bwlimit", "1MB")
	fast.writeAndWait("plt1.temp/fast")
	content := harness.WriteRandomFile(t, slow.source+"/plt1.temp/level/slow", 2<<20)
	harness.WaitUntil(t, "the slow part is declared", func() bool { return user.Run("stat", slow.remotePath+"/plt1.temp/level").ExitCode == 0 })
	require.NoError(t, slowWatch.Process.Signal(syscall.SIGSTOP))
	fast.renameEntry("plt1.temp", "plt1")
	fast.waitUntilSaved("plt1/fast", []byte("plt1.temp/fast"))
	require.NoError(t, slowWatch.Process.Signal(syscall.SIGCONT))
	harness.WaitUntil(t, "the slow part is saved", func() bool { return strings.Contains(user.Run("ls", "-r", slow.remotePath).Stdout, "level/slow") })
	require.NotContains(t, user.MustRun("ls", "-lr", slow.remotePath).Stdout, "drwx------")
	slow.renameEntry("plt1.temp", "plt1")
	slow.endWatch(slowWatch)
	fast.endWatch(fastWatch)
	requireRemoteContent(t, user, slow.remotePath+"/plt1/level/slow", content)
}
