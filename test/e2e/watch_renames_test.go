package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// The writer pauses for longer than the minimum age, so the first part is saved under the temporary name.
func testPartOfFileNeverGetsItsFinalName(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/paused-writer")
	watch := run.startWatch("--bwlimit", "200K")
	run.writeAndWait("plt1.tmp")
	rest := harness.WriteRandomFile(t, t.TempDir()+"/rest", 400<<10)
	require.NoError(t, errors.Join(os.WriteFile(run.source+"/plt1.tmp", append([]byte("plt1.tmp"), rest...), 0o644), os.Rename(run.source+"/plt1.tmp", run.source+"/plt1")))
	var first harness.Result
	harness.WaitUntil(t, "plt1 exists", func() bool {
		first = user.Run("cat", run.remotePath+"/plt1")
		return first.ExitCode == 0
	})
	require.Len(t, first.Stdout, len("plt1.tmp")+len(rest))
	run.endWatch(watch)
	require.Equal(t, []string{"plt1"}, listRemoteNames(user, run.remotePath))
}

func testMovedFileDoesNotRenameItsDirectory(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/staged")
	watch := run.startWatch("--remove-source", "--by-age")
	run.writeAndWait("plt1/first")
	run.waitUntilRemoved("plt1/first")
	run.writeAndWait("staging/rank1")
	require.NoError(t, errors.Join(os.Rename(run.source+"/staging/rank1", run.source+"/plt1/rank1"), os.Remove(run.source+"/staging")))
	run.endWatch(watch)
	require.Equal(t, map[string]string{"plt1/first": "plt1/first", "plt1/rank1": "staging/rank1"}, downloadFiles(t, user, run.remotePath))
}

// A simulation links one mesh into each checkpoint, and deletes the one before.
func testHardLinkIsNoRename(t *testing.T, user harness.User) {
	run, mesh := newWatchedRun(t, user, "/linked"), t.TempDir()+"/mesh"
	content := harness.WriteRandomFile(t, mesh, 10)
	watch := run.startWatch()
	run.writeAndWait("chk1/first")
	require.NoError(t, os.Link(mesh, run.source+"/chk1/mesh"))
	run.waitUntilSaved("chk1/mesh", content)
	require.NoError(t, errors.Join(os.RemoveAll(run.source+"/chk1"), os.Mkdir(run.source+"/chk2", 0o755), os.Link(mesh, run.source+"/chk2/mesh")))
	run.endWatch(watch)
	require.Equal(t, []string{"chk1/", "chk1/first", "chk1/mesh", "chk2/", "chk2/mesh"}, listRemoteNames(user, run.remotePath))
}

func testRemovedHardLinkStaysSaved(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/pruned-link")
	run.writeFile("epoch5", "weights")
	require.NoError(t, os.Link(run.source+"/epoch5", run.source+"/best"))
	runPut(user, run.source, run.remotePath, "--partial")
	require.NoError(t, os.Remove(run.source+"/epoch5"))
	runPut(user, run.source, run.remotePath)
	require.Equal(t, []string{"best", "epoch5"}, listRemoteNames(user, run.remotePath))
}

func testTwoHostsRenameOneOutput(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/two-hosts"), newWatchedRun(t, user, "/two-hosts")
	firstWatch, secondWatch := first.startWatch("--remove-source", "--keep-last", "0"), second.startWatch()
	first.writeAndWait("plt1.temp/level/a")
	second.writeAndWait("plt1.temp/level/b")
	require.NoError(t, os.Rename(first.source+"/plt1.temp", first.source+"/plt1"))
	first.waitUntilRemoved("plt1/level/a")
	first.runGet("plt1").RequireExitCode(6)
	second.writeAndWait("plt1.temp/level/c")
	require.NoError(t, os.Rename(second.source+"/plt1.temp", second.source+"/plt1"))
	second.endWatch(secondWatch)
	first.endWatch(firstWatch)
	first.runGet("").RequireExitCode(0)
	require.Equal(t, []string{"plt1/", "plt1/level/", "plt1/level/a", "plt1/level/b", "plt1/level/c"}, listRemoteNames(user, "/two-hosts"))
}

func testRenameReplacesItsOwnDirectory(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/rolling")
	watch := run.startWatch()
	run.writeAndWait("chk/old", "chk.tmp/new")
	require.NoError(t, errors.Join(os.RemoveAll(run.source+"/chk"), os.Rename(run.source+"/chk.tmp", run.source+"/chk")))
	run.endWatch(watch)
	run.runGet("").RequireExitCode(0)
	require.Equal(t, []string{"chk/", "chk/new"}, listRemoteNames(user, run.remotePath))
}

func testOutputLeavesPrivateStagingDirectory(t *testing.T, user harness.User) {
	run, reader := newWatchedRun(t, user, "/private-staging"), user.LogInNewUser("stranger")
	require.NoError(t, errors.Join(os.Chmod(run.source, 0o755), os.Mkdir(run.source+"/staging", 0o700), os.Mkdir(run.source+"/closed", 0o700)))
	watch := run.startWatch()
	run.writeAndWait("staging/plt1/data", "closed/chk1/data")
	user.MustRun("chmod", "700", "/private-staging/closed")
	run.renameEntry("staging/plt1", "plt1")
	run.renameEntry("closed/chk1", "chk1")
	run.endWatch(watch)
	reader.MustRun("cat", "/private-staging/plt1/data")
	reader.Run("cat", "/private-staging/chk1/data").RequireExitCode(1)
}

func testDirectoryTakesNameOfRemovedFile(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/file-then-directory")
	run.writeFile("out1", "only copy")
	runPut(user, run.source, run.remotePath, "--remove-source")
	run.writeFile("out1/data", "data")
	run.endWatch(run.startWatch())
	require.Regexp(t, `^map\[\.out1.~\d+~:only copy out1/data:data\]$`, fmt.Sprint(downloadFiles(t, user, run.remotePath)))
}

func testExchangedDirectoriesKeepTheirOwnFiles(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/exchanged-directories")
	watch := run.startWatch()
	cycles := [][]string{{"chk", "chk_new"}, {"old", "middle", "new"}, {"state.0", "state.1"}}
	for _, cycle := range cycles {
		for _, directory := range cycle {
			run.writeAndWait(directory+"/Header", directory+"/level/data_"+directory, directory+"/level_"+directory+"/data")
		}
	}
	run.changeWithinOneScan(watch, func() {
		for _, cycle := range cycles {
			vacated := "exchanging"
			for _, directory := range cycle {
				run.renameEntry(directory, vacated)
				vacated = directory
			}
			run.renameEntry("exchanging", vacated)
		}
	})
	run.endWatch(watch)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}
