package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// treesFixture is a cluster with an admin and two ordinary users. Each subtest works in a directory of its own.
type treesFixture struct {
	admin, mira, omar harness.User
}

func runTreeTests(t *testing.T, tests map[string]func(*testing.T, treesFixture)) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 5, Managers: 3})
	mira, omar := logInNewUser(t, cluster.User, "mira"), logInNewUser(t, cluster.User, "omar")
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(t, treesFixture{cluster.ForTest(t), mira.ForTest(t), omar.ForTest(t)}) })
	}
}

func TestTreesChangeAtomicallyAndCanBeRestored(t *testing.T) {
	runTreeTests(t, map[string]func(*testing.T, treesFixture){
		"a refused move changes nothing":       testRefusedMoveChangesNothing,
		"racing moves have one winner":         testRacingMoves,
		"a lagging follower reports its loss":  testLaggingFollower,
		"a current follower outlives a move":   testCurrentFollowerOutlivesMove,
		"a removed tree is restored":           testRestoreRemovedTree,
		"an overwritten file is restored":      testRestoreOverwrittenFile,
		"a small put into a large tree":        testSmallPutComparesEveryOneOfItsFiles,
		"a user's files outlast a lost device": testLostDevice,
		"a purge and a dry run":                testPurgeAndDryRun,
	})
}

// writeSmallTree returns a directory of fileCount files, in subdirectories "0" to "2".
func writeSmallTree(t *testing.T, fileCount int) string {
	source := t.TempDir()
	require.NoError(t, os.Chmod(source, 0o755))
	for index := range fileCount {
		harness.WriteRandomFile(t, filepath.Join(source, fmt.Sprint(index%3), fmt.Sprint(index)), 10)
	}
	return source
}

func countRemoteFiles(user harness.User, remotePath string) int {
	return int(harness.DecodeLastLine[client.Usage](user.MustRun("du", "--json", remotePath)).Files)
}

func putText(user harness.User, remotePath, text string) harness.Result {
	return user.Command("put", "-", remotePath).WithStdin(strings.NewReader(text)).Run()
}

func requireDownloadedContents(t *testing.T, user harness.User, remotePath, expected string) {
	output := t.TempDir()
	user.MustRun("get", remotePath, output)
	require.NoError(t, sampledata.CompareContents(expected, output))
}

// largeTreeFileCount exceeds the entries that one catalog command writes.
const largeTreeFileCount = 2500

func testRefusedMoveChangesNothing(t *testing.T, f treesFixture) {
	f.mira.MustRun("put", writeSmallTree(t, largeTreeFileCount), "/refused/run")
	putText(f.mira, "/refused/taken/2/998/clash", "").RequireExitCode(0)
	f.mira.Run("mv", "/refused/run", "/refused/taken").RequireExitCode(1)
	require.Equal(t, largeTreeFileCount, countRemoteFiles(f.mira, "/refused/run"), "after a name clash")

	deepDirectory := strings.Repeat("/"+strings.Repeat("d", 250), 12)
	putText(f.mira, "/refused/run/z"+deepDirectory, "").RequireExitCode(0)
	require.NotZero(t, f.mira.Run("mv", "/refused/run", "/refused"+deepDirectory).ExitCode)
	require.Equal(t, largeTreeFileCount+1, countRemoteFiles(f.mira, "/refused/run"), "after too long a path")

	putText(f.admin, "/refused/run/2/foreign", "").RequireExitCode(0)
	f.mira.MustRun("mv", "/refused/run", "/refused/moved")
	require.Equal(t, largeTreeFileCount+2, countRemoteFiles(f.mira, "/refused/moved"), "another user's file moves with the tree")
}

func testRacingMoves(t *testing.T, f treesFixture) {
	f.mira.MustRun("put", writeSmallTree(t, largeTreeFileCount), "/race/run")
	first, second := f.mira.Command("mv", "/race/run", "/race/a").Start(), f.mira.Command("mv", "/race/run", "/race/b").Start()
	require.ElementsMatch(t, []int{0, 3}, []int{first.Wait().ExitCode, second.Wait().ExitCode})
	require.Contains(t, []string{"a/\n", "b/\n"}, f.mira.MustRun("ls", "/race").Stdout)
	require.Equal(t, largeTreeFileCount, countRemoteFiles(f.mira, "/race"))
}

// startFollower returns once the follower has downloaded a first file of root.
func startFollower(t *testing.T, f treesFixture, root string) (follower *harness.Command, output string) {
	output = t.TempDir()
	f.mira.MustRun("put", writeSmallTree(t, 1), root)
	follower = f.omar.Command("get", "--follow", "--linger", "3s", root, output).Start()
	waitForFile(t, output+"/0/0")
	return follower, output
}

func waitForFile(t *testing.T, localPath string) {
	harness.WaitUntil(t, localPath+" exists", func() bool { _, err := os.Stat(localPath); return err == nil })
}

func testLaggingFollower(t *testing.T, f treesFixture) {
	source := writeSmallTree(t, 100)
	for root, removal := range map[string][]string{
		"/lag/moved":   {"mv", "/lag/moved", "/lag/elsewhere"},
		"/lag/removed": {"rm", "-r", "/lag/removed/output"},
	} {
		follower, _ := startFollower(t, f, root)
		require.NoError(t, follower.Process.Signal(syscall.SIGSTOP))
		putText(f.mira, root+"/log", "ends the follower's pending poll").RequireExitCode(0)
		f.mira.MustRun("put", source, root+"/output")
		f.mira.MustRun(removal...)
		require.NoError(t, follower.Process.Signal(syscall.SIGCONT))
		require.Contains(t, follower.Wait().RequireExitCode(6).Stderr, root)
	}
}

func testCurrentFollowerOutlivesMove(t *testing.T, f treesFixture) {
	follower, output := startFollower(t, f, "/current")
	require.NoError(t, follower.Process.Signal(syscall.SIGSTOP))
	putText(f.mira, "/current/log", "ends the follower's pending poll").RequireExitCode(0)
	source := writeSmallTree(t, 5)
	f.mira.MustRun("put", source, "/current/temporary")
	f.mira.MustRun("mv", "/current/temporary", "/current/output")
	require.NoError(t, follower.Process.Signal(syscall.SIGCONT))
	follower.Wait().RequireExitCode(0)
	require.NoError(t, sampledata.CompareContents(source, output+"/output"))
}

type trashRow struct {
	Path        string
	Size        int64
	RemovedBy   string `json:"removed_by"`
	Overwritten bool
}

func listTrash(user harness.User, remotePath string) []trashRow {
	return harness.DecodeLines[trashRow](user.MustRun("trash", "ls", "--json", remotePath))
}

func testRestoreRemovedTree(t *testing.T, f treesFixture) {
	source := writeSmallTree(t, 6)
	f.mira.MustRun("put", source, "/removed/run")
	f.admin.MustRun("rm", "-r", "/removed/run")
	f.mira.Run("ls", "/removed/run").RequireExitCode(3)
	require.Equal(t, []trashRow{{Path: "/removed/run", Size: 60, RemovedBy: "admin"}}, listTrash(f.mira, "/removed"))
	require.Empty(t, listTrash(f.omar, "/removed"))
	require.NotZero(t, f.omar.Run("trash", "restore", "/removed/run", "/removed/taken").ExitCode)

	f.mira.MustRun("trash", "restore", "/removed/run")
	requireDownloadedContents(t, f.omar, "/removed/run", source)
	require.Empty(t, listTrash(f.mira, "/removed"))

	f.mira.MustRun("rm", "-r", "/removed/run")
	f.mira.MustRun("trash", "restore", "/removed/run/1", "/removed/parts/")
	requireDownloadedContents(t, f.mira, "/removed/parts/1", source+"/1")
	f.mira.MustRun("trash", "empty", "/removed")
	f.mira.Run("trash", "restore", "/removed/run").RequireExitCode(3)
}

func testRestoreOverwrittenFile(t *testing.T, f treesFixture) {
	for _, text := range []string{"first", "second", "third"} {
		putText(f.mira, "/overwritten/file", text).RequireExitCode(0)
	}
	require.Equal(t, []trashRow{{"/overwritten/file", 5, "mira", true}, {"/overwritten/file", 6, "mira", true}}, listTrash(f.mira, "/overwritten"))
	f.mira.Run("trash", "restore", "/overwritten/file").RequireExitCode(1)
	f.mira.MustRun("trash", "restore", "/overwritten/file", "/overwritten/old")
	require.Equal(t, "second", f.mira.MustRun("cat", "/overwritten/old").Stdout)
	require.Equal(t, "third", f.mira.MustRun("cat", "/overwritten/file").Stdout)
}

func testPurgeAndDryRun(t *testing.T, f treesFixture) {
	f.mira.MustRun("put", writeSmallTree(t, 6), "/purged")
	require.Equal(t, "Would remove 10 entries\n", f.mira.MustRun("rm", "-r", "--purge", "--dry-run", "/purged").Stdout)
	f.omar.Run("rm", "-r", "--dry-run", "/purged").RequireExitCode(1)
	require.Equal(t, 6, countRemoteFiles(f.mira, "/purged"))

	require.Contains(t, f.mira.Run("rm", "-r", "--purge", "/purged/0", "/purged/absent", "/purged/1").RequireExitCode(3).Stderr, "/purged/absent")
	require.Equal(t, "2/\n", f.mira.MustRun("ls", "/purged").Stdout)
	require.Empty(t, listTrash(f.mira, "/purged"))
}

func testSmallPutComparesEveryOneOfItsFiles(t *testing.T, f treesFixture) {
	source := t.TempDir()
	for _, name := range []string{"plain", "deep/er/file", "with space/[x]*{a,b}", "\xff/\\", ".hidden/.file", "deep/**"} {
		harness.WriteRandomFile(t, source+"/"+name, 10)
	}
	f.mira.MustRun("put", writeSmallTree(t, 30), "/selected")
	require.EqualValues(t, 60, runPut(f.mira, source, "/selected").TransferredBytes)
	require.Zero(t, runPut(f.mira, source, "/selected").TransferredBytes)
}
