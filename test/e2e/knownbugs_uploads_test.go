package e2e

import (
	"slices"
	"testing"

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
		"output-is-whole-before-last-host-starts": func(first, second watchedRun) bool {
			first.writeFile("plt1/rank0", "first")
			second.writeFile("plt1/rank1", "second")
			first.endWatch(first.startWatch())
			return first.runGet("plt1").ExitCode == 6
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			user := cluster.ForTest(t)
			knownbug.ExpectFailure(t, checkResult(newWatchedRun(t, user, "/"+name), newWatchedRun(t, user, "/"+name)), name)
		})
	}
}
