package e2e

import (
	"maps"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestUploadsBesideOtherUsersAndJobs(t *testing.T) {
	t.Parallel()
	cluster := harness.NewSharedCluster(t, localcluster.Options{Sites: 3})
	for name, test := range map[string]func(*testing.T, harness.User){
		"advice keeps the only copies of another host": testAdviceKeepsOnlyCopiesOfAnotherHost,
		"exchange moves changed and linked files":      testExchangeMovesChangedAndLinkedFiles,
		"exchange removes replaced files":              testExchangeRemovesReplacedFiles,
		"exchange of a file and a directory":           testExchangeOfFileAndDirectory,
		"exchange leaves the parts of another host":    testExchangeLeavesPartsOfAnotherHost,
		"resumed host is awaited":                      testResumedHostIsAwaited,
		"moved output is not saved as empty":           testMovedOutputIsNotSavedAsEmpty,
		"revoked put says so":                          testRevokedPutSaysSo,
		"deleted part beside a private one":            testDeletedPartBesidePrivateOne,
		"removed sources confirm no declared rewrite":  testRemovedSourcesConfirmNoDeclaredRewrite,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster.ForTest(t))
		})
	}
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

func testDeletedPartBesidePrivateOne(t *testing.T, admin harness.User) {
	owner := newWatchedRun(t, admin.LogInNewUser("private-part-owner"), "/private-part")
	run := newWatchedRun(t, admin.LogInNewUser("deleted-part-owner"), "/private-part")
	owner.writeFile("plt1/private/a", "a")
	require.NoError(t, os.Chmod(owner.source+"/plt1/private", 0o700))
	runPut(owner.user, owner.source, owner.remotePath)
	owner.user.MustRun("chmod", "777", owner.remotePath)
	owner.user.MustRun("chmod", "777", owner.remotePath+"/plt1")
	harness.WriteRandomFile(t, run.source+"/plt1/b", 1<<20)
	watch := run.startWatch("--bwlimit", "100K")
	harness.WaitUntil(t, "plt1/b is declared", func() bool { return owner.runGet("plt1").ExitCode == 6 })
	run.changeWithinOneScan(watch, func() { run.deleteEntries("plt1") })
	require.NoError(t, os.WriteFile(run.untilFile, nil, 0o644))
	watch.Wait()
	if owner.user.Run("stat", owner.remotePath+"/plt1/b").ExitCode != 0 { // on a loaded machine it may have been saved
		owner.runGet("plt1").RequireExitCode(6)
	}
}

func testRemovedSourcesConfirmNoDeclaredRewrite(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/declared-rewrite"), newWatchedRun(t, user, "/declared-rewrite")
	firstWatch := first.startWatch("--remove-source", "--keep-last", "0")
	first.writeAndWait("plt1.temp/rank0", "plt1.temp/rank1")
	first.renameEntry("plt1.temp", "plt1")
	first.waitUntilRemoved("plt1/rank0")
	first.waitUntilRemoved("plt1/rank1")
	harness.WriteRandomFile(t, second.source+"/plt1/rank0", 1<<20)
	secondWatch := second.startWatch("--bwlimit", "200K")
	harness.WaitUntil(t, "the rewrite is declared", func() bool { return first.runGet("plt1").ExitCode == 6 })
	require.NoError(t, secondWatch.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, os.WriteFile(first.untilFile, nil, 0o644))
	firstWatch.Wait()
	require.NoError(t, secondWatch.Process.Signal(syscall.SIGCONT))
	require.Contains(t, second.endUnfinishedWatch(secondWatch), "plt1/rank1")
	second.runGet("plt1").RequireExitCode(6)
}

func testAdviceKeepsOnlyCopiesOfAnotherHost(t *testing.T, user harness.User) {
	other, run := newWatchedRun(t, user, "/shared-header"), newWatchedRun(t, user, "/shared-header")
	other.writeVersion("plt1", "Header rank0", "other")
	runPut(user, other.source, other.remotePath, "--remove-source")
	run.writeVersion("plt1", "Header rank1", "restarted")
	messages := run.endUnfinishedWatch(run.startWatch("--remove-source"))
	require.Contains(t, messages, `["/shared-header/plt1/rank0"]; they may be another host's part, with no other copy`)
	require.NotContains(t, messages, "stale")
}

// The host resumes an upload that is older than the other's --min-age, and stops before that starts. Its upload counts as running for 10 s.
func testResumedHostIsAwaited(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/resumed-host"), newWatchedRun(t, user, "/resumed-host")
	watch := first.startWatch()
	first.waitForScan()
	first.suspendUntilInterrupted(watch)
	killCommand(t, watch)
	first.writeFile("input", "input")
	second.writeFile("plt1/rank1", "second")
	require.NoError(t, os.WriteFile(second.untilFile, nil, 0o644))
	resumedAt := time.Now()
	watch = first.startWatch()
	first.waitUntilSaved("input", []byte("input"))
	killCommand(t, watch)
	watch = second.startWatch("--min-age", "10s")
	second.waitUntilSaved("plt1/rank1", []byte("second"))
	delay, result := time.Since(resumedAt), watch.Wait()
	if delay > 8*time.Second {
		t.Skipf("the watches may have started %v apart, which is too close to --min-age", delay)
	}
	require.Contains(t, result.Stderr, "has stopped during this watch")
	first.runGet("plt1").RequireExitCode(6)
}

func testMovedOutputIsNotSavedAsEmpty(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/moved-and-rewritten")
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	run.renameIntoPlace("plt1", "density")
	run.waitUntilRemoved("plt1/density")
	run.renameEntry("plt1", "plt1.old.77")
	run.waitForScan()
	run.renameIntoPlace("plt1", "density")
	require.NoError(t, os.Mkdir(run.source+"/plt2", 0o755))
	run.endWatch(watch)
	require.NotZero(t, run.runGet("plt1.old.77").ExitCode)
	run.runGet("plt2").RequireExitCode(0)
}

func (r watchedRun) exchangeEntries(first, second string) {
	r.renameEntry(first, "exchanging")
	r.renameEntry(second, first)
	r.renameEntry("exchanging", second)
}

func testExchangeRemovesReplacedFiles(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/exchanged-and-replaced")
	watch := run.startWatch()
	run.writeAndWait("a/Header", "a/kept", "a/replaced", "a/level/replaced", "a/shared", "b/Header", "b/other", "b/shared")
	run.changeWithinOneScan(watch, func() {
		run.exchangeEntries("a", "b")
		for _, name := range []string{"b/replaced", "b/level/replaced", "b/shared"} {
			run.writeFile(name+".tmp", "next step")
			run.renameEntry(name+".tmp", name)
		}
	})
	run.endWatch(watch)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}

func testExchangeLeavesPartsOfAnotherHost(t *testing.T, user harness.User) {
	run, other := newWatchedRun(t, user, "/exchanged-by-one-host"), newWatchedRun(t, user, "/exchanged-by-one-host")
	watch := run.startWatch()
	run.writeAndWait("a/kept", "a/level/changed", "b/level/kept")
	other.writeFile("a/level/other_a", "a")
	other.writeFile("b/level/other_b", "b")
	runPut(user, other.source, other.remotePath)
	run.changeWithinOneScan(watch, func() {
		run.exchangeEntries("a", "b")
		run.writeFile("b/level/changed", "next step")
	})
	run.endWatch(watch)
	expected := readFiles(t, run.source)
	maps.Copy(expected, readFiles(t, other.source))
	require.Equal(t, expected, downloadFiles(t, user, run.remotePath))
}

func testExchangeOfFileAndDirectory(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/exchanged-file-and-directory")
	watch := run.startWatch()
	run.writeAndWait("a/changed", "a/unchanged", "b/changed/data", "b/unchanged/data", "file", "directory/data")
	run.changeWithinOneScan(watch, func() {
		run.exchangeEntries("a", "b")
		run.exchangeEntries("file", "directory")
		run.writeFile("b/changed", "next step")
	})
	run.endWatch(watch)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}

func testExchangeMovesChangedAndLinkedFiles(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/exchanged-and-changed")
	watch := run.startWatch()
	run.writeAndWait("a/Header", "a/changed", "a/linked", "a/level/kept", "a/level/changed", "b/Header", "b/other")
	require.NoError(t, os.Link(run.source+"/a/linked", run.source+"/a/link"))
	run.waitUntilSaved("a/link", []byte("a/linked"))
	run.changeWithinOneScan(watch, func() {
		run.renameEntry("a", "exchanging")
		run.renameEntry("b", "a")
		run.renameEntry("exchanging", "b")
		run.writeVersion("b", "changed level/changed", "next step")
	})
	run.endWatch(watch)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}
