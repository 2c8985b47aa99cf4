package e2e

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func (r watchedRun) writeFile(name, content string) {
	r.t.Helper()
	require.NoError(r.t, os.MkdirAll(filepath.Dir(r.source+"/"+name), 0o755))
	require.NoError(r.t, os.WriteFile(r.source+"/"+name, []byte(content), 0o644))
}

// writeAndWait writes each file with its name as its content, once the one before is saved and thus older than the minimum age.
func (r watchedRun) writeAndWait(names ...string) {
	r.t.Helper()
	for _, name := range names {
		r.writeFile(name, name)
		r.waitUntilSaved(name, []byte(name))
	}
}

func (r watchedRun) waitUntilRemoved(name string) {
	r.t.Helper()
	harness.WaitUntil(r.t, name+" is removed", func() bool {
		matches, err := filepath.Glob(filepath.Dir(r.source+"/"+name) + "/*" + filepath.Base(name))
		return err == nil && len(matches) == 0
	})
}

func (r watchedRun) requireLocalNames(expected ...string) {
	r.t.Helper()
	require.ElementsMatch(r.t, expected, slices.Collect(maps.Keys(readFiles(r.t, r.source))))
}

func (r watchedRun) runGet(name string) harness.Result {
	return r.user.Run("get", r.remotePath+"/"+name, r.t.TempDir())
}

func killCommand(t *testing.T, command *harness.Command) {
	require.NoError(t, command.Process.Kill())
	command.Wait()
}

func testRemovalNeedsFreshProof(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/fresh-proof")
	run.writeFile("out1", "out1")
	writer, err := os.OpenFile(run.source+"/out1", os.O_WRONLY, 0)
	require.NoError(t, err)
	runPut(user, run.source, run.remotePath)
	watch := run.startWatch("--remove-source")
	run.writeAndWait("log")
	user.MustRun("rm", "--purge", run.remotePath+"/out1")
	require.NoError(t, writer.Close())
	run.writeAndWait("out2", "out3")
	run.waitUntilRemoved("out1")
	user.MustRun("rm", "--purge", run.remotePath+"/out2") // saved by this watch, and kept as the last finished one
	run.writeAndWait("out4")
	run.waitUntilRemoved("out2")
	for _, name := range []string{"out1", "out2"} {
		requireRemoteContent(t, user, run.remotePath+"/"+name, []byte(name))
	}
	require.EqualValues(t, 5, run.endWatch(watch).Files)
}

func testOutputRenamedIntoPlace(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/renamed")
	watch := run.startWatch("--remove-source")
	run.writeAndWait("plt10.temp/Level_0/first", "plt10.temp/Level_0/second")
	run.writeFile("plt10.temp/Header", "header")
	require.NoError(t, os.Rename(run.source+"/plt10.temp", run.source+"/plt10"))
	harness.WaitUntil(t, "the output is finished", func() bool { return run.runGet("plt10").ExitCode == 0 })
	require.Len(t, downloadFiles(t, user, run.remotePath+"/plt10"), 3)

	// The removal of an output's files changes the time of its local directory, which is no change for readers.
	finished := user.MustRun("stat", "--json", run.remotePath+"/plt10").Stdout
	require.NoError(t, os.Chtimes(run.source+"/plt10", time.Time{}, time.Now().Add(time.Hour)))

	// This rename happens while no watch is running.
	run.writeAndWait("plt20.temp/first")
	killCommand(t, watch)
	require.NoError(t, os.Rename(run.source+"/plt20.temp", run.source+"/plt20"))
	run.endWatch(run.startWatch("--remove-source"))
	run.runGet("").RequireExitCode(0)
	require.Equal(t, []string{"plt10/", "plt10/Header", "plt10/Level_0/", "plt10/Level_0/first", "plt10/Level_0/second", "plt20/", "plt20/first"}, listRemoteNames(user, run.remotePath))
	require.Equal(t, finished, user.MustRun("stat", "--json", run.remotePath+"/plt10").Stdout)
	run.requireLocalNames()
}

func testCheckpointAndLogsStay(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/restarted")
	run.writeFile("chk1/state", "fetched")
	runPut(user, run.source, run.remotePath, "--remove-source")
	watch := run.startWatch("--remove-source")
	user.MustRun("get", run.remotePath+"/chk1", run.source+"/chk1")
	var energies []byte
	for step := range 3 {
		energies = fmt.Appendln(energies, step)
		require.NoError(t, appendToFile(run.source+"/energy.dat", fmt.Appendln(nil, step)))
		run.writeFile("restart.h5", fmt.Sprint(step))
		run.writeAndWait(fmt.Sprint("plt", step), fmt.Sprint("slice", step))
	}
	run.runGet("chk1").RequireExitCode(0)
	run.waitUntilRemoved("plt0")
	run.waitUntilRemoved("slice0")
	run.requireLocalNames("chk1/state", "energy.dat", "restart.h5", "plt1", "plt2", "slice1", "slice2")

	require.NoError(t, os.WriteFile(run.untilFile, []byte("0\n"), 0o644))
	notices := watch.Wait().RequireExitCode(0).Stderr
	require.Contains(t, notices, "energy.dat: keeping it until the run ends")
	require.Contains(t, notices, "chk#: keeping each until a later one appears")
	saved := downloadFiles(t, user, run.remotePath)
	require.Len(t, saved, 9)
	require.Equal(t, string(energies), saved["energy.dat"])
	run.requireLocalNames()
}

// killPartway writes 12 files into a directory, and kills a slow put of the run once it has saved one of them.
func (r watchedRun) killPartway(directory string, startPut func(flags ...string) *harness.Command) {
	for index := range 12 {
		harness.WriteRandomFile(r.t, fmt.Sprintf("%s/%s/part%d", r.source, directory, index), 1<<20)
	}
	put := startPut("--bwlimit", "2MB")
	harness.WaitUntil(r.t, "a file is saved", func() bool { return r.user.Run("ls", r.remotePath+"/"+directory).Stdout != "" })
	killCommand(r.t, put)
	require.Less(r.t, len(listRemoteNames(r.user, r.remotePath+"/"+directory)), 12)
}

func testOtherPutsLeaveKilledPutUnfinished(t *testing.T, user harness.User) {
	run, other := newWatchedRun(t, user, "/half"), newWatchedRun(t, user, "/half")
	run.killPartway(".", func(flags ...string) *harness.Command {
		return user.Command(append([]string{"put", run.source, run.remotePath}, flags...)...).Start()
	})
	other.writeFile("notes.txt", "notes")
	other.writeFile("job.log", "log")
	for _, arguments := range [][]string{
		{run.source, "/half", "--exclude", "part*"}, {other.source + "/notes.txt", other.source + "/job.log", "/half/"}, {other.source, "/half"},
	} {
		notices := user.MustRun(append([]string{"put"}, arguments...)...).Stderr
		run.runGet("").RequireExitCode(6)
		require.Regexp(t, `still unfinished: .* missing, such as \["/half/part`, notices)
	}

	// Any upload can save what is missing.
	parts, err := filepath.Glob(run.source + "/part*")
	require.NoError(t, err)
	require.NotContains(t, user.MustRun(slices.Concat([]string{"put"}, parts, []string{"/half/"})...).Stderr, "unfinished")
	run.runGet("").RequireExitCode(0)
}

func testEmptyScratchLeavesOutputUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/empty-scratch")
	run.killPartway("plt1", run.startWatch)
	require.NoError(t, os.RemoveAll(run.source+"/plt1"))
	run.endUnfinishedWatch(run.startWatch())
	run.runGet("plt1").RequireExitCode(6)
	run.runGet("").RequireExitCode(6)
	user.MustRun("rm", "-r", run.remotePath+"/plt1")
	run.runGet("").RequireExitCode(0)
}

func testWatchSavesRemovedFilesAgain(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/made-good")
	watch := run.startWatch()
	run.writeAndWait("removed", "replaced", "plt1/removed")
	user.MustRun("rm", run.remotePath+"/removed")
	user.MustRun("rm", run.remotePath+"/plt1/removed")
	runPut(user, run.source+"/removed", run.remotePath+"/replaced")
	run.writeAndWait("plt2/next")
	harness.WaitUntil(t, "the output is finished", func() bool { return run.runGet("plt1").ExitCode == 0 })
	require.Len(t, downloadFiles(t, user, run.remotePath+"/plt1"), 1)
	require.EqualValues(t, 4, run.endWatch(watch).Files)
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testWatchReportsLostOnlyCopy(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/lost")
	watch := run.startWatch("--remove-source")
	run.writeAndWait("out1", "out2", "out3", "out4")
	run.waitUntilRemoved("out1")
	run.waitUntilRemoved("out2")
	user.MustRun("rm", "/lost/out1")
	user.MustRun("mv", "/lost/out2", "/archived")
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	result := watch.Wait().RequireExitCode(1)
	require.Contains(t, result.Stdout+result.Stderr, "1 of the files whose sources were removed, such as /lost/out1,")
}

func testFailedRunStaysUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/crashed")
	watch := run.startWatch("--remove-source")
	run.writeAndWait("chk1/state", "chk2/state")
	run.writeFile("chk2/half", "half")
	require.NoError(t, os.WriteFile(run.untilFile, []byte("139\r\n"), 0o644))
	watch.Wait().RequireExitCode(1)
	run.requireLocalNames("chk1/state", "chk2/state", "chk2/half")
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
	run.runGet("chk1").RequireExitCode(0)
	run.runGet("chk2").RequireExitCode(6)
	user.Run("get", "--follow", "--timeout", "3s", run.remotePath, t.TempDir()).RequireExitCode(1)
}

func testPartialPut(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/partial")
	for index := range 4 {
		name, modTime := fmt.Sprint("chk", index), time.Now().Add(time.Duration(index-5)*time.Hour)
		run.writeFile(name, name)
		require.NoError(t, os.Chtimes(run.source+"/"+name, modTime, modTime))
	}
	run.endWatch(run.startWatch("--partial", "--remove-source", "--keep-last", "2"))
	run.requireLocalNames("chk1", "chk2", "chk3")
	runPut(user, run.source, run.remotePath, "--partial", "--remove-source")
	run.requireLocalNames("chk2", "chk3")
	runPut(user, run.source, run.remotePath, "--include", "chk2")
	run.runGet("").RequireExitCode(6)
	runPut(user, t.TempDir(), run.remotePath)
	run.runGet("").RequireExitCode(0)

	runPut(user, run.source+"/chk3", run.remotePath+"/", "--partial")
	run.runGet("").RequireExitCode(6)
	user.Run("put", run.source+"/chk3", "/partial/chk3", "--partial").RequireExitCode(2)
	for _, flags := range [][]string{{"--by-age"}, {"--watch", "--keep-last", "1"}, {"--watch", "--remove-source", "--keep-last", "-1"}} {
		user.Run(append([]string{"put", run.source, run.remotePath}, flags...)...).RequireExitCode(2)
	}
}

func testKilledJobIsContinuedElsewhere(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/chained"), newWatchedRun(t, user, "/chained")
	watch := first.startWatch("--exclude", "*.tmp")
	first.writeAndWait("chk1/state")
	second.writeFile("chk2/state", "second job")
	require.Contains(t, user.MustRun("put", second.source, second.remotePath).Stderr, `missing, such as ["/chained/chk1/*"]`)
	second.runGet("").RequireExitCode(6)
	killCommand(t, watch)
	first.writeFile("chk1/undeclared", "written after the kill")
	require.NoError(t, os.Mkdir(second.source+"/chk1", 0o755))
	second.endUnfinishedWatch(second.startWatch("--exclude", "*.tmp"))
	second.runGet("chk1").RequireExitCode(6)
	second.runGet("chk2").RequireExitCode(0)

	runPut(user, first.source, first.remotePath, "--exclude", "*.tmp")
	second.runGet("").RequireExitCode(0)
	require.Len(t, downloadFiles(t, user, "/chained/chk1"), 2)
}

// waitForScan returns once the watch has seen all earlier changes.
func (r watchedRun) waitForScan() {
	// Each source has a name of its own, without the digits that would make it an output.
	name := "note-" + strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, filepath.Base(r.source))
	content := time.Now().String()
	r.writeFile(name, content)
	r.waitUntilSaved(name, []byte(content))
}

// writeUnsavedFile returns once the watch has seen a file that it cannot save, because the file stays open for writing.
func (r watchedRun) writeUnsavedFile(name string) (closeFile func()) {
	writer, err := os.Create(r.source + "/" + name)
	require.NoError(r.t, err)
	closeFile = func() { writer.Close() }
	r.t.Cleanup(closeFile)
	r.waitForScan()
	return closeFile
}

func testDeletedOutputStaysUnfinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/deleted")
	watch := run.startWatch()
	run.writeAndWait("deleted1/saved", "emptied1/saved", "finished1/saved", "temporary1/saved", "whole1/saved")
	for _, output := range []string{"deleted1", "emptied1", "finished1", "temporary1"} {
		run.writeUnsavedFile(output + "/unsaved")
	}
	run.writeAndWait("finished2/saved")
	run.waitForScan()
	for _, name := range []string{"deleted1", "emptied1/saved", "emptied1/unsaved", "finished1/unsaved", "temporary1/unsaved", "whole1"} {
		require.NoError(t, os.RemoveAll(run.source+"/"+name))
	}
	run.endUnfinishedWatch(watch)
	for output, expected := range map[string]int{"deleted1": 6, "emptied1": 6, "finished1": 6, "temporary1": 0, "whole1": 0, "": 6} {
		run.runGet(output).RequireExitCode(expected)
	}
}

func testRepeatedPutReportsClosedModes(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/closed")
	run.writeFile("plt1/same", "same")
	run.writeFile("log", "first")
	runPut(user, run.source, run.remotePath)
	user.MustRun("chmod", "-R", "o=", run.remotePath)
	run.writeFile("log", "second")
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	require.Contains(t, user.MustRun("put", run.source, run.remotePath).Stderr, "keep a stricter mode")
	require.Contains(t, run.startWatch().Wait().RequireExitCode(0).Stderr, "keep a stricter mode")
	require.NotRegexp(t, `(?m)^[d-].{6}r`, user.MustRun("ls", "-lr", run.remotePath).Stdout)
}

func testPartialPutIntoDirectory(t *testing.T, user harness.User) {
	source := t.TempDir() + "/run-42"
	harness.WriteRandomFile(t, source+"/plt1", 10)
	runPut(user, source, "/partial-runs/", "--partial")
	user.Run("get", "/partial-runs/run-42", t.TempDir()).RequireExitCode(6)
	runPut(user, source, "/partial-runs/")
	user.Run("get", "/partial-runs", t.TempDir()).RequireExitCode(0)
}

func testMergedDirectoriesGetTheStrictestMode(t *testing.T, user harness.User) {
	private, public := t.TempDir(), t.TempDir()
	harness.WriteRandomFile(t, private+"/shared/secret", 10)
	harness.WriteRandomFile(t, public+"/shared/notes", 10)
	require.NoError(t, errors.Join(os.Chmod(private, 0o700), os.Chmod(private+"/shared", 0o750), os.Chmod(public, 0o755), os.Chmod(public+"/shared", 0o755)))
	runPut(user, private+"/", public+"/", "/merged-1/")
	runPut(user, public+"/", private+"/", "/merged-2/")
	for _, root := range []string{"/merged-1", "/merged-2"} {
		destination := t.TempDir() + "/copy"
		user.MustRun("get", root, destination)
		for name, expected := range map[string]os.FileMode{"": 0o700, "/shared": 0o750} {
			info, err := os.Stat(destination + name)
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm(), root+name)
		}
	}
}
