//go:build interop

package interop

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/harness"
)

func runTool(t *testing.T, name string, arguments ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
	return strings.TrimSpace(string(output))
}

func TestMountServesStandardTools(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/plots/file", 100_000)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)

	var space unix.Statfs_t
	require.NoError(t, unix.Statfs(mount.directory, &space))
	require.Positive(t, space.Bavail)
	require.GreaterOrEqual(t, space.Blocks, space.Bavail)
	require.Contains(t, runTool(t, "df", mount.directory), "depotfs")
	require.Equal(t, "255", runTool(t, "getconf", "NAME_MAX", mount.directory))

	var root unix.Stat_t
	require.NoError(t, unix.Stat(mount.directory, &root))
	require.NotZero(t, root.Ino)
	require.Equal(t, ".\n..\nfile", runTool(t, "ls", "-f", mount.directory+"/plots"))
	runTool(t, "sync", mount.directory+"/plots", mount.directory+"/plots/file")

	archive, output := t.TempDir()+"/run.tar", t.TempDir()
	runTool(t, "bsdtar", "-cf", archive, "-C", mount.directory, ".")
	runTool(t, "bsdtar", "-xf", archive, "-C", output)
	require.NoError(t, sampledata.CompareContents(source, output))
	mount.stop()
}

func TestMountEnforcesPermissions(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	expected := harness.WriteRandomFile(t, source+"/directory/file", 100)
	cluster.MustRun("put", source, "/run")
	cluster.MustRun("chmod", "755", "/run")
	mount := startMount(t, cluster.LogInNewUser("omar"))
	filePath := mount.directory + "/directory/file"
	for _, private := range []string{"/run/directory/file", "/run/directory"} {
		harness.RequireFileContent(t, filePath, expected)
		cluster.MustRun("chmod", "go=", private)
		_, err := os.ReadFile(filePath)
		require.ErrorIs(t, err, unix.EACCES)
		require.ErrorIs(t, unix.Access(filePath, unix.R_OK), unix.EACCES)
		cluster.MustRun("chmod", "go=rX", private)
	}
	cluster.MustRun("chmod", "go=", "/run/directory")
	_, err := os.ReadDir(mount.directory + "/directory")
	require.ErrorIs(t, err, unix.EACCES)
	mount.stop()
}
