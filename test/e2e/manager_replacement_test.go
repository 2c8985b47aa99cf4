package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestDepotThatKnowsOnlyFormerManagersComesOnline(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	depot := c.Depots()[0]
	c.Kill(depot, c.Managers()[0])
	peers := `{"version": 1, "managers": ["` + harness.NewAddressAllocator(t)() + `"]}`
	require.NoError(t, os.WriteFile(filepath.Join(string(depot.Directory), "peers.json"), []byte(peers), 0o600))
	c.Start(depot, c.Managers()[0])

	c.WaitUntilReady()
	putMarkerFile(c, "/file")
}
