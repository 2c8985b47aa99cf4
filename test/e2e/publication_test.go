package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestPublicationCheck(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 3}, map[string]func(*testing.T, harness.User){
		"purged source replaces nothing":     testPurgedSourceReplacesNothing,
		"remainder of a removal":             testRemainderOfARemovalReplacesNothing,
		"atomic put with a pattern":          testAtomicPutWithAPatternDropsAFile,
		"atomic put onto a run":              testAtomicPutOntoARun,
		"ordinary directory is kept":         testOrdinaryDirectoryIsKept,
		"watch with a pattern":               testWatchWithAPatternDropsNothing,
		"next after a removal":               testNextAfterARemoval,
		"half-deleted output":                testHalfDeletedOutputStaysIncomplete,
		"kept part":                          testKeptPartReplacesNothing,
		"unchanged part joins a new version": testUnchangedPartJoinsANewVersion,
		"part that is being written again":   testPartThatIsBeingWrittenAgainJoinsNothing,
		"part moved in before its watch":     testPartMovedInBeforeItsWatch,
		"part of an ordinary directory":      testPartOfAnOrdinaryDirectoryIsStaged,
		"part of a closed run":               testPartOfAClosedRunStaysIncomplete,
		"fewer hosts":                        testFewerHostsPublishNoLeftover,
		"suspended part":                     testSuspendedPartIsNotEmpty,
	})
}

func (r watchedRun) putTree(flags ...string) harness.Result {
	return r.user.Run(append([]string{"put", r.source, r.remotePath}, flags...)...)
}

// startParts returns a function that ends the job with a success. The watches have scanned once.
func startParts(attempt string, hosts ...watchedRun) (watches []*harness.Command, succeed func()) {
	for index, host := range hosts {
		watches = append(watches, host.startPart(fmt.Sprint(index, "/", len(hosts)), "--output", "rename:plt#", "--attempt", attempt))
	}
	for index, host := range hosts {
		host.writeAndWait(fmt.Sprint(attempt, "-", index, ".log"))
	}
	return watches, func() {
		for index, host := range hosts {
			host.endWatch(watches[index])
		}
	}
}

func testPurgedSourceReplacesNothing(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/purged")
	whole := run.writeVersion("plt1", "a b level/c", "state")
	run.putTree("--output", "rename:plt#").RequireExitCode(0)
	run.deleteEntries("plt1/level/c")
	require.Contains(t, run.putTree().RequireExitCode(0).Stderr, "/purged/plt1 stays as it is")
	run.writeFile("plt1/d", "new")
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		require.Contains(t, run.putTree(flags...).RequireExitCode(6).Stderr, "--atomic")
	}
	run.requireWhole("plt1", whole)
	run.runGet("").RequireExitCode(0)
	require.Contains(t, run.putTree("--watch", "--until-file", ".").RequireExitCode(6).Stderr, "--atomic")
	run.requireWhole("plt1", whole)
}

func testRemainderOfARemovalReplacesNothing(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/remainder")
	whole := run.writeVersion("chk1", "Header a.h5 b.h5", "state")
	run.putTree("--output", "rename:chk#").RequireExitCode(0)
	run.putTree("--remove-source", "--include", "*.h5").RequireExitCode(0)
	run.requireLocalNames("chk1/Header")
	run.putTree("--remove-source", "--retention", "30d").RequireExitCode(0)
	run.requireWhole("chk1", whole)
}

func testAtomicPutWithAPatternDropsAFile(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/atomic-pattern")
	run.writeVersion(".", "a b c", "rows")
	run.putTree("--atomic").RequireExitCode(0)
	run.deleteEntries("b")
	run.putTree("--atomic", "--exclude", "c").RequireExitCode(0)
	run.requireWhole("", map[string]string{"a": "rows"})
}

func testAtomicPutOntoARun(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/atomic-run")
	run.writeVersion(".", "log chk1/a", "state")
	run.putTree("--output", "rename:chk#").RequireExitCode(0)
	require.Contains(t, user.Run("put", "--atomic", run.source+"/chk1", run.remotePath).RequireExitCode(6).Stderr, "is a run")
	run.requireWhole("", readFiles(t, run.source))
}

func testOrdinaryDirectoryIsKept(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/ordinary")
	run.writeFile("plt1/rank0", "state")
	run.putTree().RequireExitCode(0)
	run.renameIntoPlace("plt1", "slice.png", "image")
	require.Contains(t, run.putTree("--output", "rename:plt#").RequireExitCode(0).Stderr, "/ordinary/.plt1.~")
	require.Equal(t, []string{".plt1.~VERSION~"}, run.listKeptNames())
}

func testWatchWithAPatternDropsNothing(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/watched-pattern")
	whole := run.writeVersion("plt1", "a.h5", "state")
	run.putTree("--output", "rename:plt#").RequireExitCode(0)
	watch := run.startWatch("--output", "rename:plt#", "--include", "*.png")
	run.writeAndWait("first.png")
	run.writeFile("plt1/slice.png", "image")
	run.writeStatus("0")
	watch.Wait().RequireExitCode(6)
	run.requireWhole("plt1", whole)
}

func testNextAfterARemoval(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/tiles")
	watch := run.startWatch("--output", "next:c/#", "--remove-source", "--keep-last", "0")
	run.waitForScan()
	run.writeVersion("c", "0/tile0 1/tile0", "chunk")
	run.waitUntilRemoved("c/0")
	run.writeFile("c/0/tile1", "chunk")
	run.writeStatus("0")
	watch.Wait().RequireExitCode(6)
	run.requireWhole("c/0", map[string]string{"tile0": "chunk"})
	run.runGet("").RequireExitCode(6)
}

func testHalfDeletedOutputStaysIncomplete(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/half-deleted")
	watch := run.startWatch("--output", "rename:chk#")
	run.writeAndStage("chk1.temp/a", "chk1.temp/b")
	killCommand(t, watch)
	run.renameEntry("chk1.temp", "chk1")
	run.deleteEntries("chk1/a")
	time.Sleep(50 * time.Millisecond) // file times are coarse
	run.endWatch(run.startWatch("--output", "rename:chk#"))
	run.requireExitCodes(map[string]int{"chk1": 3, ".chk1.~incomplete~/a": 0})
}

func testKeptPartReplacesNothing(t *testing.T, user harness.User) {
	hosts := []watchedRun{newWatchedRun(t, user, "/kept-part"), newWatchedRun(t, user, "/kept-part")}
	for _, name := range []string{"chk1", "chk2"} {
		for index, host := range hosts {
			host.writeFile(fmt.Sprint(name, "/rank", index), "state")
			host.putTree("--output", "rename:chk#", "--remove-source", "--part", fmt.Sprint(index, "/2"), "--attempt", name).RequireExitCode(0)
		}
	}
	hosts[0].requireWhole("chk1", map[string]string{"rank0": "state", "rank1": "state"})
}

func testUnchangedPartJoinsANewVersion(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/unchanged-part"), newWatchedRun(t, user, "/unchanged-part")
	_, succeed := startParts("job-1", first, second)
	first.renameIntoPlace("plt1", "Header rank0", "old")
	second.renameIntoPlace("plt1", "rank1", "old")
	succeed()
	require.NoError(t, os.Remove(first.untilFile))
	require.NoError(t, os.Remove(second.untilFile))
	_, succeed = startParts("job-2", first, second)
	first.writeFile("plt1/Header", "new")
	succeed()
	first.requireWhole("plt1", map[string]string{"Header": "new", "rank0": "old", "rank1": "old"})
}

func testPartMovedInBeforeItsWatch(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/moved-in"), newWatchedRun(t, user, "/moved-in")
	_, succeed := startParts("job-1", first, second)
	first.renameIntoPlace("plt1", "rank0", "old")
	second.renameIntoPlace("plt1", "rank1", "old")
	succeed()
	require.NoError(t, os.Remove(first.untilFile))
	require.NoError(t, os.Remove(second.untilFile))
	first.renameEntry("plt1", "plt1.temp")
	secondWatch := second.startPart("1/2", "--output", "rename:plt#", "--attempt", "job-2")
	second.waitForScan()
	first.renameEntry("plt1.temp", "plt1")
	second.renameIntoPlace("plt1", "rank1", "new")
	second.endWatch(secondWatch)
	first.endWatch(first.startPart("0/2", "--output", "rename:plt#", "--attempt", "job-2"))
	first.requireWhole("plt1", map[string]string{"rank0": "old", "rank1": "new"})
}

func testPartOfAnOrdinaryDirectoryIsStaged(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/saved-part"), newWatchedRun(t, user, "/saved-part")
	first.writeFile("plt1/rank0", "state")
	second.writeFile("plt1/rank1", "state")
	first.putTree().RequireExitCode(0)
	_, succeed := startParts("job-1", first, second)
	succeed()
	first.requireWhole("plt1", map[string]string{"rank0": "state", "rank1": "state"})
}

func testPartOfAClosedRunStaysIncomplete(t *testing.T, user harness.User) {
	first, second := startLeftoverRun(t, user, "/closed-run")
	first.writeFile("plt1/rank0", "state")
	user.MustRun("uploads", "abort", first.remotePath)
	time.Sleep(50 * time.Millisecond) // file times are coarse
	_, succeed := startParts("job-2", first, second)
	succeed()
	first.requireExitCodes(map[string]int{"": 0, "plt1": 3, ".plt1.~incomplete~": 0})
}

func testFewerHostsPublishNoLeftover(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/fewer-hosts"), newWatchedRun(t, user, "/fewer-hosts")
	first.crashJob(first.startPart("0/3"))
	first.writeFile("plt1/rank0", "state")
	second.writeFile("plt1/rank1", "state")
	time.Sleep(50 * time.Millisecond) // file times are coarse
	for index, hosts := range [][]watchedRun{{first, second}, {first}, {first}} {
		require.NoError(t, os.RemoveAll(first.untilFile))
		_, succeed := startParts(fmt.Sprint("job-", 2+index), hosts...)
		succeed()
		first.runGet("plt1").RequireExitCode(3)
	}
	require.Len(t, first.listKeptNames(), 2, "each part is set aside once")
}

func testSuspendedPartIsNotEmpty(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/suspended-part"), newWatchedRun(t, user, "/suspended-part")
	watches, succeed := startParts("job-1", first, second)
	require.NoError(t, watches[1].Process.Signal(syscall.SIGSTOP))
	for _, name := range []string{"plt1", "plt2"} {
		first.renameIntoPlace(name, "rank0", "state")
		second.renameIntoPlace(name, "rank1", "state")
		time.Sleep(2 * time.Second) // together, longer than a gap between two scans may be
	}
	second.deleteEntries("plt1")
	require.NoError(t, watches[1].Process.Signal(syscall.SIGCONT))
	succeed()
	first.requireExitCodes(map[string]int{"plt1": 3, "plt2/rank0": 0, "plt2/rank1": 0})
}

func testPartThatIsBeingWrittenAgainJoinsNothing(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/rewritten-part"), newWatchedRun(t, user, "/rewritten-part")
	_, succeed := startParts("job-1", first, second)
	first.renameIntoPlace("plt1", "rank0", "old")
	second.renameIntoPlace("plt1", "rank1", "old")
	succeed()
	require.NoError(t, os.Remove(first.untilFile))
	require.NoError(t, os.Remove(second.untilFile))
	_, succeed = startParts("job-2", first, second)
	second.writeAndStage("plt1.temp/rank1")
	first.renameIntoPlace("plt1", "rank0", "new")
	succeed()
	first.requireWhole("plt1", map[string]string{"rank0": "old", "rank1": "old"})
}
