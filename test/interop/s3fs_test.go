//go:build interop

package interop

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// runS3FS runs a function of testdata/s3fs_client.py, with the Python that .ci/install-clients puts beside the AWS CLI.
func (f s3Fixture) runS3FS(functionName, url string) string {
	f.t.Helper()
	awsPath, err := exec.LookPath("aws")
	require.NoError(f.t, err)
	return f.runClient(filepath.Join(filepath.Dir(awsPath), "python"), "testdata/s3fs_client.py", functionName, url)
}

func TestEmptyAppendByS3FSKeepsALargeObject(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	f := s3Fixture{t, cluster.StartGateway(), cluster.User, "runs", t.TempDir()}
	harness.WriteRandomFile(t, f.source+"/log", 5<<20)
	cluster.MustRun("put", f.source, "/runs/42")
	f.runS3FS("append_nothing", "s3://runs/42/log")
	f.requireDownload("rclone copy :s3:runs/42")
}

func TestZarr2FailsOnAChunkThatItMayNotRead(t *testing.T) {
	t.Parallel()
	const url = "s3://runs/array"
	cluster := harness.StartCluster(t, smallCluster)
	owner := s3Fixture{t: t, gateway: cluster.StartGateway()}
	owner.runClient("aws s3 mb s3://runs")
	owner.runS3FS("write_array", url)
	reader := s3Fixture{t: t, gateway: cluster.LogInNewUser("reader").StartGateway()}
	require.Equal(t, "[1, 2]", reader.runS3FS("print_array", url))

	cluster.MustRun("chmod", "600", "/runs/array/1")
	output := reader.runS3FS("print_array", url)
	require.True(t, strings.HasPrefix(output, "error:"), output)
}
