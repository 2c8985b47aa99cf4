package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// This file has successful jobs that resemble a rewrite or a failure.

func testDeletedAuxiliaryFilesFinishTheRun(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/auxiliary-files")
	watch := run.startWatch()
	run.writeAndWait("marker1/RUNNING", "lock1.tmp/lock", "lock1.tmp/data", "run1/status", "run1/chk1/data", "rewritten1/pid4711")
	run.writeAndWait("run1/chk2/data")
	run.deleteEntries("marker1/RUNNING", "lock1.tmp/lock", "run1/chk1", "rewritten1/pid4711")
	run.renameEntry("lock1.tmp", "lock1")
	run.waitForScan()
	run.writeFile("run1/status", "overwritten")
	run.writeAndWait("marker1/result", "rewritten1/pid815")
	run.endUnfinishedWatch(watch)
	run.requireExitCodes(map[string]int{"marker1": 0, "lock1": 0, "run1": 0, "rewritten1": 6})
	require.Equal(t, []string{"data", "lock"}, listRemoteNames(user, run.remotePath+"/lock1"))
}

// The slow host finds a file that is older than its watch. The fast one has written plt1/b again with the same bytes, and has inherited chk1/b.
func testUnchangedPartOfOtherHostFinishesTheRun(t *testing.T, user harness.User) {
	fast, slow := newWatchedRun(t, user, "/unchanged-part"), newWatchedRun(t, user, "/unchanged-part")
	fast.writeVersion(".", "plt1/b chk1/b", "same")
	slow.writeVersion(".", "plt1/a chk1/a", "first")
	runPut(user, fast.source+"/", slow.source+"/", fast.remotePath)
	fast.deleteEntries("plt1")
	slowWatch := slow.startWatch()
	slow.waitForScan()
	fastWatch := fast.startWatch("--remove-source", "--keep-last", "0")
	fast.waitForScan()
	fast.writeVersion(".", "plt1/b", "same")
	fast.writeAndWait("chk2/b")
	fast.waitUntilRemoved("chk1/b")
	fast.waitForScan()
	slow.writeFile("chk1/a", "second")
	slow.waitUntilSaved("chk1/a", []byte("second"))
	fast.endWatch(fastWatch)
	slow.writeFile("plt1/a", "second")
	slow.endWatch(slowWatch)
	slow.runGet("").RequireExitCode(0)
}

func (r watchedRun) suspendUntilInterrupted(watch *harness.Command) {
	require.NoError(r.t, watch.Process.Signal(syscall.SIGSTOP))
	harness.WaitUntil(r.t, "the upload is interrupted", func() bool {
		return strings.Contains(r.user.MustRun("uploads", "ls", r.remotePath).Stdout, "interrupted")
	})
}

func testSilentWatchOutlastsAnotherPut(t *testing.T, user harness.User) {
	silent, other := newWatchedRun(t, user, "/superseded-watch"), newWatchedRun(t, user, "/superseded-watch")
	watch := silent.startWatch()
	silent.writeAndWait("plt_1")
	silent.suspendUntilInterrupted(watch)
	other.writeFile("notes", "notes")
	runPut(user, other.source, other.remotePath)
	require.NoError(t, watch.Process.Signal(syscall.SIGCONT))
	silent.writeFile("plt_2", "plt_2")
	silent.endWatch(watch)
	require.Len(t, downloadFiles(t, user, silent.remotePath), 3)
}

func testSilentWatchSharesALogName(t *testing.T, user harness.User) {
	silent, other := newWatchedRun(t, user, "/shared-log-name"), newWatchedRun(t, user, "/shared-log-name")
	watch := silent.startWatch()
	silent.writeAndWait("job.log")
	silent.suspendUntilInterrupted(watch)
	other.writeFile("job.log", "other host")
	runPut(user, other.source, other.remotePath)
	require.NoError(t, watch.Process.Signal(syscall.SIGCONT))
	silent.endWatch(watch)
}

func testSilentHostFinishesTheRun(t *testing.T, user harness.User) {
	first, silent := newWatchedRun(t, user, "/silent-host"), newWatchedRun(t, user, "/silent-host")
	firstWatch := first.startWatch("--exclude", "plt*")
	first.writeAndWait("chk1/a")
	silentWatch := silent.startWatch("--exclude", "chk*")
	silent.writeAndWait("plt1/b")
	silent.suspendUntilInterrupted(silentWatch)
	first.endWatch(firstWatch)
	first.runGet("").RequireExitCode(6)
	require.NoError(t, silentWatch.Process.Signal(syscall.SIGCONT))
	silent.endWatch(silentWatch)
	require.Equal(t, "map[chk1/a:chk1/a plt1/b:plt1/b]", fmt.Sprint(downloadFiles(t, user, first.remotePath)))
}

// The removal of a marked output ends the first session.
func testWatchKeepsItsResolvedRoot(t *testing.T, user harness.User) {
	run, links := newWatchedRun(t, user, "/retargeted/current"), t.TempDir()
	setLink := func(target string) {
		require.NoError(t, errors.Join(os.RemoveAll(links+"/current"), os.Symlink(target, links+"/current"), os.MkdirAll(links+"/"+target, 0o755)))
		runPut(user, links+"/", "/retargeted")
	}
	setLink("old")
	watch := run.startWatch()
	run.writeAndWait("plt1/data")
	setLink("new")
	user.MustRun("rm", "-r", "/retargeted/old/plt1")
	run.endWatch(watch)
	require.Equal(t, []string{"current", "new/", "old/", "old/plt1/", "old/plt1/data"}, listRemoteNames(user, "/retargeted"))
}

func testMoveOfEmptiedOutputIsRepeated(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/emptied-and-moved")
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	run.renameIntoPlace("plt1", "data")
	run.waitUntilRemoved("plt1/data")
	require.NoError(t, os.Mkdir(run.source+"/plots", 0o755))
	run.renameEntry("plt1", "plots/plt1")
	run.endWatch(watch)
	require.Equal(t, map[string]string{"plots/plt1/data": "plt1.temp/data"}, downloadFiles(t, user, run.remotePath))
}

// Nothing of the slow host's part can be saved before its watch ends.
func testRenamedPartIsDeclaredAtOnce(t *testing.T, user harness.User) {
	fast, slow := newWatchedRun(t, user, "/declared-at-once"), newWatchedRun(t, user, "/declared-at-once")
	fast.writeVersion("plt1", "level/a level/b", "first")
	runPut(user, fast.source, fast.remotePath)
	fast.deleteEntries("plt1")
	fastWatch, slowWatch := fast.startWatch(), slow.startWatch()
	fast.waitForScan()
	require.NoError(t, os.MkdirAll(slow.source+"/plt1.temp/level", 0o755))
	slow.writeUnsavedFile("plt1.temp/level/b")
	slow.renameEntry("plt1.temp", "plt1")
	harness.WaitUntil(t, "the first version is replaced", func() bool { return user.Run("stat", fast.remotePath+"/plt1/level/a").ExitCode == 3 })
	fast.renameIntoPlace("plt1", "level/a")
	fast.waitForScan()
	fast.runGet("plt1").RequireExitCode(6)
	slow.endWatch(slowWatch)
	fast.endWatch(fastWatch)
	require.Len(t, downloadFiles(t, user, fast.remotePath+"/plt1"), 2)
}
