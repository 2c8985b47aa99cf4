package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// endUnfinishedWatch ends a watch whose run must stay unfinished, and returns its messages.
func (r watchedRun) endUnfinishedWatch(watch *harness.Command) string {
	r.t.Helper()
	require.NoError(r.t, os.WriteFile(r.untilFile, nil, 0o644))
	messages := watch.Wait().RequireExitCode(6).Stderr
	require.Contains(r.t, messages, fmt.Sprintf("depotfs uploads abort %q", r.remotePath))
	return messages
}

// writeVersion gives the files of a directory one content, and returns them by name. names is separated by spaces.
func (r watchedRun) writeVersion(directory, names, content string) map[string]string {
	files := map[string]string{}
	for name := range strings.FieldsSeq(names) {
		r.writeFile(directory+"/"+name, content)
		files[name] = content
	}
	return files
}

// Each output has two versions, of which the second is written while no upload is running.
func testOutputHasOneVersion(t *testing.T, user harness.User) {
	namesByOutput := map[string][2]string{
		"same1":    {"Header rank0", "Header rank0"},
		"fewer1":   {"Header Level_0/rank0 Level_0/rank1 Level_1/rank0", "Header Level_0/rank0"},
		"other1":   {"Header stale", "Header new"},
		"renamed1": {"Header pid4711", "Header pid815"},
		"hosts1":   {"a", "b"},
	}
	for index, flags := range [][]string{nil, {"--remove-source"}, {"--partial"}, nil} {
		first, second := newWatchedRun(t, user, fmt.Sprint("/one-version-", index)), newWatchedRun(t, user, fmt.Sprint("/one-version-", index))
		for output, names := range namesByOutput {
			first.writeVersion(output, names[0], "first")
			second.writeVersion(strings.Replace(output, "renamed1", "renamed1.temp", 1), names[1], "second")
		}
		if watch := first.startWatch(flags...); index == 0 {
			first.crashJob(watch)
		} else {
			first.endWatch(watch)
		}
		earlierNames := listRemoteNames(user, first.remotePath)
		second.renameEntry("renamed1.temp", "renamed1")
		watch := second.startWatch()
		if index < 3 { // otherwise only the last pass saves the second version
			second.waitForScan()
		}
		second.endUnfinishedWatch(watch)
		expected := map[string]int{"same1": 0, "fewer1": 6, "other1": 6, "renamed1": 6, "hosts1": 6}
		if index == 2 { // new names continue an output that is open
			expected["hosts1"] = 0
		}
		second.requireExitCodes(expected)
		require.Subset(t, listRemoteNames(user, second.remotePath), earlierNames)
	}
}

func testPlainPutAddsToFinishedTree(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/plain-merge"), newWatchedRun(t, user, "/plain-merge")
	first.writeVersion("set1", "README a", "first")
	runPut(user, first.source, first.remotePath)
	second.writeVersion("set1", "README b", "second")
	runPut(user, second.source, second.remotePath)
	second.writeVersion("set1", "README b", "third")
	second.endWatch(second.startWatch("--exclude", "a"))
	require.Equal(t, []string{"set1/", "set1/README", "set1/a", "set1/b"}, listRemoteNames(user, first.remotePath))
}

func testStepIsRewrittenDuringWatch(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/rewritten-live")
	watch := run.startWatch()
	run.writeAndWait("chk1/rank0", "chk1/rank1", "plt1/first", "slice1.tmp/rank0", "slice1.tmp/rank1", "pruned1/kept", "pruned1/old")
	run.deleteEntries("chk1/rank1", "plt1", "slice1.tmp", "pruned1/old")
	run.waitForScan()
	run.writeVersion(".", "chk1/rank0 plt1/second slice1.tmp/rank0 pruned1/new", "new")
	run.waitUntilSaved("slice1.tmp/rank0", []byte("new"))
	run.renameEntry("slice1.tmp", "slice1")
	require.Contains(t, run.endUnfinishedWatch(watch), `["/rewritten-live/chk1/rank1" "/rewritten-live/plt1/first" "/rewritten-live/slice1/rank1"]`)
	run.requireExitCodes(map[string]int{"chk1": 6, "plt1": 6, "slice1": 6, "pruned1": 0})
}

func testSlowRewriteOfAllNamesIsWhole(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/same-names"), newWatchedRun(t, user, "/same-names")
	first.writeVersion("plt1", "rank0 level/rank1", "first")
	runPut(user, first.source, first.remotePath)
	watch := second.startWatch()
	second.writeAndWait("plt1/rank0", "plt1/level/rank1")
	second.endWatch(watch)
	second.runGet("").RequireExitCode(0)
	require.Equal(t, readFiles(t, second.source), downloadFiles(t, user, second.remotePath))
}

// The second job resumes the upload whose marks are on all outputs.
func testRenameOverHalfOutputOfOwnUpload(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/own-half")
	run.writeVersion(".", "chk1/new plt1/stale both1/new both1/stale", "first")
	run.crashJob(run.startWatch())
	run.deleteEntries("chk1", "plt1", "both1")
	watch := run.startWatch()
	for _, output := range []string{"chk1", "plt1", "both1"} {
		run.writeAndWait(output + ".temp/new")
		run.renameEntry(output+".temp", output)
	}
	run.endUnfinishedWatch(watch)
	run.requireExitCodes(map[string]int{"chk1": 0, "plt1": 6, "both1": 0})
	require.Equal(t, []string{"new"}, listRemoteNames(user, run.remotePath+"/both1"))
	require.Equal(t, []string{"new", "stale"}, listRemoteNames(user, run.remotePath+"/plt1"))
}

func testPartOfEarlierHostStays(t *testing.T, user harness.User) {
	early, late := newWatchedRun(t, user, "/earlier-host"), newWatchedRun(t, user, "/earlier-host")
	early.writeFile("chk1/rank0", "whole")
	early.writeFile("slice1/rank0", "whole")
	runPut(user, early.source, early.remotePath)
	early.writeFile("plt1/rank0", "half")
	early.crashJob(early.startWatch())
	watch := late.startWatch()
	for _, output := range []string{"chk1", "plt1"} {
		late.writeAndWait(output + ".temp/rank1")
		late.renameEntry(output+".temp", output)
	}
	// Nothing of this output is saved before its rename.
	require.NoError(t, os.Mkdir(late.source+"/slice1.temp", 0o755))
	late.writeUnsavedFile("slice1.temp/rank1")
	late.renameEntry("slice1.temp", "slice1")
	late.endUnfinishedWatch(watch)
	late.requireExitCodes(map[string]int{"chk1": 6, "plt1": 6, "slice1": 6})
	early.writeFile("plt1/rank0", "half, rest")
	early.endWatch(early.startWatch())
	expected := map[string]string{"chk1/rank0": "whole", "chk1/rank1": "chk1.temp/rank1", "plt1/rank0": "half, rest", "plt1/rank1": "plt1.temp/rank1"}
	expected["slice1/rank0"], expected["slice1/rank1"] = "whole", ""
	saved := downloadFiles(t, user, late.remotePath)
	maps.DeleteFunc(saved, func(name, _ string) bool { return strings.HasPrefix(name, "note-") }) // from writeUnsavedFile
	require.Equal(t, expected, saved)
}

func testEarlierPartWithCommonNameStays(t *testing.T, user harness.User) {
	early, late := newWatchedRun(t, user, "/common-name"), newWatchedRun(t, user, "/common-name")
	early.writeVersion("plt1", "Header rank0", "plt1.temp/Header")
	runPut(user, early.source, early.remotePath)
	watch := late.startWatch()
	late.writeAndWait("plt1.temp/Header", "plt1.temp/rank1")
	late.renameEntry("plt1.temp", "plt1")
	require.Contains(t, late.endUnfinishedWatch(watch), "/common-name/plt1/rank0")
	late.runGet("plt1").RequireExitCode(6)
	runPut(user, early.source, early.remotePath)
	require.Len(t, downloadFiles(t, user, late.remotePath), 3)
}

// The first job declares its files and saves none. The second saves nothing before its renames.
func testRenameOverUnsavedDeclarations(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/only-declared"), newWatchedRun(t, user, "/only-declared")
	for _, name := range []string{"fewer1/rank0", "fewer1/rank1", "same1/rank0", "shared1/rank1"} {
		harness.WriteRandomFile(t, first.source+"/"+name, 2<<20)
	}
	put := user.Command("put", first.source, first.remotePath, "--partial", "--bwlimit", "10K").Start()
	harness.WaitUntil(t, "the files are declared", func() bool { return user.Run("stat", first.remotePath+"/shared1").ExitCode == 0 })
	require.NoError(t, put.Process.Signal(os.Interrupt))
	put.Wait()
	watch := second.startWatch()
	for _, output := range []string{"fewer1", "same1", "shared1"} {
		require.NoError(t, os.Mkdir(second.source+"/"+output+".temp", 0o755))
		second.writeUnsavedFile(output + ".temp/rank0")
		second.renameEntry(output+".temp", output)
	}
	second.endUnfinishedWatch(watch)
	second.requireExitCodes(map[string]int{"fewer1": 6, "same1": 0, "shared1": 6})
}

func testRenameOfSharedOutputStaysUnfinished(t *testing.T, user harness.User) {
	north, south := newWatchedRun(t, user, "/two-names"), newWatchedRun(t, user, "/two-names")
	north.writeFile("plt1/north", "north")
	south.writeFile("plt1/south", "south")
	runPut(user, north.source+"/", south.source+"/", north.remotePath)
	watch := north.startWatch()
	north.waitForScan()
	north.renameEntry("plt1", "north1")
	north.endUnfinishedWatch(watch)
	north.runGet("north1").RequireExitCode(6)
}

func testEarlyFailureOutlastsLaterHost(t *testing.T, user harness.User) {
	good, failed := newWatchedRun(t, user, "/fails-early"), newWatchedRun(t, user, "/fails-early")
	failedWatch := failed.startWatch()
	failed.writeAndWait("b1")
	goodWatch := good.startWatch()
	good.writeAndWait("a1")
	failed.crashJob(failedWatch)
	good.endWatch(goodWatch)
	good.runGet("").RequireExitCode(6)
	failed.endWatch(failed.startWatch())
	good.runGet("").RequireExitCode(0)
}

func testSuccessDuringSlowDeletion(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/ends-in-deletion")
	watch := run.startWatch()
	run.writeAndWait("plt1/a", "plt1/b", "chk1/a", "chk1/b")
	run.writeUnsavedFile("plt1/unsaved")
	run.writeUnsavedFile("chk1/unsaved")
	run.deleteEntries("plt1/unsaved", "plt1/a", "chk1/unsaved", "chk1/a")
	run.waitForScan()
	run.writeAndWait("chk1/later")
	run.endUnfinishedWatch(watch)
	run.requireExitCodes(map[string]int{"plt1": 6, "chk1": 0})
}

func testChmodLeavesRenameAReplacement(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/chmod-then-rename"), newWatchedRun(t, user, "/chmod-then-rename")
	first.writeVersion("plt5", "rank0 rank1", "first")
	runPut(user, first.source, first.remotePath)
	watch := second.startWatch()
	second.writeAndWait("plt5.temp/rank0", "plt5.temp/Header")
	user.MustRun("chmod", "-R", "g+w", second.remotePath)
	second.renameEntry("plt5.temp", "plt5")
	second.endWatch(watch)
	require.Equal(t, readFiles(t, second.source), downloadFiles(t, user, second.remotePath))
}

// A restarted simulation writes one step with any number of ranks, in place or by a rename, while a watch is running or not.
func testRandomRewritesNeverMix(t *testing.T, user harness.User) {
	reader := user.LogInNewUser("rewrites")
	for seed := range *runSeedCount {
		run, random := newWatchedRun(t, user, fmt.Sprint("/rewrites-", seed)), rand.New(rand.NewPCG(seed, 0))
		require.NoError(t, os.Chmod(run.source, 0o755))
		for version := range 4 {
			watch, isWatched := run.startWatch(), random.IntN(2) == 0
			if run.waitForScan(); !isWatched {
				killCommand(t, watch)
			}
			run.deleteEntries("plt1")
			directory := "plt1" + []string{"", ".temp"}[random.IntN(2)]
			expected := run.writeVersion(directory, strings.Join([]string{"Header", "rank0", "rank1", "rank2"}[:2+random.IntN(3)], " "), fmt.Sprint(version))
			if directory != "plt1" {
				if isWatched && random.IntN(2) == 0 {
					run.waitForScan()
				}
				run.renameEntry(directory, "plt1")
			}
			if !isWatched {
				watch = run.startWatch()
			}
			run.requireOneVersionOrConflict(watch, expected)
			require.Equal(t, version > 0, reader.Run("cat", run.remotePath+"/plt1/Header").ExitCode != 0, "the header is private")
			user.MustRun("chmod", "600", run.remotePath+"/plt1/Header")
		}
	}
}

func (r watchedRun) requireOneVersionOrConflict(watch *harness.Command, expected map[string]string) {
	require.NoError(r.t, os.WriteFile(r.untilFile, nil, 0o644))
	if result := watch.Wait(); result.ExitCode == 0 {
		r.runGet("").RequireExitCode(0)
		require.Equal(r.t, expected, downloadFiles(r.t, r.user, r.remotePath+"/plt1"))
	} else {
		result.RequireExitCode(6)
		r.runGet("plt1").RequireExitCode(6)
		require.Greater(r.t, len(listRemoteNames(r.user, r.remotePath+"/plt1")), len(expected), "only stale files leave the output unfinished")
	}
	require.NoError(r.t, os.Remove(r.untilFile))
}
