package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func TestUserStaysRevokedAfterARestore(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	putMarkerFile(c, "/file")
	mira := c.LogInNewUser("mira")
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	c.MustRun("user", "revoke", "mira")
	harness.WaitUntil(t, "the depot has stored the revocation", func() bool {
		data, _ := os.ReadFile(filepath.Join(string(c.Depots()[0].Directory), "peers.json"))
		return strings.Contains(string(data), "mira")
	})
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	c.WaitUntilReady()

	knownbug.ExpectFailure(t, mira.Run("ls", "/").ExitCode != 0, "a restored catalog accepts a user who was revoked after the backup")
}
