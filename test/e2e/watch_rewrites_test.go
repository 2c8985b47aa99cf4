package e2e

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// writeVersion gives the files of a directory one content, and returns them by name. names is separated by spaces.
func (r watchedRun) writeVersion(directory, names, content string) map[string]string {
	files := map[string]string{}
	for name := range strings.FieldsSeq(names) {
		r.writeFile(directory+"/"+name, content)
		files[name] = content
	}
	return files
}

// listBackupNames returns the names of the files in the numbered copies of output.
func (r watchedRun) listBackupNames(output string) (names []string) {
	pattern := regexp.MustCompile(`^` + output + `\.~\d+~/(.*[^/])$`)
	for _, name := range listRemoteNames(r.user, r.remotePath) {
		if match := pattern.FindStringSubmatch(name); match != nil {
			names = append(names, match[1])
		}
	}
	return names
}

// Each output has two versions, of which the second is written while no upload is running.
func testOutputHasOneVersion(t *testing.T, user harness.User) {
	outputs := map[string]struct {
		first, second string
		isAddition    bool
	}{
		"fewer1":    {"Header Level_0/rank0 Level_0/rank1 Level_1/rank0", "Header Level_0/rank0", false},
		"other1":    {"Header stale", "Header new", false},
		"renamed1":  {"Header pid4711", "Header pid815", false},
		"diag1":     {"index data_100.h5 data_200.h5", "index data_200.h5 data_300.h5", true},
		"run1.zarr": {"rho/.zarray rho/0.0 T/0.0", "rho/.zarray rho/1.0", true},
		"hosts1":    {"a", "b", true},
	}
	for index, test := range []struct {
		hasCrashed, usesWatch bool
		flags                 []string
	}{{false, true, nil}, {false, true, []string{"--remove-source"}}, {true, true, nil}, {true, false, nil}} {
		first, second := newWatchedRun(t, user, fmt.Sprint("/one-version-", index)), newWatchedRun(t, user, fmt.Sprint("/one-version-", index))
		for output, versions := range outputs {
			first.writeVersion(output, versions.first, "first")
		}
		if test.hasCrashed {
			first.crashJob(first.startWatch())
		} else {
			first.endWatch(first.startWatch(test.flags...))
		}
		expected := map[string]map[string]string{}
		for output, versions := range outputs {
			expected[output] = second.writeVersion(strings.Replace(output, "renamed1", "renamed1.temp", 1), versions.second, "second")
		}
		earlier := listRemoteNames(user, first.remotePath) // it also separates the rename's timestamp from that of the last write
		second.renameEntry("renamed1.temp", "renamed1")
		if test.usesWatch {
			watch := second.startWatch()
			second.waitForScan()
			second.endWatch(watch)
		} else {
			runPut(user, second.source, second.remotePath)
		}
		for output, versions := range outputs {
			if versions.isAddition {
				require.Subset(t, listRemoteNames(user, second.remotePath), slices.DeleteFunc(slices.Clone(earlier), func(name string) bool { return !strings.HasPrefix(name, output) }))
				require.Equal(t, test.hasCrashed, second.runGet(output).ExitCode == 6, "%s of %+v", output, test)
			} else {
				require.Equal(t, expected[output], downloadFiles(t, user, second.remotePath+"/"+output), "%+v", test)
				require.ElementsMatch(t, strings.Fields(versions.first), second.listBackupNames(output))
			}
		}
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
	run, destination := newWatchedRun(t, user, "/rewritten-live"), t.TempDir()
	watch := run.startWatch()
	run.writeAndWait("chk1/rank0", "chk1/rank1", "plt1/first")
	follower := user.Command("get", "--follow", run.remotePath, destination).Start()
	waitForFile(t, destination+"/chk1/rank1")
	require.NoError(t, os.Remove(run.source+"/chk1/rank1"))
	require.NoError(t, os.RemoveAll(run.source+"/plt1"))
	expected := map[string]map[string]string{"chk1": run.writeVersion("chk1", "rank0", "new"), "plt1": run.writeVersion("plt1", "second", "new")}
	run.endWatch(watch)
	follower.Wait().RequireExitCode(0)
	for output, files := range expected {
		require.Equal(t, files, downloadFiles(t, user, run.remotePath+"/"+output))
		require.Equal(t, files, readFiles(t, destination+"/"+output))
	}
	require.Equal(t, []string{"first"}, run.listBackupNames("plt1"))
}

func testSlowRewriteOfAllNamesLeavesNoBackup(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/same-names"), newWatchedRun(t, user, "/same-names")
	first.writeVersion("plt1", "rank0 rank1", "first")
	first.crashJob(first.startWatch())
	watch := second.startWatch()
	second.writeAndWait("plt1/rank0")
	follower := user.Command("get", "--follow", second.remotePath, t.TempDir()).Start()
	second.writeAndWait("plt1/rank1")
	second.endWatch(watch)
	follower.Wait().RequireExitCode(0)
	require.Equal(t, readFiles(t, second.source), downloadFiles(t, user, second.remotePath))
}

// The second job resumes the upload whose marks are on both outputs. One of those also has an only copy.
func testRenameReplacesHalfOutputOfOwnUpload(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/own-half")
	run.writeVersion("chk1", "removed", "only copy")
	runPut(user, run.source, run.remotePath, "--remove-source")
	for _, output := range []string{"chk1", "plt1"} {
		run.writeVersion(output, "stale", "first")
	}
	run.crashJob(run.startWatch())
	for _, output := range []string{"chk1", "plt1"} {
		require.NoError(t, os.RemoveAll(run.source+"/"+output))
	}
	watch := run.startWatch()
	for _, output := range []string{"chk1", "plt1"} {
		run.writeAndWait(output + ".temp/new")
		run.renameEntry(output+".temp", output)
	}
	run.endWatch(watch)
	run.runGet("").RequireExitCode(0)
	require.Equal(t, []string{"new"}, listRemoteNames(user, run.remotePath+"/plt1"))
	require.Equal(t, []string{"removed", "stale"}, run.listBackupNames("chk1"))
}

func testPartOfEarlierHostStays(t *testing.T, user harness.User) {
	early, late := newWatchedRun(t, user, "/earlier-host"), newWatchedRun(t, user, "/earlier-host")
	early.writeFile("plt1/rank0.h5", "half")
	early.crashJob(early.startWatch())
	watch := late.startWatch()
	late.writeAndWait("plt1.temp/rank1.h5")
	late.renameEntry("plt1.temp", "plt1")
	late.endWatch(watch)
	late.runGet("plt1").RequireExitCode(6)
	early.writeFile("plt1/rank0.h5", "whole")
	early.endWatch(early.startWatch())
	require.Equal(t, map[string]string{"plt1/rank0.h5": "whole", "plt1/rank1.h5": "plt1.temp/rank1.h5"}, downloadFiles(t, user, late.remotePath))
}

func testRestartedHostAddsToPartOfRunningHost(t *testing.T, user harness.User) {
	running, restarted := newWatchedRun(t, user, "/restarted-host"), newWatchedRun(t, user, "/restarted-host")
	runningWatch := running.startWatch()
	running.writeAndWait("plt1.temp/a")
	running.renameEntry("plt1.temp", "plt1")
	harness.WaitUntil(t, "the first part is finished", func() bool { return running.runGet("plt1").ExitCode == 0 })
	watch := restarted.startWatch()
	restarted.writeAndWait("plt1.temp/b")
	restarted.renameEntry("plt1.temp", "plt1")
	restarted.endWatch(watch)
	running.endWatch(runningWatch)
	require.Equal(t, []string{"plt1/", "plt1/a", "plt1/b"}, listRemoteNames(user, running.remotePath))
}

// The first job declares its files and saves none. The second saves nothing before its renames.
func testRenameOverUnsavedDeclarations(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/only-declared"), newWatchedRun(t, user, "/only-declared")
	for _, name := range []string{"rewritten1/rank0", "rewritten1/rank1", "shared1/rank1"} {
		harness.WriteRandomFile(t, first.source+"/"+name, 2<<20)
	}
	put := user.Command("put", first.source, first.remotePath, "--partial", "--bwlimit", "10K").Start()
	harness.WaitUntil(t, "the files are declared", func() bool { return user.Run("stat", first.remotePath+"/shared1").ExitCode == 0 })
	require.NoError(t, put.Process.Signal(os.Interrupt))
	put.Wait()
	watch := second.startWatch()
	for _, output := range []string{"rewritten1", "shared1"} {
		require.NoError(t, os.Mkdir(second.source+"/"+output+".temp", 0o755))
		second.writeUnsavedFile(output + ".temp/rank0")
		second.renameEntry(output+".temp", output)
	}
	second.endWatch(watch)
	second.requireExitCodes(map[string]int{"rewritten1": 0, "shared1": 6})
}
