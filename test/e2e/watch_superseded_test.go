package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// supersedeWatch runs a put of source onto the root while watch is suspended.
func (r watchedRun) supersedeWatch(watch *harness.Command, source string) {
	r.suspendUntilInterrupted(watch)
	runPut(r.user, source, r.remotePath)
	require.NoError(r.t, watch.Process.Signal(syscall.SIGCONT))
}

func testSupersededWatchChangesNothingAfterConflict(t *testing.T, user harness.User) {
	silent, later := newWatchedRun(t, user, "/after-conflict"), newWatchedRun(t, user, "/after-conflict")
	watch := silent.startWatch()
	silent.writeAndWait("inputs", "run.log", "plt2/Header")
	later.writeVersion(".", "inputs run.log plt1/data.200 plt2/data", "later")
	later.writeFile("plt2/Header", "plt2/Header")
	silent.suspendUntilInterrupted(watch)
	runPut(user, later.source, later.remotePath)
	silent.writeFile("plt1/data.100", "silent")
	silent.renameEntry("plt2", "plt2.old")
	require.NoError(t, os.WriteFile(silent.untilFile, nil, 0o644))
	require.NoError(t, watch.Process.Signal(syscall.SIGCONT))
	require.Contains(t, watch.Wait().RequireExitCode(6).Stderr, "another version of /after-conflict/inputs")
	require.Equal(t, readFiles(t, later.source), downloadFiles(t, user, later.remotePath))
}

func testSupersededWatchReplacesNoLaterOutput(t *testing.T, user harness.User) {
	for name, causeConflict := range map[string]func(silent watchedRun){
		"written1/data": func(silent watchedRun) { silent.writeFile("written1/data", "silent") },
		"written_1":     func(silent watchedRun) { silent.writeFile("written_1", "silent") },
		"mixed1/data": func(silent watchedRun) {
			silent.writeAndWait("mixed1/other")
			silent.writeFile("mixed1/data", "silent")
		},
		"renamed1/data": func(silent watchedRun) {
			silent.writeAndWait("renamed1.temp/data")
			silent.renameEntry("renamed1.temp", "renamed1")
		},
		"renamed_1": func(silent watchedRun) {
			silent.writeAndWait("renamed_1.tmp")
			silent.renameEntry("renamed_1.tmp", "renamed_1")
		},
		"latest": func(silent watchedRun) { require.NoError(silent.t, os.Symlink("silent", silent.source+"/latest")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			remotePath := "/later-" + strings.TrimSuffix(name, "/data")
			silent, later := newWatchedRun(t, user.ForTest(t), remotePath), newWatchedRun(t, user.ForTest(t), remotePath)
			watch := silent.startWatch()
			silent.writeAndWait("inputs")
			expected := later.writeVersion(".", "written1/data renamed1/data mixed1/data written_1 renamed_1", "later")
			require.NoError(t, os.Symlink("written_1", later.source+"/latest"))
			expected["latest"] = "later"
			silent.supersedeWatch(watch, later.source)
			silent.waitForScan()
			causeConflict(silent)
			require.NoError(t, os.WriteFile(silent.untilFile, nil, 0o644))
			result := watch.Wait()
			for name, content := range expected {
				require.Equal(t, content, later.user.Run("cat", remotePath+"/"+name).Stdout, name)
			}
			require.Contains(t, result.RequireExitCode(6).Stderr, "another version of "+remotePath+"/"+name)
			later.requireExitCodes(map[string]int{"renamed1": 0, "written_1": 0, "renamed_1": 0, "": 6})
			if name == "mixed1/data" {
				later.runGet("mixed1").RequireExitCode(6)
			}
		})
	}
}

func testSupersededWatchMovesNoLaterOutput(t *testing.T, user harness.User) {
	silent, later := newWatchedRun(t, user, "/moved-later-output"), newWatchedRun(t, user, "/moved-later-output")
	watch := silent.startWatch()
	silent.writeAndWait("moved1/data")
	expected := later.writeVersion(".", "moved1/data", "later")
	silent.supersedeWatch(watch, later.source)
	silent.renameEntry("moved1", "moved1.old")
	require.NoError(t, os.WriteFile(silent.untilFile, nil, 0o644))
	watch.Wait().RequireExitCode(6)
	require.Equal(t, expected["moved1/data"], user.MustRun("cat", later.remotePath+"/moved1/data").Stdout)
}

func testSupersededWatchContinuesPutOfItsSource(t *testing.T, user harness.User) {
	silent, copied := newWatchedRun(t, user, "/put-of-copy"), newWatchedRun(t, user, "/put-of-copy")
	watch := silent.startWatch()
	silent.writeAndWait("inputs")
	copied.writeFile("status", "status")
	copied.writeFile("plt1/Header", "plt1.temp/Header")
	silent.supersedeWatch(watch, copied.source)
	silent.writeFile("status", "status")
	silent.waitForScan()
	silent.waitForScan()
	silent.writeAndWait("plt1.temp/Header")
	silent.renameIntoPlace("plt1", "data")
	silent.writeFile("status", "done")
	silent.endWatch(watch)
	files := downloadFiles(t, user, silent.remotePath)
	require.Equal(t, "done", files["status"])
	require.Equal(t, []string{"Header", "data"}, listRemoteNames(user, silent.remotePath+"/plt1"))
}

func testSupersededWatchReplacesNoOnlyCopy(t *testing.T, user harness.User) {
	silent, other := newWatchedRun(t, user, "/different-only-copy"), newWatchedRun(t, user, "/different-only-copy")
	watch := silent.startWatch("--remove-source")
	silent.writeAndWait("input")
	silent.suspendUntilInterrupted(watch)
	other.writeFile("plt1/Header", "second")
	runPut(user, other.source, other.remotePath, "--remove-source")
	require.NoError(t, watch.Process.Signal(syscall.SIGCONT))
	silent.writeAndWait("notes")
	silent.writeFile("plt1/Header", "silent")
	require.Contains(t, watch.Wait().RequireExitCode(6).Stderr, "another version of /different-only-copy/plt1/Header")
	require.Equal(t, "second", user.MustRun("cat", "/different-only-copy/plt1/Header").Stdout)
}

func testSupersededWatchReopensNoLaterOutput(t *testing.T, user harness.User) {
	silent, later := newWatchedRun(t, user, "/not-reopened"), newWatchedRun(t, user, "/not-reopened")
	watch := silent.startWatch("--remove-source")
	silent.writeAndWait("input")
	silent.suspendUntilInterrupted(watch)
	expected := later.writeVersion("plt1", "Header data", "later")
	runPut(user, later.source, later.remotePath, "--remove-source")
	require.NoError(t, watch.Process.Signal(syscall.SIGCONT))
	silent.writeAndWait("notes")
	silent.writeFile("plt1/Header", "later")
	require.NoError(t, os.WriteFile(silent.untilFile, nil, 0o644))
	watch.Wait()
	require.Equal(t, expected, downloadFiles(t, user, later.remotePath+"/plt1"))
}
