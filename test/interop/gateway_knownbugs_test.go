//go:build interop

package interop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

// An outage is used because s5cmd's reaction to status 403 depends on which of its two listings ends first.
func TestSyncWithDeletionKeepsLocalFilesIfTheListingFails(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	f := s3Fixture{t, cluster.StartGateway("--timeout", "5s"), cluster.User, "runs", t.TempDir()}
	harness.WriteRandomFile(t, f.source+"/plot", 100)
	cluster.MustRun("put", f.source, "/runs/42")
	outputDirectory := t.TempDir() + "/"
	cluster.MustRun("get", "/runs/42/plot", outputDirectory)
	cluster.Kill(cluster.Managers()...)

	for _, commandLine := range []string{"aws s3 sync --delete s3://runs/42", "rclone sync :s3:runs/42"} {
		require.Error(t, f.newClientCommand(commandLine, outputDirectory).Run(), commandLine)
		require.NoError(t, sampledata.CompareContents(f.source, outputDirectory), commandLine)
	}
	output, _ := f.newClientCommand("s5cmd --retry-count 0 sync --delete s3://runs/42/*", outputDirectory).CombinedOutput()

	require.Contains(t, string(output), "status code: 503")
	isKept := sampledata.CompareContents(f.source, outputDirectory) == nil
	knownbug.ExpectFailure(t, isKept, "s5cmd sync --delete removes the local files if the gateway's listing fails")
}
