package s3

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func TestHalfWrittenFileIsNotServedAsWhole(t *testing.T) {
	t.Parallel()
	cluster, source, untilFile := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}), t.TempDir(), t.TempDir()+"/status"
	harness.WriteRandomFile(t, source+"/chk_1", 1)
	require.NoError(t, os.WriteFile(untilFile, []byte("1"), 0o644))
	cluster.Run("put", source, "/runs/a", "--watch", "--until-file", untilFile).RequireExitCode(1)
	cluster.Run("get", "/runs/a/chk_1", t.TempDir()).RequireExitCode(6)
	response := newBucketClient(t, cluster.StartGateway(), "runs").send("GET", "a/chk_1", "")
	knownbug.ExpectFailure(t, response.status != 200, "the gateway serves a failed job's half-written file as whole")
}
