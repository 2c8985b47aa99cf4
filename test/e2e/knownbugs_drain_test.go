package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func TestTrashWithAHighKBlocksNoAdmittedDrain(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 2, Replicas: 1})
	putMarkerFile(c, "/file", "--replicas", "2")
	c.MustRun("rm", "/file")

	result := c.Run("drain", "--timeout", "3s", "site-02")

	require.NotEqual(t, 4, result.ExitCode, "the drain is admitted")
	knownbug.ExpectFailure(t, result.ExitCode == 0, "a file in the trash that needs every site blocks a drain")
}
