package e2e

import (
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
