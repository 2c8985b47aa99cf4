//go:build interop

package interop

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

var smallCluster = localcluster.Options{Sites: 3, DepotsPerSite: 1}

func countCatalogReads(cluster *harness.Cluster, action func()) int {
	sumReads := func() (readCount int) {
		for _, manager := range cluster.Managers() {
			readCount += int(cluster.ScrapeMetrics(manager)["depotfs_catalog_reads_total"])
		}
		return readCount
	}
	before := sumReads()
	action()
	return sumReads() - before
}

// directoryCalls reach the mount as different FUSE requests.
var directoryCalls = map[string]func(path string) error{
	"stat":       func(path string) error { _, err := os.Stat(path); return err },
	"list":       func(path string) error { _, err := os.ReadDir(path); return err },
	"read child": func(path string) error { _, err := os.ReadFile(path + "/file"); return err },
	"resolve":    func(path string) error { _, err := os.Stat(path + "/../.."); return err },
	"access":     func(path string) error { return unix.Access(path, unix.R_OK) },
}

func TestMountShowsDirectoryChangesAtOnce(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	expected := harness.WriteRandomFile(t, source+"/target/inner/file", 100)
	require.NoError(t, os.Symlink("target", source+"/link"))
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)
	innerPath := mount.directory + "/outer/inner"
	cacheAndRemoveDirectory := func() {
		cluster.MustRun("put", source+"/target", "/run/outer")
		require.FileExists(t, innerPath+"/file")
		cluster.MustRun("rm", "-r", "/run/outer")
	}
	for name, call := range directoryCalls {
		cacheAndRemoveDirectory()
		require.ErrorIs(t, call(innerPath), syscall.ENOENT, "%s after a removal", name)

		cacheAndRemoveDirectory()
		cluster.MustRun("mv", "/run/link", "/run/outer")
		require.NoError(t, call(innerPath), "%s after a symlink replaced the parent", name)
		cluster.MustRun("mv", "/run/outer", "/run/link")
	}

	cacheAndRemoveDirectory()
	_, err := os.Readlink(innerPath)
	require.ErrorIs(t, err, syscall.ENOENT)

	cluster.MustRun("put", source+"/target", "/run/outer")
	directory, err := os.Open(innerPath)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(source+"/target/inner", 0o700))
	cluster.MustRun("put", source+"/target", "/run/outer")
	info, err := directory.Stat() // like a stat of ".", this involves no lookup
	require.NoError(t, err)
	require.Equal(t, fs.ModeDir|0o700, info.Mode())
	info, err = os.Stat(innerPath)
	require.NoError(t, err)
	require.Equal(t, fs.ModeDir|0o700, info.Mode())
	cluster.MustRun("mv", "/run/outer", "/run/moved")
	_, err = directory.ReadDir(0)
	require.ErrorIs(t, err, syscall.ESTALE, "readdir(3) would turn ENOENT into an empty listing")
	require.NoError(t, directory.Close())

	cacheAndRemoveDirectory()
	cluster.MustRun("put", source+"/target/inner/file", "/run/outer/inner")
	harness.RequireFileContent(t, innerPath, expected)

	cluster.MustRun("rm", "-r", "/run")
	require.NoDirExists(t, mount.directory)
	mount.stop()
}

func TestMountLookupsAreCachedAndIgnoreSignals(t *testing.T) {
	t.Parallel()
	const testCount = 100
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/a/b/file", 0)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)
	// Each background job sends the shell a SIGCHLD when it ends.
	const script = `for _ in $(seq "$1"); do sleep 0.01 & [ -e "$2" ] || echo missing; done; wait`
	readCount := countCatalogReads(cluster, func() {
		output, err := exec.Command("bash", "-c", script, "bash", fmt.Sprint(testCount), mount.directory+"/a/b/file").CombinedOutput()
		require.NoError(t, err)
		require.Empty(t, string(output))
	})
	require.Less(t, readCount, testCount)
	mount.stop()
}

func TestMountReportsThatACLsAreUnsupported(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/file", 0)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)
	file, err := os.Open(mount.directory + "/file")
	require.NoError(t, err)
	_, err = unix.Fgetxattr(int(file.Fd()), "system.posix_acl_access", nil)
	require.ErrorIs(t, err, syscall.ENOTSUP, `otherwise "ls -l" looks up each file twice`)
	require.NoError(t, file.Close())
	mount.stop()
}

func TestMountReadsSmallFilesWithFewCatalogRequests(t *testing.T) {
	t.Parallel()
	const fileCount, fileSize = 100, 1000
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	for index := range fileCount {
		harness.WriteRandomFile(t, fmt.Sprint(source, "/a/b/c/d/", index), fileSize)
	}
	cluster.MustRun("put", source, "/run")
	mount, output := startMount(t, cluster.User), t.TempDir()
	readCount := countCatalogReads(cluster, func() { require.NoError(t, os.CopyFS(output, os.DirFS(mount.directory))) })
	require.Less(t, readCount, fileCount/2)
	require.NotZero(t, readCount)
	require.NoError(t, sampledata.CompareContents(source, output))
	mount.stop()
}

func TestNameCacheShowsAChangeWithinItsTime(t *testing.T) {
	t.Parallel()
	const cacheTime = time.Second
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/file", 1)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User, "--name-cache", cacheTime.String())
	require.FileExists(t, mount.directory+"/file")
	cluster.MustRun("rm", "/run/file")
	time.Sleep(cacheTime)
	require.NoFileExists(t, mount.directory+"/file")
	mount.stop()
}

func TestPausedMountDelaysAWriterOnlyBrieflyAndThenSeesTheChange(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/file", 1)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)
	require.FileExists(t, mount.directory+"/file")
	require.NoError(t, mount.command.Process.Signal(syscall.SIGSTOP))
	removal := cluster.Run("rm", "/run/file", "--timeout", "20s")
	require.NoError(t, mount.command.Process.Signal(syscall.SIGCONT))
	removal.RequireExitCode(0)
	require.NoFileExists(t, mount.directory+"/file")
	mount.stop()
}
