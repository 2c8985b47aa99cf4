//go:build interop

package interop

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func TestMountReportsAnAbsentChunkOfAnUnfinishedZarrStore(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	harness.WriteRandomFile(t, source+"/rho/zarr.json", 1)
	cluster.Run("put", "--partial", source, "/run/42").RequireExitCode(0)
	mount, partialMount := startMount(t, cluster.User), startMount(t, cluster.User, "--partial")
	readChunk := func(mountPoint string) error {
		_, err := os.ReadFile(mountPoint + "/42/rho/c/0/1")
		return err
	}
	require.ErrorIs(t, readChunk(mount.directory), syscall.ENODATA)
	require.ErrorIs(t, readChunk(partialMount.directory), syscall.ENOENT)
	cluster.Run("put", source, "/run/42").RequireExitCode(0)
	require.ErrorIs(t, readChunk(mount.directory), syscall.ENOENT)
	require.Contains(t, mount.stop(), "is unfinished")
	partialMount.stop()
}

// zarr reads the metadata below each entry of a group, and dask each entry that has a Parquet extension.
func TestMountFailsReadersThatSelectEntriesOfAnUnfinishedDirectory(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	for _, name := range []string{"zarr.json", "rho/zarr.json", "part.0.parquet"} {
		harness.WriteRandomFile(t, source+"/"+name, 1)
	}
	cluster.MustRun("put", "--partial", source, "/run")
	mount := startMount(t, cluster.User)
	hasUnfinishedMatch := func(pattern, suffix string) bool {
		matches, err := filepath.Glob(mount.directory + "/" + pattern)
		require.NoError(t, err)
		return slices.ContainsFunc(matches, func(match string) bool {
			_, err := os.Lstat(match)
			require.NoError(t, err)
			_, err = os.ReadFile(match + suffix)
			return errors.Is(err, syscall.ENODATA)
		})
	}
	require.True(t, hasUnfinishedMatch("*", "/zarr.json"))
	_, err := os.Readlink(mount.directory + "/!UNFINISHED.zarr")
	require.ErrorIs(t, err, syscall.ENODATA, "cp -a must not copy the symlink")
	require.True(t, hasUnfinishedMatch("part.*.parquet", ""))
	cluster.MustRun("put", source, "/run")
	require.False(t, hasUnfinishedMatch("*", "/zarr.json") || hasUnfinishedMatch("*", ""))
	mount.stop()
}

// zarr 2 reads a chunk only if stat finds a regular file.
func TestMountShowsAnUnsavedChunkToZarr2(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	for name, metadata := range map[string]string{"flat": `{}`, "nested": `{"dimension_separator": "/", "shape": [4, 4]}`, "cube": `{"dimension_separator": "/", "shape": [4, 4, 4]}`} {
		require.NoError(t, os.Mkdir(source+"/"+name, 0o755))
		require.NoError(t, os.WriteFile(source+"/"+name+"/.zarray", []byte(metadata), 0o644))
	}
	harness.WriteRandomFile(t, source+"/cube/0/1/0", 1)
	cluster.MustRun("put", "--partial", source, "/run")
	mount := startMount(t, cluster.User)
	chunks := []string{"/flat/3", "/nested/0/3", "/cube/0/1/3", "/cube/0/2/3", "/cube/1/0/0"}
	for _, chunk := range chunks {
		require.FileExists(t, mount.directory+chunk)
		_, err := os.ReadFile(mount.directory + chunk)
		require.ErrorIs(t, err, syscall.ENODATA)
	}
	t.Run("group below the root of a run", func(t *testing.T) {
		harness.WriteRandomFile(t, source+"/group/.zgroup", 1)
		cluster.ForTest(t).MustRun("put", "--partial", source, "/run")
		entries, err := os.ReadDir(mount.directory + "/group")
		knownbug.ExpectFailure(t, err != nil || len(entries) > 1, "a group below the root of a --partial run lists no marker")
	})
	harness.WriteRandomFile(t, source+"/cube/1/0/1", 1)
	cluster.MustRun("put", source, "/run")
	for _, chunk := range chunks {
		_, err := os.Stat(mount.directory + chunk)
		require.ErrorIs(t, err, syscall.ENOENT)
	}
	_, err := os.ReadFile(mount.directory + "/cube/1/0/1")
	require.NoError(t, err)
	mount.stop()
}

func TestMountMarksAnUnfinishedParquetDatasetWithPlainSubdirectories(t *testing.T) {
	t.Parallel()
	cluster, source, otherSource := harness.StartCluster(t, smallCluster), t.TempDir(), t.TempDir()
	harness.WriteRandomFile(t, source+"/2020/01/a.parquet", 1)
	harness.WriteRandomFile(t, otherSource+"/plt1/header", 1)
	cluster.MustRun("put", "--partial", source, "/run/table")
	cluster.MustRun("put", "--partial", otherSource, "/run/plots")
	mount := startMount(t, cluster.User)
	listMatches := func() []string {
		matches, err := filepath.Glob(mount.directory + "/*/*.parquet")
		require.NoError(t, err)
		return matches
	}
	require.Equal(t, []string{mount.directory + "/table/!UNFINISHED.parquet"}, listMatches())
	_, err := os.ReadFile(mount.directory + "/table/!UNFINISHED.parquet")
	require.ErrorIs(t, err, syscall.ENODATA)
	cluster.MustRun("put", source, "/run/table")
	require.Empty(t, listMatches())
	require.NoFileExists(t, mount.directory+"/table/!UNFINISHED.parquet")
	mount.stop()
}
