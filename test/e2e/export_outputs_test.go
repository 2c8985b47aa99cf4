package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestExportsKeepOutputsWhole(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}, map[string]func(*testing.T, harness.User){
		"through a symlink":  testExportThroughSymlinkKeepsOutputs,
		"unfinished export":  testImportOfAnUnfinishedExportKeepsTheOutput,
		"ordinary directory": testImportedOutputReplacesAnOrdinaryDirectory,
		"changed symlink":    testImportReplacesAnOutputWhoseSymlinkHasChanged,
	})
}

func testExportThroughSymlinkKeepsOutputs(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/linked")
	run.writeVersion("42/chk", "a b", "first")
	require.NoError(t, os.Symlink("42", run.source+"/latest"))
	require.NoError(t, os.Symlink("42/chk", run.source+"/newest"))
	user.MustRun("put", run.source+"/", "/linked", "--output", "rename:chk")
	require.Equal(t, []string{"/linked/latest/chk"}, listExportedOutputs(user, "/linked/latest"))
	require.Equal(t, []string{"/linked/newest"}, listExportedOutputs(user, "/linked/newest"))
}

func testImportOfAnUnfinishedExportKeepsTheOutput(t *testing.T, user harness.User) {
	run, archive := newWatchedRun(t, user, "/unfinished"), newWatchedRun(t, user, "/unfinished-archive")
	whole := run.writeVersion("chk", "header state", "whole")
	user.MustRun("put", "--atomic", run.source+"/chk/", "/unfinished-archive/chk")
	run.writeVersion("chk", "header state", "half")
	run.writeFile("log", "log")
	user.MustRun("put", "--partial", run.source+"/", "/unfinished")
	for _, suffix := range []string{"/chk", ""} {
		user.Run("import", exportTree(t, user, "/unfinished"+suffix, "--partial"), "/unfinished-archive"+suffix).RequireExitCode(6)
		archive.requireWhole("chk", whole)
	}
	archive.waitUntilSaved("log", []byte("log"))
}

func testImportReplacesAnOutputWhoseSymlinkHasChanged(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/symlink")
	for _, target := range []string{"a", "b"} {
		run.writeFile("plt/"+target, target)
	}
	for _, target := range []string{"a", "b"} {
		run.deleteEntries("plt/mesh")
		require.NoError(t, os.Symlink(target, run.source+"/plt/mesh"))
		user.MustRun("put", "--atomic", run.source+"/plt/", "/symlink/plt")
		user.MustRun("import", exportTree(t, user, "/symlink"), "/symlink-archive")
		require.Equal(t, target, user.MustRun("cat", "/symlink-archive/plt/mesh").Stdout)
	}
}

func testImportedOutputReplacesAnOrdinaryDirectory(t *testing.T, user harness.User) {
	run, archive := newWatchedRun(t, user, "/replacing"), newWatchedRun(t, user, "/replacing-archive")
	archive.writeVersion("chk", "a b", "first")
	user.MustRun("put", archive.source+"/", archive.remotePath)
	second := run.writeVersion("chk", "a", "second")
	user.MustRun("put", "--atomic", run.source+"/chk/", "/replacing/chk")
	user.MustRun("import", exportTree(t, user, "/replacing"), archive.remotePath)
	archive.requireWhole("chk", second)
	archive.runGet("").RequireExitCode(0)
	require.Contains(t, user.MustRun("ls", "-r", archive.remotePath).Stdout, ".chk.~")
}
