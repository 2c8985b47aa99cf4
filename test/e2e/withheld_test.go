package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// fileTimeTick is more than a tick of the file system's clock.
const fileTimeTick = 50 * time.Millisecond

func TestDoubtfulOutputsStayIncomplete(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 3}, map[string]func(*testing.T, harness.User){
		"half-deleted, in a third job": testHalfDeletedOutputOutlastsARun,
		"half-deleted part":            testHalfDeletedPartStaysIncomplete,
		"sealed part":                  testSealedPartIsWithheldOnlyAfterADeletion,
		"inherited, with fewer files":  testInheritedVersionWithFewerFiles,
		"older step replaced":          testReplacedStepCompletesNothing,
	})
}

func testHalfDeletedOutputOutlastsARun(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/third-job")
	watch := run.startWatch("--output", "rename:chk#")
	run.writeAndStage("chk1.temp/a", "chk1.temp/b")
	killCommand(t, watch)
	run.renameEntry("chk1.temp", "chk1")
	time.Sleep(fileTimeTick)
	run.deleteEntries("chk1/a")
	time.Sleep(fileTimeTick)
	for range 2 {
		run.endWatch(run.startWatch("--output", "rename:chk#"))
		run.requireExitCodes(map[string]int{"chk1": 3, ".chk1.~incomplete~/a": 0})
		require.NoError(t, os.Remove(run.untilFile))
	}
}

func testHalfDeletedPartStaysIncomplete(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/parts"), newWatchedRun(t, user, "/parts")
	watches, _ := startParts("job-1", first, second)
	first.writeAndStage("plt1.temp/a", "plt1.temp/b")
	second.writeAndStage("plt1.temp/c")
	for index, host := range []watchedRun{first, second} {
		killCommand(t, watches[index])
		host.renameEntry("plt1.temp", "plt1")
	}
	time.Sleep(fileTimeTick)
	first.deleteEntries("plt1/a")
	time.Sleep(fileTimeTick)
	_, succeed := startParts("job-2", first, second)
	succeed()
	first.requireExitCodes(map[string]int{"plt1": 3})
}

func testSealedPartIsWithheldOnlyAfterADeletion(t *testing.T, user harness.User) {
	first, second, outside := newWatchedRun(t, user, "/sealed"), newWatchedRun(t, user, "/sealed"), newWatchedRun(t, user, "/unused")
	third := newWatchedRun(t, user, "/sealed")
	hosts := []watchedRun{first, second, third}
	watches, _ := startParts("job-1", hosts...)
	for _, name := range []string{"plt1", "plt2"} {
		third.writeAndStage(name + ".temp/d")
		second.renameIntoPlace(name, "c", "state")
		outside.writeVersion(name, "a b lock", "state")
		time.Sleep(fileTimeTick)
		outside.deleteEntries(name + "/lock") // the writer's last change, which loses nothing
		require.NoError(t, os.Rename(outside.source+"/"+name, first.source+"/"+name))
		first.waitForMessage("saved " + first.source + "/" + name + "/a as ")
		first.waitForMessage("saved " + first.source + "/" + name + "/b as ")
	}
	first.writeAndWait("1.log", "2.log") // the seals follow meanwhile
	for _, watch := range watches {
		killCommand(t, watch)
	}
	third.renameEntry("plt1.temp", "plt1")
	third.renameEntry("plt2.temp", "plt2")
	time.Sleep(fileTimeTick)
	first.deleteEntries("plt1/a")
	time.Sleep(fileTimeTick)
	_, succeed := startParts("job-2", hosts...)
	succeed()
	first.requireExitCodes(map[string]int{"plt1": 3, "plt2": 0})
}

func testInheritedVersionWithFewerFiles(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/fewer-files")
	watch := run.startWatch("--output", "rename:plt#")
	published := run.renameIntoPlace("plt1", "rank0 rank1", "old")
	run.waitUntilPublished("plt1", published)
	killCommand(t, watch)
	run.renameIntoPlace("plt1", "rank0", "new")
	time.Sleep(fileTimeTick)
	result := run.endWatch(run.startWatch("--output", "rename:plt#", "--remove-source"))
	require.Equal(t, []string{"/fewer-files/.plt1.~incomplete~"}, result.IncompletePaths)
	run.requireWhole("plt1", published)
	run.requireLocalNames("plt1/rank0")
}

func testReplacedStepCompletesNothing(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/repacked")
	watch := run.startWatch("--output", "next:chk_#")
	run.writeAndStage("chk_1", "chk_2")
	run.waitUntilSaved("chk_1", []byte("chk_1"))
	time.Sleep(fileTimeTick)
	replacement := t.TempDir() + "/repacked"
	require.NoError(t, os.WriteFile(replacement, []byte("new"), 0o644))
	require.NoError(t, os.Rename(replacement, run.source+"/chk_1"))
	run.writeAndWait("job.log")
	run.writeStatus("1")
	watch.Wait().RequireExitCode(1)
	run.requireExitCodes(map[string]int{"chk_2": 3})
}
