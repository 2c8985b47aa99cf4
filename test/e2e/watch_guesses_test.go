package e2e

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// This file has jobs in which a wrong inference of the watch would remove a saved file, or finish an output with two versions.

// changeWithinOneScan calls change while the watch is stopped.
func (r watchedRun) changeWithinOneScan(watch *harness.Command, change func()) {
	require.NoError(r.t, watch.Process.Signal(syscall.SIGSTOP))
	change()
	require.NoError(r.t, watch.Process.Signal(syscall.SIGCONT))
	r.waitForScan()
}

func testClearedOutputIsNoAddition(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/cleared-outputs")
	watch := run.startWatch()
	run.writeAndWait("fixed1/density", "header1/part-111.dat", "header1/Header", "levels1/Level_0/data", "marker1/RUNNING", "marker1/status")
	run.writeAndWait("levels1/Level_1/data")
	run.deleteEntries("fixed1/density", "header1/part-111.dat", "header1/Header", "levels1/Level_0", "marker1/RUNNING")
	run.waitForScan()
	run.writeAndWait("fixed1/pressure", "header1/part-222.dat", "header1/Header")
	run.writeVersion(".", "levels1/Level_1/data marker1/status", "second")
	run.endUnfinishedWatch(watch)
	run.requireExitCodes(map[string]int{"fixed1": 6, "header1": 6, "levels1": 6, "marker1": 0})
}

func testUnorderedDeletionKeepsTheSavedFile(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/unordered-deletion")
	watch := run.startWatch()
	run.writeAndWait("plt1.tmp/archived", "plt1.tmp/kept", "chk1.tmp/lock", "chk1.tmp/kept")
	run.changeWithinOneScan(watch, func() {
		run.renameEntry("plt1.tmp", "plt1")
		run.renameEntry("chk1.tmp", "chk1")
		run.deleteEntries("plt1/archived", "chk1/lock")
	})
	run.waitForScan()
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	watch.Wait()
	require.Equal(t, []string{"archived", "kept"}, listRemoteNames(user, run.remotePath+"/plt1"))
	require.Equal(t, []string{"kept", "lock"}, listRemoteNames(user, run.remotePath+"/chk1"))
	run.runGet("chk1").RequireExitCode(0)
}

func testDeletionKeepsTheFileOfAnotherHost(t *testing.T, user harness.User) {
	run, other := newWatchedRun(t, user, "/deleted-common-name"), newWatchedRun(t, user, "/deleted-common-name")
	watch := run.startWatch()
	run.writeAndWait("plt1.tmp/Header", "plt1.tmp/data")
	run.deleteEntries("plt1.tmp/Header")
	run.waitForScan()
	other.writeFile("Header", "other host")
	runPut(user, other.source+"/Header", run.remotePath+"/plt1.tmp/Header")
	run.renameEntry("plt1.tmp", "plt1")
	run.waitUntilSaved("plt1/data", []byte("plt1.tmp/data"))
	require.Equal(t, []string{"Header", "data"}, listRemoteNames(user, run.remotePath+"/plt1"))
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	watch.Wait()
}

func testLateMoveKeepsNewerFiles(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/late-moves")
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	for _, output := range []string{"chk1", "plt1", "plt2"} {
		run.renameIntoPlace(output, "data")
		run.waitUntilRemoved(output + "/data")
	}
	run.renameEntry("chk1", "chk5")
	run.renameEntry("plt2", "plt3")
	run.renameEntry("plt1", "plt2")
	run.writeAndWait("chk5/data")
	run.endWatch(watch)
	for name, expected := range map[string]string{"chk1": "chk1.temp/data", "chk5": "chk5/data", "plt2": "plt1.temp/data", "plt3": "plt2.temp/data"} {
		require.Equal(t, map[string]string{"data": expected}, downloadFiles(t, user, run.remotePath+"/"+name))
	}
}

func testSupersededWatchKeepsTheLaterJob(t *testing.T, user harness.User) {
	silent, later := newWatchedRun(t, user, "/superseded-job"), newWatchedRun(t, user, "/superseded-job")
	watch := silent.startWatch()
	silent.writeAndWait("plt1/data")
	silent.suspendUntilInterrupted(watch)
	expected := later.writeVersion("plt1", "data", "later")
	runPut(user, later.source, later.remotePath)
	require.NoError(t, os.WriteFile(silent.untilFile, nil, 0o644))
	require.NoError(t, watch.Process.Signal(syscall.SIGCONT))
	require.Contains(t, watch.Wait().RequireExitCode(6).Stderr, "another version of /superseded-job/plt1/data")
	require.Equal(t, expected, downloadFiles(t, user, later.remotePath+"/plt1"))
}

func testRemovedSourcesConfirmNoRewrite(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/removed-and-rewritten"), newWatchedRun(t, user, "/removed-and-rewritten")
	firstWatch := first.startWatch("--remove-source", "--keep-last", "0")
	first.writeAndWait("plt1.temp/rank0", "plt1.temp/rank1")
	first.renameEntry("plt1.temp", "plt1")
	first.waitUntilRemoved("plt1/rank0")
	first.waitUntilRemoved("plt1/rank1")
	second.writeFile("plt1/rank0", "second")
	second.endWatch(second.startWatch())
	first.endUnfinishedWatch(firstWatch)
	first.runGet("plt1").RequireExitCode(6)
}

func testRenamedParentKeepsDeletedOutputs(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/temporary-parent")
	watch := run.startWatch()
	run.writeAndWait("out.tmp/plt1/data", "out.tmp/plt2/data")
	run.deleteEntries("out.tmp/plt1")
	run.waitForScan()
	run.renameEntry("out.tmp", "out")
	run.waitUntilSaved("out/plt2/data", []byte("out.tmp/plt2/data"))
	require.Equal(t, []string{"data"}, listRemoteNames(user, run.remotePath+"/out/plt1"))
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	watch.Wait()
}

func testFinishedOutputHasNoMarker(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/marker-names")
	watch := run.startWatch()
	run.writeAndWait("plt1.temp/x", "plt1.temp/phase.lock", "chk1/x", "chk1/pid")
	run.renameEntry("plt1.temp", "plt1")
	run.waitUntilWhole("plt1")
	run.deleteEntries("plt1/phase.lock", "chk1/pid")
	run.waitForScan()
	run.writeVersion(".", "plt1/x chk1/x", "second")
	run.endUnfinishedWatch(watch)
	run.requireExitCodes(map[string]int{"plt1": 6, "chk1": 6})
}

func testLateMoveLeavesAnotherUpload(t *testing.T, user harness.User) {
	run, other := newWatchedRun(t, user, "/reused-old-path"), newWatchedRun(t, user, "/reused-old-path")
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	run.renameIntoPlace("plt1", "data")
	run.waitUntilRemoved("plt1/data")
	run.renameEntry("plt1", "old1")
	other.writeFile("data", "other")
	runPut(user, other.source+"/data", run.remotePath+"/plt1/data")
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	watch.Wait()
	require.Equal(t, "other", user.MustRun("cat", run.remotePath+"/plt1/data").Stdout)
}

// A plain put finishes its output without a statement of any watch.
func testAddedPartWaitsForOtherHosts(t *testing.T, user harness.User) {
	plain, late, failed := newWatchedRun(t, user, "/added-part"), newWatchedRun(t, user, "/added-part"), newWatchedRun(t, user, "/added-part")
	lateWatch, failedWatch := late.startWatch(), failed.startWatch()
	late.waitForScan()
	failed.waitForScan()
	plain.writeFile("plt1/a", "a")
	runPut(user, plain.source, plain.remotePath)
	late.renameIntoPlace("plt1", "b")
	late.waitUntilSaved("plt1/b", []byte("plt1.temp/b"))
	late.waitForScan()
	failed.crashJob(failedWatch)
	late.endWatch(lateWatch)
	late.runGet("plt1").RequireExitCode(6)
}
