package s3

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestHalfWrittenFileIsNotServedAsWhole(t *testing.T) {
	t.Parallel()
	cluster, source, untilFile := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}), t.TempDir(), t.TempDir()+"/status"
	harness.WriteRandomFile(t, source+"/inputs", 1)
	harness.WriteRandomFile(t, source+"/chk_1", 1)
	harness.WriteRandomFile(t, source+"/plt_1", 1)
	harness.WriteRandomFile(t, source+"/slice_1", 1)
	require.NoError(t, os.WriteFile(untilFile, []byte("1"), 0o644))
	cluster.Run("put", source, "/runs/a", "--watch", "--output", "rename:inputs", "--until-file", untilFile).RequireExitCode(1)
	cluster.Run("get", "/runs/a/chk_1", t.TempDir()).RequireExitCode(6)
	c := newBucketClient(t, cluster.StartGateway(), "runs")
	c.send("GET", "a/chk_1", "").requireError(409, "UnfinishedTree")
	c.send("PUT", "copy", "", "X-Amz-Copy-Source", "runs/a/chk_1").requireError(409, "UnfinishedTree")
	c.mustSend("GET", "a/inputs", "")
	newBucketClient(t, cluster.StartGateway("--partial"), "runs").mustSend("GET", "a/chk_1", "")

	goClient := cluster.NewClient("site-01")
	_, err := goClient.Open(t.Context(), "/runs/a/chk_1")
	require.ErrorAs(t, err, new(*client.UnfinishedError))
	_, err = goClient.FS(t.Context(), "/runs").Open("a/chk_1")
	require.ErrorAs(t, err, new(*client.UnfinishedError))
	_, err = goClient.OpenPartial(t.Context(), "/runs/a/chk_1")
	require.NoError(t, err)

	c.mustSend("PUT", "a/chk_1", "whole")
	c.requireContent("a/chk_1", "whole")
	_, target := c.createUpload("a/plt_1", "X-Amz-Checksum-Algorithm", "CRC32")
	c.mustSend("PUT", target+"&partNumber=1", "whole")
	c.send("GET", "a/plt_1", "").requireError(409, "UnfinishedTree")
	c.completeUpload(target, formatPart(1, "whole")).requireSuccess()
	c.requireContent("a/plt_1", "whole")

	c.send("GET", "a/slice_1", "").requireError(409, "UnfinishedTree")
	cluster.MustRun("uploads", "abort", "/runs/a")
	c.mustSend("GET", "a/slice_1", "")
}
