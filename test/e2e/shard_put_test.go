package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestShardedPut(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 3}, map[string]func(*testing.T, harness.User){
		"each byte is sent once":          testShardsSendEachByteOnce,
		"killed shard sends the rest":     testKilledShardSendsTheRest,
		"bad shards save nothing":         testBadShardsSaveNothing,
		"plain put finishes for shards":   testPlainPutFinishesForShards,
		"watches publish and remove":      testShardedWatchesPublishAndRemove,
		"failed job stays unfinished":     testShardedWatchesOfAFailedJob,
		"last shard removes the sources":  testLastShardRemovesTheSources,
		"second put names the first":      testSecondPutNamesTheFirst,
		"recipe of the guide":             testShardRecipeOfTheGuide,
		"growing logs hold up nothing":    testGrowingLogsHoldUpNoShard,
		"other sources are never mixed":   testPiecesOfOtherSourcesAreNeverMixed,
		"deleted source fails the last":   testShardsFailIfADeclaredSourceIsGone,
		"saved share awaits the removal":  testSavedShareIsNotRepeatedBeforeARemoval,
		"follower gets the divided files": testFollowerGetsDividedFiles,
		"change after a completion":       testShardCompletesAChangeAfterACompletion,
		"plain put between two shards":    testShardCompletesAChangeAfterAPlainPut,
		"repeated after the removal":      testShardIsRepeatedAfterTheRemoval,
		"restored sources are removed":    testShardRemovesTheSourcesThatItRestores,
	})
}

func writeShardedTree(t *testing.T) (source string, byteCount int64) {
	source = t.TempDir()
	for name, size := range map[string]int{"a/large": threePieceSize, "larger": 2 * threePieceSize, "a/b/small": 10, "tiny": 1} {
		byteCount += int64(len(harness.WriteRandomFile(t, source+"/"+name, size)))
	}
	require.NoError(t, os.Symlink("tiny", source+"/link"))
	require.NoError(t, os.Mkdir(source+"/empty", 0o750))
	return source, byteCount
}

func testShardsSendEachByteOnce(t *testing.T, user harness.User) {
	source, byteCount := writeShardedTree(t)
	var sentBytes, savedBytes int64
	for index := range 3 {
		result := runPut(user, source, "/once", "--shard", fmt.Sprint(index, "/3"))
		require.InDelta(t, byteCount/3, result.TransferredBytes, 256<<10)
		require.Equal(t, index < 2, result.AwaitsShards)
		if sentBytes, savedBytes = sentBytes+result.TransferredBytes, savedBytes+result.Bytes; index < 2 {
			user.Run("get", "/once", t.TempDir()).RequireExitCode(6)
			user.Run("cat", "/once/larger").RequireExitCode(3)
			require.Contains(t, user.MustRun("uploads", "ls", "/once").Stdout, fmt.Sprintf("(shard %d/3, waiting for the others)", index))
		}
	}
	require.Equal(t, []int64{byteCount, byteCount}, []int64{sentBytes, savedBytes})
	requireRemoteTree(t, user, "/once", source)

	repeated := runPut(user, source, "/once", "--shard", "1/3")
	require.Zero(t, repeated.TransferredBytes)
	require.False(t, repeated.AwaitsShards)
	require.Zero(t, runPut(user, source, "/once").TransferredBytes)
	requireRemoteTree(t, user, "/once", source)
}

// startSlowShard returns once the catalog lists an extent of the shard.
func startSlowShard(t *testing.T, user harness.User, source, remotePath, shard string) *harness.Command {
	put := user.Command("put", source, remotePath, "--shard", shard, "--bwlimit", "1MB", "--extent-size", "256KiB").Start()
	harness.WaitUntil(t, "the shard has registered extents", func() bool {
		uploads := harness.DecodeLines[struct {
			Shard          string
			RemainingBytes int64 `json:"remaining_bytes"`
		}](user.MustRun("uploads", "ls", remotePath, "--json"))
		last := len(uploads) - 1
		return last >= 0 && uploads[last].Shard == shard && uploads[last].RemainingBytes > 0 && uploads[last].RemainingBytes < 15<<20
	})
	return put
}

func testKilledShardSendsTheRest(t *testing.T, user harness.User) {
	source := t.TempDir() + "/checkpoint"
	content := harness.WriteRandomFile(t, source, 32<<20)
	first := user.MustRun("put", source, "/killed/checkpoint", "--shard", "0/2")
	require.Contains(t, first.Stdout, "Saved shard 0/2 of 1 file (16 MiB")
	require.Contains(t, first.Stderr, "complete only once the other shards have saved theirs: [1]")

	slow := startSlowShard(t, user, source, "/killed/checkpoint", "1/2")
	otherCount := user.Run("put", source, "/killed/checkpoint", "--shard", "1/3").RequireExitCode(6)
	require.Contains(t, otherCount.Stderr, "shard 1/2 of \"/killed/checkpoint\" is running, so this one cannot be 1/3")
	killCommand(t, slow)
	user.Run("stat", "/killed/checkpoint").RequireExitCode(3)

	require.NoError(t, os.Symlink(source, source+".link")) // as another host may mount it
	result := runPut(user, source+".link", "/killed/checkpoint", "--shard", "1/2")
	require.Less(t, result.TransferredBytes, int64(15<<20))
	require.False(t, result.AwaitsShards)
	requireRemoteContent(t, user, "/killed/checkpoint", content)
	user.MustRun("get", "/killed", t.TempDir())
}

func testBadShardsSaveNothing(t *testing.T, user harness.User) {
	source := writeSmallTree(t, 2)
	for flags, expected := range map[string]string{
		"--shard 4/4": "I from 0 to N-1", "--shard /4": "malformed", "--shard 0/0": "malformed", "--shard 1/5000": "N up to 1024",
		"--shard 0/2 --partial": "takes no", "--shard 0/2 --part 0/2 --attempt a": "takes no", "--shard 0/2 --dry-run": "takes no",
	} {
		result := user.Run(append([]string{"put", source, "/bad"}, strings.Fields(flags)...)...).RequireExitCode(2)
		require.Contains(t, result.Stderr, expected, flags)
	}
	require.Contains(t, user.Run("put", "-", "/bad", "--shard", "0/2").RequireExitCode(2).Stderr, "standard input")
	user.Run("stat", "/bad").RequireExitCode(3)
}

func testPlainPutFinishesForShards(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	runPut(user, source, "/abandoned", "--shard", "0/3")
	runPut(user, source, "/abandoned")
	requireRemoteTree(t, user, "/abandoned", source)
	require.Empty(t, user.MustRun("uploads", "ls", "/abandoned", "--json").Stdout)
}

func (r watchedRun) startShard(shard string, flags ...string) *harness.Command {
	return r.startWatch(append([]string{"--shard", shard, "--attempt", "job-1"}, flags...)...)
}

func (r watchedRun) waitForShards(shardCount int) {
	harness.WaitUntil(r.t, "the shards have begun", func() bool {
		return strings.Count(r.user.Run("uploads", "ls", r.remotePath).Stdout, "(shard ") == shardCount
	})
}

func testShardedWatchesPublishAndRemove(t *testing.T, user harness.User) {
	run, flags := newWatchedRun(t, user, "/watched"), []string{"--output", "rename:plt#", "--output", "rename:chk#", "--remove-source"}
	watches := []*harness.Command{run.startShard("0/3", flags...), run.startShard("1/3", flags...)}
	run.waitForShards(2)
	content := string(sampledata.GenerateBytes("plot", threePieceSize))
	first := run.renameIntoPlace("plt1", "level/data", content)
	run.writeFile("chk1.tmp", content)
	run.writeFile("energy.dat", "1\n")
	run.runGet("plt1").RequireExitCode(3)

	watches = append(watches, run.startShard("2/3", flags...))
	run.waitUntilPublished("plt1", first)
	killCommand(t, watches[1])
	run.renameEntry("chk1.tmp", "chk1")
	second := run.renameIntoPlace("plt2", "a b c d e f level/g", "small")
	watches[1] = run.startShard("1/3", flags...)
	run.waitUntilPublished("plt2", second)
	run.waitUntilSaved("chk1", []byte(content))
	run.waitUntilRemoved("plt1")

	// The first version of these files stays in a new one, in which another differs.
	run.writeFile("plt2/a", "changed")
	second["a"] = "changed"
	run.waitUntilPublished("plt2", second)

	awaitingCount := 0
	for _, watch := range watches {
		if run.endWatch(watch).AwaitsShards {
			awaitingCount++
		}
	}
	require.Equal(t, 2, awaitingCount)
	require.Equal(t, "chk1\nenergy.dat\nplt1/\nplt2/\n", user.MustRun("ls", run.remotePath).Stdout)
	run.requireExitCodes(map[string]int{"": 0})
	run.requireLocalNames()
	require.Equal(t, 1, strings.Count(run.log.String(), "published /watched/plt1\n"))
	require.Equal(t, 1, strings.Count(run.log.String(), "removed "+run.source+"/plt1/level/data\n"))
}

// The shard that removes an output has the depots re-read all of it, and not only its own share.
func TestShardChecksAllOfAnOutputBeforeItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	run, owner := newWatchedRun(t, cluster.User, "/run"), client.Shard{Count: 2}
	if !owner.Owns("/run/plt1") {
		owner.Index = 1
	}
	name := "a"
	for owner.Owns("/run/plt1/" + name) {
		name += "a"
	}
	flags := []string{"--output", "rename:plt#", "--remove-source"}
	watches := []*harness.Command{run.startShard("0/2", flags...), run.startShard("1/2", flags...)}
	files := run.renameIntoPlace("plt1", name, string(sampledata.GenerateBytes("plot", 1<<20)))
	run.waitUntilPublished("plt1", files)
	overwriteAllocations(t, cluster)

	run.renameIntoPlace("plt2", "a", "newer")
	harness.WaitUntil(t, "the damage is found", func() bool {
		require.NotContains(t, run.log.String(), "removed "+run.source+"/plt1/", "its only replicas are damaged")
		return strings.Contains(run.log.String(), "has been removed, replaced or damaged")
	})
	for _, watch := range watches {
		run.endWatch(watch)
	}
	run.requireWhole("plt1", files)
	run.requireLocalNames()
}

func testShardedWatchesOfAFailedJob(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/failed")
	runJob := func(attempt, status string, write func()) {
		var watches []*harness.Command
		for _, shard := range []string{"0/2", "1/2"} {
			watches = append(watches, run.startShard(shard, "--attempt", attempt, "--output", "marker:chk#"))
		}
		harness.WaitUntil(t, "the shards have begun", func() bool {
			return strings.Count(user.Run("uploads", "ls", run.remotePath, "--json").Stdout, attempt) == 2
		})
		write()
		run.writeStatus(status)
		for _, watch := range watches {
			watch.Wait().RequireExitCode(min(len(status)-1, 1))
		}
		require.NoError(t, os.Remove(run.untilFile))
	}
	var whole map[string]string
	runJob("job-1", "139", func() {
		whole = run.writeVersion("chk1", "a b c d", "whole")
		run.writeFile("chk1.done", "")
		run.writeVersion("chk2", "a b", "half")
	})
	run.requireWhole("chk1", whole)
	run.requireExitCodes(map[string]int{"": 6, "chk2": 3})

	runJob("job-2", "0", func() { whole = run.writeVersion("chk3", "a b c d", "last") })
	run.requireWhole("chk3", whole)
	run.requireExitCodes(map[string]int{"": 0, "chk2": 3})
	require.Equal(t, []string{".chk2.~incomplete~"}, run.listKeptNames())
}

func testLastShardRemovesTheSources(t *testing.T, user harness.User) {
	source := t.TempDir() + "/small"
	content := harness.WriteRandomFile(t, source, 100)
	for _, shard := range []string{"0/3", "1/3", "2/3"} { // whichever has the file, the later ones still find their source
		require.FileExists(t, source)
		user.MustRun("put", source, "/removed/small", "--shard", shard, "--remove-source")
	}
	require.NoFileExists(t, source)
	requireRemoteContent(t, user, "/removed/small", content)
}

func testSecondPutNamesTheFirst(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	startPut := func(localPath string) (*harness.Command, *sharedLog) {
		put, log := user.Command("put", localPath, "/twice", "--bwlimit", "100KB"), &sharedLog{}
		put.Stderr = log
		return put.Start(), log
	}
	first, _ := startPut(source)
	harness.WaitUntil(t, "the tree is marked", func() bool {
		return user.Run("get", "/twice/a/b", t.TempDir(), "--dry-run").ExitCode != 3
	})
	_, log := startPut(source)
	first.Wait().RequireExitCode(6)
	harness.WaitUntil(t, "the second says so", func() bool { return strings.Contains(log.String(), "the same put of /twice is running") })

	require.NoError(t, os.Symlink(source, source+".link")) // the catalog tells hosts apart as it does paths
	t.Cleanup(func() { os.Remove(source + ".link") })
	_, log = startPut(source + ".link")
	harness.WaitUntil(t, "the third says so", func() bool { return strings.Contains(log.String(), "of /twice is running too") })
}

// srunScript runs its command once for each of four tasks, and fails if any of them does.
const srunScript = `srun() {
	local index processes= status=0
	for index in 0 1 2 3; do SLURM_NTASKS=4 SLURM_PROCID=$index "$@" & processes+=" $!"; done
	for index in $processes; do wait $index || status=$?; done
	return $status
}
`

func testShardRecipeOfTheGuide(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	shell, scratch := newGuideShell(t, user), t.TempDir()
	require.NoError(t, os.Symlink(source, scratch+"/run-42"))
	require.Zero(t, shell.startScript(t.Context(), srunScript+shell.readScript("## Several transfer hosts"), "SCRATCH="+scratch)())
	require.Zero(t, shell.startScript(t.Context(), srunScript+shell.readScript("is divided in the same way"), "SCRATCH="+scratch)())
	require.NoError(t, sampledata.Compare(source, scratch+"/copy-42"))
}

func testGrowingLogsHoldUpNoShard(t *testing.T, user harness.User) {
	source := t.TempDir()
	harness.WriteRandomFile(t, source+"/large.log", twoPieceSize)
	harness.WriteRandomFile(t, source+"/slurm.out", 10)
	ctx, stopWriter := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for wait.Sleep(ctx, 5*time.Millisecond) == nil {
			assert.NoError(t, errors.Join(appendToFile(source+"/large.log", []byte("line")), appendToFile(source+"/slurm.out", []byte("line"))))
		}
	})
	defer writer.Wait()
	defer stopWriter()
	runPut(user, source, "/growing", "--shard", "0/2")
	require.False(t, runPut(user, source, "/growing", "--shard", "1/2").AwaitsShards)
	saved, current := t.TempDir(), readFiles(t, source)
	user.MustRun("get", "/growing", saved)
	for name, content := range readFiles(t, saved) {
		require.True(t, content != "" && strings.HasPrefix(current[name], content), name)
		delete(current, name)
	}
	require.Empty(t, current)
}

func testPiecesOfOtherSourcesAreNeverMixed(t *testing.T, user harness.User) {
	directory := t.TempDir()
	harness.WriteRandomFile(t, directory+"/first", twoPieceSize)
	content := harness.WriteRandomFile(t, directory+"/second", twoPieceSize)
	user.MustRun("put", directory+"/first", "/mixed", "--shard", "0/2")
	require.Contains(t, user.MustRun("put", directory+"/second", "/mixed", "--shard", "1/2").Stderr, "the source has changed")
	requireRemoteContent(t, user, "/mixed", content)
}

func testFollowerGetsDividedFiles(t *testing.T, user harness.User) {
	source, byteCount := writeShardedTree(t)
	copyPath := t.TempDir() + "/copy"
	follower := user.Command("get", "/followed", copyPath, "--follow", "--json").Start()
	for index := range 3 {
		user.MustRun("put", source, "/followed", "--shard", fmt.Sprint(index, "/3"))
	}
	require.Equal(t, byteCount, harness.DecodeLastLine[client.GetResult](follower.Wait().RequireExitCode(0)).Bytes)
	require.NoError(t, sampledata.Compare(source, copyPath))
}

func testShardsFailIfADeclaredSourceIsGone(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	runPut(user, source, "/deleted", "--shard", "0/2")
	require.NoError(t, os.Remove(source+"/larger"))
	require.Contains(t, user.Run("put", source, "/deleted", "--shard", "1/2").RequireExitCode(6).Stderr, `"/deleted/larger"`)
	user.MustRun("uploads", "abort", "/deleted")
	requireRemoteTree(t, user, "/deleted", source)
}

func TestLastShardSavesDamagedFilesAgainBeforeTheirRemoval(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	source, name := t.TempDir(), "a"
	for !(client.Shard{Count: 2}).Owns("/run/" + name) {
		name += "a"
	}
	content := harness.WriteRandomFile(t, source+"/"+name, 1<<20)
	runPut(cluster.User, source, "/run", "--shard", "0/2", "--remove-source")
	overwriteAllocations(t, cluster)

	require.NotContains(t, cluster.MustRun("put", source, "/run", "--shard", "1/2", "--remove-source").Stderr, "has changed")
	require.NoFileExists(t, source+"/"+name)
	requireRemoteContent(t, cluster.User, "/run/"+name, content)
}

// overwriteAllocations damages every replica that has a file of its own.
func overwriteAllocations(t *testing.T, cluster *harness.Cluster) {
	cluster.Kill(cluster.Depots()...)
	for _, path := range listAllocationFiles(t, cluster) {
		require.NoError(t, os.WriteFile(path, make([]byte, 2<<20), 0o600))
	}
	cluster.Start(cluster.Depots()...)
	cluster.WaitUntilReady()
}

// The last shard may be removing the sources while the job's script is submitted again.
func testSavedShareIsNotRepeatedBeforeARemoval(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	expected := readFiles(t, source+"/a")
	runShard := func(shard string) client.PutResult {
		return runPut(user, source, "/resubmitted", "--remove-source", "--include", "a", "--shard", shard)
	}
	runShard("0/2")
	harness.WriteRandomFile(t, source+"/a/vanishing", twoPieceSize)
	require.True(t, runShard("0/2").AwaitsShards)
	require.NoError(t, os.Remove(source+"/a/vanishing"))

	require.False(t, runShard("1/2").AwaitsShards)
	saved := t.TempDir()
	user.MustRun("get", "/resubmitted", saved)
	require.Equal(t, expected, readFiles(t, saved+"/a"))
	require.Empty(t, readFiles(t, source+"/a"))
}

func testShardCompletesAChangeAfterACompletion(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	runPut(user, source, "/updated")
	require.False(t, runPut(user, source, "/updated", "--shard", "0/2").AwaitsShards)
	harness.WriteRandomFile(t, source+"/larger", twoPieceSize)
	require.False(t, runPut(user, source, "/updated", "--shard", "1/2").AwaitsShards)
	requireRemoteTree(t, user, "/updated", source)
}

func testShardCompletesAChangeAfterAPlainPut(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	require.True(t, runPut(user, source, "/between", "--atomic", "--shard", "0/2").AwaitsShards)
	runPut(user, source, "/between", "--atomic")
	require.Empty(t, user.MustRun("uploads", "ls", "/between", "--json").Stdout)
	harness.WriteRandomFile(t, source+"/larger", twoPieceSize)
	require.False(t, runPut(user, source, "/between", "--atomic", "--shard", "1/2").AwaitsShards)
	requireRemoteTree(t, user, "/between", source)
}

func testShardIsRepeatedAfterTheRemoval(t *testing.T, user harness.User) {
	directory := t.TempDir()
	harness.WriteRandomFile(t, directory+"/file", 100)
	harness.WriteRandomFile(t, directory+"/tree/a", 100)
	for _, name := range []string{"file", "tree"} {
		runShard := func(localName, shard string) harness.Result {
			return user.Run("put", directory+"/"+localName, "/repeated/"+name, "--atomic", "--remove-source", "--shard", shard)
		}
		runShard(name, "0/2").RequireExitCode(0)
		runShard(name, "1/2").RequireExitCode(0)
		require.Contains(t, runShard(name, "0/2").RequireExitCode(0).Stderr, "has been saved and removed already")
		runShard("mistyped", "0/2").RequireExitCode(1)
		runShard("unmounted/"+name, "0/2").RequireExitCode(1)
	}
	harness.WriteRandomFile(t, directory+"/kept", 100)
	runPut(user, directory+"/kept", "/repeated/kept")
	require.NoError(t, os.Remove(directory+"/kept"))
	user.Run("put", directory+"/kept", "/repeated/kept", "--remove-source", "--shard", "0/2").RequireExitCode(1)
}

// A shard that starts during the last check of another put's removal takes that for a killed one.
func testShardRemovesTheSourcesThatItRestores(t *testing.T, user harness.User) {
	source := writeSmallTree(t, 1)
	harness.WriteRandomFile(t, source+"/plt1/data", 100)
	runPut(user, source, "/restored", "--output", "rename:plt#")
	require.NoError(t, os.Rename(source+"/plt1", source+"/.depotfs-unlinking-plt1"))
	require.False(t, runPut(user, source, "/restored", "--output", "rename:plt#", "--remove-source", "--shard", "1/2").AwaitsShards)
	require.Empty(t, readFiles(t, source))
	user.MustRun("get", "/restored", t.TempDir())
}
