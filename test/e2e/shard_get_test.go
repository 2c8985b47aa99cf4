package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestShardedGet(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 3}, map[string]func(*testing.T, harness.User){
		"each byte is fetched once":       testShardsFetchEachByteOnce,
		"killed shard fetches the rest":   testKilledShardFetchesTheRest,
		"replaced output is never mixed":  testShardsOfAReplacedOutput,
		"plain get removes their remains": testPlainGetRemovesRemainsOfShards,
		"change after a completion":       testShardFetchesAChangeAfterACompletion,
		"bad shards write nothing":        testBadShardsWriteNothing,
		"subscriptions divide outputs":    testShardedSubscriptionsDivideOutputs,
	})
}

func runGetShard(user harness.User, remotePath, localPath, shard string) client.GetResult {
	return harness.DecodeLastLine[client.GetResult](user.MustRun("get", remotePath, localPath, "--shard", shard, "--json"))
}

func testShardsFetchEachByteOnce(t *testing.T, user harness.User) {
	source, byteCount := writeShardedTree(t)
	runPut(user, source, "/once", "--extent-size", "1MiB")
	copyPath := t.TempDir() + "/copy"
	var fetchedBytes, countedBytes int64
	for index := range 3 {
		require.NoFileExists(t, copyPath+"/larger")
		result := runGetShard(user, "/once", copyPath, fmt.Sprint(index, "/3"))
		require.InDelta(t, byteCount/3, result.TransferredBytes, 2<<20)
		require.Equal(t, index < 2, result.AwaitsShards)
		fetchedBytes, countedBytes = fetchedBytes+result.TransferredBytes, countedBytes+result.Bytes
	}
	require.Equal(t, []int64{byteCount, byteCount}, []int64{fetchedBytes, countedBytes})
	require.NoError(t, sampledata.Compare(source, copyPath))

	// Damage that leaves the size and time is found by the shard that has its piece.
	info, err := os.Stat(copyPath + "/larger")
	require.NoError(t, err)
	require.NoError(t, os.Truncate(copyPath+"/larger", info.Size()-1000))
	require.NoError(t, os.Truncate(copyPath+"/larger", info.Size()))
	require.NoError(t, os.Chtimes(copyPath+"/larger", time.Time{}, info.ModTime()))
	fetchedBytes = 0
	for index := range 3 {
		result := runGetShard(user, "/once", copyPath, fmt.Sprint(index, "/3"))
		require.False(t, result.AwaitsShards)
		fetchedBytes += result.TransferredBytes
	}
	require.Equal(t, info.Size(), fetchedBytes)
	require.NoError(t, sampledata.Compare(source, copyPath))
}

func testKilledShardFetchesTheRest(t *testing.T, user harness.User) {
	source, directory := t.TempDir()+"/checkpoint", t.TempDir()
	content := harness.WriteRandomFile(t, source, 32<<20)
	runPut(user, source, "/killed", "--extent-size", "256KiB")
	runGetShard(user, "/killed", directory+"/copy", "0/2")
	slow := user.Command("get", "/killed", directory+"/copy", "--shard", "1/2", "--bwlimit", "2MB").Start()
	harness.WaitUntil(t, "the shard has written a part of its piece", func() bool {
		matches, _ := filepath.Glob(directory + "/*pieces*/????????????????")
		var status syscall.Stat_t
		return len(matches) == 1 && syscall.Stat(matches[0], &status) == nil && status.Blocks*512 > 19<<20
	})
	killCommand(t, slow)
	require.NoFileExists(t, directory+"/copy")
	require.Less(t, runGetShard(user, "/killed", directory+"/copy", "1/2").TransferredBytes, int64(15<<20))
	harness.RequireFileContent(t, directory+"/copy", content)
	require.Len(t, readFiles(t, directory), 1)
}

func testShardsOfAReplacedOutput(t *testing.T, user harness.User) {
	run, directory := newWatchedRun(t, user, "/replaced"), t.TempDir()
	run.writeVersion("chk", "a b c d e f old", "first")
	runPut(user, run.source, run.remotePath, "--output", "rename:chk")
	runGetShard(user, run.remotePath, directory, "0/2")
	expected := run.renameIntoPlace("chk", "a b c d e f new", "other")
	runPut(user, "--atomic", run.source+"/chk", run.remotePath+"/chk")
	require.Contains(t, user.MustRun("get", run.remotePath, directory, "--shard", "1/2").Stderr, "not delivered one whole version")
	require.Equal(t, expected, readFiles(t, directory+"/chk"))
}

func testPlainGetRemovesRemainsOfShards(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	runPut(user, source, "/remains")
	copyPath := t.TempDir() + "/copy"
	runGetShard(user, "/remains", copyPath, "0/3")
	runGetShard(user, "/remains", copyPath, "1/2")
	user.MustRun("get", "/remains", copyPath)
	require.NoError(t, sampledata.Compare(source, copyPath))
}

func testBadShardsWriteNothing(t *testing.T, user harness.User) {
	runPut(user, writeSmallTree(t, 2), "/bad")
	localPath := t.TempDir() + "/copy"
	for arguments, expected := range map[string]string{
		"get --shard 2/2": "I from 0 to N-1", "get --shard 0/2 --follow": "cannot follow", "get --shard 0/2 --dry-run": "dry run",
		"subscribe --shard 1": "malformed",
	} {
		require.Contains(t, user.Run(append(strings.Fields(arguments), "/bad", localPath)...).RequireExitCode(2).Stderr, expected)
	}
	require.NoDirExists(t, localPath)
}

func testShardedSubscriptionsDivideOutputs(t *testing.T, user harness.User) {
	run, localDirectory := newWatchedRun(t, user, "/subscribed/first"), t.TempDir()
	var subscribers []*subscriber
	for _, shard := range []string{"0/2", "1/2"} {
		s := &subscriber{t: t, user: user, localDirectory: localDirectory, logDirectory: t.TempDir()}
		s.arguments = []string{"subscribe", "--json", "/subscribed", localDirectory, "--shard", shard}
		s.startProcess()
		subscribers = append(subscribers, s)
	}
	var files map[string]string
	for index := range 8 {
		files = run.writeVersion(fmt.Sprint("plt", index), "a b level/c", "plot")
	}
	runPut(user, run.source, run.remotePath, "--output", "rename:plt#")
	requireDelivered := func(directory string) {
		var names []string
		harness.WaitUntil(t, "all outputs are delivered in "+directory, func() bool {
			names = slices.DeleteFunc(append(subscribers[0].listDelivered(), subscribers[1].listDelivered()...),
				func(name string) bool { return !strings.Contains(name, "/"+directory+"/") })
			return len(names) >= 8
		})
		outputs := map[string]bool{}
		for _, name := range names {
			require.Equal(t, files, readFiles(t, localDirectory+"/"+name))
			outputs[filepath.Base(name)] = true
		}
		require.Equal(t, []int{8, 8}, []int{len(names), len(outputs)})
	}
	requireDelivered("first")
	for index, s := range subscribers {
		require.NotEmpty(t, s.listDelivered())
		require.Len(t, s.listDelivered(), s.countMatches(fmt.Sprintf("shard-%d-of-2/first/*", index)))
	}

	user.MustRun("mv", run.remotePath, "/subscribed/second") // which gives some outputs to the other shard
	requireDelivered("second")
	for _, s := range subscribers {
		s.stopProcess(syscall.SIGINT).RequireExitCode(0)
	}
	require.Contains(t, user.Run("subscribe", "/subscribed", localDirectory+"/shard-0-of-2").RequireExitCode(2).Stderr, "shard 0/2")
}

func testShardFetchesAChangeAfterACompletion(t *testing.T, user harness.User) {
	source, _ := writeShardedTree(t)
	copyPath := t.TempDir() + "/copy"
	runPut(user, source, "/updated")
	user.MustRun("get", "/updated", copyPath)
	require.False(t, runGetShard(user, "/updated", copyPath, "0/2").AwaitsShards)
	harness.WriteRandomFile(t, source+"/larger", twoPieceSize)
	runPut(user, source, "/updated")
	require.False(t, runGetShard(user, "/updated", copyPath, "1/2").AwaitsShards)
	require.NoError(t, sampledata.Compare(source, copyPath))
}
