package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestOutputs(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 3}, map[string]func(*testing.T, harness.User){
		"rename and marker ignore the minimum age": testRenameAndMarkerIgnoreMinAge,
		"newest source stays until the success":    testNewestSourceStaysUntilSuccess,
		"subset is never published":                testSubsetIsNeverPublished,
		"next job completes only its own outputs":  testNextJobCompletesOnlyItsOwnOutputs,
		"failed job publishes its last good group": testFailedJobPublishesItsLastGoodGroup,
		"job fails while its watch is paused":      testJobFailsWhileItsWatchIsPaused,
		"restarted watch sends nothing again":      testRestartedWatchSendsNothingAgain,
		"identical rewrite is no new version":      testIdenticalRewriteIsNoNewVersion,
		"success during a slow deletion":           testSuccessDuringASlowDeletion,
		"temporary name is created again":          testTemporaryNameIsCreatedAgain,
		"removed output does not return":           testRemovedOutputDoesNotReturn,
		"failed part outlasts the other":           testFailedPartOutlastsTheOther,
		"staged version is pruned":                 testStagedVersionIsPruned,
		"interrupted deletion goes on":             testInterruptedDeletionGoesOn,
		"interrupted deletion of an argument":      testInterruptedDeletionOfAnArgumentGoesOn,
		"subset of an unfinished tree":             testSubsetOfAnUnfinishedTreeIsNotPublished,
		"watch without flags suggests some":        testWatchWithoutFlagsSuggestsSome,
		"bad flags save nothing":                   testBadFlagsSaveNothing,
		"atomic put":                               testAtomicPut,
		"partial put":                              testPartialPut,
		"two watches contest a run":                testTwoWatchesContestARun,
		"parts that differ fail":                   testPartsThatDifferFail,
		"part passes an output that it lacks":      testPartPassesAnOutputThatItLacks,
		"late part of a failed job":                testLatePartOfAFailedJob,
		"failed part keeps its published leftover": testFailedPartKeepsItsPublishedLeftover,
		"late part after a killed one":             testLatePartAfterAKilledOne,
		"leftover parts mix with nothing":          testLeftoverPartsMixWithNothing,
		"chmod before the first scan":              testChmodBeforeTheFirstScan,
		"interrupted removal of a part":            testInterruptedRemovalOfAPart,
		"part that another host blocks":            testPartThatAnotherHostBlocks,
		"parts of plain puts":                      testPartsOfPlainPuts,
	})
}

func (r watchedRun) startPart(part string, flags ...string) *harness.Command {
	return r.startWatch(append([]string{"--part", part, "--attempt", "job-1"}, flags...)...)
}

// listKeptNames returns the names with a leading dot directly below the root, without their version numbers.
func (r watchedRun) listKeptNames() (names []string) {
	for name := range strings.FieldsSeq(r.user.MustRun("ls", r.remotePath).Stdout) {
		if strings.HasPrefix(name, ".") {
			names = append(names, regexp.MustCompile(`~\d+~`).ReplaceAllString(strings.TrimSuffix(name, "/"), "~VERSION~"))
		}
	}
	return names
}

func testRenameAndMarkerIgnoreMinAge(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/signals")
	watch := run.startWatch("--min-age", "1h", "--output", "rename:plt#", "--output", "marker:chk#", "--remove-source", "--keep-last", "0")
	run.writeFile("chk1.done", "older than its output")
	time.Sleep(50 * time.Millisecond)
	checkpoint := run.writeVersion("chk1", "a level/b", "state")
	run.waitUntilPublished("s15/plt1", run.renameIntoPlace("s15/plt1", "Header level/data", "plot"))
	run.waitUntilRemoved("s15/plt1")
	run.runGet("chk1").RequireExitCode(3)

	run.writeFile("chk1.done", "")
	run.waitUntilPublished("chk1", checkpoint)
	run.waitUntilRemoved("chk1")
	run.requireLocalNames()
	require.EqualValues(t, 4, run.endWatch(watch).Files)
	require.Equal(t, "chk1/\ns15/\n", user.MustRun("ls", run.remotePath).Stdout)
}

func testNewestSourceStaysUntilSuccess(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/kept")
	run.renameIntoPlace("chk1", "state", "fetched")
	runPut(user, run.source, run.remotePath, "--output", "rename:chk#", "--partial", "--remove-source")
	watch := run.startWatch("--remove-source", "--output", "rename:chk#", "--output", "rename:plt#")
	run.writeAndWait("energy.dat", "plt1", "plt2")
	run.waitUntilRemoved("plt1")
	run.requireLocalNames("chk1/state", "energy.dat", "plt2")
	run.requireExitCodes(map[string]int{"chk1": 0, "plt2": 0, "energy.dat": 6})
	run.renameIntoPlace("chk2", "state", "new")
	run.waitUntilRemoved("chk1")
	require.EqualValues(t, 5, run.endWatch(watch).Files)
	run.requireWhole("", map[string]string{"chk1/state": "fetched", "chk2/state": "new", "energy.dat": "energy.dat", "plt1": "plt1",
		"plt2": "plt2"})
	run.requireLocalNames()
}

func testSubsetIsNeverPublished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/subset")
	watch := run.startWatch("--output", "rename:chk#")
	whole := run.renameIntoPlace("chk1", "a b", "state")
	run.waitUntilPublished("chk1", whole)
	run.deleteEntries("chk1/a")

	// The job deletes this one before all of it is saved.
	run.writeAndStage("chk2.temp/a")
	closeFile := run.writeUnsavedFile("chk2.temp/b")
	run.renameEntry("chk2.temp", "chk2")
	run.waitForScan()
	run.deleteEntries("chk2/b")
	closeFile()
	run.waitForScan()
	run.crashJob(watch)
	run.requireWhole("chk1", whole)
	run.runGet("chk2").RequireExitCode(3)
	run.deleteEntries("chk2")
	run.endWatch(run.startWatch("--output", "rename:chk#"))
	run.requireWhole("chk1", whole)
	require.Equal(t, []string{".chk2.~incomplete~"}, run.listKeptNames())
}

func testNextJobCompletesOnlyItsOwnOutputs(t *testing.T, user harness.User) {
	run, flags := newWatchedRun(t, user, "/next-job"), []string{"--output", "next:chk_#", "--remove-source"}
	watch := run.startWatch(flags...)
	run.writeAndStage("chk_1", "chk_2")
	run.waitUntilSaved("chk_1", []byte("chk_1"))
	killCommand(t, watch)
	watch = run.startWatch(flags...)
	run.writeAndStage("chk_3", "chk_4")
	run.endWatch(watch)
	require.Contains(t, run.log.String(), `1 of the outputs were never completed, and stay as ["/next-job/.chk_2.~incomplete~"]`)
	run.requireWhole("", map[string]string{"chk_1": "chk_1", ".chk_2.~incomplete~": "chk_2", "chk_3": "chk_3", "chk_4": "chk_4"})
	run.requireLocalNames("chk_2")

	user.MustRun(append([]string{"put", run.source, run.remotePath, "--watch", "--until-file", "."}, flags...)...)
	requireRemoteContent(t, user, run.remotePath+"/chk_2", []byte("chk_2"))
	run.requireLocalNames()
}

func testFailedJobPublishesItsLastGoodGroup(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/failed-job")
	watch := run.startWatch("--output", "next:rank*.#", "--min-age", "2s", "--remove-source", "--keep-last", "0")
	run.writeVersion(".", "rank0.1 rank1.1 rank0.2", "state")
	run.crashJob(watch)
	run.requireExitCodes(map[string]int{"rank0.1": 0, "rank1.1": 0, "rank0.2": 3, "": 6})
	run.requireLocalNames("rank0.1", "rank1.1", "rank0.2")
}

func testJobFailsWhileItsWatchIsPaused(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/paused-watch")
	watch := run.startWatch("--output", "next:chk_#", "--min-age", "1s")
	run.waitForScan()
	require.NoError(t, watch.Process.Signal(syscall.SIGSTOP))
	run.writeVersion(".", "chk_1 chk_2", "state")
	run.writeStatus("137")
	time.Sleep(3 * time.Second) // longer than the wait for the minimum age
	require.NoError(t, watch.Process.Signal(syscall.SIGCONT))
	watch.Wait().RequireExitCode(1)
	run.requireExitCodes(map[string]int{"chk_1": 0, "chk_2": 3})
}

func testRestartedWatchSendsNothingAgain(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/restarted")
	watch := run.startWatch("--output", "rename:plt#")
	run.waitUntilPublished("plt1", run.renameIntoPlace("plt1", "a b", "first"))
	run.writeAndStage("plt2.temp/a", "plt3.tmp")
	killCommand(t, watch)
	run.renameEntry("plt2.temp", "plt2")
	run.renameEntry("plt3.tmp", "plt3")
	require.Zero(t, run.endWatch(run.startWatch("--output", "rename:plt#")).TransferredBytes)
	run.requireWhole("", readFiles(t, run.source))
}

func testIdenticalRewriteIsNoNewVersion(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/identical")
	watch := run.startWatch(removalFlags...)
	run.publishAndRemove("plt1", "a b", "whole")
	run.writeAndStage("plt1.temp/a")
	expected := run.publishAndRemove("plt1", "a b", "whole")
	run.endWatch(watch)
	run.requireWhole("plt1", expected)
	require.Empty(t, run.listKeptNames())
	require.Equal(t, 1, strings.Count(run.log.String(), "published /identical/plt1"))
}

func testSuccessDuringASlowDeletion(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/slow-deletion")
	watch := run.startWatch("--output", "next:plt#", "--min-age", "3s")
	run.writeVersion("plt1", "a b c", "plot")
	run.writeAndStage("plt1/d")
	run.deleteEntries("plt1/a")
	run.writeStatus("0")
	time.Sleep(500 * time.Millisecond)
	run.deleteEntries("plt1")
	watch.Wait().RequireExitCode(0)
	run.runGet("plt1").RequireExitCode(3)
}

func testTemporaryNameIsCreatedAgain(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/recreated")
	watch := run.startWatch(renameFlags...)
	run.waitUntilPublished("plt1", run.renameIntoPlace("plt1", "Header rank0 rank1 rank2", "published"))
	run.writeAndStage("plt1.temp/Header", "plt1.temp/rank0", "plt1.temp/rank1")
	user.MustRun("chmod", "o=", run.remotePath+"/plt1")
	var expected map[string]string
	run.changeWithinOneScan(watch, func() {
		run.deleteEntries("plt1.temp")
		expected = run.renameIntoPlace("plt1", "Header rank0", "last")
	})
	run.waitUntilPublished("plt1", expected)
	run.endWatch(watch)
	require.Regexp(t, `(?m)^drwxr-x---.* plt1/`, user.MustRun("ls", "-l", run.remotePath).Stdout)
	require.Empty(t, run.listKeptNames())
}

func testRemovedOutputDoesNotReturn(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/not-returning")
	watch := run.startWatch(removalFlags...)
	run.publishAndRemove("plt7", "level/data", "plot")
	run.crashJob(watch)
	user.MustRun("rm", "-r", run.remotePath+"/plt7")
	run.endWatch(run.startWatch(removalFlags...))
	require.Empty(t, listRemoteNames(user, run.remotePath))
}

func testFailedPartOutlastsTheOther(t *testing.T, user harness.User) {
	failed, good := newWatchedRun(t, user, "/failed-part"), newWatchedRun(t, user, "/failed-part")
	failed.writeFile("a.log", "a")
	failed.crashJob(failed.startPart("0/2"))
	good.writeFile("b.log", "b")
	good.endWatch(good.startPart("1/2"))
	good.runGet("").RequireExitCode(6)
	failed.endWatch(failed.startPart("0/2"))
	good.requireWhole("", map[string]string{"a.log": "a", "b.log": "b"})
}

func testStagedVersionIsPruned(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/pruned")
	watch := run.startWatch("--output", "rename:plt#")
	run.writeAndStage("plt1.temp/both", "plt1.temp/stale/a", "plt1.temp/file", "plt1.temp/directory/a", "plt2.temp")
	run.crashJob(watch)
	next := run.withNewScratch()
	watch = next.startWatch("--output", "rename:plt#")
	next.waitUntilPublished("plt1", next.renameIntoPlace("plt1", "both file/a directory", "new"))
	require.NoError(t, os.MkdirAll(next.source+"/plt2.temp/empty", 0o755))
	next.waitUntilPublished("plt2", next.renameIntoPlace("plt2", "a", "new"))
	next.endWatch(watch)
	requireRemoteTree(t, user, next.remotePath, next.source)
}

func testInterruptedDeletionGoesOn(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/interrupted-deletion")
	whole := run.writeVersion("chk1", "a b", "state")
	runPut(user, run.source, run.remotePath, "--output", "rename:chk#")
	run.deleteEntries("chk1/a")
	run.renameEntry("chk1", ".depotfs-deleting-7-chk1")
	run.writeFile(".depotfs-deleting-8-chk2/b", "not in the cluster")
	require.Contains(t, user.MustRun("put", run.source, run.remotePath, "--remove-source").Stderr, "which an interrupted removal has left")
	run.requireLocalNames(".depotfs-deleting-8-chk2/b")
	run.requireWhole("chk1", whole)
}

func testInterruptedDeletionOfAnArgumentGoesOn(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/interrupted-argument")
	whole := run.writeVersion("chk1", "a b level/c", "state")
	arguments := []string{"put", run.source + "/chk1", run.remotePath + "/chk1", "--atomic"}
	user.MustRun(arguments...)
	run.deleteEntries("chk1/a")
	run.renameEntry("chk1", ".depotfs-deleting-7-chk1")
	run.writeFile(".depotfs-deleting-8-chk1/b", "not in the cluster")
	result := user.Run(append(arguments, "--remove-source")...)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "which an interrupted removal has left")
	run.requireLocalNames(".depotfs-deleting-8-chk1/b")

	run.deleteEntries(".depotfs-deleting-8-chk1/b")
	require.Contains(t, user.MustRun(append(arguments, "--remove-source")...).Stderr, "has been saved and removed already")
	require.NoDirExists(t, run.source+"/.depotfs-deleting-8-chk1")
	run.requireWhole("chk1", whole)
}

func testSubsetOfAnUnfinishedTreeIsNotPublished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/unfinished-subset")
	versions := map[string]map[string]string{}
	for _, name := range []string{"plt1", "plt2", "plt3"} {
		versions[name] = run.writeVersion(name, "a level/b", "state")
	}
	runPut(user, run.source, run.remotePath, "--partial")
	run.deleteEntries("plt1/a", "plt1/level/b", "plt2/a")
	run.endWatch(run.startWatch("--output", "rename:plt#", "--remove-source"))
	for name, version := range versions {
		run.requireWhole(name, version)
	}
	require.Empty(t, run.listKeptNames())
}

func testWatchWithoutFlagsSuggestsSome(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/no-flags")
	watch := run.startWatch("--remove-source")
	run.waitForMessage("without --output, all is saved, but nothing is published or removed until the run succeeds")
	run.writeFile("plt00010.temp/Header", "header")
	run.waitForMessage("pass --output 'rename:plt#'")
	run.renameEntry("plt00010.temp", "plt00010")
	run.writeAndWait("plt00020/Header")
	run.waitUntilSaved("plt00010/Header", []byte("header"))
	run.requireExitCodes(map[string]int{"plt00010": 6, "plt00010/Header": 6, "plt00010.temp": 3})
	expected := readFiles(t, run.source)
	require.Len(t, expected, 2)
	run.endWatch(watch)
	run.requireWhole("", expected)
	run.requireLocalNames()
}

func testBadFlagsSaveNothing(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/bad-flags")
	run.writeFile("plt1", "plot")
	for flags, expected := range map[string]string{
		"--output plt*":                          "expected rename:PATTERN, marker:PATTERN or next:PATTERN",
		"--watch --output rename:plt[":           "is malformed",
		"--watch --output next:plt*":             `needs a "#"`,
		"--output next:plt###":                   `more than one "#"`,
		"--part 2/2 --attempt a":                 "part 2/2 is out of range",
		"--part -1/2 --attempt a":                "part -1/2 is out of range",
		"--part 1 --attempt a":                   "expected I/N",
		"--part 0/2":                             "needs an attempt ID",
		"--attempt a":                            "needs a watch or a part",
		"--atomic --watch":                       "an atomic upload is one complete output",
		"--by-age":                               "need --watch",
		"--watch --keep-last 1":                  "needs --watch and --remove-source",
		"--watch --remove-source --keep-last -1": "expected at least 0",
	} {
		result := user.Run(append([]string{"put", run.source, run.remotePath}, strings.Fields(flags)...)...)
		require.Contains(t, result.RequireExitCode(2).Stderr, expected)
	}
	user.Run("stat", run.remotePath).RequireExitCode(3)
}

func testAtomicPut(t *testing.T, admin harness.User) {
	user := admin.LogInNewUser("atomic")
	run := newWatchedRun(t, user, "/atomic/chk")
	first := run.writeVersion(".", "a level/b", "first")
	runPut(user, "--atomic", run.source, run.remotePath)
	require.Zero(t, runPut(user, "--atomic", run.source, run.remotePath).TransferredBytes)

	run.writeFile("a", "second")
	require.Contains(t, user.Run("put", run.source, run.remotePath, "--include", "a").RequireExitCode(6).Stderr,
		"leaves out 2 of its entries")
	run.deleteEntries("level")
	harness.WriteRandomFile(t, run.source+"/large", 2<<20)
	admin.MustRun("user", "quota", "atomic", "1MiB")
	user.Run("put", "--atomic", run.source, run.remotePath, "--timeout", "1s").RequireExitCode(4)
	run.requireWhole("", first)
	admin.MustRun("user", "quota", "atomic", "unlimited")
	put := user.Command("put", "--atomic", run.source, run.remotePath, "--bwlimit", "100K").Start()
	run.waitUntilSending()
	killCommand(t, put)
	run.requireWhole("", first)

	second := readFiles(t, run.source)
	runPut(user, "--atomic", "--remove-source", run.source, run.remotePath)
	run.requireWhole("", second)
	require.NoDirExists(t, run.source)
	require.Equal(t, "chk/\n", user.MustRun("ls", "/atomic").Stdout)
}

func testPartialPut(t *testing.T, user harness.User) {
	run, flags := newWatchedRun(t, user, "/partial"), []string{"--output", "rename:chk#", "--remove-source", "--partial"}
	watch := run.startWatch(append(flags, "--keep-last", "2")...)
	run.writeAndWait("chk1", "chk2", "chk3", "log")
	run.endWatch(watch)
	run.requireLocalNames("chk2", "chk3", "log")
	run.writeFile("chk4.tmp", "half")
	plan := user.MustRun(append([]string{"put", run.source, run.remotePath, "--dry-run"}, flags...)...).Stdout
	require.Equal(t, []string{"would remove " + run.source + "/chk2"}, regexp.MustCompile(`would remove.*`).FindAllString(plan, -1))
	runPut(user, append([]string{run.source, run.remotePath}, flags...)...)
	run.requireLocalNames("chk3", "chk4.tmp", "log")
	runPut(user, run.source, run.remotePath, "--include", "chk3")
	run.requireExitCodes(map[string]int{"": 6, "log": 6, "chk3": 0, "chk4": 3})
	runPut(user, t.TempDir(), run.remotePath)
	run.requireWhole("", map[string]string{"chk1": "chk1", "chk2": "chk2", "chk3": "chk3", ".chk4.~incomplete~": "half", "log": "log"})

	runPut(user, run.source+"/chk3", run.remotePath+"/", "--partial")
	run.runGet("").RequireExitCode(6)
	user.Run("put", run.source+"/chk3", "/partial/chk3", "--partial").RequireExitCode(2)
}

func testTwoWatchesContestARun(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/contested"), newWatchedRun(t, user, "/contested")
	watches := map[*watchedRun]*harness.Command{}
	for _, run := range []*watchedRun{&first, &second} {
		watches[run] = run.startWatch("--output", "rename:plt#", "--remove-source", "--keep-last", "0")
		run.waitForScan()
	}
	for run := range watches {
		run.renameIntoPlace("plt1", filepath.Base(run.source), "part")
		run.waitForMessage("--part I/N --attempt ID")
	}
	for run, watch := range watches {
		run.writeStatus("0")
		watch.Wait().RequireExitCode(6)
		require.Len(t, readFiles(t, run.source), 2)
	}
	first.requireExitCodes(map[string]int{"": 6, "plt1": 3})
}

func testPartsThatDifferFail(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/parts-differ"), newWatchedRun(t, user, "/parts-differ")
	first.writeVersion("plt1", "Header rank0", "first")
	second.writeVersion("plt1", "Header rank1", "other")
	first.endWatch(first.startPart("0/2", "--output", "rename:plt#", "--remove-source"))
	second.writeStatus("0")
	require.Contains(t, second.startPart("1/2", "--output", "rename:plt#", "--remove-source").Wait().RequireExitCode(6).Stderr, "Header")
	first.runGet("plt1").RequireExitCode(3)
	first.requireLocalNames("plt1/Header", "plt1/rank0")
	second.requireLocalNames("plt1/Header", "plt1/rank1")
}

func testPartPassesAnOutputThatItLacks(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/lacking"), newWatchedRun(t, user, "/lacking")
	flags := []string{"--output", "rename:plt*", "--output", "rename:chk#", "--remove-source"}
	firstWatch, secondWatch := first.startPart("0/2", flags...), second.startPart("1/2", flags...)
	lone, checkpoint := first.renameIntoPlace("plt9", "rank0", "lone"), first.renameIntoPlace("chk1", "rank0", "lone")
	first.renameIntoPlace("plt10", "rank0", "both")
	first.waitForScan()
	first.runGet("plt9").RequireExitCode(3)
	second.renameIntoPlace("plt10", "rank1", "both")
	first.waitUntilPublished("plt9", lone)
	first.waitUntilPublished("plt10", map[string]string{"rank0": "both", "rank1": "both"})
	first.waitUntilRemoved("plt9")
	first.runGet("chk1").RequireExitCode(3)
	first.writeStatus("0")
	second.endWatch(secondWatch)
	firstWatch.Wait().RequireExitCode(0)
	first.requireWhole("chk1", checkpoint)
	first.runGet("").RequireExitCode(0)
	first.requireLocalNames()
}

// The first part has exited before the second stages anything. So it has not passed plt8, which may have been written last.
func testLatePartOfAFailedJob(t *testing.T, user harness.User) {
	first, late := newWatchedRun(t, user, "/late-part"), newWatchedRun(t, user, "/late-part")
	flags := []string{"--output", "next:chk_#.*", "--output", "rename:plt*"}
	watch := first.startPart("0/2", flags...)
	first.waitForScan()
	first.writeVersion(".", "chk_9.rank0 chk_10.rank0 chk_11.rank0 plt9.temp/rank0 plt10/rank0", "state")
	late.writeVersion(".", "chk_9.rank1 chk_10.rank1 chk_11.rank1 chk_12.rank1 plt8/rank1 plt9/rank1 plt10/rank1 plt11/rank1", "state")
	first.crashJob(watch)
	late.crashJob(late.startPart("1/2", flags...))
	late.requireExitCodes(map[string]int{"": 6, "chk_9.rank0": 0, "chk_9.rank1": 0, "chk_10.rank0": 0, "chk_10.rank1": 0,
		"chk_11.rank0": 3, "chk_11.rank1": 3, "chk_12.rank1": 3, "plt8": 3, "plt9": 3, "plt10/rank0": 0, "plt10/rank1": 0, "plt11": 3})
}

func testLatePartAfterAKilledOne(t *testing.T, user harness.User) {
	killed, late := newWatchedRun(t, user, "/killed-part"), newWatchedRun(t, user, "/killed-part")
	flags := []string{"--output", "next:chk_#.*"}
	killedWatch, lateWatch := killed.startPart("0/2", flags...), late.startPart("1/2", flags...)
	killed.waitForScan()
	killed.writeVersion(".", "chk_1.meta chk_1.rank0 chk_2.rank0", "state")
	late.writeVersion(".", "chk_1.meta chk_2.rank1", "state")
	late.waitUntilSaved("chk_1.meta", []byte("state"))
	harness.WaitUntil(t, "the publication of chk_1.rank0", func() bool { return late.runGet("chk_1.rank0").ExitCode == 0 })
	killCommand(t, killedWatch)
	late.writeVersion(".", "chk_1.rank1 chk_3.rank1", "state")
	late.crashJob(lateWatch)
	late.requireExitCodes(map[string]int{"chk_1.rank0": 0, "chk_1.rank1": 0, "chk_2.rank0": 3, "chk_2.rank1": 3})
}

// The first part does not stage plt1 again, but does not lack it either.
func testFailedPartKeepsItsPublishedLeftover(t *testing.T, user harness.User) {
	first, late := newWatchedRun(t, user, "/published-leftover"), newWatchedRun(t, user, "/published-leftover")
	flags := []string{"--output", "rename:plt#"}
	published := first.writeVersion("plt1", "rank0", "first job")
	runPut(user, append([]string{first.source, first.remotePath}, flags...)...)
	watch := first.startPart("0/2", flags...)
	first.waitForScan()
	first.renameIntoPlace("plt3", "rank0", "second job")
	first.crashJob(watch)
	late.writeVersion(".", "plt1/rank1 plt2/rank1", "second job")
	late.crashJob(late.startPart("1/2", flags...))
	late.requireWhole("plt1", published)
	late.runGet("plt2").RequireExitCode(3)
}

// The first job leaves a part of each output on the first disk, and some on the second.
func testLeftoverPartsMixWithNothing(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/leftovers"), newWatchedRun(t, user, "/leftovers")
	flags := []string{"--output", "rename:plt#", "--output", "next:chk#"}
	watch := first.startPart("0/2", flags...)
	first.waitForScan()
	killCommand(t, watch)
	first.writeVersion(".", "plt1/rank0 plt2/rank0 plt3/rank0 plt4/rank0 plt5.temp/rank0 chk1 chk2", "first job")
	second.writeFile("plt4/rank1", "first job")
	flags = append(flags, "--attempt", "job-2")
	firstWatch, secondWatch := first.startPart("0/2", flags...), second.startPart("1/2", flags...)
	first.waitForScan()
	first.deleteEntries("chk1")
	first.renameEntry("plt5.temp", "plt5") // this part may be of a job that began just before its watches
	first.renameIntoPlace("plt2", "rank0", "second job")
	second.writeVersion(".", "plt2/rank1 plt3/rank1 plt5/rank1 chk1 chk2", "second job")
	first.waitUntilPublished("plt2", map[string]string{"rank0": "second job", "rank1": "second job"})
	second.endWatch(secondWatch)
	first.endWatch(firstWatch)
	first.requireWhole("plt5", map[string]string{"rank0": "first job", "rank1": "second job"})
	first.requireWhole("plt4", map[string]string{"rank0": "first job", "rank1": "first job"})
	requireRemoteContent(t, user, first.remotePath+"/chk1", []byte("second job"))
	first.requireExitCodes(map[string]int{"": 0, "plt1": 3, "plt3": 3, "chk2": 3, ".plt1.~incomplete~": 0, ".plt3.~incomplete~": 0})
}

// startLeftoverRun returns two hosts of a run whose first attempt has failed.
func startLeftoverRun(t *testing.T, user harness.User, remotePath string) (first, second watchedRun) {
	first, second = newWatchedRun(t, user, remotePath), newWatchedRun(t, user, remotePath)
	first.writeFile("log", "first job")
	first.writeStatus("1")
	first.startPart("0/2").Wait().RequireExitCode(1)
	require.NoError(t, os.Remove(first.untilFile))
	return first, second
}

func testChmodBeforeTheFirstScan(t *testing.T, user harness.User) {
	first, second := startLeftoverRun(t, user, "/chmod")
	first.writeFile("plt1/rank0", "first job")
	flags := []string{"--output", "rename:plt#", "--attempt", "job-2"}
	second.endWatch(second.startPart("1/2", flags...))
	require.NoError(t, os.Chmod(first.source+"/plt1", 0o775))
	first.endWatch(first.startPart("0/2", flags...))
	first.requireExitCodes(map[string]int{"": 0, "plt1": 3, ".plt1.~incomplete~": 0})
}

// The second job's watch puts back plt1 under its name, and plt2, whose name the job has reused, as plt2.~1~.
func testInterruptedRemovalOfAPart(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/put-back"), newWatchedRun(t, user, "/put-back")
	flags := []string{"--output", "rename:plt*"}
	watches := []*harness.Command{first.startPart("0/2", flags...), second.startPart("1/2", flags...)}
	for _, name := range []string{"plt1", "plt2"} {
		first.renameIntoPlace(name, "rank0", "first job")
		second.renameIntoPlace(name, "rank1", "first job")
		first.waitUntilPublished(name, map[string]string{"rank0": "first job", "rank1": "first job"})
	}
	first.crashJob(watches[0])
	second.crashJob(watches[1])
	second.deleteEntries("plt1", "plt2")
	first.renameEntry("plt1", ".depotfs-unlinking-plt1")
	first.renameEntry("plt2", ".depotfs-unlinking-plt2")

	flags = append(flags, "--attempt", "job-2", "--remove-source")
	secondWatch := second.startPart("1/2", flags...)
	second.waitForScan() // the catalog now has the start of the attempt
	first.renameIntoPlace("plt2", "rank0", "second job")
	second.renameIntoPlace("plt2", "rank1", "second job")
	second.writeStatus("0")
	first.endWatch(first.startPart("0/2", flags...))
	secondWatch.Wait().RequireExitCode(0)
	first.requireWhole("plt1", map[string]string{"rank0": "first job", "rank1": "first job"})
	first.requireWhole("plt2", map[string]string{"rank0": "second job", "rank1": "second job"})
	first.requireExitCodes(map[string]int{"": 0, ".plt1.~incomplete~": 3, "plt2.~1~": 3, ".plt2.~1~.~incomplete~": 0})
	first.requireLocalNames("plt2.~1~/rank0")
}

// The rank has moved to the second host, and its incomplete part is still on the first.
func testPartThatAnotherHostBlocks(t *testing.T, user harness.User) {
	first, second := startLeftoverRun(t, user, "/moved-rank")
	first.writeFile("plt1.temp/rank0", "first job")
	flags := []string{"--output", "rename:plt#", "--attempt", "job-2", "--remove-source"}
	first.endWatch(first.startPart("0/2", flags...))
	watch := second.startPart("1/2", flags...)
	second.renameIntoPlace("plt1", "rank0", "second job")
	second.endWatch(watch)
	require.Contains(t, second.log.String(), "kept "+second.source+"/plt1: this part is complete, but the run has closed without")
	second.requireExitCodes(map[string]int{"": 0, "plt1": 3, ".plt1.~incomplete~": 0})
	second.requireLocalNames("plt1/rank0")
}

func testPartsOfPlainPuts(t *testing.T, user harness.User) {
	hosts := []watchedRun{newWatchedRun(t, user, "/plain-parts"), newWatchedRun(t, user, "/plain-parts")}
	putPart := func(index int, attempt string, flags ...string) {
		arguments := []string{hosts[index].source, "/plain-parts", "--output", "rename:chk", "--part", fmt.Sprint(index, "/2"), "--attempt",
			attempt}
		runPut(user, append(arguments, flags...)...)
	}
	hosts[0].writeVersion("chk", "rank0", "constant")
	hosts[0].writeFile("inputs", "shared")
	for _, attempt := range []string{"first", "second"} {
		hosts[1].writeVersion("chk", "rank1", attempt)
		hosts[1].writeFile("inputs", "shared")
		putPart(0, attempt)
		putPart(0, attempt)
		hosts[0].runGet("").RequireExitCode(6)
		putPart(1, attempt)
		hosts[0].requireWhole("", map[string]string{"inputs": "shared", "chk/rank0": "constant", "chk/rank1": attempt})
	}
	putPart(0, "second", "--remove-source")
	hosts[0].requireLocalNames()
	hosts[0].requireWhole("", map[string]string{"inputs": "shared", "chk/rank0": "constant", "chk/rank1": "second"})
}

// The depot stops after the first part has succeeded, when that can send nothing more, and before the second has.
func TestPartsRemoveTheirSourcesAfterTheLossOfADepot(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 4, DepotsPerSite: 1})
	first, second := newWatchedRun(t, cluster.User, "/run"), newWatchedRun(t, cluster.User, "/run")
	flags := []string{"--output", "rename:plt#", "--remove-source", "--timeout", "3m"}
	firstWatch, secondWatch := first.startPart("0/2", flags...), second.startPart("1/2", flags...)
	first.renameIntoPlace("plt1", "rank0", "part")
	second.renameIntoPlace("plt1", "rank1", "part")
	first.waitUntilPublished("plt1", map[string]string{"rank0": "part", "rank1": "part"})
	writer, err := os.Create(first.source + "/log") // only the last pass saves it
	require.NoError(t, err)
	first.writeStatus("0")
	first.waitUntilSaved("log", nil)
	require.NoError(t, writer.Close())
	type replica struct{ Site exnode.Site }
	site := harness.DecodeLastLine[struct {
		Extents []struct{ Replicas []replica }
	}](cluster.MustRun("stat", "--json", "/run/plt1/rank0")).Extents[0].Replicas[0].Site
	cluster.Kill(slices.DeleteFunc(cluster.Depots(), func(depot localcluster.Node) bool { return depot.Site != site })...)
	second.endWatch(secondWatch)
	firstWatch.Wait().RequireExitCode(0)
	first.requireLocalNames()
	second.requireLocalNames()
}
