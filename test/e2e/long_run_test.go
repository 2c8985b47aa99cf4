package e2e

import (
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

var runLongTests = flag.Bool("long", false, "run the slow tests, one of which needs 600 processes and 21 GiB in $TMPDIR")

func TestFilesOutliveTenLeasePeriodsOn600Depots(t *testing.T) {
	if !*runLongTests {
		t.Skip("needs -long")
	}
	const lease = 20 * time.Second
	output, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	goRoot, err := filepath.EvalSymlinks(strings.TrimSpace(string(output)))
	require.NoError(t, err)
	sources := map[string]string{"/go": goRoot, "/large": t.TempDir()}
	require.NoError(t, sampledata.Generate(sources["/large"], []sampledata.File{{Path: "checkpoint", Size: 4<<30 + 12345}}, 1))

	cluster := harness.StartCluster(t, localcluster.Options{Sites: 40, DepotsPerSite: 15, MaxLease: lease})
	for remotePath, source := range sources {
		t.Log(cluster.MustRun("put", source, remotePath).Stdout)
	}
	minLeaseSeconds := lease.Seconds()
	for savedAt := time.Now(); time.Since(savedAt) < 10*lease; time.Sleep(time.Second) {
		status := harness.DecodeLastLine[map[string]any](cluster.MustRun("status", "--json"))
		require.Zero(t, status["lapsed_leases"])
		minLeaseSeconds = min(minLeaseSeconds, status["min_lease_remaining_seconds"].(float64))
	}
	t.Logf("least lease remaining: %.1f s", minLeaseSeconds)

	reader := cluster.AdminAt("site-40")
	for remotePath, source := range sources {
		destination := t.TempDir()
		// A toolchain in the module cache has read-only directories.
		t.Cleanup(func() { require.NoError(t, exec.Command("chmod", "-R", "u+w", destination).Run()) })
		t.Log(reader.MustRun("get", remotePath, destination).Stdout)
		require.NoError(t, sampledata.Compare(source, destination))
	}
	t.Log(reader.MustRun("verify", "/", "--json").Stdout)
}
