package e2e

import (
	"testing"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestTrashWithAHighKBlocksNoAdmittedDrain(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 2, Replicas: 1})
	putMarkerFile(c, "/file", "--replicas", "2")
	c.MustRun("rm", "/file")

	c.MustRun("drain", "--timeout", "1m", "site-02")
}
