//go:build interop

package interop

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func TestKilledProcessDoesNotWaitForItsLookup(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/file", 0)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User, "--timeout", "1h")
	cluster.Kill(cluster.Managers()...)

	// A lookup blocks once the mount's read lease has expired. timeout then kills stat, waits for it, and exits 124.
	results := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			err = exec.CommandContext(t.Context(), "timeout", "1", "stat", mount.directory+"/file").Run()
		}
		results <- err
	}()
	harness.WaitUntil(t, "the killed process has ended", func() bool { return len(results) > 0 })
	require.EqualError(t, <-results, "exit status 124")
}
