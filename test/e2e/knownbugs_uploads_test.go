package e2e

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

// TestKnownUploadBugs saves two local directories at one remote path. Each case reports whether the result is correct.
func TestKnownUploadBugs(t *testing.T) {
	t.Parallel()
	cluster := harness.NewSharedCluster(t, localcluster.Options{Sites: 3})
	hasRemoteFile := func(run watchedRun, name string) bool {
		return slices.Contains(listRemoteNames(run.user, run.remotePath), name)
	}
	for name, checkResult := range map[string]func(first, second watchedRun) bool{
		"rename-moves-part-of-other-host": func(first, second watchedRun) bool {
			first.writeFile("plt1/north", "north")
			second.writeFile("plt1/south", "south")
			runPut(first.user, first.source+"/", second.source+"/", first.remotePath)
			watch := first.startWatch()
			first.waitForScan()
			first.renameEntry("plt1", "north1")
			first.endUnfinishedWatch(watch)
			return hasRemoteFile(first, "plt1/south")
		},
		"plain-put-mixes-two-versions": func(first, second watchedRun) bool {
			first.writeVersion("plt1", "rank0 rank1", "first")
			runPut(first.user, first.source, first.remotePath)
			second.writeVersion("plt1", "rank0", "second")
			runPut(second.user, second.source, second.remotePath)
			return !hasRemoteFile(first, "plt1/rank1") || first.runGet("plt1").ExitCode == 6
		},
		"new-names-after-partial-put-mix-two-versions": func(first, second watchedRun) bool {
			first.writeVersion("plt1", "pid4711", "first")
			first.endWatch(first.startWatch("--partial"))
			second.writeVersion("plt1", "pid815", "second")
			second.endWatch(second.startWatch())
			return !hasRemoteFile(first, "plt1/pid4711") || first.runGet("plt1").ExitCode == 6
		},
		"run-is-whole-while-superseded-watch-is-suspended": func(first, second watchedRun) bool {
			watch := first.startWatch()
			first.writeAndWait("plt_1")
			first.suspendUntilInterrupted(watch)
			second.writeFile("notes", "notes")
			runPut(second.user, second.source, second.remotePath)
			exitCode := first.runGet("").ExitCode
			first.writeFile("notes", "notes") // the same content is no conflict
			require.NoError(first.t, watch.Process.Signal(syscall.SIGCONT))
			first.endWatch(watch)
			return exitCode == 6
		},
		"deletion-and-overwrite-leave-output-unfinished": func(first, _ watchedRun) bool {
			watch := first.startWatch()
			first.writeAndWait("plt1/intermediate", "plt1/status")
			first.deleteEntries("plt1/intermediate")
			first.waitForScan()
			first.writeFile("plt1/status", "done")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			return watch.Wait().ExitCode == 0
		},
		"next-step-in-emptied-output-leaves-it-unfinished": func(first, _ watchedRun) bool {
			watch := first.startWatch("--remove-source", "--keep-last", "0")
			first.renameIntoPlace("case1", "out_1.h5")
			first.waitUntilRemoved("case1/out_1.h5")
			first.writeAndWait("case1/out_2.h5")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			return watch.Wait().ExitCode == 0
		},
		"replaced-output-with-only-copy-leaves-run-unfinished": func(first, _ watchedRun) bool {
			first.writeFile("plt1/data", "only copy")
			runPut(first.user, first.source, first.remotePath, "--remove-source")
			watch := first.startWatch()
			first.writeAndWait("plt1/data")
			first.crashJob(watch)
			first.deleteEntries("plt1")
			require.NoError(first.t, os.RemoveAll(first.untilFile))
			watch = first.startWatch()
			first.renameIntoPlace("plt1", "data")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			return watch.Wait().ExitCode == 0
		},
		"host-without-a-later-request-is-not-awaited": func(first, second watchedRun) bool {
			watch := first.startWatch()
			first.waitForScan()
			first.suspendUntilInterrupted(watch) // stands for a stop between the next start and the next heartbeat
			first.writeFile("plt1/rank0", "first")
			second.writeFile("plt1/rank1", "second")
			second.endWatch(second.startWatch())
			killCommand(first.t, watch)
			return first.runGet("plt1").ExitCode == 6
		},
		"rename-between-jobs-omits-removed-files": func(first, _ watchedRun) bool {
			first.writeFile("output/removed", "removed")
			runPut(first.user, first.source, first.remotePath, "--remove-source")
			watch := first.startWatch()
			first.writeAndWait("output/kept")
			killCommand(first.t, watch)
			first.renameEntry("output", "output_old")
			first.writeFile("output/next", "next")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			first.startWatch().Wait()
			return hasRemoteFile(first, "output_old/removed") || first.runGet("output_old").ExitCode != 0
		},
		"last-file-of-failed-job-leaves-next-job-unfinished": func(first, second watchedRun) bool {
			watch := first.startWatch()
			first.writeAndWait("plt_4.h5")
			first.crashJob(watch)
			second.writeFile("plt_5.h5", "next job")
			require.NoError(first.t, os.WriteFile(second.untilFile, nil, 0o644))
			return second.startWatch().Wait().ExitCode == 0
		},
		"shared-header-leaves-run-of-restarted-host-unfinished": func(first, second watchedRun) bool {
			watch := second.startWatch("--remove-source")
			second.writeAndWait("plt1/Header", "plt1/rank1")
			killCommand(first.t, watch)
			first.writeFile("plt1/Header", "plt1/Header")
			first.writeFile("plt1/rank0", "plt1/rank0")
			runPut(first.user, first.source, first.remotePath, "--remove-source")
			first.requireLocalNames()
			require.NoError(first.t, os.WriteFile(second.untilFile, nil, 0o644))
			return second.startWatch("--remove-source").Wait().ExitCode == 0
		},
		"common-name-of-two-hosts-ends-suspended-watch": func(first, second watchedRun) bool {
			watch := first.startWatch()
			first.writeAndWait("hostname")
			first.suspendUntilInterrupted(watch)
			second.writeFile("hostname", "second")
			runPut(second.user, second.source, second.remotePath)
			first.writeFile("plt1/data", "data")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			require.NoError(first.t, watch.Process.Signal(syscall.SIGCONT))
			return watch.Wait().ExitCode != 6 || hasRemoteFile(first, "plt1/data")
		},
		"identical-file-without-a-source-ends-suspended-watch": func(first, second watchedRun) bool {
			watch := first.startWatch("--remove-source")
			first.writeAndWait("input")
			first.suspendUntilInterrupted(watch)
			second.writeFile("plt1/Header", "header")
			runPut(second.user, second.source, second.remotePath, "--remove-source")
			first.writeFile("plt1/Header", "header")
			first.writeFile("plt2/data", "data")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			require.NoError(first.t, watch.Process.Signal(syscall.SIGCONT))
			return watch.Wait().ExitCode == 0
		},
		"identical-file-after-own-removal-ends-suspended-watch": func(first, second watchedRun) bool {
			watch := first.startWatch("--remove-source", "--keep-last", "0")
			first.renameIntoPlace("plt1", "Header")
			first.waitUntilRemoved("plt1/Header")
			content := downloadFiles(first.t, first.user, first.remotePath+"/plt1")["Header"]
			first.suspendUntilInterrupted(watch)
			second.writeFile("plt1/Header", content)
			runPut(second.user, second.source, second.remotePath, "--remove-source")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			require.NoError(first.t, watch.Process.Signal(syscall.SIGCONT))
			return watch.Wait().ExitCode == 0
		},
		"rotation-of-rewritten-directories-leaves-stale-files": func(first, _ watchedRun) bool {
			watch := first.startWatch()
			first.writeAndWait("a/first", "b/second", "c/third")
			first.changeWithinOneScan(watch, func() {
				first.exchangeEntries("a", "b")
				first.exchangeEntries("a", "c")
				first.writeFile("b/first", "next step")
				first.writeFile("c/second", "next step")
				first.writeFile("a/third", "next step")
			})
			first.endWatch(watch)
			return !hasRemoteFile(first, "a/first")
		},
		"exchange-of-rewritten-file-and-directory-fails-watch": func(first, _ watchedRun) bool {
			watch := first.startWatch()
			first.writeAndWait("a", "b/data")
			first.changeWithinOneScan(watch, func() {
				first.exchangeEntries("a", "b")
				first.writeFile("a/data", "next step")
				first.writeFile("b", "next step")
			})
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			return watch.Wait().ExitCode == 0
		},
		"half-written-file-is-whole-until-job-fails": func(first, _ watchedRun) bool {
			watch := first.startWatch()
			first.writeFile("chk_1", "half")
			first.waitForScan()
			harness.WaitUntil(first.t, "chk_1 is saved", func() bool { return hasRemoteFile(first, "chk_1") })
			exitCode := first.runGet("chk_1").ExitCode
			first.crashJob(watch)
			first.runGet("chk_1").RequireExitCode(6)
			return exitCode == 6
		},
		"output-is-whole-before-last-host-starts": func(first, second watchedRun) bool {
			first.writeFile("plt1/rank0", "first")
			second.writeFile("plt1/rank1", "second")
			first.endWatch(first.startWatch())
			return first.runGet("plt1").ExitCode == 6
		},
		"other-names-in-emptied-output-mix-two-versions": func(first, _ watchedRun) bool {
			watch := first.startWatch("--remove-source", "--keep-last", "0")
			first.renameIntoPlace("plt1", "density")
			first.waitUntilRemoved("plt1/density")
			first.writeAndWait("plt1/pressure")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			watch.Wait()
			return !hasRemoteFile(first, "plt1/density") || first.runGet("plt1").ExitCode != 0
		},
		"moved-emptied-output-is-whole-with-only-later-files": func(first, _ watchedRun) bool {
			watch := first.startWatch("--remove-source", "--keep-last", "0")
			first.renameIntoPlace("plt1", "density")
			first.waitUntilRemoved("plt1/density")
			first.renameEntry("plt1", "old1")
			first.writeAndWait("old1/pressure")
			require.NoError(first.t, os.WriteFile(first.untilFile, nil, 0o644))
			watch.Wait()
			return hasRemoteFile(first, "old1/density") || first.runGet("old1").ExitCode != 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			user := cluster.ForTest(t)
			knownbug.ExpectFailure(t, checkResult(newWatchedRun(t, user, "/"+name), newWatchedRun(t, user, "/"+name)), name)
		})
	}
}
