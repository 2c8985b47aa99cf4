package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func TestMarksOfUnsavedParts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	for name, test := range map[string]func(*testing.T, harness.User){
		"mark follows its file":               testMarkFollowsItsFile,
		"logs and inputs get no mark":         testLogsAndInputsGetNoMark,
		"unlisted directory needs its source": testUnlistedDirectoryNeedsItsSource,
		"last pass recreates no directory":    testLastPassRecreatesNoDirectory,
		"cat and subscribe see the mark":      testCatAndSubscribeSeeTheMark,
		"restored file has its mark":          testRestoredFileHasItsMark,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster.ForTest(t))
		})
	}
}

func testMarkFollowsItsFile(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/followed")
	watch := run.startWatch()
	run.writeAndWait("moved_1", "removed_1", "resent_1", "replaced_1", "whole")
	run.crashJob(watch)
	user.Run("get", "--follow", "--timeout", "1s", "/followed/moved_1", t.TempDir()).RequireExitCode(1)
	user.MustRun("mv", "/followed/moved_1", "/followed/renamed")
	user.MustRun("mv", "/followed/renamed", "/followed-plots/")
	user.MustRun("mv", "/followed/whole", "/followed/replaced_1")
	user.MustRun("rm", "/followed/removed_1")
	run.writeFile("resent_1", "the whole file")
	user.MustRun("put", run.source+"/resent_1", "/followed/")
	run.requireExitCodes(map[string]int{"resent_1": 0, "replaced_1": 0})
	run.source = t.TempDir()
	run.endWatch(run.startWatch())
	user.Run("get", "/followed-plots/renamed", t.TempDir()).RequireExitCode(6)
	user.MustRun("uploads", "abort", "/followed-plots")
	user.MustRun("get", "/followed-plots", t.TempDir())
}

func testLogsAndInputsGetNoMark(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/digits")
	watch := run.startWatch()
	expected := map[string]int{"sedov_3d.dat": 0, "sn42.dat": 0, "slurm-123456.out": 0, "inputs.3d": 0, "plt_0001": 6, "chk_7.nc": 6, "step2.dat": 6}
	run.writeAndWait("step1.dat")
	for name := range expected {
		run.writeFile(name, name)
	}
	run.crashJob(watch)
	run.requireExitCodes(expected)
}

func testUnlistedDirectoryNeedsItsSource(t *testing.T, user harness.User) {
	source, other := t.TempDir()+"/", t.TempDir()+"/"
	harness.WriteRandomFile(t, source+"plt/"+strings.Repeat("n", 250), 1)
	harness.WriteRandomFile(t, other+"plt/other", 1)
	// The path of the file exceeds PATH_MAX, which fails for root too.
	user.Run("put", source+strings.Repeat("./", (4000-len(source))/2), "/unlisted").RequireExitCode(1)
	user.MustRun("put", other, "/unlisted")
	user.Run("get", "/unlisted/plt", t.TempDir()).RequireExitCode(6)
	user.MustRun("put", source, "/unlisted")
	user.MustRun("get", "/unlisted", t.TempDir())
}

func testLastPassRecreatesNoDirectory(t *testing.T, user harness.User) {
	fast, slow := newWatchedRun(t, user, "/last-pass"), newWatchedRun(t, user, "/last-pass")
	fast.startWatch()
	fast.writeAndWait("plt1.temp/fast")
	harness.WriteRandomFile(t, slow.source+"/plt1.temp/level/slow", 2<<20)
	require.NoError(t, os.WriteFile(slow.untilFile, nil, 0o644))
	slowWatch := slow.startWatch("--bwlimit", "1MB")
	harness.WaitUntil(t, "the slow part is declared", func() bool { return user.Run("stat", "/last-pass/plt1.temp/level").ExitCode == 0 })
	_ = slowWatch.Process.Signal(syscall.SIGSTOP) // on a loaded machine it may have ended
	fast.renameEntry("plt1.temp", "plt1")
	fast.waitUntilSaved("plt1/fast", []byte("plt1.temp/fast"))
	_ = slowWatch.Process.Signal(syscall.SIGCONT)
	slowWatch.Wait().RequireExitCode(0)
	names := user.MustRun("ls", "-lr", "/last-pass").Stdout
	require.Contains(t, names, "level/slow")
	require.NotContains(t, names, "drwx------")
}

func testCatAndSubscribeSeeTheMark(t *testing.T, user harness.User) {
	run, directories := newWatchedRun(t, user, "/readers"), []string{t.TempDir(), t.TempDir()}
	waitForDelivery := func(name string, directories ...string) {
		for _, directory := range directories {
			harness.WaitUntil(t, name+" is delivered", func() bool {
				_, err := os.Stat(directory + "/" + name)
				return err == nil
			})
		}
	}
	run.writeFile("inputs", "inputs")
	user.MustRun("put", run.source+"/inputs", "/readers/")
	user.Command("subscribe", "/readers", directories[0]).Start()
	waitForDelivery("inputs", directories[0])
	run.writeFile("chk_1", "half")
	run.crashJob(run.startWatch("--min-age", "1h"))
	user.Command("subscribe", "/readers", directories[1]).Start()
	require.Equal(t, "half", user.Run("cat", "/readers/chk_1").RequireExitCode(6).Stdout)
	user.MustRun("cat", "/readers/chk_1", "--length", "2")
	for _, name := range []string{"later", "last"} {
		user.MustRun("put", run.source+"/inputs", "/readers/"+name)
		waitForDelivery(name, directories...)
	}
	for _, directory := range directories {
		require.NoFileExists(t, directory+"/chk_1")
	}
	user.MustRun("uploads", "abort", "/readers")
	waitForDelivery("chk_1", directories...)
}

func testRestoredFileHasItsMark(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/restored")
	run.writeFile("chk_1", "half")
	run.crashJob(run.startWatch())
	user.MustRun("rm", "/restored/chk_1")
	user.MustRun("trash", "restore", "/restored/chk_1")
	knownbug.ExpectFailure(t, run.runGet("chk_1").ExitCode == 6, "a half-written file loses its mark in the trash")
}
