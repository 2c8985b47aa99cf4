package e2e

import (
	"testing"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestMarksOfUnsavedParts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	for name, test := range map[string]func(*testing.T, harness.User){
		"mark follows its file":       testMarkFollowsItsFile,
		"logs and inputs get no mark": testLogsAndInputsGetNoMark,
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
