package e2e

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// unfinishedFixture can stop a put partway, by pausing the depots.
type unfinishedFixture struct {
	*harness.Cluster
	source string
}

func TestUnfinishedTreesAreNotMistakenForWholeOnes(t *testing.T) {
	t.Parallel()
	f := unfinishedFixture{harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()}
	harness.WriteRandomFile(t, f.source+"/a-empty", 0)
	harness.WriteRandomFile(t, f.source+"/output/data", 3<<20)
	t.Run("killed put", f.testKilledPut)
	t.Run("interrupted put", f.testInterruptedPut)
	t.Run("export", f.testExportKeepsMarks)
	t.Run("file system and tree cache", f.testMarkerInGoPackage)
	t.Run("removal during a put", f.testRemovalDuringPut)
}

// runDuringPut calls action while a put to root has saved a part of the source, and returns the result of the put.
func (f unfinishedFixture) runDuringPut(t *testing.T, root string, action func(put *harness.Command)) harness.Result {
	user := f.ForTest(t)
	f.Pause(f.Depots()...)
	put := user.Command("put", f.source, root).Start()
	func() {
		defer f.Resume(f.Depots()...)
		harness.WaitUntil(t, "the empty file is saved", func() bool { return user.Run("stat", root+"/a-empty").ExitCode == 0 })
		action(put)
	}()
	return put.Wait()
}

func (f unfinishedFixture) testKilledPut(t *testing.T) {
	user, output, exNodePath := f.ForTest(t), t.TempDir(), t.TempDir()+"/run.exnode"
	f.runDuringPut(t, "/killed/run", func(put *harness.Command) { require.NoError(t, put.Process.Kill()) })
	require.Regexp(t, `upload \d+ by admin`, user.Run("get", "/killed/run", output).RequireExitCode(6).Stderr)
	require.FileExists(t, output+"/a-empty")
	user.Run("get", "/killed", t.TempDir()).RequireExitCode(6)
	user.Run("export", "/killed/run", exNodePath).RequireExitCode(6)
	require.FileExists(t, exNodePath)
	user.MustRun("get", "/killed/run", output, "--partial")
	user.MustRun("export", "/killed/run", exNodePath, "--partial")
	user.MustRun("get", "/killed", t.TempDir(), "--exclude", "run")
	require.Contains(t, user.MustRun("ls", "-l", "/killed").Stdout, "unfinished")
	require.Contains(t, user.MustRun("ls", "/killed/run").Stderr, "unfinished")

	user.MustRun("mv", "/killed/run", "/killed/moved")
	user.Run("get", "/killed/moved", output).RequireExitCode(6)
	user.MustRun("put", f.source, "/killed/moved")
	user.MustRun("get", "/killed/moved", output)
	require.NoError(t, sampledata.CompareContents(f.source, output))
}

func (f unfinishedFixture) testInterruptedPut(t *testing.T) {
	user, omar := f.ForTest(t), logInNewUser(t, f.ForTest(t), "omar")
	user.MustRun("put", f.source, "/project/run/finished")
	f.runDuringPut(t, "/project/run", func(put *harness.Command) { require.NoError(t, put.Process.Signal(os.Interrupt)) })
	user.MustRun("get", "--follow", "--timeout", "3s", "/project/run/finished", t.TempDir())
	user.MustRun("get", "/project/run/finished", t.TempDir())

	user.MustRun("put", writeSmallTree(t, 1), "/project")
	user.MustRun("put", f.source, "/project/run", "--include", "a-empty")
	require.Contains(t, user.Run("get", "--follow", "--timeout", "3s", "/project/run", t.TempDir()).RequireExitCode(1).Stderr, "interrupted")

	type uploadRow struct{ Path, Owner, State string }
	require.Equal(t, []uploadRow{{"/project/run", "admin", "interrupted"}}, harness.DecodeLines[uploadRow](omar.MustRun("uploads", "ls", "--json", "/project")))
	omar.Run("uploads", "abort", "/project").RequireExitCode(1)
	user.MustRun("uploads", "abort", "/project")
	user.Run("uploads", "abort", "/project").RequireExitCode(3)
	user.MustRun("get", "--follow", "/project/run", t.TempDir())
}

func (f unfinishedFixture) testRemovalDuringPut(t *testing.T) {
	user := f.ForTest(t)
	var follower *harness.Command
	f.runDuringPut(t, "/raced", func(*harness.Command) {
		output := t.TempDir()
		follower = user.Command("get", "--follow", "/raced", output).Start()
		waitForFile(t, output+"/a-empty")
		user.MustRun("rm", "-r", "/raced")
	}).RequireExitCode(6)
	follower.Wait().RequireExitCode(6)
	user.Run("ls", "/raced").RequireExitCode(3)
}

func (f unfinishedFixture) testExportKeepsMarks(t *testing.T) {
	user, output, exNodePath := f.ForTest(t), t.TempDir(), t.TempDir()+"/run.exnode"
	finishPut := user.StartWatch(f.source, "/exported", "/exported/output/data")
	harness.WaitUntil(t, "the output is finished", func() bool { return user.Run("export", "/exported/output", "-").ExitCode == 0 })
	user.MustRun("export", "--partial", "/exported", exNodePath)
	finishPut()

	require.Regexp(t, `upload \d+ by admin`, user.Run("get", "--exnode", exNodePath, output).RequireExitCode(6).Stderr)
	require.FileExists(t, output+"/output/data")
	user.MustRun("get", "--exnode", exNodePath, output, "--partial")
	user.Run("import", exNodePath, "/imported").RequireExitCode(6)
	user.Run("get", "/imported", t.TempDir()).RequireExitCode(6)
	requireDownloadedContents(t, user, "/imported/output", f.source+"/output")
	user.MustRun("import", "--partial", exNodePath, "/imported")
	user.MustRun("get", "/imported", t.TempDir())
}

func (f unfinishedFixture) testMarkerInGoPackage(t *testing.T) {
	user, reader := f.ForTest(t), f.NewClient("site-02")
	user.MustRun("put", f.source, "/cached/run")
	cache, err := reader.OpenTreeCache(t.Context(), "/cached", client.TreeCacheOptions{IncludeMarkers: true})
	require.NoError(t, err)
	defer cache.Close()
	statMarker := func() error { return discardResult(cache.Stat(t.Context(), "/cached/run/!UNFINISHED")) }
	require.ErrorIs(t, statMarker(), client.ErrNotFound)

	finishPut := user.StartWatch(f.source, "/cached/run", "/cached/run/output")
	harness.WaitUntil(t, "the cache has the marker", func() bool { return statMarker() == nil })
	files := reader.FS(t.Context(), "/cached")
	require.ErrorAs(t, os.CopyFS(t.TempDir(), files), new(*client.UnfinishedError))
	require.NoError(t, discardResult(fs.ReadFile(files, "run/output/data")))

	require.NoError(t, statMarker())
	finishPut()
	require.ErrorIs(t, statMarker(), client.ErrNotFound)
	require.NoError(t, os.CopyFS(t.TempDir(), files))
}
