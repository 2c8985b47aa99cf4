package e2e

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func (r watchedRun) crashJob(watch *harness.Command) {
	r.t.Helper()
	require.NoError(r.t, os.WriteFile(r.untilFile, []byte("139\n"), 0o644))
	watch.Wait().RequireExitCode(1)
	require.NoError(r.t, os.Remove(r.untilFile))
}

func (r watchedRun) renameEntry(oldName, newName string) {
	r.t.Helper()
	require.NoError(r.t, os.Rename(r.source+"/"+oldName, r.source+"/"+newName))
}

func (r watchedRun) requireExitCodes(expectedByName map[string]int) {
	r.t.Helper()
	for name, expected := range expectedByName {
		require.Equal(r.t, expected, r.runGet(name).ExitCode, "get of %q", name)
	}
}

func testCrashedOutputNeedsItsSource(t *testing.T, user harness.User) {
	crashed, next := newWatchedRun(t, user, "/crash-chain"), newWatchedRun(t, user, "/crash-chain")
	watch := crashed.startWatch()
	crashed.writeAndWait("chk1/state", "chk2/half")
	crashed.writeFile("slice1/half", "saved only by the last pass")
	require.NoError(t, os.MkdirAll(crashed.source+"/plt1/Level_0", 0o755))
	crashed.crashJob(watch)

	next.writeFile("notes", "notes")
	expected := map[string]int{"chk1": 0, "chk2": 6, "slice1": 6, "plt1": 6, "": 6}
	runPut(user, next.source, next.remotePath)
	next.requireExitCodes(expected)
	require.NoError(t, os.Mkdir(next.source+"/chk2", 0o755))
	next.endUnfinishedWatch(next.startWatch())
	next.requireExitCodes(expected)

	crashed.endWatch(crashed.startWatch())
	crashed.runGet("").RequireExitCode(0)
}

func testDeletionOfCrashedOutputLeavesItUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/crash-cleanup")
	run.writeFile("chk1/half", "half")
	run.crashJob(run.startWatch())
	watch := run.startWatch()
	run.waitForScan()
	require.NoError(t, os.RemoveAll(run.source+"/chk1"))
	run.waitForScan()
	run.endUnfinishedWatch(watch)
	run.runGet("chk1").RequireExitCode(6)
}

// The watch withdraws the declarations of both vanished files at once, so the absence of "marker1" shows that it has handled "unsaved".
func testSlowlyDeletedOutputStaysUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/slowly-deleted")
	watch := run.startWatch()
	run.writeAndWait("plt1/saved", "marker1/saved")
	user.MustRun("rm", run.remotePath+"/marker1/saved")
	run.writeUnsavedFile("plt1/unsaved")
	require.NoError(t, errors.Join(os.Remove(run.source+"/plt1/unsaved"), os.RemoveAll(run.source+"/marker1")))
	harness.WaitUntil(t, "the declarations are withdrawn", func() bool { return user.Run("stat", run.remotePath+"/marker1").ExitCode == 3 })
	require.NoError(t, os.RemoveAll(run.source+"/plt1"))
	run.waitForScan()
	run.endUnfinishedWatch(watch)
	run.runGet("plt1").RequireExitCode(6)
}

func testRenameReplacesOutputOfEarlierJob(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/rewritten"), newWatchedRun(t, user, "/rewritten")
	for _, name := range []string{"chk5/stale", "chk5/new", "plt5/stale", "plt5/new"} {
		first.writeFile(name, "first job")
	}
	runPut(user, first.source, first.remotePath)
	watch := second.startWatch()
	second.writeAndWait("chk5.temp/new")
	second.renameEntry("chk5.temp", "chk5")
	// Nothing of this output is saved before its rename.
	require.NoError(t, os.Mkdir(second.source+"/plt5.temp", 0o755))
	second.writeUnsavedFile("plt5.temp/new")
	second.renameEntry("plt5.temp", "plt5")
	second.endWatch(watch)
	require.Equal(t, map[string]string{"new": "chk5.temp/new"}, downloadFiles(t, user, "/rewritten/chk5"))
	require.Equal(t, []string{"new"}, listRemoteNames(user, "/rewritten/plt5"))
	user.MustRun("trash", "restore", "/rewritten/chk5/stale", "/rewritten-restored/")
}

func testSlowHostAddsToFinishedOutput(t *testing.T, user harness.User) {
	fast, slow := newWatchedRun(t, user, "/slow-host"), newWatchedRun(t, user, "/slow-host")
	fastWatch, slowWatch := fast.startWatch(), slow.startWatch()
	slow.waitForScan()
	fast.writeAndWait("plt1.temp/fast")
	fast.renameEntry("plt1.temp", "plt1")
	fast.endWatch(fastWatch)
	slow.writeAndWait("plt1.temp/slow")
	slow.renameEntry("plt1.temp", "plt1")
	slow.endWatch(slowWatch)
	require.Equal(t, []string{"fast", "slow"}, listRemoteNames(user, "/slow-host/plt1"))
}

// No scan of the second job sees the temporary name.
func testRewrittenOutputTakesOverItsLeftover(t *testing.T, user harness.User) {
	killed, next := newWatchedRun(t, user, "/leftover"), newWatchedRun(t, user, "/leftover")
	watch := killed.startWatch()
	killed.writeAndWait("plt1.temp/first")
	killed.writeUnsavedFile("plt1.temp/second")
	killCommand(t, watch)
	watch = next.startWatch("--remove-source", "--keep-last", "0")
	next.waitForScan()
	complete := newWatchedRun(t, user, "")
	complete.writeFile("plt1/first", "new")
	complete.writeFile("plt1/second", "new")
	require.NoError(t, os.Rename(complete.source+"/plt1", next.source+"/plt1"))
	next.waitUntilSaved("plt1/second", []byte("new"))
	next.writeAndWait("plt2/first")
	next.waitUntilRemoved("plt1/first")
	next.endWatch(watch)
	next.runGet("").RequireExitCode(0)
	require.Equal(t, map[string]string{"first": "new", "second": "new"}, downloadFiles(t, user, "/leftover/plt1"))
}

// Another k has the same effect as a site that is down: the file is sent again.
func testResendingLeavesOutputFinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/resent")
	harness.WriteRandomFile(t, run.source+"/chk1/state", 4<<20)
	runPut(user, run.source, run.remotePath, "--replicas", "2")
	watch := run.startWatch("--replicas", "3", "--bwlimit", "10K")
	run.waitUntilSending()
	killCommand(t, watch)
	run.runGet("chk1").RequireExitCode(0)
}

func (r watchedRun) waitUntilSending() {
	harness.WaitUntil(r.t, "a large file is being sent", func() bool {
		return slices.ContainsFunc(harness.DecodeLines[map[string]any](r.user.MustRun("uploads", "ls", "--json", r.remotePath)), func(upload map[string]any) bool {
			remainingBytes, _ := upload["remaining_bytes"].(float64)
			return remainingBytes > 1<<20
		})
	})
}

func testFilesAreRenamedAfterKill(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/renamed-files")
	watch := run.startWatch("--bwlimit", "10K")
	run.writeAndWait("restart", "restart.tmp", "plt1/a.tmp", "plt1/.b.tmp", "plt1/old", "slice1.temp/a.tmp")
	run.writeUnsavedFile("plt1/unsaved.tmp")
	harness.WriteRandomFile(t, run.source+"/chk1.tmp", 4<<20)
	run.waitUntilSending()
	killCommand(t, watch)
	for oldName, newName := range map[string]string{
		"restart.tmp": "restart", "chk1.tmp": "chk1", "plt1/a.tmp": "plt1/a", "plt1/.b.tmp": "plt1/b", "plt1/old": "plt1/other", "plt1/unsaved.tmp": "plt1/unsaved",
	} {
		run.renameEntry(oldName, newName)
	}
	run.renameEntry("slice1.temp/a.tmp", "slice1.temp/a")
	run.renameEntry("slice1.temp", "slice1")
	run.endWatch(run.startWatch())
	run.runGet("").RequireExitCode(0)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}

func testRemovalOfAbandonedOutputFinishesRun(t *testing.T, user harness.User) {
	killed, next := newWatchedRun(t, user, "/abandoned"), newWatchedRun(t, user, "/abandoned")
	watch := killed.startWatch()
	killed.writeAndWait("chk1/half")
	killCommand(t, watch)
	next.endUnfinishedWatch(next.startWatch())
	user.MustRun("rm", "-r", "/abandoned/chk1")
	next.runGet("").RequireExitCode(0)
}

func testWatchOutlastsRemovalOfAbandonedOutput(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/cleaned")
	watch := run.startWatch()
	run.writeAndWait("chk1/half")
	killCommand(t, watch)
	require.NoError(t, os.RemoveAll(run.source+"/chk1"))
	watch = run.startWatch()
	run.writeAndWait("plt1/first")
	user.MustRun("rm", "-r", "/cleaned/chk1", "/cleaned/plt1")
	run.writeAndWait("plt1/second")
	run.endWatch(watch)
	run.runGet("").RequireExitCode(0)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))

	for _, arguments := range [][]string{{"uploads", "abort", "/cleaned"}, {"rm", "-r", "/cleaned"}} {
		require.NoError(t, os.RemoveAll(run.untilFile))
		watch = run.startWatch()
		run.waitForScan()
		user.MustRun(arguments...)
		watch.Wait().RequireExitCode(6)
	}
}

// Only the last pass saves an empty directory, and a file that is open for writing. The paused depots keep it from ending.
func TestWatchReportsOnlyCopyRemovedDuringItsLastPass(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	run := newWatchedRun(t, cluster.User, "/run")
	watch := run.startWatch("--remove-source", "--by-age", "--keep-last", "0")
	run.writeAndWait("out1")
	run.waitUntilRemoved("out1")
	cluster.Pause(cluster.Depots()...)
	writer, err := os.Create(run.source + "/log")
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("log")
	require.NoError(t, errors.Join(err, os.Mkdir(run.source+"/empty", 0o755), os.WriteFile(run.untilFile, nil, 0o644)))
	harness.WaitUntil(t, "the last pass has begun", func() bool { return cluster.Run("stat", "/run/empty").ExitCode == 0 })
	cluster.MustRun("rm", "/run/out1")
	cluster.Resume(cluster.Depots()...)
	result := watch.Wait().RequireExitCode(1)
	require.Contains(t, result.Stdout+result.Stderr, "1 of the files whose sources were removed, such as /run/out1,")
}

func testRenameKeepsModeGroupAndPolicy(t *testing.T, user harness.User) {
	run, reader := newWatchedRun(t, user, "/kept-modes"), user.LogInNewUser("reader")
	for _, name := range []string{"restart", "replicated", "chk/state", "plt/secret", "plt/late"} {
		run.writeFile(name, "old")
	}
	require.NoError(t, os.Chmod(run.source, 0o755))
	runPut(user, run.source, run.remotePath)
	user.MustRun("group", "add", "kept", "admin")
	user.MustRun("chown", ":kept", "/kept-modes/restart")
	user.MustRun("chmod", "o=", "/kept-modes/restart", "/kept-modes/chk", "/kept-modes/plt/secret", "/kept-modes/plt/late")
	user.MustRun("augment", "/kept-modes/replicated", "--replicas", "4")
	watch := run.startWatch()
	run.writeAndWait("restart.tmp", "replicated.tmp", "chk.tmp/state", "plt.tmp/secret", "plt.tmp/public")
	run.writeUnsavedFile("plt.tmp/late")
	require.NoError(t, errors.Join(os.RemoveAll(run.source+"/chk"), os.RemoveAll(run.source+"/plt")))
	for _, name := range []string{"restart", "replicated", "chk", "plt"} {
		run.renameEntry(name+".tmp", name)
	}
	run.endWatch(watch)
	reader.MustRun("cat", "/kept-modes/replicated")
	reader.MustRun("cat", "/kept-modes/plt/public")
	for _, name := range []string{"restart", "chk/state", "plt/secret", "plt/late"} {
		reader.Run("cat", "/kept-modes/"+name).RequireExitCode(1)
	}
	require.Contains(t, user.MustRun("ls", "--json", "/kept-modes/restart").Stdout, `"group":"kept"`)
	require.Contains(t, user.MustRun("ls", "--json", "/kept-modes/replicated").Stdout, `"target_replicas":4`)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}

func testFollowerReplacesRenamedDirectory(t *testing.T, user harness.User) {
	run, destination := newWatchedRun(t, user, "/follow-replaced"), t.TempDir()
	watch := run.startWatch()
	run.writeAndWait("plt/both", "plt/stale", "plt.temp/both")
	follower := user.Command("get", "--follow", run.remotePath, destination).Start()
	for _, name := range []string{"plt/both", "plt/stale", "plt.temp/both"} {
		waitForFile(t, destination+"/"+name)
	}
	require.NoError(t, os.RemoveAll(run.source+"/plt"))
	run.renameEntry("plt.temp", "plt")
	run.endWatch(watch)
	follower.Wait().RequireExitCode(0)
	require.Equal(t, map[string]string{"both": "plt.temp/both"}, readFiles(t, destination+"/plt"))
	require.ElementsMatch(t, []string{"plt.temp/both", "plt/stale"}, slices.Collect(maps.Values(readFiles(t, destination))))
}

func testHalfOutputIsRewrittenWithFewerFiles(t *testing.T, user harness.User) {
	for _, hasOwnScratch := range []bool{true, false} {
		run := newWatchedRun(t, user, fmt.Sprint("/fewer-files-", hasOwnScratch))
		watch := run.startWatch()
		run.writeAndWait("plt1.temp/both", "plt1.temp/stale")
		run.writeUnsavedFile("plt1.temp/unsaved")()
		run.crashJob(watch)
		if hasOwnScratch {
			run.source = t.TempDir()
		}
		watch = run.startWatch()
		run.waitForScan()
		require.NoError(t, os.RemoveAll(run.source+"/plt1.temp"))
		run.writeFile("plt1.temp/both", "new")
		run.waitUntilSaved("plt1.temp/both", []byte("new"))
		run.renameEntry("plt1.temp", "plt1")
		run.endWatch(watch)
		run.runGet("").RequireExitCode(0)
		require.Equal(t, map[string]string{"both": "new"}, downloadFiles(t, user, run.remotePath+"/plt1"))
	}
}

func testMergedOutputIsReported(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/merged-output"), newWatchedRun(t, user, "/merged-output")
	first.writeFile("plt1/stale", "")
	runPut(user, first.source, first.remotePath)
	watch := second.startWatch()
	second.writeAndWait("plt1/new")
	require.Contains(t, second.endUnfinishedWatch(watch), `["/merged-output/plt1/stale"]`)
	second.runGet("plt1").RequireExitCode(6)
	user.MustRun("rm", "/merged-output/plt1/stale")
	user.MustRun("uploads", "abort", "/merged-output")
	second.runGet("").RequireExitCode(0)
}

func testFailureOfOneHostOutlastsTheOther(t *testing.T, user harness.User) {
	good, failed := newWatchedRun(t, user, "/one-fails"), newWatchedRun(t, user, "/one-fails")
	goodWatch := good.startWatch()
	good.writeAndWait("a1")
	failedWatch := failed.startWatch()
	failed.writeAndWait("b1")
	failed.crashJob(failedWatch)
	good.endWatch(goodWatch)
	good.runGet("").RequireExitCode(6)
	failed.endWatch(failed.startWatch())
	good.runGet("").RequireExitCode(0)
}

func testFileOverQuotaHoldsUpNoOther(t *testing.T, admin harness.User) {
	run := newWatchedRun(t, admin.LogInNewUser("limited"), "/over-quota")
	admin.MustRun("user", "quota", "limited", "2MiB")
	harness.WriteRandomFile(t, run.source+"/core", 4<<20)
	watch := run.startWatch()
	run.writeAndWait("out1", "out2")
	writer, err := os.Create(run.source + "/log") // only the last pass saves it
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("log")
	require.NoError(t, errors.Join(err, os.WriteFile(run.untilFile, nil, 0o644)))
	run.waitUntilSaved("log", []byte("log"))
	admin.MustRun("user", "quota", "limited", "unlimited")
	require.Contains(t, watch.Wait().RequireExitCode(0).Stderr, "/core: ")
	requireRemoteTree(t, admin, run.remotePath, run.source)
}

func TestWatchFailsOnlyTheFileThatCanNeverFit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, Capacity: 16 << 20})
	run := newWatchedRun(t, cluster.User, "/run")
	harness.WriteRandomFile(t, run.source+"/core", 20<<20)
	run.writeFile("out1", "out1")
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	result := run.startWatch().Wait().RequireExitCode(4)
	require.Contains(t, result.Stdout+result.Stderr, "/core: ")
	requireRemoteContent(t, cluster.User, "/run/out1", []byte("out1"))
	run.runGet("").RequireExitCode(6)
}

func testLeftoverDoesNotReplaceCheckpoint(t *testing.T, user harness.User) {
	first, second, third := newWatchedRun(t, user, "/fetched"), newWatchedRun(t, user, "/fetched"), newWatchedRun(t, user, "/fetched")
	first.writeFile("chk1/a", "whole")
	first.writeFile("chk1/b", "whole")
	runPut(user, first.source, first.remotePath)
	second.writeFile("chk1.temp/a", "half")
	second.crashJob(second.startWatch())
	user.MustRun("get", "/fetched/chk1", third.source+"/")
	destination := t.TempDir()
	follower := user.Command("get", "--follow", "--timeout", "1h", "/fetched", destination).Start()
	waitForFile(t, destination+"/chk1.temp/a")
	require.Zero(t, third.endWatch(third.startWatch()).TransferredBytes)
	third.runGet("").RequireExitCode(0)
	require.Equal(t, []string{"chk1/", "chk1/a", "chk1/b"}, listRemoteNames(user, "/fetched"))
	follower.Wait().RequireExitCode(0)
}

func testRenameReplacesHalfOutputOfDeadJob(t *testing.T, user harness.User) {
	dead, next := newWatchedRun(t, user, "/dead-half"), newWatchedRun(t, user, "/dead-half")
	watch := dead.startWatch()
	dead.writeAndWait("plt1/stale", "plt1/new")
	killCommand(t, watch)
	watch = next.startWatch()
	next.writeAndWait("plt1.temp/new")
	next.renameEntry("plt1.temp", "plt1")
	next.endWatch(watch)
	next.runGet("").RequireExitCode(0)
	require.Equal(t, []string{"plt1/", "plt1/new"}, listRemoteNames(user, next.remotePath))
}

// The first version goes to the trash. The second is an only copy, and gets a numbered name.
func testFollowerKeepsThreeVersionsApart(t *testing.T, user harness.User) {
	run, destination := newWatchedRun(t, user, "/three-versions"), t.TempDir()
	run.writeVersion("plt1", "Header first second third", "first")
	runPut(user, run.source, run.remotePath, "--partial")
	follower := user.Command("get", "--follow", "--timeout", "1h", run.remotePath, destination).Start()
	waitForFile(t, destination+"/plt1/first")
	for _, name := range []string{"second", "third"} {
		run = newWatchedRun(t, user, run.remotePath)
		watch := run.startWatch("--remove-source", "--keep-last", "0")
		if run.writeAndWait("plt1.temp/Header", "plt1.temp/"+name); name == "second" {
			run.writeAndWait("plt1.temp/third")
		}
		waitForFile(t, destination+"/plt1.temp/"+name)
		run.renameEntry("plt1.temp", "plt1")
		run.waitUntilRemoved("plt1/" + name)
		if name == "second" {
			run.crashJob(watch)
		} else {
			run.endWatch(watch)
		}
	}
	follower.Wait().RequireExitCode(0)
	copied := readFiles(t, destination)
	maps.DeleteFunc(copied, func(_, content string) bool { return content == "first" })
	require.Equal(t, downloadFiles(t, user, run.remotePath), copied)
}

func testFollowerSeesMoveIntoNewDirectory(t *testing.T, user harness.User) {
	run, destination := newWatchedRun(t, user, "/new-parent"), t.TempDir()
	require.NoError(t, os.Chmod(run.source, 0o755))
	watch := run.startWatch()
	run.writeAndWait("log")
	follower := user.LogInNewUser("follower").Command("get", "--follow", "--timeout", "1h", run.remotePath, destination).Start()
	waitForFile(t, destination+"/log")
	killCommand(t, watch)
	require.NoError(t, os.Mkdir(run.source+"/old", 0o755))
	run.renameEntry("log", "old/log")
	run.endWatch(run.startWatch())
	follower.Wait().RequireExitCode(0)
	require.Equal(t, readFiles(t, run.source), readFiles(t, destination))
}

// The temporary name is in use again, so the second watch repeats the rename file by file.
func testMoveIntoFinishedOutputReopensIt(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/reopened")
	run.writeFile("plt1/a", "old")
	run.writeFile("plt1/b", "old")
	runPut(user, run.source, run.remotePath)
	watch := run.startWatch()
	run.writeAndWait("plt1.temp/b")
	killCommand(t, watch)
	run.writeFile("plt1.temp/a", "new")
	require.NoError(t, os.RemoveAll(run.source+"/plt1"))
	run.renameEntry("plt1.temp", "plt1")
	require.NoError(t, os.Mkdir(run.source+"/plt1.temp", 0o755))
	watch = run.startWatch("--min-age", "1h")
	run.waitUntilSaved("plt1/b", []byte("plt1.temp/b"))
	run.runGet("plt1").RequireExitCode(6)
	run.endWatch(watch)
	run.runGet("plt1").RequireExitCode(0)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}
