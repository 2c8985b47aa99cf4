package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestExportedAndAbortedRuns(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}, map[string]func(*testing.T, harness.User){
		"import publishes and replaces": testImportPublishesAndReplaces,
		"import of one output":          testImportOfOneOutput,
		"open run":                      testOpenRunIsExportedListedAndAborted,
	})
}

func exportTree(t *testing.T, user harness.User, remotePath string, flags ...string) (exportPath string) {
	exportPath = t.TempDir() + "/exnode"
	user.MustRun(append([]string{"export", remotePath, exportPath}, flags...)...)
	return exportPath
}

// listExportedOutputs returns the paths that the export of a tree marks as published outputs.
func listExportedOutputs(user harness.User, remotePath string) (paths []string) {
	type record struct {
		Entry struct {
			Path   string
			Output bool
		}
	}
	for _, line := range harness.DecodeLines[record](user.MustRun("export", "--partial", remotePath, "-")) {
		if line.Entry.Output {
			paths = append(paths, line.Entry.Path)
		}
	}
	return paths
}

func testImportPublishesAndReplaces(t *testing.T, user harness.User) {
	run, copied := newWatchedRun(t, user, "/original"), newWatchedRun(t, user, "/copy")
	saveRun := func() string {
		user.MustRun("put", run.source+"/", run.remotePath, "--output", "rename:plt*", "--output", "rename:*.h5")
		return exportTree(t, user, run.remotePath)
	}
	run.writeFile("log", "log")
	run.writeFile("restart.h5", "first")
	first := run.renameIntoPlace("plt1", "Header Level_0/a Level_0/b", "first")
	firstExport := saveRun()
	user.MustRun("import", firstExport, "/copy")
	copied.requireWhole("plt1", first)
	require.Equal(t, []string{"/copy/plt1", "/copy/restart.h5"}, listExportedOutputs(user, "/copy"))
	user.MustRun("import", firstExport, "/copy")
	require.Empty(t, user.MustRun("trash", "ls", "/copy", "--json").Stdout, "an unchanged output is not replaced")

	second := run.renameIntoPlace("plt1", "Header Level_0/c", "second")
	user.MustRun("put", "--atomic", run.source+"/plt1", run.remotePath+"/plt1")
	user.MustRun("import", saveRun(), "/copy")
	copied.requireWhole("plt1", second)
	require.Equal(t, []string{"/copy/plt1", "/copy/restart.h5"}, listExportedOutputs(user, "/copy"))
	copied.runGet("").RequireExitCode(0)
}

func testImportOfOneOutput(t *testing.T, user harness.User) {
	run, ordinary := newWatchedRun(t, user, "/single"), newWatchedRun(t, user, "/ordinary")
	files := run.writeVersion("set", "a sub/b", "first")
	require.NoError(t, os.Symlink("a", run.source+"/set/link"))
	user.MustRun("put", "--atomic", run.source+"/set/", "/single/set")
	exportPath := exportTree(t, user, "/single/set")
	user.MustRun("import", exportPath, "/single/new/copy")
	run.requireWhole("new/copy", files)
	require.Equal(t, []string{"/single/new/copy", "/single/set"}, listExportedOutputs(user, "/single"))

	ordinary.writeFile("notes", "notes")
	user.MustRun("put", ordinary.source+"/", "/ordinary")
	user.MustRun("import", exportPath, "/ordinary")
	files["notes"] = "notes"
	ordinary.requireWhole("", files)
}

func testOpenRunIsExportedListedAndAborted(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/open")
	watch := run.startWatch("--output", "rename:plt*", "--part", "0/1", "--attempt", "job-7")
	files := run.renameIntoPlace("plt1", "a b", "whole")
	run.waitUntilPublished("plt1", files)
	run.writeAndStage("plt2.temp/a")
	require.Contains(t, user.MustRun("uploads", "ls", "/open").Stdout, "/open (part 0/1 of attempt job-7)")

	user.Run("import", exportTree(t, user, "/open", "--partial"), "/open-copy").RequireExitCode(6)
	require.Equal(t, []string{"/open-copy/plt1"}, listExportedOutputs(user, "/open-copy"))
	newWatchedRun(t, user, "/open-copy").requireWhole("plt1", files)

	require.Contains(t, user.MustRun("uploads", "abort", "/open").Stderr, "/open/.plt2.~incomplete~")
	watch.Wait().RequireExitCode(6)
	run.requireWhole(".plt2.~incomplete~", map[string]string{"a": "plt2.temp/a"})
	run.runGet("").RequireExitCode(0)
}

func TestImportThatOnlyAddsReplicasLeavesAnOutputPublished(t *testing.T) {
	t.Parallel()
	user := harness.StartCluster(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 2, Replicas: 1}).User
	run := newWatchedRun(t, user, "/run")
	files := run.writeVersion("plt1", "a sub/b", "plot")
	user.MustRun("put", run.source+"/", "/run", "--output", "rename:plt#")
	exportPath := exportTree(t, user, "/run")
	user.MustRun("import", exportPath, "/copy")
	user.MustRun("import", exportPath, "/copy", "--replicas", "2")
	copied := newWatchedRun(t, user, "/copy")
	copied.requireWhole("plt1", files)
	copied.runGet("").RequireExitCode(0)
	require.Equal(t, []string{"/copy/plt1"}, listExportedOutputs(user, "/copy"))
	require.Contains(t, user.MustRun("ls", "/copy/plt1/a", "--json").Stdout, `"min_replicas":2`)
}
