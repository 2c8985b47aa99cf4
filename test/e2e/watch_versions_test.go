package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func testRenameByAgeDoesNotMixVersions(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/by-age-rename"), newWatchedRun(t, user, "/by-age-rename")
	first.writeFile("table/part-old", "old")
	runPut(user, first.source, first.remotePath)
	watch := second.startWatch("--by-age")
	second.writeAndWait("table.tmp/part-new")
	second.renameEntry("table.tmp", "table")
	require.Contains(t, second.endUnfinishedWatch(watch), "/by-age-rename/table/part-old")
	second.runGet("table").RequireExitCode(6)
}

// startHeaderReplacement saves plt1, and returns a slow plain put that has declared only a new plt1/Header.
func (r watchedRun) startHeaderReplacement() *harness.Command {
	r.writeVersion("plt1", "Header stale", "old")
	runPut(r.user, r.source, r.remotePath)
	harness.WriteRandomFile(r.t, r.source+"/plt1/Header", 8<<20)
	put := r.user.Command("put", r.source, r.remotePath, "--bwlimit", "50K").Start()
	harness.WaitUntil(r.t, "plt1/Header is declared", func() bool { return r.runGet("plt1").ExitCode == 6 })
	return put
}

func testRenameOverKilledPutReplaces(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/over-killed-put")
	killCommand(t, run.startHeaderReplacement())
	run.deleteEntries("plt1")
	watch := run.startWatch()
	run.writeAndWait("plt1.temp/Header")
	run.renameEntry("plt1.temp", "plt1")
	run.endWatch(watch)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}

func testRenameOverRunningPutStaysUnfinished(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/over-running-put"), newWatchedRun(t, user, "/over-running-put")
	put, watch := first.startHeaderReplacement(), second.startWatch()
	second.writeAndWait("plt1.temp/Header", "plt1.temp/fresh")
	second.renameEntry("plt1.temp", "plt1")
	second.waitUntilSaved("plt1/fresh", []byte("plt1.temp/fresh"))
	interruptCommand(t, put)
	require.NoError(t, os.WriteFile(second.untilFile, nil, 0o644))
	require.Contains(t, watch.Wait().Stderr, "/over-running-put/plt1/stale")
	runPut(user, second.source, second.remotePath)
	second.runGet("plt1").RequireExitCode(6)
}

// interruptCommand lets a put tell the catalog that it is interrupted.
func interruptCommand(t *testing.T, command *harness.Command) {
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	command.Wait()
}

// renameIntoPlace has a file saved in the temporary form of output, and returns once the watch has repeated its rename.
func (r watchedRun) renameIntoPlace(output, name string) {
	r.writeAndWait(output + ".temp/" + name)
	r.renameEntry(output+".temp", output)
	r.waitUntilSaved(output+"/"+name, []byte(output+".temp/"+name))
}

func (r watchedRun) waitUntilWhole(output string) {
	r.t.Helper()
	harness.WaitUntil(r.t, output+" is whole", func() bool { return r.runGet(output).ExitCode == 0 })
}

func testHostsWithOtherSeriesHoldUpNothing(t *testing.T, user harness.User) {
	checkpoints, plots, logs := newWatchedRun(t, user, "/other-series"), newWatchedRun(t, user, "/other-series"), newWatchedRun(t, user, "/other-series")
	watches := []*harness.Command{checkpoints.startWatch("--exclude", "*.lock"), plots.startWatch(), logs.startWatch("--exclude", "chk*", "--exclude", "plt*")}
	plots.waitForScan()
	logs.waitForScan()
	checkpoints.renameIntoPlace("state/chk0", "data")
	plots.renameIntoPlace("plt0", "data")
	checkpoints.waitUntilWhole("state/chk0")
	plots.waitUntilWhole("plt0")
	interruptCommand(t, watches[1])
	checkpoints.renameIntoPlace("state/chk1", "data")
	checkpoints.waitUntilWhole("state/chk1")
	killCommand(t, watches[0])
	killCommand(t, watches[2])
	checkpoints.requireExitCodes(map[string]int{"state/chk0": 0, "state/chk1": 0, "plt0": 0, "": 6})
}

func testOutputWaitsForKilledHost(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/killed-host"), newWatchedRun(t, user, "/killed-host")
	firstWatch, secondWatch := first.startWatch("--remove-source", "--keep-last", "0"), second.startWatch()
	first.waitForScan()
	second.renameIntoPlace("plt0", "b")
	first.renameIntoPlace("plt0", "a")
	first.waitUntilWhole("plt0")
	interruptCommand(t, secondWatch)
	second.writeFile("plt1/b", "b")
	first.renameIntoPlace("plt1", "a")
	first.waitUntilRemoved("plt1/a")
	first.runGet("plt1").RequireExitCode(6)
	second.endWatch(second.startWatch())
	first.waitUntilWhole("plt1")
	first.endWatch(firstWatch)
	require.Len(t, downloadFiles(t, user, first.remotePath+"/plt1"), 2)
}

func testRotatedCheckpointsFinishTheRun(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/rotated-checkpoints")
	watch := run.startWatch("--remove-source")
	for step := range 3 {
		run.writeAndWait(fmt.Sprint("output-0000/checkpoint_", step))
		run.writeFile("output-0000/status", fmt.Sprint(step))
		run.waitUntilSaved("output-0000/status", fmt.Append(nil, step))
		run.deleteEntries(fmt.Sprint("output-0000/checkpoint_", step-1))
	}
	run.endWatch(watch)
	run.runGet("").RequireExitCode(0)
}

func testAdditionAfterRemovalFinishesTheRun(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/added-after-removal")
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	for _, output := range []string{"added1", "reused1", "recreated1"} {
		run.writeAndWait(output + ".temp/Header")
		run.renameIntoPlace(output, "data")
		run.waitUntilRemoved(output + "/Header")
		run.waitUntilRemoved(output + "/data")
	}
	run.deleteEntries("recreated1")
	run.waitForScan()
	run.writeAndWait("added1/slice", "reused1/Header", "recreated1/other")
	run.writeFile("added1/slice", "overwritten")
	require.NotContains(t, run.endUnfinishedWatch(watch), `added1/data"`)
	run.requireExitCodes(map[string]int{"added1": 0, "reused1": 6, "recreated1": 6})
}

func testEmptyNumberedDirectoryIsSaved(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/empty-numbered")
	require.NoError(t, os.MkdirAll(run.source+"/stage2/plots", 0o755))
	require.NoError(t, os.Chtimes(run.source+"/stage2/plots", time.Time{}, time.Now().Add(time.Second)))
	run.endWatch(run.startWatch("--remove-source"))
	require.Equal(t, []string{"stage2/", "stage2/plots/"}, listRemoteNames(user, run.remotePath))
}

func testChmodOfFilledDirectoryIsRepeated(t *testing.T, user harness.User) {
	run, reader := newWatchedRun(t, user, "/filled-then-opened"), user.LogInNewUser("chmod-reader")
	require.NoError(t, os.Chmod(run.source, 0o755))
	watch := run.startWatch()
	for _, directory := range []string{"plt1.temp", "plots"} {
		require.NoError(t, os.Mkdir(run.source+"/"+directory, 0o700))
		run.writeAndWait(directory + "/first")
		run.writeFile(directory+"/second", "second")
		require.NoError(t, os.Chmod(run.source+"/"+directory, 0o755))
	}
	run.renameEntry("plt1.temp", "plt1")
	run.endWatch(watch)
	requireRemoteTree(t, reader, run.remotePath, run.source)
}

// Until it writes, the late host looks like the one that has only plots in testHostsWithOtherSeriesHoldUpNothing.
func testLateFirstPartOfSeries(t *testing.T, user harness.User) {
	early, late := newWatchedRun(t, user, "/late-first-part"), newWatchedRun(t, user, "/late-first-part")
	earlyWatch, lateWatch := early.startWatch(), late.startWatch()
	late.writeAndWait("plt0/b")
	early.renameIntoPlace("chk0", "a")
	for _, output := range []string{"slice0", "slice1"} { // the second is decided in a later round than chk0
		early.renameIntoPlace(output, "a")
		early.waitUntilWhole(output)
	}
	exitCode := early.runGet("chk0").ExitCode
	late.renameIntoPlace("chk0", "b")
	early.endWatch(earlyWatch)
	late.endWatch(lateWatch)
	require.Len(t, downloadFiles(t, user, early.remotePath+"/chk0"), 2)
	knownbug.ExpectFailure(t, exitCode != 0, "an output reads as whole before a late host has begun its first part of that series")
}
