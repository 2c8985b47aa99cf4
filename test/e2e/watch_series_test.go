package e2e

import (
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
	exitCode := early.runGet("chk0").ExitCode
	early.endWatch(earlyWatch)
	late.endWatch(lateWatch)
	require.Len(t, downloadFiles(t, user, early.remotePath+"/chk0"), 2)
	knownbug.ExpectFailure(t, exitCode == 0, "a file that one host adds to a closed output keeps it unfinished until the other watches end")
}

// The watch sees the same events as for added1 in testAdditionAfterRemovalFinishesTheRun.
func testNewNamesInEmptiedOutput(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/new-names-after-removal")
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	run.renameIntoPlace("plt1", "pid4711")
	run.waitUntilRemoved("plt1/pid4711")
	run.writeAndWait("plt1/pid815")
	run.endWatch(watch)
	knownbug.ExpectFailure(t, len(downloadFiles(t, user, run.remotePath+"/plt1")) == 1, "new names in an output that --remove-source has emptied mix two versions")
}
