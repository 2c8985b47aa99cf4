package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestEndOfAWatchHidesNothing(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 2, Replicas: 1}, map[string]func(*testing.T, harness.User){
		"killed watch":           testKilledWatchLeavesItsDirectoryUnfinished,
		"deleted directory":      testPartlySavedDirectoryStaysUnfinished,
		"deleted file":           testDeletedUnsavedFileIsWithdrawn,
		"renamed directory":      testRenamedDirectoryIsWithdrawn,
		"file of a killed job":   testDeletedFileOfAKilledJobIsWithdrawn,
		"moved file":             testMovedFileLeavesItsDeletedDirectoryUnfinished,
		"lone file":              testLoneFileOfAFailedJobIsUnfinished,
		"incomplete output":      testQuietWatchNamesIncompleteOutputs,
		"emptied directory":      testEmptiedDirectoryDoesNotReturn,
		"partial with a pattern": testPutWithPatternClosesItsPartialRun,
		"removed part":           testPartsSucceedAfterARemovalOfTheirOutput,
		"retention and mode":     testRemovalCommitsRetentionAndMode,
		"too few replicas":       testWatchAddsReplicasBeforeARemoval,
	})
}

// savePartOfDirectory returns once plt1/saved is saved, and the watch has declared plt1/unsaved.
func savePartOfDirectory(run watchedRun) {
	run.writeAndWait("plt1/saved")
	run.writeUnsavedFile("plt1/unsaved")
	run.waitForScan()
}

func testKilledWatchLeavesItsDirectoryUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/killed")
	watch := run.startWatch()
	run.writeAndWait("plt0/saved")
	savePartOfDirectory(run)
	killCommand(t, watch)

	next := run.withNewScratch()
	next.writeFile("plt2/saved", "saved")
	next.writeStatus("0")
	require.Contains(t, next.startWatch().Wait().RequireExitCode(6).Stderr, "uploads abort")
	run.requireExitCodes(map[string]int{"": 6, "plt0": 0, "plt1": 6, "plt2": 0})
	user.MustRun("uploads", "abort", run.remotePath)
	run.runGet("").RequireExitCode(0)
}

func testPartlySavedDirectoryStaysUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/deleted-directory")
	watch := run.startWatch()
	savePartOfDirectory(run)
	run.changeWithinOneScan(watch, func() { require.NoError(t, os.Rename(run.source+"/plt1", t.TempDir()+"/plt1")) })
	run.writeStatus("0")
	watch.Wait().RequireExitCode(6)
	run.runGet("plt1").RequireExitCode(6)
}

func testDeletedUnsavedFileIsWithdrawn(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/deleted-file")
	watch := run.startWatch()
	savePartOfDirectory(run)
	run.deleteEntries("plt1/unsaved")
	run.endWatch(watch)
	run.requireWhole("plt1", map[string]string{"saved": "plt1/saved"})
}

func testRenamedDirectoryIsWithdrawn(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/renamed-directory")
	watch := run.startWatch()
	savePartOfDirectory(run)
	run.changeWithinOneScan(watch, func() {
		run.renameEntry("plt1", "results")
		run.deleteEntries("results/unsaved")
	})
	run.endWatch(watch)
	run.requireWhole("results", map[string]string{"saved": "plt1/saved"})
	run.runGet("").RequireExitCode(0)
}

func testDeletedFileOfAKilledJobIsWithdrawn(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/killed-lock")
	watch := run.startWatch()
	savePartOfDirectory(run)
	killCommand(t, watch)
	watch = run.startWatch()
	run.waitForScan()
	run.deleteEntries("plt1/unsaved")
	run.waitForScan()
	run.endWatch(watch)
	run.runGet("").RequireExitCode(0)
}

func testMovedFileLeavesItsDeletedDirectoryUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/moved-file")
	watch := run.startWatch()
	savePartOfDirectory(run)
	run.changeWithinOneScan(watch, func() {
		run.renameEntry("plt1/saved", "summary")
		require.NoError(t, os.Rename(run.source+"/plt1", t.TempDir()+"/plt1"))
	})
	run.writeStatus("0")
	watch.Wait().RequireExitCode(6)
	run.runGet("plt1").RequireExitCode(6)
}

func testQuietWatchNamesIncompleteOutputs(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/quiet")
	run.writeFile("chk1", "half")
	require.Equal(t, []string{"/quiet/.chk1.~incomplete~"}, run.endWatch(run.startWatch("--quiet", "--output", "marker:chk#", "--attempt", "first")).IncompletePaths)
	result := user.MustRun("put", run.source, "/quiet-text", "--quiet", "--watch", "--until-file", run.untilFile, "--output", "marker:chk#")
	require.Contains(t, result.Stdout, "/quiet-text/.chk1.~incomplete~")
}

func testEmptiedDirectoryDoesNotReturn(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/emptied")
	watch := run.startWatch("--by-age", "--remove-source", "--keep-last", "0")
	run.writeAndWait("steps/1/rank0")
	run.waitUntilRemoved("steps/1/rank0")
	user.MustRun("rm", "-r", "/emptied/steps")
	run.writeStatus("0")
	watch.Wait().RequireExitCode(1) // it names the lost file
	run.runGet("steps").RequireExitCode(3)
}

func testPutWithPatternClosesItsPartialRun(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/pattern")
	run.writeFile("plot", "plot")
	user.MustRun("put", run.source+"/", "/pattern", "--exclude", "*.tmp", "--partial")
	user.MustRun("put", run.source+"/", "/pattern", "--exclude", "*.log")
	run.runGet("").RequireExitCode(6)
	user.MustRun("put", run.source+"/", "/pattern", "--exclude", "*.tmp")
	run.runGet("").RequireExitCode(0)
}

func testPartsSucceedAfterARemovalOfTheirOutput(t *testing.T, user harness.User) {
	first := newWatchedRun(t, user, "/removed-part")
	hosts, watches := []watchedRun{first, first.withNewScratch()}, []*harness.Command{}
	for index, host := range hosts {
		watches = append(watches, host.startWatch("--output", "rename:chk#", "--part", fmt.Sprint(index, "/2"), "--attempt", "job"))
		host.waitForScan()
	}
	for _, name := range []string{"chk1", "chk2"} {
		for index, host := range hosts {
			host.renameIntoPlace(name, fmt.Sprint("rank", index), "data")
		}
		first.waitUntilPublished(name, map[string]string{"rank0": "data", "rank1": "data"})
	}
	user.MustRun("rm", "-r", "/removed-part/chk1")
	for index, host := range hosts {
		host.endWatch(watches[index])
	}
	first.requireExitCodes(map[string]int{"": 0, "chk1": 3})
}

func testRemovalCommitsRetentionAndMode(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/retention")
	run.writeFile("plt1/data", "data")
	user.MustRun("put", run.source+"/", "/retention", "--output", "rename:plt#", "--retention", "1h")
	require.NoError(t, os.Chmod(run.source+"/plt1/data", 0o600))
	require.NoError(t, os.Chmod(run.source+"/plt1", 0o700))
	watch := run.startWatch("--output", "rename:plt#", "--retention", "720h", "--remove-source", "--keep-last", "0")
	run.waitUntilRemoved("plt1")
	run.endWatch(watch)
	type status struct {
		Mode             string
		RetentionSeconds float64 `json:"retention_remaining_seconds"`
	}
	file := harness.DecodeLastLine[status](user.MustRun("stat", "--json", "/retention/plt1/data"))
	require.Greater(t, file.RetentionSeconds, (700 * time.Hour).Seconds())
	require.Equal(t, "0600", file.Mode)
	require.Equal(t, "0700", harness.DecodeLastLine[status](user.MustRun("stat", "--json", "/retention/plt1")).Mode)
	require.Equal(t, []string{"/retention/plt1"}, listExportedOutputs(user, "/retention"))
}

func testWatchAddsReplicasBeforeARemoval(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/replicas")
	files := run.writeVersion("plt1", "a b", "data")
	user.MustRun("put", run.source+"/", "/replicas", "--output", "rename:plt#")
	watch := run.startWatch("--output", "rename:plt#", "--replicas", "2", "--remove-source", "--keep-last", "0")
	run.waitUntilRemoved("plt1")
	require.Equal(t, 2, strings.Count(user.MustRun("ls", "/replicas/plt1", "--json").Stdout, `"min_replicas":2`))
	run.endWatch(watch)
	run.requireWhole("plt1", files)
	require.Equal(t, []string{"/replicas/plt1"}, listExportedOutputs(user, "/replicas"))
}

func TestDryRunListsAFileThatLacksItsReplicas(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1}), t.TempDir()
	harness.WriteRandomFile(t, source+"/data", 1<<20)
	cluster.MustRun("put", source+"/", "/run")
	countPlannedFiles := func() int64 {
		return harness.DecodeLastLine[client.PutResult](cluster.MustRun("put", source+"/", "/run", "--dry-run", "--json")).Files
	}
	require.Zero(t, countPlannedFiles())
	for _, dataPath := range listAllocationFiles(t, cluster) {
		require.NoError(t, os.Remove(dataPath))
	}
	require.EqualValues(t, 1, countPlannedFiles())
}

func TestWatchPublishesBeforeItWaitsForQuota(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	user := cluster.LogInNewUser("alice")
	cluster.MustRun("user", "quota", "alice", "2MiB")
	run := newWatchedRun(t, user, "/run")
	watch := run.startWatch("--output", "next:chk#")
	run.waitForScan()
	files := run.writeVersion("chk1", "a", "data")
	harness.WriteRandomFile(t, run.source+"/core", 8<<20)
	run.writeStatus("0")
	run.waitUntilPublished("chk1", files)
	cluster.MustRun("user", "quota", "alice", "1GB")
	run.endWatch(watch)
	run.runGet("core").RequireExitCode(0)
}

func testLoneFileOfAFailedJobIsUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/lone")
	run.writeFile("data.h5", "first half")
	lone := run
	lone.source, lone.remotePath = run.source+"/data.h5", "/lone/"
	watch := lone.startWatch()
	run.waitUntilSaved("data.h5", []byte("first half"))
	lone.crashJob(watch)
	run.requireExitCodes(map[string]int{"": 6, "data.h5": 6})
	lone.endWatch(lone.startWatch())
	run.requireWhole("", map[string]string{"data.h5": "first half"})
}
