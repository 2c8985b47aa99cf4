package e2e

import (
	"os"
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

func testSupersededWatchSavesItsOtherFiles(t *testing.T, user harness.User) {
	silent, other := newWatchedRun(t, user, "/shared-hostname"), newWatchedRun(t, user, "/shared-hostname")
	watch := silent.startWatch("--remove-source", "--keep-last", "0")
	silent.writeAndWait("hostname")
	other.writeFile("hostname", "other host")
	silent.supersedeWatch(watch, other.source)
	silent.renameIntoPlace("plt1", "data")
	silent.waitUntilWhole("plt1")
	silent.waitUntilRemoved("plt1/data")
	silent.writeFile("plt2/data", "last")
	require.NoError(t, os.WriteFile(silent.untilFile, nil, 0o644))
	require.Contains(t, watch.Wait().RequireExitCode(6).Stderr, "another version of /shared-hostname/hostname")
	require.Equal(t, "other host", user.MustRun("cat", "/shared-hostname/hostname").Stdout)
	require.Equal(t, "last", user.MustRun("cat", "/shared-hostname/plt2/data").Stdout)
	silent.runGet("").RequireExitCode(6)

	silent.endWatch(silent.startWatch("--remove-source", "--keep-last", "0"))
	require.Equal(t, map[string]string{"hostname": "hostname", "plt1/data": "plt1.temp/data", "plt2/data": "last"}, downloadFiles(t, user, silent.remotePath))
}

func testSupersededWatchReplacesNoLaterOutput(t *testing.T, user harness.User) {
	silent, later := newWatchedRun(t, user, "/later-outputs"), newWatchedRun(t, user, "/later-outputs")
	watch := silent.startWatch()
	silent.writeAndWait("inputs", "moved1/data")
	expected := later.writeVersion(".", "moved1/data written1/data renamed1/data mixed1/data written_1 renamed_1", "later")
	silent.supersedeWatch(watch, later.source)
	silent.waitForScan()
	silent.writeFile("written1/data", "silent")
	silent.writeFile("written_1", "silent")
	silent.writeFile("mixed1/data", "silent")
	silent.writeAndWait("mixed1/other", "renamed1.temp/data", "renamed_1.tmp")
	silent.renameEntry("renamed1.temp", "renamed1")
	silent.renameEntry("renamed_1.tmp", "renamed_1")
	silent.renameEntry("moved1", "moved1.old")
	silent.waitForScan()
	require.NoError(t, os.WriteFile(silent.untilFile, nil, 0o644))
	result := watch.Wait()
	for name, content := range expected {
		require.Equal(t, content, user.Run("cat", later.remotePath+"/"+name).Stdout, name)
	}
	result.RequireExitCode(6)
	later.requireExitCodes(map[string]int{"renamed1": 0, "written_1": 0, "renamed_1": 0, "mixed1": 6, "": 6})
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
