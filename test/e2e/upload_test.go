package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestUpload(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{})
	c := cluster.NewClient("site-01")
	for name, test := range map[string]func(*testing.T, harness.User, *client.Client){
		"boundary sizes":     testPutBoundarySizes,
		"rerun":              testPutRerun,
		"growing log":        testPutGrowingLog,
		"changed after scan": testPutChangedAfterScan,
		"overwritten file":   testPutOverwrittenFile,
		"import from pipe":   testImportFromPipe,
		"retention":          testPutRetention,
		"directory name":     testPutDirectoryName,
		"selection":          testPutSelection,
		"destination":        testPutDestination,
		"if-version":         testPutIfVersion,
		"bad source":         testPutBadSource,
		"concurrent stream":  testConcurrentStreams,
		"aborted stream":     testAbortedStream,
		"umask of a stream":  testPutStreamUmask,
		"copy":               testCopyAndConcatenate,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster.ForTest(t), c) })
	}
}

// runPut leaves the repeats out of its result, since a busy machine makes depots slow enough to cause some.
func runPut(user harness.User, arguments ...string) client.PutResult {
	result := harness.DecodeLastLine[client.PutResult](user.MustRun(append([]string{"put", "--json"}, arguments...)...))
	result.TransferredBytes, result.RepeatedBytes = result.TransferredBytes-result.RepeatedBytes, 0
	return result
}

func requireRemoteContent(t *testing.T, user harness.User, remotePath string, expected []byte) {
	t.Helper()
	require.True(t, user.MustRun("cat", remotePath).Stdout == string(expected), "content of %s", remotePath)
}

func requireRemoteTree(t *testing.T, user harness.User, remotePath, expectedRoot string) {
	t.Helper()
	destination := filepath.Join(t.TempDir(), "copy")
	user.MustRun("get", remotePath, destination)
	require.NoError(t, sampledata.Compare(expectedRoot, destination))
}

func testPutBoundarySizes(t *testing.T, user harness.User, _ *client.Client) {
	source := t.TempDir()
	for _, size := range []int{0, 1, 63, 64, 65, 64 * 1024, 64*1024 + 1} {
		data := harness.WriteRandomFile(t, fmt.Sprint(source, "/a/", size), size)
		user.Command("put", "-", "/stdin", "--extent-size", "64").WithStdin(bytes.NewReader(data)).Run().RequireExitCode(0)
		requireRemoteContent(t, user, "/stdin", data)
	}
	require.NoError(t, os.Mkdir(source+"/empty", 0o750))
	require.NoError(t, os.Symlink("nowhere", source+"/link"))
	result := runPut(user, source, "/sizes", "--extent-size", "64")
	require.Equal(t, client.PutResult{Files: 7, Bytes: 131266, TransferredBytes: 131266}, result)
	requireRemoteTree(t, user, "/sizes", source)

	exported := filepath.Join(t.TempDir(), "sizes.exnode")
	user.MustRun("export", "/sizes", exported)
	user.MustRun("import", exported, "/imported")
	user.MustRun("rm", "-r", "--purge", "/sizes")
	attemptCount := 0
	harness.WaitUntil(t, "the exported allocations are freed", func() bool {
		attemptCount++ // an import skips what an earlier one has saved at the same destination
		return user.Run("import", exported, fmt.Sprint("/stale-", attemptCount)).ExitCode == 5
	})
	requireRemoteTree(t, user, "/imported", source)
}

func testPutRerun(t *testing.T, user harness.User, _ *client.Client) {
	source := t.TempDir()
	harness.WriteRandomFile(t, source+"/same", 100)
	harness.WriteRandomFile(t, source+"/touched", 200)
	harness.WriteRandomFile(t, source+"/edited", 400)
	modTime := time.Unix(1_700_000_000, 0)
	require.NoError(t, os.Chtimes(source+"/edited", modTime, modTime))
	runPut(user, source, "/rerun")
	require.Equal(t, client.PutResult{Files: 3, Bytes: 700}, runPut(user, source, "/rerun"))

	// The edit keeps the size and the modification time.
	require.NoError(t, os.WriteFile(source+"/edited", make([]byte, 400), 0))
	require.NoError(t, os.Chtimes(source+"/edited", modTime, modTime))
	require.NoError(t, os.Chmod(source+"/touched", 0o700))
	harness.WriteRandomFile(t, source+"/new", 800)
	require.EqualValues(t, 1200, runPut(user, source, "/rerun").TransferredBytes)
	requireRemoteTree(t, user, "/rerun", source)

	require.EqualValues(t, 1500, runPut(user, source, "/rerun", "--replicas", "2").TransferredBytes)
}

func testPutDestination(t *testing.T, user harness.User, _ *client.Client) {
	file := filepath.Join(t.TempDir(), "name")
	data := harness.WriteRandomFile(t, file, 10)
	for _, paths := range [][2]string{{"/to/exact", "/to/exact"}, {"/to/new/", "/to/new/name"}, {"/to", "/to/name"}} {
		runPut(user, file, paths[0])
		requireRemoteContent(t, user, paths[1], data)
	}
	user.Run("put", filepath.Dir(file), "/to/exact").RequireExitCode(1)
	for _, arguments := range [][]string{
		{file, "relative"}, {"-", "/to"}, {filepath.Dir(file), "/to", "--if-version", "1"},
		{file, "/to", "--replicas", "0"}, {file, "/to", "--extent-size", "63"}, {file, "/to", "--extent-size", "1GiB"},
	} {
		user.Run(append([]string{"put"}, arguments...)...).RequireExitCode(2)
	}
	user.Run("put", file, "/to/five", "--replicas", "5", "--timeout", "2s").RequireExitCode(4)
}

func testPutIfVersion(t *testing.T, user harness.User, _ *client.Client) {
	first, second := t.TempDir()+"/first", t.TempDir()+"/second"
	harness.WriteRandomFile(t, first, 10)
	expected := harness.WriteRandomFile(t, second, 10)
	version := fmt.Sprint(runPut(user, first, "/versioned", "--if-version", "0").Version)
	user.Run("put", first, "/versioned", "--if-version", "0").RequireExitCode(6)
	runPut(user, second, "/versioned", "--if-version", version)
	user.Run("put", first, "/versioned", "--if-version", version).RequireExitCode(6)
	requireRemoteContent(t, user, "/versioned", expected)
}

func testPutBadSource(t *testing.T, user harness.User, _ *client.Client) {
	source := t.TempDir()
	user.Run("put", source+"/absent", "/bad").RequireExitCode(1)
	require.NoError(t, syscall.Mkfifo(source+"/fifo", 0o644))
	user.Run("put", source+"/fifo", "/bad").RequireExitCode(1)
	require.Contains(t, user.MustRun("put", source, "/bad").Stderr, "skipped "+source+"/fifo")
	if os.Geteuid() == 0 {
		return // root can read any file
	}
	readable := harness.WriteRandomFile(t, source+"/readable", 10)
	require.NoError(t, os.WriteFile(source+"/secret", []byte("data"), 0))
	require.Contains(t, user.Run("put", source, "/bad").RequireExitCode(1).Stderr, "secret: permission denied")
	requireRemoteContent(t, user, "/bad/readable", readable)
	user.Run("stat", "/bad/secret").RequireExitCode(3)
}

func testConcurrentStreams(t *testing.T, _ harness.User, c *client.Client) {
	const pathCount, writesPerPath = 100, 3
	results := make([]client.PutResult, pathCount*writesPerPath)
	var group errgroup.Group
	for index := range results {
		group.Go(func() (err error) {
			input := bytes.NewReader(sampledata.GenerateBytes(fmt.Sprint(index), index))
			results[index], err = c.PutStream(t.Context(), input, fmt.Sprint("/streams/", index/writesPerPath), client.PutStreamOptions{})
			return err
		})
	}
	require.NoError(t, group.Wait())
	destination := t.TempDir()
	_, err := c.Get(t.Context(), "/streams", destination, client.GetOptions{})
	require.NoError(t, err)
	for writes := range slices.Chunk(results, writesPerPath) {
		index := int(slices.MaxFunc(writes, func(a, b client.PutResult) int { return int(a.Version) - int(b.Version) }).Bytes)
		harness.RequireFileContent(t, fmt.Sprint(destination, "/", index/writesPerPath), sampledata.GenerateBytes(fmt.Sprint(index), index))
	}
}

func testAbortedStream(t *testing.T, _ harness.User, c *client.Client) {
	errChecksum := errors.New("checksum mismatch")
	for _, size := range []int64{10, 5 << 20} {
		truncated := io.MultiReader(sampledata.NewContent("", size), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := c.PutStream(t.Context(), truncated, "/aborted", client.PutStreamOptions{})
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		_, err = c.PutStream(t.Context(), sampledata.NewContent("", size), "/aborted", client.PutStreamOptions{
			GetAttributes: func() (exnode.Attributes, error) { return exnode.Attributes{}, errChecksum },
		})
		require.ErrorIs(t, err, errChecksum)
	}
	_, err := c.Stat(t.Context(), "/aborted")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func testCopyAndConcatenate(t *testing.T, user harness.User, c *client.Client) {
	data := sampledata.GenerateBytes("part", 5<<20)
	_, err := c.PutStream(t.Context(), bytes.NewReader(data), "/parts/1", client.PutStreamOptions{SizeHint: 1 << 20})
	require.NoError(t, err)
	first, err := c.Stat(t.Context(), "/parts/1")
	require.NoError(t, err)
	copied, err := c.Copy(t.Context(), first, "/parts/2", client.PutOptions{})
	require.NoError(t, err)
	require.Zero(t, copied.TransferredBytes)

	parts := []exnode.File{first.File, {Path: "/parts/2", Content: copied.Content, Size: copied.Bytes}}
	_, err = c.Concatenate(t.Context(), parts, "/joined", exnode.Attributes{Mode: 0o644}, client.ConcatenateOptions{})
	require.NoError(t, err)
	requireRemoteContent(t, user, "/joined", slices.Concat(data, data))
}
