package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestPutOfTrees(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 3}, map[string]func(*testing.T, harness.User){
		"other puts leave killed put unfinished":    testOtherPutsLeaveKilledPutUnfinished,
		"partial put into directory":                testPartialPutIntoDirectory,
		"merged directories get the strictest mode": testMergedDirectoriesGetTheStrictestMode,
		"directory is removed after its comparison": testDirectoryIsRemovedAfterItsComparison,
		"unmatched include saves the rest":          testUnmatchedIncludeSavesTheRest,
		"put follows link to directory":             testPutFollowsLinkToDirectory,
		"only an import finishes an imported part":  testOnlyAnImportFinishesAnImportedPart,
		"plain put adds to finished tree":           testPlainPutAddsToFinishedTree,
		"removed hard link stays saved":             testRemovedHardLinkStaysSaved,
		"repeated put reports closed modes":         testRepeatedPutReportsClosedModes,
		"directory takes name of removed file":      testDirectoryTakesNameOfRemovedFile,
		"revoked put says so":                       testRevokedPutSaysSo,
		"copy finishes unlisted directory":          testCopyFinishesUnlistedDirectory,
		"unlisted directory needs its source":       testUnlistedDirectoryNeedsItsSource,
	})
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

func testDirectoryIsRemovedAfterItsComparison(t *testing.T, admin harness.User) {
	user := admin.LogInNewUser("compared")
	run := newWatchedRun(t, user, "/removed-after-comparison")
	run.writeFile("plt1/old", "old")
	runPut(user, run.source, run.remotePath)
	harness.WriteRandomFile(t, run.source+"/plt1/new", 2<<20)
	admin.MustRun("user", "quota", "compared", "1MiB")
	notices := t.TempDir()
	put := user.Command("put", run.source, run.remotePath).WithShellPrelude("exec 2>" + notices + "/stderr").Start()
	harness.WaitUntil(t, "put waits for quota", func() bool { return strings.Contains(readFiles(t, notices)["stderr"], "quota") })
	user.MustRun("rm", "-r", run.remotePath+"/plt1")
	admin.MustRun("user", "quota", "compared", "unlimited")
	put.Wait().RequireExitCode(6)
	require.NotZero(t, run.runGet("plt1").ExitCode)
	runPut(user, run.source, run.remotePath)
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testUnmatchedIncludeSavesTheRest(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/unmatched-include")
	run.writeFile("plt1", "plt1")
	user.Run("put", run.source, run.remotePath, "--include", "chk*").RequireExitCode(3)
	run.runGet("").RequireExitCode(3)
	user.Run("put", run.source, run.remotePath, "--include", "chk*", "--include", "plt*").RequireExitCode(3)
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testPutFollowsLinkToDirectory(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/linked-directory")
	run.writeFile("43/inputs", "inputs")
	for name, target := range map[string]string{"latest": "43", "file": "43/inputs", "dangling": "44", "loop": "loop"} {
		require.NoError(t, os.Symlink(target, run.source+"/"+name))
	}
	runPut(user, run.source, run.remotePath)
	run.writeFile("log", "log")
	for _, name := range []string{"latest", "file", "dangling", "loop"} {
		runPut(user, run.source+"/log", run.remotePath+"/"+name)
	}
	expected := map[string]string{"43/inputs": "inputs", "43/log": "log", "file": "log", "dangling": "log", "loop": "log"}
	require.Equal(t, expected, downloadFiles(t, user, run.remotePath))
}

func testOnlyAnImportFinishesAnImportedPart(t *testing.T, user harness.User) {
	run, copied, export := newWatchedRun(t, user, "/exported-part"), newWatchedRun(t, user, "/imported-part"), t.TempDir()+"/export"
	run.writeFile("a", "a")
	runPut(user, run.source, run.remotePath, "--partial")
	user.Run("export", run.remotePath, export).RequireExitCode(6)
	user.Run("import", export, copied.remotePath).RequireExitCode(6)
	copied.writeFile("notes", "notes")
	runPut(user, copied.source, copied.remotePath)
	copied.runGet("").RequireExitCode(6)
	runPut(user, run.source, run.remotePath)
	user.MustRun("export", run.remotePath, export)
	user.MustRun("import", export, copied.remotePath)
	copied.runGet("").RequireExitCode(0)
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

func testRemovedHardLinkStaysSaved(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/pruned-link")
	run.writeFile("epoch5", "weights")
	require.NoError(t, os.Link(run.source+"/epoch5", run.source+"/best"))
	runPut(user, run.source, run.remotePath, "--partial")
	require.NoError(t, os.Remove(run.source+"/epoch5"))
	runPut(user, run.source, run.remotePath)
	require.Equal(t, []string{"best", "epoch5"}, listRemoteNames(user, run.remotePath))
}

func testRepeatedPutReportsClosedModes(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/closed")
	run.writeFile("plt1/same", "same")
	run.writeFile("log", "first")
	runPut(user, run.source, run.remotePath)
	user.MustRun("chmod", "-R", "o=", run.remotePath)
	run.writeFile("log", "second")
	require.NoError(t, os.WriteFile(run.untilFile, []byte("0\n"), 0o644))
	require.Contains(t, user.MustRun("put", run.source, run.remotePath).Stderr, "keep a stricter mode")
	require.Contains(t, run.startWatch().Wait().RequireExitCode(0).Stderr, "keep a stricter mode")
	require.NotRegexp(t, `(?m)^[d-].{6}r`, user.MustRun("ls", "-lr", run.remotePath).Stdout)
}

func testDirectoryTakesNameOfRemovedFile(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/file-then-directory")
	run.writeFile("out1", "only copy")
	runPut(user, run.source, run.remotePath, "--remove-source")
	run.writeFile("out1/data", "data")
	run.endWatch(run.startWatch())
	require.Regexp(t, `^map\[\.out1.~\d+~:only copy out1/data:data\]$`, fmt.Sprint(downloadFiles(t, user, run.remotePath)))
}

// The put registers no extent, so only its heartbeats reach a manager.
func testRevokedPutSaysSo(t *testing.T, admin harness.User) {
	user, source := admin.LogInNewUser("revoked-writer"), t.TempDir()
	harness.WriteRandomFile(t, source+"/large", 32<<20)
	put := user.Command("put", source, "/revoked-put", "--bwlimit", "100K", "--extent-size", "32MiB", "--timeout", "30s").Start()
	harness.WaitUntil(t, "the file is declared", func() bool { return admin.Run("stat", "/revoked-put").ExitCode == 0 })
	admin.MustRun("user", "revoke", "revoked-writer")
	require.Contains(t, put.Wait().RequireExitCode(1).Stderr, "is revoked")
}

func testCopyFinishesUnlistedDirectory(t *testing.T, user harness.User) {
	source, original := t.TempDir()+"/run/", t.TempDir()+"/original"
	relativePath := putUnlistedDirectory(t, user, source, "/unlisted-copy")
	require.NoError(t, os.Rename(source, original))
	require.NoError(t, os.MkdirAll(source+"plt", 0o755))
	user.MustRun("put", source, "/unlisted-copy")
	user.Run("get", "/unlisted-copy", t.TempDir()).RequireExitCode(6)
	require.NoError(t, os.CopyFS(source, os.DirFS(original)))
	user.MustRun("put", source, "/unlisted-copy")
	user.MustRun("stat", "/unlisted-copy/"+relativePath)
	user.MustRun("get", "/unlisted-copy", t.TempDir())
}

func testUnlistedDirectoryNeedsItsSource(t *testing.T, user harness.User) {
	source, other := t.TempDir()+"/", t.TempDir()+"/"
	harness.WriteRandomFile(t, other+"plt/other", 1)
	putUnlistedDirectory(t, user, source, "/unlisted")
	user.MustRun("put", other, "/unlisted")
	user.Run("get", "/unlisted/plt", t.TempDir()).RequireExitCode(6)
	user.MustRun("put", source, "/unlisted")
	user.MustRun("get", "/unlisted", t.TempDir())
}

// putUnlistedDirectory writes a file in source's plt, and runs a put that cannot list it. source ends with a slash.
func putUnlistedDirectory(t *testing.T, user harness.User, source, remotePath string) (relativePath string) {
	relativePath = "plt/" + strings.Repeat("n", 250)
	harness.WriteRandomFile(t, source+relativePath, 1)
	// The path of the file exceeds PATH_MAX, which fails for root too.
	user.Run("put", source+strings.Repeat("./", (4000-len(source))/2), remotePath).RequireExitCode(1)
	return relativePath
}
