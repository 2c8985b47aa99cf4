//go:build interop

package interop

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// mountProcess is "depotfs mount" serving /run.
type mountProcess struct {
	t         *testing.T
	command   *harness.Command
	directory string
}

func startMount(t *testing.T, user harness.User, flags ...string) mountProcess {
	m := mountProcess{t: t, directory: t.TempDir()}
	t.Cleanup(func() { _ = exec.Command("fusermount3", "-uzq", m.directory).Run() }) // needed only after a failure
	m.command = user.Command(append([]string{"mount", "/run", m.directory}, flags...)...).Start()
	harness.WaitUntil(t, "the directory is mounted", func() bool {
		entries, _ := os.ReadDir(m.directory)
		return len(entries) > 0
	})
	return m
}

func (m mountProcess) stop() (log string) {
	require.NoError(m.t, m.command.Process.Signal(os.Interrupt))
	return m.command.Wait().RequireExitCode(0).Stderr
}

// countReceivedBytes returns the bytes that the process has read, from sockets and all else.
func (m mountProcess) countReceivedBytes() (byteCount int) {
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", m.command.Process.Pid))
	require.NoError(m.t, err)
	_, err = fmt.Sscanf(string(counters), "rchar: %d", &byteCount)
	require.NoError(m.t, err)
	return byteCount
}

func runScienceScript(t *testing.T, function, directory string) {
	python := cmp.Or(os.Getenv("DEPOTFS_TEST_PYTHON"), "/usr/bin/python3")
	output, err := exec.CommandContext(t.Context(), python, "testdata/science.py", function, directory).CombinedOutput()
	require.NoError(t, err, "this test needs h5py and astropy: %s", output)
}

func TestMountServesSlicesToH5pyAndAstropy(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	runScienceScript(t, "write_files", source)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)
	for _, function := range []string{"read_hdf5", "read_fits"} {
		before := mount.countReceivedBytes()
		runScienceScript(t, function, mount.directory)
		fetchedBytes := mount.countReceivedBytes() - before
		t.Logf("%s fetched %d bytes of 128 MiB", function, fetchedBytes)
		require.Less(t, fetchedBytes, 6<<20)
	}
	mount.stop()
}

func TestMountReadsALargeFileExactly(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	expected := harness.WriteRandomFile(t, source+"/large", 128<<20+1)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)
	harness.RequireFileContent(t, mount.directory+"/large", expected)
	mount.stop()
}

func TestMountShowsATreeReadOnly(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	require.NoError(t, sampledata.Generate(source, sampledata.PlanUniform(600, 1000), 1))
	harness.WriteRandomFile(t, source+"/empty \xff", 0)
	require.NoError(t, os.Symlink("../elsewhere", source+"/link"))
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)
	require.NoError(t, sampledata.Compare(source, mount.directory))
	require.ErrorIs(t, os.WriteFile(mount.directory+"/new", nil, 0o600), syscall.EROFS)
	require.NoFileExists(t, mount.directory+"/absent")
	mount.stop()
}

func TestMountKeepsOneContentPerOpenFile(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	original, replacement := harness.WriteRandomFile(t, source+"/original", 8<<20), harness.WriteRandomFile(t, source+"/replacement", 8<<20)
	cluster.MustRun("put", source+"/original", "/run/chk")
	mount := startMount(t, cluster.User)
	file, err := os.Open(mount.directory + "/chk")
	require.NoError(t, err)
	_, err = file.ReadAt(make([]byte, 100), 0)
	require.NoError(t, err)

	cluster.MustRun("put", source+"/replacement", "/run/chk")
	harness.RequireFileContent(t, mount.directory+"/chk", replacement)
	content, err := io.ReadAll(file)
	require.True(t, bytes.HasPrefix(original, content))
	if len(content) < len(original) {
		require.ErrorIs(t, err, syscall.EIO)
	}
	require.NoError(t, file.Close())
	mount.stop()
}

func TestMountSurvivesSiteLossAndNamesMissingExtents(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	expected := harness.WriteRandomFile(t, source+"/large", 40<<20)
	harness.WriteRandomFile(t, source+"/small", 1000)
	cluster.MustRun("put", source, "/run", "--extent-size", "1MiB")
	mount := startMount(t, cluster.User, "--timeout", "15s")
	file, err := os.Open(mount.directory + "/large")
	require.NoError(t, err)
	var content bytes.Buffer
	_, err = io.CopyN(&content, file, 4<<20)
	require.NoError(t, err)
	cluster.Pause(cluster.NodesAt("site-01")...)
	_, err = io.Copy(&content, file)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content.Bytes()))
	require.NoError(t, file.Close())

	cluster.Kill(cluster.Depots()...)
	_, err = os.ReadFile(mount.directory + "/small")
	require.ErrorIs(t, err, syscall.EIO)
	require.Regexp(t, `/run/small.* offset 0 length 1000`, mount.stop())
}
