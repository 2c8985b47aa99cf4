package e2e

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// ambiguousCase is an execution that no upload could handle without declared outputs. It gets two scratch disks of one run.
type ambiguousCase func(first, second watchedRun)

var (
	renameFlags  = []string{"--output", "rename:{plt,old,case}#"}
	removalFlags = append([]string{"--remove-source", "--keep-last", "0"}, renameFlags...)
)

// publishAndRemove lets a watch with removalFlags handle one version of an output.
func (r watchedRun) publishAndRemove(output, names, content string) map[string]string {
	files := r.renameIntoPlace(output, names, content)
	r.waitUntilPublished(output, files)
	r.waitUntilRemoved(output)
	return files
}

func TestDeclaredOutputsResolveAmbiguousExecutions(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*testing.T, harness.User){}
	for _, cases := range []map[string]ambiguousCase{versionCases, renameCases, hostCases, failureCases} {
		for name, runCase := range cases {
			tests[name] = func(t *testing.T, user harness.User) {
				run := newWatchedRun(t, user, "/"+strings.ReplaceAll(name, " ", "-"))
				runCase(run, run.withNewScratch())
			}
		}
	}
	runSubtests(t, localcluster.Options{Sites: 3}, tests)
}

var versionCases = map[string]ambiguousCase{
	"only an atomic put rewrites an output with fewer files": func(first, second watchedRun) {
		whole := first.writeVersion("plt1", "rank0 rank1", "same")
		runPut(first.user, append([]string{first.source, first.remotePath}, renameFlags...)...)
		expected := second.writeVersion("plt1", "rank0", "same")
		runPut(second.user, second.source, second.remotePath)
		first.requireWhole("plt1", whole)
		runPut(second.user, "--atomic", second.source+"/plt1", second.remotePath+"/plt1")
		first.requireWhole("plt1", expected)
		expected = second.writeVersion("other", "rank2", "third")
		runPut(second.user, "--atomic", second.source+"/other", second.remotePath+"/plt1")
		first.requireWhole("plt1", expected)
	},
	"new names follow a partial watch": func(first, second watchedRun) {
		first.writeVersion("plt1", "pid4711", "first")
		first.endWatch(first.startWatch(append([]string{"--partial"}, renameFlags...)...))
		watch := second.startWatch(renameFlags...)
		second.waitForScan()
		expected := second.renameIntoPlace("plt1", "pid815", "second")
		second.endWatch(watch)
		first.requireWhole("plt1", expected)
	},
	"other names follow a removal": func(run, _ watchedRun) {
		watch := run.startWatch(removalFlags...)
		run.publishAndRemove("plt1", "density", "first")
		expected := run.publishAndRemove("plt1", "pressure", "second")
		run.endWatch(watch)
		run.requireWhole("plt1", expected)
		require.Equal(run.t, []string{".plt1.~VERSION~"}, run.listKeptNames())
	},
	"sweep adds files after a removal": func(run, _ watchedRun) {
		watch := run.startWatch("--remove-source", "--keep-last", "0", "--output", "rename:out_#.h5")
		run.writeAndWait("case1/out_1.h5")
		run.waitUntilRemoved("case1/out_1.h5")
		run.writeAndWait("case1/out_2.h5")
		run.endWatch(watch)
		run.requireWhole("", map[string]string{"case1/out_1.h5": "case1/out_1.h5", "case1/out_2.h5": "case1/out_2.h5"})
	},
	"job deletes one file and overwrites another": func(run, _ watchedRun) {
		watch := run.startWatch("--output", "next:plt#")
		run.writeAndStage("plt1/intermediate", "plt1/status")
		run.deleteEntries("plt1/intermediate")
		run.writeFile("plt1/status", "done")
		run.endWatch(watch)
		run.requireWhole("", map[string]string{"plt1/status": "done"})
	},
	"only copy is replaced after a failed rewrite": func(run, _ watchedRun) {
		watch := run.startWatch(removalFlags...)
		run.publishAndRemove("plt1", "data", "only copy")
		run.writeAndStage("plt1.temp/data")
		run.crashJob(watch)
		run.renameIntoPlace("plt1", "data", "second")
		run.endWatch(run.startWatch(renameFlags...))
		run.runGet("").RequireExitCode(0)
		require.ElementsMatch(run.t, []string{"only copy", "second"}, slices.Collect(maps.Values(downloadFiles(run.t, run.user, run.remotePath))))
	},
}

var renameCases = map[string]ambiguousCase{
	// No empty directory is left that the job could move and fill, with or without a restart of the watch.
	"job moves an output after its removal": func(run, _ watchedRun) {
		watch := run.startWatch(removalFlags...)
		expected := run.publishAndRemove("plt1", "density", "first")
		killCommand(run.t, watch)
		watch = run.startWatch(removalFlags...)
		require.ErrorIs(run.t, os.Rename(run.source+"/plt1", run.source+"/old1"), fs.ErrNotExist)
		run.endWatch(watch)
		run.requireWhole("plt1", expected)
		run.requireExitCodes(map[string]int{"": 0, "old1": 3})
	},
	"directory is renamed between two jobs": func(run, _ watchedRun) {
		watch := run.startWatch(append([]string{"--remove-source"}, renameFlags...)...)
		run.waitUntilPublished("output/plt1", run.renameIntoPlace("output/plt1", "a b", "removed"))
		kept := run.renameIntoPlace("output/plt2", "a b", "kept")
		run.waitUntilRemoved("output/plt1")
		killCommand(run.t, watch)
		run.renameEntry("output", "output_old")
		watch = run.startWatch(renameFlags...)
		run.waitForScan()
		next := run.renameIntoPlace("output/plt2", "a", "next")
		run.endWatch(watch)
		run.requireWhole("output_old/plt2", kept)
		run.requireWhole("output/plt2", next)
		run.requireWhole("output/plt1", map[string]string{"a": "removed", "b": "removed"})
	},
	"three directories exchange their names": func(run, _ watchedRun) {
		watch := run.startWatch("--output", "rename:/[abc]")
		run.writeAndWait("a/first", "b/second", "c/third")
		run.changeWithinOneScan(watch, func() {
			run.exchangeEntries("a", "b")
			run.exchangeEntries("c", "a")
			run.writeVersion(".", "b/first c/second a/third", "next step")
		})
		run.endWatch(watch)
		run.requireWhole("", readFiles(run.t, run.source))
	},
	"file and directory exchange their names twice": func(run, _ watchedRun) {
		watch := run.startWatch("--output", "rename:/[ab]")
		run.writeAndWait("a/data", "b")
		run.changeWithinOneScan(watch, func() { run.exchangeEntries("a", "b") })
		run.changeWithinOneScan(watch, func() {
			run.exchangeEntries("a", "b")
			run.renameIntoPlace("a", "data", "third")
			run.writeFile("b.tmp", "fourth")
			run.renameEntry("b.tmp", "b")
		})
		run.endWatch(watch)
		run.requireWhole("", readFiles(run.t, run.source))
	},
	"one host renames a shared output": func(first, second watchedRun) {
		firstWatch, secondWatch := first.startPart("0/2", renameFlags...), second.startPart("1/2", renameFlags...)
		north, whole := first.renameIntoPlace("plt1", "north", "part"), map[string]string{"north": "part", "south": "part"}
		second.renameIntoPlace("plt1", "south", "part")
		first.waitUntilPublished("plt1", whole)
		first.renameEntry("plt1", "old1")
		first.endWatch(firstWatch)
		second.endWatch(secondWatch)
		first.requireWhole("plt1", whole)
		first.requireWhole("old1", north)
	},
}

var hostCases = map[string]ambiguousCase{
	"last host starts after the first has ended": func(first, second watchedRun) {
		first.writeFile("plt1/rank0", "first")
		second.writeFile("plt1/rank1", "second")
		first.endWatch(first.startPart("0/2", renameFlags...))
		first.requireExitCodes(map[string]int{"": 6, "plt1": 3})
		second.endWatch(second.startPart("1/2", renameFlags...))
		first.requireWhole("", map[string]string{"plt1/rank0": "first", "plt1/rank1": "second"})
	},
	"host stops before the other starts": func(first, second watchedRun) {
		watch := first.startPart("0/2", renameFlags...)
		first.waitForScan()
		killCommand(first.t, watch)
		first.writeFile("plt1/rank0", "first")
		second.writeFile("plt1/rank1", "second")
		second.endWatch(second.startPart("1/2", renameFlags...))
		first.requireExitCodes(map[string]int{"": 6, "plt1": 3})
		first.endWatch(first.startPart("0/2", renameFlags...))
		first.requireWhole("plt1", map[string]string{"rank0": "first", "rank1": "second"})
	},
	"third host begins its first part late": func(first, second watchedRun) {
		hosts, expected := []watchedRun{first, second, first.withNewScratch()}, map[string]string{}
		var watches []*harness.Command
		for index, host := range hosts {
			watches = append(watches, host.startPart(fmt.Sprint(index, "/3"), renameFlags...))
		}
		for index, host := range hosts {
			host.waitForScan()
			host.waitForScan()
			first.runGet("plt1").RequireExitCode(3)
			maps.Copy(expected, host.renameIntoPlace("plt1", fmt.Sprint("rank", index), "part"))
		}
		first.waitUntilPublished("plt1", expected)
		for index, host := range hosts {
			host.endWatch(watches[index])
		}
		first.runGet("").RequireExitCode(0)
	},
	"host restarts after the other has removed a shared header": func(first, second watchedRun) {
		firstWatch, secondWatch := first.startPart("0/2", removalFlags...), second.startPart("1/2", renameFlags...)
		second.renameIntoPlace("plt1", "Header rank1", "part")
		time.Sleep(50 * time.Millisecond) // so that the headers have different times
		first.renameIntoPlace("plt1", "Header rank0", "part")
		first.waitUntilRemoved("plt1")
		killCommand(first.t, secondWatch)
		first.writeStatus("0")
		second.endWatch(second.startPart("1/2", removalFlags...))
		firstWatch.Wait().RequireExitCode(0)
		first.requireWhole("", map[string]string{"plt1/Header": "part", "plt1/rank0": "part", "plt1/rank1": "part"})
	},
	"put saves a common name while the watch is suspended": func(first, second watchedRun) {
		watch := first.startWatch(removalFlags...)
		first.writeAndWait("hostname")
		first.suspendUntilInterrupted(watch)
		second.writeVersion(".", "hostname plt1/Header", "same")
		runPut(second.user, second.source, second.remotePath, "--remove-source")
		first.runGet("").RequireExitCode(6)
		first.writeVersion(".", "plt1/Header plt2/data", "same")
		require.NoError(first.t, watch.Process.Signal(syscall.SIGCONT))
		first.endWatch(watch)
		first.requireExitCodes(map[string]int{"": 0, "plt1/Header": 0, "plt2/data": 0})
	},
}

var failureCases = map[string]ambiguousCase{
	"file is half written while its job runs": func(run, _ watchedRun) {
		watch := run.startWatch("--output", "next:chk_#")
		run.writeAndStage("chk_1")
		run.writeAndWait("restart.h5")
		expected := map[string]int{"chk_1": 3, "restart.h5": 6}
		run.requireExitCodes(expected)
		run.crashJob(watch)
		run.requireExitCodes(expected)
	},
	"failed job overwrites a good file": func(run, _ watchedRun) {
		watch := run.startWatch("--output", "marker:restart.h5")
		run.writeFile("restart.h5", "good")
		run.writeFile("restart.h5.done", "")
		run.waitUntilSaved("restart.h5", []byte("good"))
		run.writeAndStage("restart.h5")
		run.crashJob(watch)
		requireRemoteContent(run.t, run.user, run.remotePath+"/restart.h5", []byte("good"))
	},
	"until-file holds a word": func(run, _ watchedRun) {
		run.writeFile("log", "log")
		for _, status := range []string{"REQUEUED", "job 123 FAILED", "JobID State"} {
			run.writeStatus(status)
			run.startWatch("--remove-source").Wait().RequireExitCode(1)
			run.runGet("").RequireExitCode(6)
			run.requireLocalNames("log")
		}
	},
	"next job has another disk than the failed one": func(first, second watchedRun) {
		watch := first.startWatch("--output", "next:plt_#.h5")
		first.writeAndStage("plt_4.h5")
		first.crashJob(watch)
		watch = second.startWatch("--output", "next:plt_#.h5")
		second.writeAndStage("plt_5.h5")
		second.endWatch(watch)
		second.requireWhole("", map[string]string{".plt_4.h5.~incomplete~": "plt_4.h5", "plt_5.h5": "plt_5.h5"})
	},
	"next job follows the kill of a resumed one at once": func(first, second watchedRun) {
		for range 2 {
			watch := first.startWatch(renameFlags...)
			first.waitForScan()
			killCommand(first.t, watch)
		}
		expected := second.writeVersion("plt1", "data", "next job")
		second.endWatch(second.startWatch(renameFlags...))
		second.runGet("").RequireExitCode(0)
		second.requireWhole("plt1", expected)
	},
	"whole store lies below a partial run": func(run, _ watchedRun) {
		expected := run.writeVersion("plt1", "zarr.json rho/zarr.json rho/c/0", "store")
		runPut(run.user, append([]string{run.source, run.remotePath, "--partial"}, renameFlags...)...)
		run.runGet("").RequireExitCode(6)
		run.requireWhole("plt1", expected)
	},
}
