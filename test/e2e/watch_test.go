package e2e

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestWatch(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{}, map[string]func(*testing.T, harness.User){
		"watch with follower":                   testWatchWithFollower,
		"watch growing log":                     testWatchGrowingLog,
		"watch patterns":                        testWatchPatterns,
		"watch after kill":                      testWatchAfterKill,
		"removal needs fresh proof":             testRemovalNeedsFreshProof,
		"watch saves removed files again":       testWatchSavesRemovedFilesAgain,
		"watch reports lost only copy":          testWatchReportsLostOnlyCopy,
		"file over quota holds up no other":     testFileOverQuotaHoldsUpNoOther,
		"watch keeps its resolved root":         testWatchKeepsItsResolvedRoot,
		"watch outlasts removal below its root": testWatchOutlastsRemovalBelowItsRoot,
		"rename keeps mode group and policy":    testRenameKeepsModeGroupAndPolicy,
		"resending leaves output finished":      testResendingLeavesOutputFinished,
		"job chain of the guide":                testJobChainOfTheGuide,
	})
}

func testWatchWithFollower(t *testing.T, user harness.User) {
	run, destination := newWatchedRun(t, user, "/followed"), t.TempDir()
	watch := run.startWatch("--output", "next:plt#")
	run.writeAndStage("plt0/Header")
	follower := user.Command("get", "--follow", run.remotePath, destination).Start()
	run.writeAndStage("plt1/level/data")
	waitForFile(t, destination+"/plt0/Header")
	run.writeAndStage("plt2/level/data")
	waitForFile(t, destination+"/plt1/level/data")
	run.requireExitCodes(map[string]int{"plt1": 0, "plt2": 3, "": 6})

	harness.WriteRandomFile(t, run.source+"/summary", 20)
	result := run.endWatch(watch)
	require.Equal(t, []int64{4, 61}, []int64{result.Files, result.Bytes})
	follower.Wait().RequireExitCode(0)
	require.NoError(t, sampledata.Compare(run.source, destination))
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testWatchGrowingLog(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/logged")
	watch, data := run.startWatch(), sampledata.GenerateBytes("log", 3<<20)
	for start, end := 0, 1<<20+1; start < len(data); start, end = end, min(end+1<<20, len(data)) {
		require.NoError(t, appendToFile(run.source+"/log", data[start:end]))
		run.waitUntilSaved("log", data[:end])
	}
	result := run.endWatch(watch)
	require.EqualValues(t, len(data), result.TransferredBytes-result.RepeatedBytes)

	require.NoError(t, appendToFile(run.source+"/log", []byte("more")))
	require.EqualValues(t, 4, runPut(user, run.source, run.remotePath).TransferredBytes)
	user.MustRun("verify", run.remotePath)
	requireRemoteTree(t, user, run.remotePath, run.source)

	// A file that is longer but does not begin with the saved bytes is sent whole.
	data[2<<20]++
	require.NoError(t, os.WriteFile(run.source+"/log", append(data, "more bytes"...), 0))
	require.EqualValues(t, len(data)+10, runPut(user, run.source, run.remotePath).TransferredBytes)
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testWatchPatterns(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/filtered")
	watch := run.startWatch("--include", "*.h5", "--exclude", "tmp/")
	harness.WriteRandomFile(t, run.source+"/tmp/1.h5", 10)
	harness.WriteRandomFile(t, run.source+"/logs/out", 10)
	run.waitUntilSaved("a/b/1.h5", harness.WriteRandomFile(t, run.source+"/a/b/1.h5", 10))
	run.endWatch(watch)
	require.Equal(t, []string{"a/", "a/b/", "a/b/1.h5"}, listRemoteNames(user, run.remotePath))
	user.Run("put", run.source, "/refused", "--min-age", "1s").RequireExitCode(2)
	user.Run("put", run.source, "/refused", "--watch", "--dry-run").RequireExitCode(2)
}

func testWatchAfterKill(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/killed")
	watch := run.startWatch()
	run.waitUntilSaved("first", harness.WriteRandomFile(t, run.source+"/first", 1000))
	require.NoError(t, watch.Process.Kill())
	watch.Wait()
	user.Run("get", run.remotePath, t.TempDir()).RequireExitCode(6)

	second := harness.WriteRandomFile(t, run.source+"/second", 10)
	watch = run.startWatch()
	run.waitUntilSaved("second", second)
	result := run.endWatch(watch)
	require.Equal(t, []int64{2, 10}, []int64{result.Files, result.TransferredBytes - result.RepeatedBytes})
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testRemovalNeedsFreshProof(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/fresh-proof")
	watch := run.startWatch("--remove-source", "--output", "rename:out#")
	run.writeAndWait("out1")
	directory := run.renameIntoPlace("out2", "a b", "second")
	run.waitUntilRemoved("out1")
	user.MustRun("rm", "--purge", run.remotePath+"/out2/a") // published by this watch, and kept as the newest
	run.writeAndWait("out3")
	run.waitUntilRemoved("out2")
	user.MustRun("rm", "--purge", run.remotePath+"/out3")
	run.writeAndWait("out4")
	run.waitUntilRemoved("out3")
	run.requireWhole("out2", directory)
	requireRemoteContent(t, user, run.remotePath+"/out3", []byte("out3"))
	require.EqualValues(t, 5, run.endWatch(watch).Files)
}

func testWatchSavesRemovedFilesAgain(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/made-good")
	watch := run.startWatch("--output", "rename:plt#")
	run.writeAndWait("removed", "replaced")
	run.waitUntilPublished("plt1", run.renameIntoPlace("plt1", "removed kept", "plot"))
	user.MustRun("rm", run.remotePath+"/removed", run.remotePath+"/plt1/removed")
	runPut(user, run.source+"/removed", run.remotePath+"/replaced")
	require.EqualValues(t, 4, run.endWatch(watch).Files)
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testWatchReportsLostOnlyCopy(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/lost")
	watch := run.startWatch("--remove-source", "--output", "rename:out#")
	run.writeAndWait("out1", "out2", "out3", "out4")
	run.waitUntilRemoved("out1")
	run.waitUntilRemoved("out2")
	user.MustRun("rm", "/lost/out1")
	user.MustRun("mv", "/lost/out2", "/archived")
	run.writeStatus("0")
	result := watch.Wait().RequireExitCode(1)
	require.Contains(t, result.Stdout+result.Stderr, "1 of the files whose sources were removed, such as /lost/out1,")
}

func testFileOverQuotaHoldsUpNoOther(t *testing.T, admin harness.User) {
	run := newWatchedRun(t, admin.LogInNewUser("limited"), "/over-quota")
	admin.MustRun("user", "quota", "limited", "2MiB")
	harness.WriteRandomFile(t, run.source+"/core", 4<<20)
	watch := run.startWatch()
	run.writeAndWait("out1", "out2")
	writer, err := os.Create(run.source + "/log") // only the last pass saves it
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("log")
	require.NoError(t, errors.Join(err, os.WriteFile(run.untilFile, []byte("0\n"), 0o644)))
	run.waitUntilSaved("log", []byte("log"))
	admin.MustRun("user", "quota", "limited", "unlimited")
	require.Contains(t, watch.Wait().RequireExitCode(0).Stderr, "/core: ")
	requireRemoteTree(t, admin, run.remotePath, run.source)
}

// The removal of a marked output ends the first session.
func testWatchKeepsItsResolvedRoot(t *testing.T, user harness.User) {
	run, links := newWatchedRun(t, user, "/retargeted/current"), t.TempDir()
	setLink := func(target string) {
		require.NoError(t,
			errors.Join(os.RemoveAll(links+"/current"), os.Symlink(target, links+"/current"), os.MkdirAll(links+"/"+target, 0o755)))
		runPut(user, links+"/", "/retargeted")
	}
	setLink("old")
	watch := run.startWatch()
	run.writeAndWait("plt1/data")
	setLink("new")
	user.MustRun("rm", "-r", "/retargeted/old/plt1")
	run.endWatch(watch)
	require.Equal(t, []string{"current", "new/", "old/", "old/plt1/", "old/plt1/data"}, listRemoteNames(user, "/retargeted"))
}

func testWatchOutlastsRemovalBelowItsRoot(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/cleaned")
	watch := run.startWatch()
	run.writeAndWait("chk1/half")
	killCommand(t, watch)
	require.NoError(t, os.RemoveAll(run.source+"/chk1"))
	watch = run.startWatch()
	run.writeAndWait("plt1/first")
	user.MustRun("rm", "-r", "/cleaned/chk1", "/cleaned/plt1")
	run.writeAndWait("plt1/second")
	run.endWatch(watch)
	run.runGet("").RequireExitCode(0)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))

	for _, arguments := range [][]string{{"uploads", "abort", "/cleaned"}, {"rm", "-r", "/cleaned"}} {
		require.NoError(t, os.RemoveAll(run.untilFile))
		watch = run.startWatch()
		run.waitForScan()
		user.MustRun(arguments...)
		watch.Wait().RequireExitCode(6)
	}
}

func testRenameKeepsModeGroupAndPolicy(t *testing.T, user harness.User) {
	run, reader := newWatchedRun(t, user, "/kept-modes"), user.LogInNewUser("reader")
	for _, name := range []string{"restart", "replicated", "chk/state", "plt/secret", "plt/late"} {
		run.writeFile(name, "old")
	}
	require.NoError(t, os.Chmod(run.source, 0o755))
	runPut(user, run.source, run.remotePath)
	user.MustRun("group", "add", "kept", "admin")
	user.MustRun("chown", ":kept", "/kept-modes/restart")
	user.MustRun("chmod", "o=", "/kept-modes/restart", "/kept-modes/chk", "/kept-modes/plt/secret", "/kept-modes/plt/late")
	user.MustRun("augment", "/kept-modes/replicated", "--replicas", "4", "--site", "site-02")
	watch := run.startWatch("--output", "rename:{restart,replicated,chk,plt}")
	run.writeAndStage("restart.tmp", "replicated.tmp", "chk.tmp/state", "plt.tmp/secret", "plt.tmp/public")
	run.writeUnsavedFile("plt.tmp/late")
	require.NoError(t, errors.Join(os.RemoveAll(run.source+"/chk"), os.RemoveAll(run.source+"/plt")))
	for _, name := range []string{"restart", "replicated", "chk", "plt"} {
		run.renameEntry(name+".tmp", name)
	}
	run.endWatch(watch)
	reader.MustRun("cat", "/kept-modes/replicated")
	reader.MustRun("cat", "/kept-modes/plt/public")
	for _, name := range []string{"restart", "chk/state", "plt/secret", "plt/late"} {
		reader.Run("cat", "/kept-modes/"+name).RequireExitCode(1)
	}
	require.Contains(t, user.MustRun("ls", "--json", "/kept-modes/restart").Stdout, `"group":"kept"`)
	require.Contains(t, user.MustRun("ls", "--json", "/kept-modes/replicated").Stdout, `"target_replicas":4`)
	require.Contains(t, user.MustRun("stat", "--json", "/kept-modes/replicated").Stdout, `"pinned_sites":["site-02"]`)
	require.Equal(t, readFiles(t, run.source), downloadFiles(t, user, run.remotePath))
}

// Another k has the same effect as a site that is down: the file is sent again.
func testResendingLeavesOutputFinished(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/resent")
	harness.WriteRandomFile(t, run.source+"/chk1/state", 4<<20)
	runPut(user, run.source, run.remotePath, "--output", "rename:chk#", "--replicas", "2")
	run.writeStatus("0")
	watch := run.startWatch("--output", "rename:chk#", "--replicas", "3", "--bwlimit", "10K")
	run.waitUntilSending()
	killCommand(t, watch)
	run.runGet("chk1").RequireExitCode(0)
}

func (r watchedRun) waitUntilSending() {
	harness.WaitUntil(r.t, "a large file is being sent", func() bool {
		return slices.ContainsFunc(harness.DecodeLines[map[string]any](r.user.MustRun("uploads", "ls", "--json", r.remotePath)),
			func(upload map[string]any) bool {
				remainingBytes, _ := upload["remaining_bytes"].(float64)
				return remainingBytes > 1<<20
			})
	})
}

func TestWatchOutlastsOutagesLongerThanItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	run := newWatchedRun(t, cluster.User, "/run")
	const timeout = time.Second
	watch := run.startWatch("--timeout", timeout.String(), "--output", "rename:plt-*")
	run.waitUntilSaved("first", harness.WriteRandomFile(t, run.source+"/first", 10))
	for name, nodes := range map[string][]localcluster.Node{"depot": cluster.Depots()[:1], "managers": cluster.Managers()} {
		run.writeAndStage("plt-" + name + ".temp/stale")
		cluster.Kill(nodes...)
		run.deleteEntries("plt-" + name + ".temp/stale")
		plot := run.renameIntoPlace("plt-"+name, "Header", name)
		data := harness.WriteRandomFile(t, run.source+"/"+name, 5<<20)
		time.Sleep(4 * timeout)
		cluster.Start(nodes...)
		run.waitUntilSaved(name, data)
		run.waitUntilPublished("plt-"+name, plot)
	}
	require.EqualValues(t, 5, run.endWatch(watch).Files)
	requireRemoteTree(t, cluster.User, run.remotePath, run.source)
}

// Only the last pass saves an empty directory, and a file that is open for writing. The paused depots keep it from ending.
func TestWatchReportsOnlyCopyRemovedDuringItsLastPass(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	run := newWatchedRun(t, cluster.User, "/run")
	watch := run.startWatch("--remove-source", "--by-age", "--keep-last", "0")
	run.writeAndWait("out1")
	run.waitUntilRemoved("out1")
	cluster.Pause(cluster.Depots()...)
	writer, err := os.Create(run.source + "/log")
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("log")
	require.NoError(t, errors.Join(err, os.Mkdir(run.source+"/empty", 0o755), os.WriteFile(run.untilFile, []byte("0\n"), 0o644)))
	harness.WaitUntil(t, "the last pass has begun", func() bool { return cluster.Run("stat", "/run/empty").ExitCode == 0 })
	cluster.MustRun("rm", "/run/out1")
	cluster.Resume(cluster.Depots()...)
	result := watch.Wait().RequireExitCode(1)
	require.Contains(t, result.Stdout+result.Stderr, "1 of the files whose sources were removed, such as /run/out1,")
}

func TestWatchFailsOnlyTheFileThatCanNeverFit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, Capacity: 16 << 20})
	run := newWatchedRun(t, cluster.User, "/run")
	harness.WriteRandomFile(t, run.source+"/core", 20<<20)
	run.writeFile("out1", "out1")
	run.writeFile("chk1/data", "chk1")
	run.writeFile("chk2/header", "chk2")
	harness.WriteRandomFile(t, run.source+"/chk2/data", 21<<20)
	run.writeStatus("0")
	result := run.startWatch("--output", "rename:chk*", "--remove-source", "--keep-last", "0").Wait().RequireExitCode(4)
	require.Contains(t, result.Stdout+result.Stderr, "/core: ")
	requireRemoteContent(t, cluster.User, "/run/chk1/data", []byte("chk1"))
	cluster.Run("stat", "/run/chk2").RequireExitCode(3)
	require.FileExists(t, run.source+"/chk2/header")
	cluster.Run("cat", "/run/out1").RequireExitCode(6) // it is in no output, and the run is open
	copyPath := t.TempDir() + "/out1"
	cluster.MustRun("get", "--partial", "/run/out1", copyPath)
	content, err := os.ReadFile(copyPath)
	require.NoError(t, err)
	require.Equal(t, "out1", string(content))
	run.runGet("").RequireExitCode(6)
}
