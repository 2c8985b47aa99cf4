//go:build interop

package interop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/harness"
)

// These tests record the behaviour of other programs that docs/analysis.md lists, which is the same with MinIO.
// No response of the gateway can change it. If one fails after an upgrade of the program, delete its row there.

// An outage is used because s5cmd's reaction to status 403 depends on which of its two listings ends first.
func TestOnlyS5cmdDeletesLocalFilesIfItsListingFails(t *testing.T) {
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
	require.NoFileExists(t, outputDirectory+"plot")
}

// rclone finds the destination up to date, and sends only the deletion.
func TestRcloneMoveBetweenTwoRemotesOfOneGatewayLeavesTheObjectInTheTrash(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	f := s3Fixture{t, cluster.StartGateway(), cluster.User, "runs", t.TempDir()}
	harness.WriteRandomFile(t, f.source+"/plot", 100)
	cluster.MustRun("put", f.source, "/runs/42")
	f.runClient("rclone move :s3:runs/42 :s3,region=other:runs/42")
	cluster.Run("stat", "/runs/42/plot").RequireExitCode(3)
	cluster.MustRun("trash", "restore", "/runs/42/plot")
	f.requireDownload("rclone copy :s3:runs/42")
}
