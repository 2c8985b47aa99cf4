package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

// isCompletedByRestartedWatch kills a watch while its job goes on, and reports whether the next one publishes the job's earlier output.
func isCompletedByRestartedWatch(run watchedRun, flags ...string) bool {
	flags = append(flags, "--output", "next:chk_#")
	watch := run.startWatch(flags...)
	run.writeAndStage("chk_1")
	killCommand(run.t, watch)
	watch = run.startWatch(flags...)
	run.writeAndStage("chk_2")
	run.endWatch(watch)
	return run.runGet("chk_1").ExitCode == 0
}

func TestWatchIsRestartedWhileItsJobGoesOn(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 3}, map[string]func(*testing.T, harness.User){
		"with an attempt": func(t *testing.T, user harness.User) {
			require.True(t, isCompletedByRestartedWatch(newWatchedRun(t, user, "/declared"), "--attempt", "job"))
		},
		"without an attempt": func(t *testing.T, user harness.User) {
			isCompleted := isCompletedByRestartedWatch(newWatchedRun(t, user, "/undeclared"))
			knownbug.ExpectFailure(t, isCompleted, "a restarted watch takes its job's earlier outputs for those of a killed job")
		},
	})
}

func TestRollingCheckpointIsOverwrittenBetweenTwoScans(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 3}, map[string]func(*testing.T, harness.User){
		"same size": func(t *testing.T, user harness.User) {
			run := newWatchedRun(t, user, "/rolling")
			watch := run.startWatch("--output", "next:chk_#")
			run.writeAndStage("chk_0", "chk_1")
			file, err := os.OpenFile(run.source+"/chk_0", os.O_WRONLY, 0) // no scan sees a truncation
			require.NoError(t, err)
			_, err = file.WriteString("step2")
			require.NoError(t, errors.Join(err, file.Close()))
			run.writeAndWait("job.log")
			run.writeStatus("1")
			watch.Wait().RequireExitCode(1)
			knownbug.ExpectFailure(t, run.runGet("chk_1").ExitCode == 0, "a rewrite of the same size does not complete the other checkpoint")
		},
	})
}
