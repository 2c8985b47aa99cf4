package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestFilesOfAFailedRun(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}, map[string]func(*testing.T, harness.User){
		"cat and subscribe see the mark":  testCatAndSubscribeSeeTheMark,
		"restored file has its mark":      testRestoredFileHasItsMark,
		"overwritten file keeps its mark": testOverwrittenFileKeepsItsMark,
		"mark outlasts killed overwrite":  testMarkOutlastsKilledOverwrite,
		"mark follows its file":           testMarkFollowsItsFile,
		"run finishes after move of mark": testRunFinishesAfterMoveOfMark,
		"source outlasts mark":            testSourceOutlastsMark,
	})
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
	run.runGet("chk_1").RequireExitCode(6)
	user.MustRun("uploads", "abort", "/restored")
	run.runGet("chk_1").RequireExitCode(0)
}

func testOverwrittenFileKeepsItsMark(t *testing.T, user harness.User) {
	for name, flags := range map[string][]string{"put": nil, "last-pass": {"--watch", "--min-age", "1h", "--until-file", "."}} {
		first, second := newWatchedRun(t, user, "/overwritten-by-"+name), newWatchedRun(t, user, "/overwritten-by-"+name)
		first.writeFile("chk_1", "half")
		first.crashJob(first.startWatch())
		second.writeFile("chk_1", "whole")
		user.MustRun(append([]string{"put", second.source, second.remotePath}, flags...)...)
		second.requireExitCodes(map[string]int{"": map[string]int{"put": 6}[name]}) // only a watch closes the run of a watch
		user.MustRun("trash", "restore", first.remotePath+"/chk_1", first.remotePath+"/restored")
		first.requireExitCodes(map[string]int{"chk_1": 0, "restored": 6})
	}
}

func testMarkOutlastsKilledOverwrite(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/killed-overwrite")
	run.writeFile("chk_1", "half")
	run.crashJob(run.startWatch())
	harness.WriteRandomFile(t, run.source+"/chk_1", 8<<20)
	require.NoError(t, os.Mkdir(run.source+"/declared", 0o755))
	put := user.Command("put", run.source, run.remotePath, "--bwlimit", "50K").Start()
	harness.WaitUntil(t, "the put has declared its entries", func() bool { return user.Run("stat", run.remotePath+"/declared").ExitCode == 0 })
	killCommand(t, put)
	run.runGet("chk_1").RequireExitCode(6)
	run.endWatch(run.startWatch())
	requireRemoteTree(t, user, run.remotePath, run.source)
}

func testSourceOutlastsMark(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/killed-removal")
	run.writeFile("chk_1", "half")
	run.crashJob(run.startWatch())
	run.writeFile("chk_1", "whole")
	harness.WriteRandomFile(t, run.source+"/inputs", 400<<10) // it is removed seconds after the commit of chk_1
	harness.WriteRandomFile(t, run.source+"/large", 32<<20)
	// Arguments are sent in order, unlike the entries of a directory.
	put := user.Command("put", run.source+"/chk_1", run.source+"/inputs", run.source+"/large", run.remotePath, "--remove-source", "--bwlimit", "100K").Start()
	run.waitUntilSaved("chk_1", []byte("whole"))
	run.waitUntilRemoved("inputs")
	killCommand(t, put)
	run.endWatch(run.startWatch("--remove-source"))
	run.requireExitCodes(map[string]int{"chk_1": 0, "": 0})
	run.requireLocalNames()
}

func testMarkFollowsItsFile(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/followed")
	watch := run.startWatch()
	run.writeAndWait("moved_1", "removed_1", "resent_1", "replaced_1", "whole")
	run.crashJob(watch)
	user.Run("get", "--follow", "--timeout", "1s", "/followed/moved_1", t.TempDir()).RequireExitCode(1)
	user.MustRun("mv", "/followed/moved_1", "/followed/renamed")
	user.MustRun("mv", "/followed/renamed", "/followed-plots/")
	user.MustRun("put", run.source+"/whole", "/followed-whole")
	user.MustRun("mv", "/followed-whole", "/followed/replaced_1")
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

func testRunFinishesAfterMoveOfMark(t *testing.T, user harness.User) {
	first, second := newWatchedRun(t, user, "/moved-marks/run"), newWatchedRun(t, user, "/moved-marks/run")
	watch := first.startWatch()
	first.writeAndWait("plt_1", "chk_1")
	first.crashJob(watch)
	user.MustRun("mv", "/moved-marks/run/plt_1", "/moved-marks/bad_1")
	user.MustRun("mv", "/moved-marks/run/chk_1", "/moved-marks/run/restart")
	second.writeFile("restart", "the whole file")
	second.endWatch(second.startWatch())
	second.runGet("").RequireExitCode(0)
	user.Run("get", "/moved-marks/bad_1", t.TempDir()).RequireExitCode(6)
}
