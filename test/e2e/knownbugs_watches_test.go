package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

// TestKnownWatchBugs covers restarts, repeated renames and reused names. Each case reports whether the result is correct.
func TestKnownWatchBugs(t *testing.T) {
	t.Parallel()
	cluster := harness.NewSharedCluster(t, localcluster.Options{Sites: 3})
	for name, checkResult := range map[string]func(watchedRun) bool{
		"moved-output-is-empty-after-watch-restart":         checkMoveAfterWatchRestart,
		"second-exchange-of-file-and-directory-fails-watch": checkSecondExchange,
		"killed-resumed-job-holds-next-job":                 checkJobAfterKilledResumedJob,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, checkResult(newWatchedRun(t, cluster.ForTest(t), "/"+name)), name)
		})
	}
}

func checkMoveAfterWatchRestart(run watchedRun) bool {
	watch := run.startWatch("--remove-source", "--keep-last", "0")
	run.renameIntoPlace("plt1", "density")
	run.waitUntilRemoved("plt1/density")
	killCommand(run.t, watch)
	watch = run.startWatch("--remove-source", "--keep-last", "0")
	run.waitForScan()
	run.renameEntry("plt1", "plt1.old.77")
	run.waitForScan()
	run.renameIntoPlace("plt1", "pressure")
	require.NoError(run.t, os.WriteFile(run.untilFile, nil, 0o644))
	watch.Wait()
	return run.runGet("plt1.old.77").ExitCode != 0 || len(downloadFiles(run.t, run.user, run.remotePath+"/plt1.old.77")) > 0
}

// A scan sees the first exchange, and the second follows within --min-age.
func checkSecondExchange(run watchedRun) bool {
	run.writeFile("a/data", "first")
	run.writeFile("b", "second")
	watch := run.startWatch("--min-age", "5s")
	run.waitUntilSaved("a/data", []byte("first"))
	run.waitUntilSaved("b", []byte("second"))
	require.NoError(run.t, watch.Process.Signal(syscall.SIGSTOP))
	run.exchangeEntries("a", "b")
	exchangedAt := time.Now()
	require.NoError(run.t, watch.Process.Signal(syscall.SIGCONT))
	run.waitUntilSaved("b/data", []byte("first"))
	require.NoError(run.t, watch.Process.Signal(syscall.SIGSTOP))
	delay := time.Since(exchangedAt)
	run.exchangeEntries("a", "b")
	run.deleteEntries("a")
	run.writeFile("a/data", "third")
	run.writeFile("b.tmp", "fourth")
	run.renameEntry("b.tmp", "b")
	require.NoError(run.t, os.WriteFile(run.untilFile, nil, 0o644))
	require.NoError(run.t, watch.Process.Signal(syscall.SIGCONT))
	exitCode := watch.Wait().ExitCode
	if delay > 4*time.Second {
		run.t.Skipf("the exchanges were %v apart, which is too close to --min-age", delay)
	}
	return exitCode == 0
}

// The upload of the killed job counts as running for 10 s.
func checkJobAfterKilledResumedJob(run watchedRun) bool {
	next := newWatchedRun(run.t, run.user, run.remotePath)
	watch := run.startWatch()
	run.waitForScan()
	run.suspendUntilInterrupted(watch)
	killCommand(run.t, watch)
	run.writeFile("input", "input")
	next.writeFile("input", "input")
	next.writeFile("plt1/data", "next job")
	require.NoError(run.t, os.WriteFile(next.untilFile, nil, 0o644))
	resumedAt := time.Now()
	watch = run.startWatch()
	run.waitUntilSaved("input", []byte("input"))
	killCommand(run.t, watch)
	watch = next.startWatch("--min-age", "10s")
	next.waitUntilSaved("plt1/data", []byte("next job"))
	delay := time.Since(resumedAt)
	watch.Wait()
	if delay > 8*time.Second {
		run.t.Skipf("the watches may have started %v apart, which is too close to --min-age", delay)
	}
	return next.runGet("").ExitCode == 0
}
