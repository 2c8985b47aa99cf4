package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func testDisjointIncludesFinishOutputs(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/disjoint-includes")
	watches := []*harness.Command{run.startWatch("--include", "plt*"), run.startWatch("--include", "chk*")}
	run.writeAndWait("plt.log", "chk.log")
	run.writeAndWait("plt0/data", "chk0/data")
	for _, output := range []string{"plt1", "chk1"} {
		run.renameIntoPlace(output, "data")
		run.waitUntilWhole(output)
	}
	for _, watch := range watches {
		interruptCommand(t, watch)
	}
}

func testOutputWaitsForHostWithNumberedLogs(t *testing.T, user harness.User) {
	fast, slow := newWatchedRun(t, user, "/numbered-logs"), newWatchedRun(t, user, "/numbered-logs")
	fastWatch, slowWatch := fast.startWatch(), slow.startWatch("--exclude", "slice*")
	slow.writeAndWait("rank1.log", "rank2.log", "inputs.3d")
	fast.renameIntoPlace("chk0", "a")
	for _, output := range []string{"slice0", "slice1"} { // the second is decided in a later round than chk0
		fast.renameIntoPlace(output, "a")
		fast.waitUntilWhole(output)
	}
	fast.runGet("chk0").RequireExitCode(6)
	slow.renameIntoPlace("chk0", "b")
	slow.endWatch(slowWatch)
	fast.waitUntilWhole("chk0")
	fast.endWatch(fastWatch)
}

func testLatePartIsFinishedDuringRun(t *testing.T, user harness.User) {
	early, late := newWatchedRun(t, user, "/late-part"), newWatchedRun(t, user, "/late-part")
	earlyWatch, lateWatch := early.startWatch(), late.startWatch()
	late.writeAndWait("plt0/b")
	early.renameIntoPlace("chk0", "a")
	early.waitUntilWhole("chk0")
	early.waitForScan()
	late.writeAndWait("chk0/b")
	late.renameIntoPlace("chk1", "b")
	early.renameIntoPlace("chk1", "a")
	early.waitUntilWhole("chk1")
	early.waitUntilWhole("chk0")
	require.Len(t, downloadFiles(t, user, early.remotePath+"/chk0"), 2)

	for index, host := range []watchedRun{early, late} { // both write another version
		early.runGet("chk1").RequireExitCode(6 * index)
		host.deleteEntries("chk1")
		host.waitForScan()
		name := []string{"a", "b"}[index]
		host.writeFile("chk1.temp/"+name, "second")
		host.waitUntilSaved("chk1.temp/"+name, []byte("second"))
		host.renameEntry("chk1.temp", "chk1")
		host.waitUntilSaved("chk1/"+name, []byte("second"))
		host.waitForScan()
		host.waitForScan()
	}
	early.endWatch(earlyWatch)
	late.endWatch(lateWatch)
	require.Equal(t, map[string]string{"a": "second", "b": "second"}, downloadFiles(t, user, early.remotePath+"/chk1"))
}

// waitForTwoRounds returns once the other watches have decided on each output that is finished now.
func (r watchedRun) waitForTwoRounds(series string) {
	for _, output := range []string{series + "0", series + "1"} {
		r.renameIntoPlace(output, "a")
		r.waitUntilWhole(output)
	}
}

func testLatePartAmongThreeHostsIsFinished(t *testing.T, user harness.User) {
	early, late, other := newWatchedRun(t, user, "/three-hosts"), newWatchedRun(t, user, "/three-hosts"), newWatchedRun(t, user, "/three-hosts")
	watches := []*harness.Command{early.startWatch(), late.startWatch(), other.startWatch()}
	late.writeAndWait("plt0/b")
	other.writeAndWait("probe0/c")
	require.NoError(t, watches[2].Process.Signal(syscall.SIGSTOP))
	early.renameIntoPlace("chk0", "a")
	harness.WaitUntil(t, "the late host has declared an empty part", func() bool { return countUploads(user, early.remotePath+"/chk0") == 2 })
	require.NoError(t, watches[2].Process.Signal(syscall.SIGCONT))
	early.waitUntilWhole("chk0")

	require.NoError(t, watches[2].Process.Signal(syscall.SIGSTOP))
	late.renameIntoPlace("chk0", "b")
	late.waitForScan()
	early.runGet("chk0").RequireExitCode(6) // the third host may be late too
	require.NoError(t, watches[2].Process.Signal(syscall.SIGCONT))
	early.waitUntilWhole("chk0")
	require.Len(t, downloadFiles(t, user, early.remotePath+"/chk0"), 2)
	for _, watch := range watches {
		interruptCommand(t, watch)
	}
}

func countUploads(user harness.User, remotePath string) int {
	return strings.Count(user.MustRun("uploads", "ls", "--json", remotePath).Stdout, "\n")
}

// The late host cannot tell which of two marks stands for an empty part.
func testLatePartJoinsPartsOfTwoHosts(t *testing.T, user harness.User) {
	first, second, late := newWatchedRun(t, user, "/two-parts"), newWatchedRun(t, user, "/two-parts"), newWatchedRun(t, user, "/two-parts")
	watches := []*harness.Command{first.startWatch("--exclude", "slice*"), second.startWatch("--exclude", "slice*"), late.startWatch()}
	late.writeAndWait("plt0/c")
	first.waitForScan()
	second.writeAndWait("chk0.temp/b")
	second.renameEntry("chk0.temp", "chk0")
	first.renameIntoPlace("chk0", "a")
	first.waitUntilWhole("chk0")
	late.renameIntoPlace("chk0", "c")
	late.waitForTwoRounds("slice")
	exitCode := late.runGet("chk0").ExitCode
	for index, host := range []watchedRun{first, second, late} {
		host.endWatch(watches[index])
	}
	require.Len(t, downloadFiles(t, user, late.remotePath+"/chk0"), 3)
	knownbug.ExpectFailure(t, exitCode == 0, "a late first part keeps an output of two other hosts unfinished until their watches end")
}

func testLastPartWithOtherPatternsFinishesOutput(t *testing.T, user harness.User) {
	first, last := newWatchedRun(t, user, "/other-patterns"), newWatchedRun(t, user, "/other-patterns")
	firstWatch, lastWatch := first.startWatch(), last.startWatch("--exclude", "*.lock")
	last.waitForScan()
	first.renameIntoPlace("plt1", "a")
	first.waitForScan()
	require.NoError(t, firstWatch.Process.Signal(syscall.SIGSTOP))
	last.renameIntoPlace("plt1", "b")
	last.waitUntilWhole("plt1")
	require.NoError(t, firstWatch.Process.Signal(syscall.SIGCONT))
	interruptCommand(t, firstWatch)
	interruptCommand(t, lastWatch)
}

// Both hosts write plots, and only one has written a checkpoint. The other may have a part of it until it has reached a later plot.
func testOutputWaitsForHostOfSharedSeries(t *testing.T, user harness.User) {
	fast, slow := newWatchedRun(t, user, "/shared-series"), newWatchedRun(t, user, "/shared-series")
	fastWatch, slowWatch := fast.startWatch(), slow.startWatch("--exclude", "slice*")
	slow.waitForScan()
	fast.renameIntoPlace("plt0", "a")
	slow.renameIntoPlace("plt0", "b")
	fast.renameIntoPlace("chk0", "a")
	for _, output := range []string{"slice0", "slice1"} { // the second is decided in a later round than chk0
		fast.renameIntoPlace(output, "a")
		fast.waitUntilWhole(output)
	}
	fast.runGet("chk0").RequireExitCode(6)
	fast.renameIntoPlace("plt1", "a")
	slow.renameIntoPlace("plt1", "b")
	fast.waitUntilWhole("chk0")
	interruptCommand(t, fastWatch)
	interruptCommand(t, slowWatch)
}

func testOutputWaitsForEmptyPartOfFailedHost(t *testing.T, user harness.User) {
	good, failed := newWatchedRun(t, user, "/empty-failed-part"), newWatchedRun(t, user, "/empty-failed-part")
	goodWatch := good.startWatch()
	good.waitForScan()
	require.NoError(t, os.Mkdir(failed.source+"/plt1", 0o755))
	failed.crashJob(failed.startWatch())
	good.writeAndWait("plt1/a", "plt2/a")
	good.waitForScan()
	good.endWatch(goodWatch)
	good.runGet("plt1").RequireExitCode(6)
	failed.writeFile("plt1/b", "b")
	failed.endWatch(failed.startWatch())
	require.Len(t, downloadFiles(t, user, good.remotePath+"/plt1"), 2)
}

func testNewNamesInEmptiedOutput(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/new-names-after-removal")
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	for _, output := range []string{"plt1", "chk1"} {
		run.renameIntoPlace(output, "pid4711")
		run.waitUntilRemoved(output + "/pid4711")
	}
	run.writeAndWait("plt1/pid815", "chk1/slice2.png")
	require.Contains(t, run.endUnfinishedWatch(watch), "plt1/pid4711")
	run.requireExitCodes(map[string]int{"plt1": 6, "chk1": 0})
}
