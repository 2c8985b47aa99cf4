package e2e

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// downloadFixture is a cluster that holds the tree source at /run.
type downloadFixture struct {
	cluster    *harness.Cluster
	source     string
	checkpoint []byte // the content of /run/chk, in extents of 1 MiB
}

func TestDownload(t *testing.T) {
	t.Parallel()
	f := downloadFixture{cluster: harness.StartCluster(t, localcluster.Options{}), source: t.TempDir()}
	f.checkpoint = harness.WriteRandomFile(t, f.source+"/chk", 3<<20+1)
	harness.WriteRandomFile(t, f.source+"/logs/empty", 0)
	harness.WriteRandomFile(t, f.source+"/logs/step/1.log", 700)
	require.NoError(t, os.Mkdir(f.source+"/logs/unused", 0o750))
	require.NoError(t, os.Symlink("step/1.log", f.source+"/logs/latest"))
	require.NoError(t, os.Symlink("logs/step", f.source+"/steps"))
	f.cluster.MustRun("put", f.source, "/run", "--extent-size", "1MiB")

	t.Run("get", f.testGet)
	t.Run("directory destinations", f.testDirectoryDestinations)
	t.Run("patterns", f.testPatterns)
	t.Run("dry run", f.testDryRun)
	t.Run("concurrent downloads", f.testConcurrentDownloads)
	t.Run("cat", f.testCat)
	t.Run("file system", f.testFileSystem)
	t.Run("follow", f.testFollow)
	t.Run("corrupt replicas", f.testCorruptReplicas)
	t.Run("portable exNode", f.testPortableExNode) // last, because it stops nodes
}

func (f downloadFixture) testGet(t *testing.T) {
	user, output := f.cluster.AdminAt("site-04").ForTest(t), t.TempDir()
	size := int64(len(f.checkpoint) + 700)
	for _, transferredBytes := range []int64{size, 0} {
		result := harness.DecodeLastLine[client.GetResult](user.MustRun("get", "/run", output, "--json"))
		require.Equal(t, client.GetResult{Files: 3, Bytes: size, TransferredBytes: transferredBytes}, result)
		require.NoError(t, sampledata.Compare(f.source, output))
	}
	filtered := user.MustRun("get", "/run", t.TempDir(), "--json", "--include", "logs", "--exclude", "empty")
	require.Equal(t, client.GetResult{Files: 1, Bytes: 700, TransferredBytes: 700}, harness.DecodeLastLine[client.GetResult](filtered))
	user.Run("get", "/absent", output).RequireExitCode(3)
	user.Run("get", "/absent", output, "--include", "[").RequireExitCode(2)
}

func (f downloadFixture) testCat(t *testing.T) {
	user := f.cluster.ForTest(t)
	require.True(t, string(f.checkpoint) == user.MustRun("cat", "/run/chk").Stdout)
	require.Equal(t, string(f.checkpoint[1048570:][:10]), user.MustRun("cat", "/run/chk", "--offset", "1048570", "--length", "10").Stdout)
	require.Empty(t, user.MustRun("cat", "/run/chk", "--length", "0").Stdout)
	require.Empty(t, user.MustRun("cat", "/run/chk", "--offset", "1GB").Stdout)
	user.Run("cat", "/run").RequireExitCode(1)
}

func (f downloadFixture) testFileSystem(t *testing.T) {
	c := f.cluster.NewClient("site-02")
	require.NoError(t, fstest.TestFS(c.FS(t.Context(), "/run/logs"), "empty", "step/1.log", "latest", "unused"))
	content, err := fs.ReadFile(c.FS(t.Context(), "/run"), "steps/1.log")
	require.NoError(t, err)
	harness.RequireFileContent(t, f.source+"/steps/1.log", content)
	_, err = fs.Stat(c.FS(t.Context(), "/run/steps"), "1.log")
	require.NoError(t, err, "the root is a symlink")
	_, err = fs.Stat(c.FS(t.Context(), "/run"), "steps/absent")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func (f downloadFixture) testFollow(t *testing.T) {
	user, output, data := f.cluster.ForTest(t), t.TempDir(), sampledata.GenerateBytes("follow", 12<<20)
	follower := user.Command("get", "--follow", "/live", output).Start()
	reader, writer := io.Pipe()
	defer writer.Close()
	uploader := user.Command("put", "-", "/live/chk", "--extent-size", "1MiB").WithStdin(reader).Start()
	_, err := writer.Write(data)
	require.NoError(t, err)
	harness.WaitUntil(t, "the follower has fetched part of the open upload", func() bool {
		partials, _ := filepath.Glob(output + "/.depotfs-*")
		return len(partials) == 1
	})
	require.NoFileExists(t, output+"/chk")

	require.NoError(t, writer.Close())
	uploader.Wait().RequireExitCode(0)
	follower.Wait().RequireExitCode(0)
	harness.RequireFileContent(t, output+"/chk", data)
}

func (f downloadFixture) testCorruptReplicas(t *testing.T) {
	user, output, c := f.cluster.ForTest(t), t.TempDir(), f.cluster.NewClient("site-01")
	user.MustRun("put", f.source, "/damaged", "--extent-size", "1MiB")
	entry, err := c.Stat(t.Context(), "/damaged/chk")
	require.NoError(t, err)
	corruptCounts := map[int64]int{0: 2, 1 << 20: 3}
	for extent, err := range c.Extents(t.Context(), entry) {
		require.NoError(t, err)
		for _, replica := range extent.Replicas[:corruptCounts[extent.Offset]] {
			f.corruptReplica(t, replica)
		}
	}

	type errorReport struct {
		MissingExtents []client.MissingExtent `json:"missing_extents"`
	}
	report := harness.DecodeLastLine[errorReport](user.Run("get", "/damaged", output, "--json").RequireExitCode(5))
	require.Equal(t, []client.MissingExtent{{Path: "/damaged/chk", Offset: 1 << 20, Length: 1 << 20}}, report.MissingExtents)
	require.NoFileExists(t, output+"/chk")
	require.NoError(t, sampledata.Compare(f.source+"/logs", output+"/logs"))

	streamed := user.Run("cat", "/damaged/chk").RequireExitCode(5)
	require.Contains(t, streamed.Stderr, "offset 1048576 length 1048576")
	require.GreaterOrEqual(t, len(streamed.Stdout), 1<<20)
	require.True(t, bytes.HasPrefix(f.checkpoint, []byte(streamed.Stdout)))
}

func (f downloadFixture) corruptReplica(t *testing.T, replica exnode.Replica) {
	var paths []string
	for _, depot := range f.cluster.Depots() {
		matches, _ := filepath.Glob(filepath.Join(depot.DataDirectory(), "allocations", replica.ReadKey.AllocationID().String()+".*"))
		paths = append(paths, matches...)
	}
	require.Len(t, paths, 1)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("corrupt"), 500_000)
	require.NoError(t, err)
}

func (f downloadFixture) testPortableExNode(t *testing.T) {
	exNodePath, output, anonymous := t.TempDir()+"/run.exnode", t.TempDir()+"/run", harness.NewUser(t, "")
	f.cluster.ForTest(t).MustRun("export", "/run", exNodePath)
	f.cluster.Kill(f.cluster.Managers()...)
	f.cluster.Kill(f.cluster.Depots()[0])
	f.cluster.Pause(f.cluster.Depots()[1])
	anonymous.MustRun("get", "--exnode", exNodePath, output)
	require.NoError(t, sampledata.Compare(f.source, output))

	require.NoError(t, os.Truncate(exNodePath, 3000))
	require.Contains(t, anonymous.Run("get", "--exnode", exNodePath, output+"-2").RequireExitCode(1).Stderr, "invalid exNode file")
	require.NoDirExists(t, output+"-2")
}
