package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestDamagedListIsFilteredAndShowsOnlyWhatTheUserMaySee(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, Replicas: 1, MaxLease: time.Hour})
	source := t.TempDir()
	for _, name := range []string{"4/=1+1", "42/a", "42/private/secret"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(source, name)), 0o755))
		harness.WriteRandomFile(t, filepath.Join(source, name), 100_000)
	}
	require.NoError(t, os.Symlink("4", filepath.Join(source, "latest")))
	cluster.MustRun("put", source, "/runs")
	cluster.MustRun("chmod", "-R", "a+rX", "/runs")
	cluster.MustRun("chmod", "700", "/runs/42/private")
	viewer := cluster.LogInNewUser("viewer")
	cluster.Kill(cluster.Depots()...)
	harness.WaitUntil(t, "all files are lost", func() bool {
		return strings.Contains(viewer.Run("status", "--files").Stderr, "3 files lost, 0 at risk")
	})

	const header = "path,lost_extents,under_replicated_extents\r\n"
	require.Equal(t, header+`"/runs/4/=1+1",1,1`+"\r\n", viewer.MustRun("status", "--files", "/runs/latest", "--csv").Stdout)
	require.Equal(t, header+`"/runs/42/a",1,1`+"\r\n", viewer.MustRun("status", "--files", "/runs/42", "--csv").Stdout)
	require.NotContains(t, viewer.MustRun("status", "--files", "--csv").Stdout, "secret")
	require.Len(t, harness.DecodeLines[map[string]any](cluster.MustRun("status", "--files", "/runs/42", "--json")), 2)
	for root, isOmitted := range map[string]bool{"/runs/42": true, "/runs/42/private": true, "/runs/4": false, "/": false} {
		require.Equal(t, isOmitted, strings.Contains(viewer.MustRun("status", "--files", root).Stderr, "may omit"), root)
	}
	viewer.Run("status", "--files", "/runs/43").RequireExitCode(3)
	viewer.Run("status", "--csv").RequireExitCode(2)
}
