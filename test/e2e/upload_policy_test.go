package e2e

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/test/harness"
)

func TestPutKeepsThePolicyOfThePath(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 4, Managers: 3, Replicas: 2}), t.TempDir()
	c := cluster.NewClient("site-01")
	for _, name := range []string{"plain", "three", "augmented", "pinned"} {
		harness.WriteRandomFile(t, source+"/"+name, 1000)
	}
	runPut(cluster.User, source, "/run")
	runPut(cluster.User, source+"/three", "/run/", "--replicas", "3")
	runPut(cluster.User, source+"/pinned", "/run/", "--site", "site-04")
	cluster.MustRun("augment", "/run/augmented", "--replicas", "4")
	expected := map[string]exnode.Policy{
		"plain": {MinReplicas: 2, TargetReplicas: 2}, "three": {MinReplicas: 3, TargetReplicas: 3},
		"augmented": {MinReplicas: 2, TargetReplicas: 4}, "pinned": {MinReplicas: 2, TargetReplicas: 2, PinnedSites: []exnode.Site{"site-04"}},
	}
	requirePolicy := func(name string) {
		t.Helper()
		entry, err := c.Stat(t.Context(), "/run/"+name)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(expected[name]), fmt.Sprint(entry.Policy), name)
		for extent, err := range c.Extents(t.Context(), entry) {
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(extent.Replicas), entry.Policy.MinReplicas, name)
		}
	}

	require.Zero(t, runPut(cluster.User, source, "/run").TransferredBytes)
	for name := range expected {
		require.NoError(t, os.WriteFile(source+"/"+name, []byte("changed"), 0o644))
	}
	runPut(cluster.User, source, "/run")
	data := sampledata.GenerateBytes("stream", 9<<20)
	for name := range expected {
		requirePolicy(name)
		cluster.Command("put", "-", "/run/"+name).WithStdin(bytes.NewReader(data)).Run().RequireExitCode(0)
		requirePolicy(name)
		requireRemoteContent(t, cluster.User, "/run/"+name, data)
	}

	runPut(cluster.User, source+"/three", "/run/", "--replicas", "2")
	expected["three"] = expected["plain"]
	requirePolicy("three")
}

func testPutRetention(t *testing.T, user harness.User, c *client.Client) {
	source := t.TempDir()
	requireRetentions := func(temporary time.Duration) {
		t.Helper()
		for name, expected := range map[string]time.Duration{"permanent": 0, "temporary": temporary} {
			entry, err := c.Stat(t.Context(), "/retention/"+name)
			require.NoError(t, err)
			require.Equal(t, expected, entry.Policy.Retention.Round(time.Hour), name)
		}
	}
	harness.WriteRandomFile(t, source+"/permanent", 10)
	runPut(user, source, "/retention")
	harness.WriteRandomFile(t, source+"/temporary", 10)
	require.Contains(t, user.MustRun("put", source, "/retention", "--retention", "24h").Stdout, "1 file will expire")
	requireRetentions(24 * time.Hour)
	require.Regexp(t, `permanent\n.*temporary \(expires 2`, user.MustRun("ls", "-l", "/retention").Stdout)

	require.Zero(t, runPut(user, source, "/retention", "--retention", "2w").TransferredBytes)
	requireRetentions(14 * 24 * time.Hour)
	runPut(user, source, "/retention", "--retention", "1h")
	requireRetentions(14 * 24 * time.Hour)
	require.Positive(t, runPut(user, source, "/retention", "--retention", "1h", "--replicas", "2").TransferredBytes)
	requireRetentions(14 * 24 * time.Hour)
	runPut(user, source, "/retention")
	requireRetentions(0)
}

func TestResumedExtentsAreCheckedLikeNewOnes(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}), t.TempDir()+"/file"
	overwrite := func(path string) error { return os.WriteFile(path, make([]byte, 5<<20), 0o600) }
	for _, test := range []struct {
		damage     func(path string) error
		depotCount int
	}{{os.Remove, 2}, {os.Remove, 3}, {overwrite, 2}, {overwrite, 3}} {
		data := sampledata.GenerateBytes(fmt.Sprint(test), 9<<20)
		require.NoError(t, os.WriteFile(source, data, 0o644))
		earlierPaths := listAllocationFiles(t, cluster)
		engine := newInterceptedEngine(t, cluster, func(func() error) error { return errInjectedOutage })
		// Extents of this size have files of their own on a depot.
		_, err := engine.Put(t.Context(), []string{source}, upload.Destination{Path: "/file"}, upload.Options{ExtentSize: 4 << 20})
		require.ErrorIs(t, err, errInjectedOutage)
		paths := slices.DeleteFunc(listAllocationFiles(t, cluster), func(path string) bool { return slices.Contains(earlierPaths, path) })
		require.GreaterOrEqual(t, len(paths), 6)
		for _, depot := range cluster.Depots()[:test.depotCount] {
			for _, path := range paths {
				if exnode.IsWithin(path, depot.DataDirectory()) {
					_ = test.damage(path) // an unregistered allocation may have just been freed
				}
			}
		}
		runPut(cluster.User, source, "/file")
		cluster.MustRun("verify", "/file")
		requireRemoteContent(t, cluster.User, "/file", data)
	}
}
