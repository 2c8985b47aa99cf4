package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// watchedRun is a local directory that "put --watch" saves at remotePath.
type watchedRun struct {
	t                             *testing.T
	user                          harness.User
	source, untilFile, remotePath string
}

func newWatchedRun(t *testing.T, user harness.User, remotePath string) watchedRun {
	return watchedRun{t: t, user: user, source: t.TempDir(), untilFile: t.TempDir() + "/DONE", remotePath: remotePath}
}

func (r watchedRun) startWatch(flags ...string) *harness.Command {
	arguments := []string{"put", r.source, r.remotePath, "--json", "--watch", "--min-age", "200ms", "--until-file", r.untilFile}
	return r.user.Command(append(arguments, flags...)...).Start()
}

func (r watchedRun) endWatch(watch *harness.Command) client.PutResult {
	r.t.Helper()
	require.NoError(r.t, os.WriteFile(r.untilFile, nil, 0o644))
	return harness.DecodeLastLine[client.PutResult](watch.Wait().RequireExitCode(0))
}

func (r watchedRun) waitUntilSaved(name string, expected []byte) {
	r.t.Helper()
	harness.WaitUntil(r.t, name+" is saved", func() bool { return r.user.Run("cat", r.remotePath+"/"+name).Stdout == string(expected) })
}

// readFiles returns the content of each regular file below directory, by relative path.
func readFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			contents[strings.TrimPrefix(path, directory+"/")] = string(content)
		}
		return err
	}))
	return contents
}

func TestWatch(t *testing.T) {
	t.Parallel()
	cluster := harness.NewSharedCluster(t, localcluster.Options{})
	for name, test := range map[string]func(*testing.T, harness.User){
		"follower ends with the run": testWatchWithFollower,
		"growing log":                testWatchGrowingLog,
		"patterns":                   testWatchPatterns,
		"resumes after a kill":       testWatchAfterKill,

		"purged copy is saved again before its source goes":   testRemovalNeedsFreshProof,
		"output is renamed into place":                        testOutputRenamedIntoPlace,
		"checkpoint and logs stay":                            testCheckpointAndLogsStay,
		"other puts leave a killed one unfinished":            testOtherPutsLeaveKilledPutUnfinished,
		"empty scratch leaves an output unfinished":           testEmptyScratchLeavesOutputUnfinished,
		"remote changes are made good":                        testWatchSavesRemovedFilesAgain,
		"lost only copy fails the watch":                      testWatchReportsLostOnlyCopy,
		"failed run stays unfinished":                         testFailedRunStaysUnfinished,
		"partial put":                                         testPartialPut,
		"killed job is continued elsewhere":                   testKilledJobIsContinuedElsewhere,
		"closed modes stay closed":                            testRepeatedPutReportsClosedModes,
		"rename never publishes a part":                       testPartOfFileNeverGetsItsFinalName,
		"rename of a file leaves its directory":               testMovedFileDoesNotRenameItsDirectory,
		"two hosts rename one output":                         testTwoHostsRenameOneOutput,
		"rename replaces its own directory":                   testRenameReplacesItsOwnDirectory,
		"deleted output stays unfinished":                     testDeletedOutputStaysUnfinished,
		"hard link is no rename":                              testHardLinkIsNoRename,
		"removed hard link stays saved":                       testRemovedHardLinkStaysSaved,
		"partial put into a directory":                        testPartialPutIntoDirectory,
		"merged directories stay private":                     testMergedDirectoriesGetTheStrictestMode,
		"crashed output needs its source":                     testCrashedOutputNeedsItsSource,
		"crashed output is deleted":                           testDeletionOfCrashedOutputLeavesItUnfinished,
		"slowly deleted output stays unfinished":              testSlowlyDeletedOutputStaysUnfinished,
		"rename replaces the output of an earlier job":        testRenameReplacesOutputOfEarlierJob,
		"slow host adds to a finished output":                 testSlowHostAddsToFinishedOutput,
		"files are renamed after a kill":                      testFilesAreRenamedAfterKill,
		"removal of an abandoned output finishes the run":     testRemovalOfAbandonedOutputFinishesRun,
		"watch outlasts the removal of an output":             testWatchOutlastsRemovalOfAbandonedOutput,
		"rewritten output takes over its leftover":            testRewrittenOutputTakesOverItsLeftover,
		"resending leaves an output finished":                 testResendingLeavesOutputFinished,
		"rename keeps what chmod has closed":                  testRenameKeepsModeGroupAndPolicy,
		"follower replaces a renamed directory":               testFollowerReplacesRenamedDirectory,
		"half output is rewritten with fewer files":           testHalfOutputIsRewrittenWithFewerFiles,
		"merged output is reported":                           testMergedOutputIsReported,
		"failure of one host outlasts the other":              testFailureOfOneHostOutlastsTheOther,
		"file over the quota holds up no other":               testFileOverQuotaHoldsUpNoOther,
		"leftover does not replace a checkpoint":              testLeftoverDoesNotReplaceCheckpoint,
		"rename replaces the half output of a dead job":       testRenameReplacesHalfOutputOfDeadJob,
		"follower keeps its copies apart from numbered names": testFollowerKeepsThreeVersionsApart,
		"follower sees a move into a new directory":           testFollowerSeesMoveIntoNewDirectory,
		"move into a finished output reopens it":              testMoveIntoFinishedOutputReopensIt,
		"output leaves a private staging directory":           testOutputLeavesPrivateStagingDirectory,
		"directory takes the name of a removed file":          testDirectoryTakesNameOfRemovedFile,
		"exchanged directories keep their own files":          testExchangedDirectoriesKeepTheirOwnFiles,
		"similar name is no rename":                           testSimilarNameIsNoRename,
		"name moves no directory of an active upload":         testNameMovesNoDirectoryOfActiveUpload,
		"moved file joins an existing directory":              testMovedFileJoinsExistingDirectory,
		"directory is removed after its comparison":           testDirectoryIsRemovedAfterItsComparison,
		"unmatched include saves the rest":                    testUnmatchedIncludeSavesTheRest,
		"put follows a link to a directory":                   testPutFollowsLinkToDirectory,
		"rename by age does not mix versions":                 testRenameByAgeDoesNotMixVersions,
		"rename over killed put replaces":                     testRenameOverKilledPutReplaces,
		"rename over running put stays unfinished":            testRenameOverRunningPutStaysUnfinished,
		"hosts with other series hold up nothing":             testHostsWithOtherSeriesHoldUpNothing,
		"output waits for killed host":                        testOutputWaitsForKilledHost,
		"rotated checkpoints finish the run":                  testRotatedCheckpointsFinishTheRun,
		"addition after removal finishes the run":             testAdditionAfterRemovalFinishesTheRun,
		"empty numbered directory is saved":                   testEmptyNumberedDirectoryIsSaved,
		"chmod of filled directory is repeated":               testChmodOfFilledDirectoryIsRepeated,
		"late first part of a series":                         testLateFirstPartOfSeries,
		"disjoint includes finish outputs":                    testDisjointIncludesFinishOutputs,
		"output waits for host with numbered logs":            testOutputWaitsForHostWithNumberedLogs,
		"late part is finished during run":                    testLatePartIsFinishedDuringRun,
		"late part among three hosts is finished":             testLatePartAmongThreeHostsIsFinished,
		"late part joins the parts of two hosts":              testLatePartJoinsPartsOfTwoHosts,
		"last part with other patterns finishes output":       testLastPartWithOtherPatternsFinishesOutput,
		"output waits for host of shared series":              testOutputWaitsForHostOfSharedSeries,
		"output waits for empty part of failed host":          testOutputWaitsForEmptyPartOfFailedHost,
		"deleted auxiliary files finish the run":              testDeletedAuxiliaryFilesFinishTheRun,
		"unchanged part of other host finishes the run":       testUnchangedPartOfOtherHostFinishesTheRun,
		"silent host finishes the run":                        testSilentHostFinishesTheRun,
		"silent watch outlasts another put":                   testSilentWatchOutlastsAnotherPut,
		"watch keeps its resolved root":                       testWatchKeepsItsResolvedRoot,
		"move of emptied output is repeated":                  testMoveOfEmptiedOutputIsRepeated,
		"renamed part is declared at once":                    testRenamedPartIsDeclaredAtOnce,
		"cleared output is no addition":                       testClearedOutputIsNoAddition,
		"unordered deletion keeps the saved file":             testUnorderedDeletionKeepsTheSavedFile,
		"deletion keeps the file of another host":             testDeletionKeepsTheFileOfAnotherHost,
		"late move keeps newer files":                         testLateMoveKeepsNewerFiles,
		"superseded watch keeps the later job":                testSupersededWatchKeepsTheLaterJob,
		"superseded watch changes nothing after a conflict":   testSupersededWatchChangesNothingAfterConflict,
		"superseded watch reopens no later output":            testSupersededWatchReopensNoLaterOutput,
		"superseded watch replaces no only copy":              testSupersededWatchReplacesNoOnlyCopy,
		"superseded watch moves no later output":              testSupersededWatchMovesNoLaterOutput,
		"superseded watch replaces no later output":           testSupersededWatchReplacesNoLaterOutput,
		"superseded watch continues a put of its source":      testSupersededWatchContinuesPutOfItsSource,
		"removed sources confirm no rewrite":                  testRemovedSourcesConfirmNoRewrite,
		"renamed parent keeps deleted outputs":                testRenamedParentKeepsDeletedOutputs,
		"finished output has no marker":                       testFinishedOutputHasNoMarker,
		"late move leaves another upload":                     testLateMoveLeavesAnotherUpload,
		"added part waits for other hosts":                    testAddedPartWaitsForOtherHosts,
		"silent watch shares a log name":                      testSilentWatchSharesALogName,
		"new names in emptied output":                         testNewNamesInEmptiedOutput,
		"output has one version":                              testOutputHasOneVersion,
		"plain put adds to finished tree":                     testPlainPutAddsToFinishedTree,
		"step is rewritten during watch":                      testStepIsRewrittenDuringWatch,
		"slow rewrite of all names is whole":                  testSlowRewriteOfAllNamesIsWhole,
		"rename over half output of own upload":               testRenameOverHalfOutputOfOwnUpload,
		"part of earlier host stays":                          testPartOfEarlierHostStays,
		"earlier part with common name stays":                 testEarlierPartWithCommonNameStays,
		"rename over unsaved declarations":                    testRenameOverUnsavedDeclarations,
		"rename of shared output stays unfinished":            testRenameOfSharedOutputStaysUnfinished,
		"early failure outlasts later host":                   testEarlyFailureOutlastsLaterHost,
		"success during slow deletion":                        testSuccessDuringSlowDeletion,
		"chmod leaves rename a replacement":                   testChmodLeavesRenameAReplacement,
		"random rewrites never mix":                           testRandomRewritesNeverMix,
		"output waits for slow host":                          testOutputWaitsForSlowHost,
		"file output of failed run is unfinished":             testFileOutputOfFailedRunIsUnfinished,
		"removed output does not return empty":                testRemovedOutputDoesNotReturnEmpty,
		"recreated private output stays private":              testRecreatedPrivateOutputStaysPrivate,
		"only an import finishes an imported part":            testOnlyAnImportFinishesAnImportedPart,
		"rename replaces held output of killed job":           testRenameReplacesHeldOutputOfKilledJob,
		"commit recreates no renamed directory":               testCommitRecreatesNoRenamedDirectory,
		"model":                                               testRunsAgainstModel,
		"job chain of the guide":                              testJobChainOfTheGuide,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster.ForTest(t))
		})
	}
}

func testWatchWithFollower(t *testing.T, user harness.User) {
	run, destination := newWatchedRun(t, user, "/followed"), t.TempDir()
	watch := run.startWatch()
	run.waitUntilSaved("plt0/Header", harness.WriteRandomFile(t, run.source+"/plt0/Header", 10))
	follower := user.Command("get", "--follow", run.remotePath, destination).Start()
	for index := 1; index <= 2; index++ {
		name := fmt.Sprintf("/plt%d/level/data", index)
		harness.WriteRandomFile(t, run.source+name, 100<<10)
		harness.WaitUntil(t, "the follower has "+name, func() bool {
			_, err := os.Stat(destination + name)
			return err == nil
		})
	}
	harness.WaitUntil(t, "a finished output can be read", func() bool { return user.Run("get", run.remotePath+"/plt1", t.TempDir()).ExitCode == 0 })
	user.Run("get", run.remotePath+"/plt2", t.TempDir()).RequireExitCode(6)
	user.Run("get", run.remotePath, t.TempDir()).RequireExitCode(6)

	harness.WriteRandomFile(t, run.source+"/summary", 20)
	result := run.endWatch(watch)
	require.Equal(t, []int64{4, 200<<10 + 30}, []int64{result.Files, result.Bytes})
	follower.Wait().RequireExitCode(0)
	require.NoError(t, sampledata.Compare(run.source, destination))
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testWatchGrowingLog(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/logged")
	watch, data := run.startWatch(), sampledata.GenerateBytes("log", 3<<20)
	for start, end := 0, 1<<20+1; start < len(data); start, end = end, min(end+1<<20, len(data)) {
		require.NoError(t, appendToFile(run.source+"/log", data[start:end]))
		run.waitUntilSaved("log", data[:end])
	}
	result := run.endWatch(watch)
	require.EqualValues(t, len(data), result.TransferredBytes-result.RepeatedBytes)

	require.NoError(t, appendToFile(run.source+"/log", []byte("more")))
	require.EqualValues(t, 4, runPut(user, run.source, run.remotePath).TransferredBytes)
	user.MustRun("verify", run.remotePath)
	requireRemoteTree(t, user, run.remotePath, run.source)

	// A file that is longer but does not begin with the saved bytes is sent whole.
	data[2<<20]++
	require.NoError(t, os.WriteFile(run.source+"/log", append(data, "more bytes"...), 0))
	require.EqualValues(t, len(data)+10, runPut(user, run.source, run.remotePath).TransferredBytes)
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testWatchPatterns(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/filtered")
	watch := run.startWatch("--include", "*.h5", "--exclude", "tmp/")
	harness.WriteRandomFile(t, run.source+"/tmp/1.h5", 10)
	harness.WriteRandomFile(t, run.source+"/logs/out", 10)
	run.waitUntilSaved("a/b/1.h5", harness.WriteRandomFile(t, run.source+"/a/b/1.h5", 10))
	run.endWatch(watch)
	require.Equal(t, []string{"a/", "a/b/", "a/b/1.h5"}, listRemoteNames(user, run.remotePath))
	user.Run("put", run.source, "/refused", "--min-age", "1s").RequireExitCode(2)
	user.Run("put", run.source, "/refused", "--watch", "--dry-run").RequireExitCode(2)
}

func testWatchAfterKill(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/killed")
	watch := run.startWatch()
	run.waitUntilSaved("first", harness.WriteRandomFile(t, run.source+"/first", 1000))
	require.NoError(t, watch.Process.Kill())
	watch.Wait()
	user.Run("get", run.remotePath, t.TempDir()).RequireExitCode(6)

	second := harness.WriteRandomFile(t, run.source+"/second", 10)
	watch = run.startWatch()
	run.waitUntilSaved("second", second)
	result := run.endWatch(watch)
	require.Equal(t, []int64{2, 10}, []int64{result.Files, result.TransferredBytes - result.RepeatedBytes})
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func TestWatchOutlastsOutagesLongerThanItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	run := newWatchedRun(t, cluster.User, "/run")
	const timeout = time.Second
	watch := run.startWatch("--timeout", timeout.String())
	run.waitUntilSaved("first", harness.WriteRandomFile(t, run.source+"/first", 10))
	for name, nodes := range map[string][]localcluster.Node{"depot": cluster.Depots()[:1], "managers": cluster.Managers()} {
		cluster.Kill(nodes...)
		data := harness.WriteRandomFile(t, run.source+"/"+name, 5<<20)
		time.Sleep(4 * timeout)
		cluster.Start(nodes...)
		run.waitUntilSaved(name, data)
	}
	require.EqualValues(t, 3, run.endWatch(watch).Files)
	requireRemoteTree(t, cluster.User, run.remotePath, run.source)
}
