package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/test/harness"
)

// listAllocationFiles returns the files of the allocations that are too large for a segment.
func listAllocationFiles(t *testing.T, cluster *harness.Cluster) (paths []string) {
	for _, depot := range cluster.Depots() {
		matches, err := filepath.Glob(depot.DataDirectory() + "/allocations/*")
		require.NoError(t, err)
		paths = append(paths, matches...)
	}
	return paths
}

func TestUnregisteredAllocationsAreFreed(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Capacity: 3 << 20}), t.TempDir()+"/file"
	data := harness.WriteRandomFile(t, source, 2<<20) // one batch, which only the commit registers

	// Each put needs the space of the one before. The first cannot tell whether its commit took effect.
	require.ErrorIs(t, putIntercepted(t, cluster, source, func(func() error) error { return errInjectedOutage }), errInjectedOutage)
	// The second is paused before its commit, and so frees nothing, as if it had been killed.
	paused, resumed, results := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	pauseCommit := func(send func() error) error {
		paused <- struct{}{}
		<-resumed
		return send()
	}
	harness.WaitUntil(t, "the second put reaches its commit", func() bool {
		go func() { results <- putIntercepted(t, cluster, source, pauseCommit) }()
		select {
		case <-paused:
			return true
		case err := <-results:
			require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), err)
			return false
		}
	})
	cluster.Kill(cluster.Depots()[0])
	cluster.Start(cluster.Depots()[0])
	runPut(cluster.User, source, "/file")
	close(resumed)
	require.Equal(t, connect.CodeAborted, connect.CodeOf(<-results))
	cluster.MustRun("verify", "/file")
	requireRemoteContent(t, cluster.User, "/file", data)
}

func TestPutFindsSilentDamage(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}), t.TempDir()+"/file"
	data := harness.WriteRandomFile(t, source, 1<<20)
	engine := newInterceptedEngine(t, cluster, func(send func() error) error { return send() })
	isSent := func() bool {
		result, err := engine.Put(t.Context(), []string{source}, upload.Destination{Path: "/file"}, upload.Options{ExtentSize: 1 << 20})
		require.NoError(t, err)
		return result.TransferredBytes > 0
	}
	overwriteReplicas := func(modTime time.Time) {
		paths := listAllocationFiles(t, cluster)
		require.GreaterOrEqual(t, len(paths), 3)
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, make([]byte, 2<<20), 0o600))
			_ = os.Chtimes(path, time.Time{}, modTime) // a replica of the previous content may have just been freed
		}
	}
	// A running depot could copy a replica that is still intact over one that was just overwritten.
	overwriteWhilePaused := func(modTime time.Time) {
		cluster.Pause(cluster.Depots()...)
		defer cluster.Resume(cluster.Depots()...)
		overwriteReplicas(modTime)
	}
	require.True(t, isSent())
	require.False(t, isSent())
	overwriteWhilePaused(time.Now())
	require.True(t, isSent())

	// The depots have just written these replicas, and their times show no change.
	overwriteWhilePaused(time.Now().Add(-time.Hour))
	require.True(t, isSent())

	// This damage leaves no trace in the file system. A restart makes every replica due, as age does.
	cluster.Kill(cluster.Depots()...)
	overwriteReplicas(time.Now().Add(-time.Hour))
	cluster.Start(cluster.Depots()...)
	cluster.WaitUntilReady()
	require.True(t, isSent())
	requireRemoteContent(t, cluster.User, "/file", data)
}

func TestImportResumesSkipsAndNamesEveryMissingExtent(t *testing.T) {
	t.Parallel()
	cluster, source, exported := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}), t.TempDir()+"/file", t.TempDir()+"/exnode"
	c := cluster.NewClient("site-01")
	exportData := func(data []byte) *exnode.Portable {
		require.NoError(t, os.WriteFile(source, data, 0o644))
		runPut(cluster.User, source, "/file", "--extent-size", "1MiB")
		cluster.MustRun("export", "/file", exported)
		encoded, err := os.ReadFile(exported)
		require.NoError(t, err)
		portable, err := exnode.OpenPortable(bytes.NewReader(encoded))
		require.NoError(t, err)
		return portable
	}
	interruptImport := func(portable *exnode.Portable) {
		engine := newInterceptedEngine(t, cluster, func(func() error) error { return errInjectedOutage })
		_, err := engine.Import(t.Context(), portable, upload.Destination{Path: "/copy"}, upload.Options{}, nil)
		require.ErrorIs(t, err, errInjectedOutage)
	}
	requireImport := func(portable *exnode.Portable, expected []byte, expectedSkippedBytes int) {
		var reports []client.PutProgress
		_, err := c.Import(t.Context(), portable, "/copy", client.PutOptions{OnProgress: func(p client.PutProgress) { reports = append(reports, p) }})
		require.NoError(t, err)
		require.EqualValues(t, expectedSkippedBytes, reports[0].Bytes)
		requireRemoteContent(t, cluster.User, "/copy", expected)
	}

	data := sampledata.GenerateBytes("first", 9<<20)
	portable := exportData(data)
	interruptImport(portable)
	requireImport(portable, data, 8<<20)
	requireImport(portable, data, len(data))

	interruptImport(exportData(sampledata.GenerateBytes("abandoned", 5<<20)))
	data[0]++
	requireImport(exportData(data), data, 0)

	for _, path := range listAllocationFiles(t, cluster) {
		require.NoError(t, os.RemoveAll(path))
	}
	var expected []exnode.MissingExtent
	for index := range int64(9) {
		expected = append(expected, exnode.MissingExtent{Path: "/copy", Offset: index << 20, Length: 1 << 20})
	}
	failure := harness.DecodeLastLine[struct {
		Extents []exnode.MissingExtent `json:"missing_extents"`
	}](cluster.Run("import", "--json", exported, "/copy").RequireExitCode(5))
	require.Equal(t, expected, failure.Extents)
}
