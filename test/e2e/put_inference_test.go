package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func testSimilarNameIsNoRename(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/similar-name"), newWatchedRun(t, user, "/similar-name")
	for _, name := range []string{"spectra/a", "spectra_new/a", "tmp_images/a", "plt1.temp/a"} {
		first.writeFile(name, name)
	}
	first.endWatch(first.startWatch("--partial"))
	expected := readFiles(t, first.source)
	for _, name := range []string{"spectra/a", "images/a", "plt1/a"} {
		second.writeFile(name, name)
		expected[name] = name
	}
	runPut(user, second.source, second.remotePath, "--exclude", "*.temp")
	require.Equal(t, expected, downloadFiles(t, user, second.remotePath))
}

func testNameMovesNoDirectoryOfActiveUpload(t *testing.T, user harness.User) {
	active, other := newWatchedRun(t, user, "/active-name/plt1.temp"), newWatchedRun(t, user, "/active-name")
	watch := active.startWatch()
	active.writeAndWait("a")
	other.writeFile("plt1/a", "other")
	runPut(user, other.source, other.remotePath)
	require.Equal(t, map[string]string{"plt1.temp/a": "a", "plt1/a": "other"}, downloadFiles(t, user, other.remotePath))
	active.endWatch(watch)
}

func testMovedFileJoinsExistingDirectory(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/moved-between-jobs")
	watch := run.startWatch("--partial")
	run.writeAndWait("results/first", "work/second")
	run.endWatch(watch)
	run.renameEntry("work/second", "results/second")
	run.deleteEntries("results/first", "work")
	runPut(user, run.source, run.remotePath)
	run.runGet("").RequireExitCode(0)
	require.Equal(t, []string{"results/", "results/first", "results/second"}, listRemoteNames(user, run.remotePath))
}

func (r watchedRun) deleteEntries(names ...string) {
	r.t.Helper()
	for _, name := range names {
		require.NoError(r.t, os.RemoveAll(r.source+"/"+name))
	}
}

func testDirectoryIsRemovedAfterItsComparison(t *testing.T, admin harness.User) {
	user := admin.LogInNewUser("compared")
	run := newWatchedRun(t, user, "/removed-after-comparison")
	run.writeFile("plt1/old", "old")
	runPut(user, run.source, run.remotePath)
	harness.WriteRandomFile(t, run.source+"/plt1/new", 2<<20)
	admin.MustRun("user", "quota", "compared", "1MiB")
	notices := t.TempDir()
	put := user.Command("put", run.source, run.remotePath).WithShellPrelude("exec 2>" + notices + "/stderr").Start()
	harness.WaitUntil(t, "put waits for quota", func() bool { return strings.Contains(readFiles(t, notices)["stderr"], "quota") })
	user.MustRun("rm", "-r", run.remotePath+"/plt1")
	admin.MustRun("user", "quota", "compared", "unlimited")
	put.Wait().RequireExitCode(6)
	require.NotZero(t, run.runGet("plt1").ExitCode)
	runPut(user, run.source, run.remotePath)
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testUnmatchedIncludeSavesTheRest(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/unmatched-include")
	run.writeFile("plt1", "plt1")
	user.Run("put", run.source, run.remotePath, "--include", "chk*").RequireExitCode(3)
	run.runGet("").RequireExitCode(3)
	user.Run("put", run.source, run.remotePath, "--include", "chk*", "--include", "plt*").RequireExitCode(3)
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testPutFollowsLinkToDirectory(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/linked-directory")
	run.writeFile("43/inputs", "inputs")
	for name, target := range map[string]string{"latest": "43", "file": "43/inputs", "dangling": "44", "loop": "loop"} {
		require.NoError(t, os.Symlink(target, run.source+"/"+name))
	}
	runPut(user, run.source, run.remotePath)
	run.writeFile("log", "log")
	for _, name := range []string{"latest", "file", "dangling", "loop"} {
		runPut(user, run.source+"/log", run.remotePath+"/"+name)
	}
	expected := map[string]string{"43/inputs": "inputs", "43/log": "log", "file": "log", "dangling": "log", "loop": "log"}
	require.Equal(t, expected, downloadFiles(t, user, run.remotePath))
}
