package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// The writer pauses for longer than the minimum age, so the first part is saved under the temporary name.
func testPartOfFileNeverGetsItsFinalName(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/paused-writer")
	watch := run.startWatch("--bwlimit", "200K")
	run.writeAndWait("plt1.tmp")
	rest := harness.WriteRandomFile(t, t.TempDir()+"/rest", 400<<10)
	require.NoError(t, errors.Join(os.WriteFile(run.source+"/plt1.tmp", append([]byte("plt1.tmp"), rest...), 0o644), os.Rename(run.source+"/plt1.tmp", run.source+"/plt1")))
	var first harness.Result
	harness.WaitUntil(t, "plt1 exists", func() bool {
		first = user.Run("cat", run.remotePath+"/plt1")
		return first.ExitCode == 0
	})
	require.Len(t, first.Stdout, len("plt1.tmp")+len(rest))
	run.endWatch(watch)
	require.Equal(t, []string{"plt1"}, listRemoteNames(user, run.remotePath))
}

func testMovedFileDoesNotRenameItsDirectory(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/staged")
	watch := run.startWatch("--remove-source", "--by-age")
	run.writeAndWait("plt1/first")
	run.waitUntilRemoved("plt1/first")
	run.writeAndWait("staging/rank1")
	require.NoError(t, errors.Join(os.Rename(run.source+"/staging/rank1", run.source+"/plt1/rank1"), os.Remove(run.source+"/staging")))
	run.endWatch(watch)
	require.Equal(t, map[string]string{"plt1/first": "plt1/first", "plt1/rank1": "staging/rank1"}, downloadFiles(t, user, run.remotePath))
}

// A simulation links one mesh into each checkpoint, and deletes the one before.
func testHardLinkIsNoRename(t *testing.T, user harness.User) {
	run, mesh := newWatchedRun(t, user, "/linked"), t.TempDir()+"/mesh"
	content := harness.WriteRandomFile(t, mesh, 10)
	watch := run.startWatch()
	run.writeAndWait("chk1/first")
	require.NoError(t, os.Link(mesh, run.source+"/chk1/mesh"))
	run.waitUntilSaved("chk1/mesh", content)
	require.NoError(t, errors.Join(os.RemoveAll(run.source+"/chk1"), os.Mkdir(run.source+"/chk2", 0o755), os.Link(mesh, run.source+"/chk2/mesh")))
	run.endWatch(watch)
	require.Equal(t, []string{"chk1/", "chk1/first", "chk1/mesh", "chk2/", "chk2/mesh"}, listRemoteNames(user, run.remotePath))
}
