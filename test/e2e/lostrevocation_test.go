package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func waitForStoredRevocation(t *testing.T, c *harness.Cluster, name string) {
	for _, depot := range c.Depots() {
		harness.WaitUntil(t, "the depot has stored the revocation", func() bool {
			data, _ := os.ReadFile(filepath.Join(string(depot.Directory), "peers.json"))
			return strings.Contains(string(data), `"`+name+`"`)
		})
	}
}

func getDeviceName(user harness.User) string {
	return harness.DecodeLastLine[map[string]any](user.MustRun("user", "devices", "--json"))["device"].(string)
}

func TestUserStaysRevokedAfterARestore(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 2, DepotsPerSite: 1, Managers: 2, Replicas: 2})
	putMarkerFile(c, "/file")
	mira, lostLaptop := c.LogInNewUser("mira"), c.LogInNewUser("noor")
	deviceName := getDeviceName(lostLaptop)
	desktop := c.LogInNewUser("noor")
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	c.MustRun("user", "revoke", "mira")
	c.MustRun("user", "revoke", "noor", "--device", deviceName)
	waitForStoredRevocation(t, c, "mira")
	waitForStoredRevocation(t, c, "noor/"+deviceName)
	for _, node := range c.Managers() {
		c.Wipe(node)
	}

	restore := c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(c.Managers()...)
	waitForManagers(t, c, 2)
	c.WaitUntilReady()

	require.Contains(t, mira.Run("ls", "/").RequireExitCode(1).Stderr, "revoked")
	require.Contains(t, lostLaptop.Run("ls", "/").RequireExitCode(1).Stderr, "revoked")
	require.Len(t, desktop.MustRun("cat", "/file").Stdout, markerFileSize)
	require.Contains(t, restore.Stderr, "mira, noor/"+deviceName)
}

func TestRestoreAddsAnAdminIfThoseOfTheBackupAreRevoked(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	putMarkerFile(c, "/file")
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	formerAdmins := harness.DecodeLines[struct{ Name string }](c.MustRun("user", "list", "--json"))
	successor := c.LogInNewUser("successor", "--admin")
	for _, admin := range formerAdmins {
		successor.MustRun("user", "revoke", admin.Name)
		waitForStoredRevocation(t, c, admin.Name)
	}
	c.Wipe(manager)

	report := harness.DecodeLastLine[map[string]string](c.MustRun("catalog", "restore", "--json", "--dir", string(manager.Directory), backupPath))
	c.Start(manager)

	operator := harness.NewUser(t, report["client_config"])
	harness.WaitUntil(t, "the depot accepts the new admin", func() bool { return len(operator.Run("cat", "/file").Stdout) == markerFileSize })
	operator.LogInNewUser("successor", "--admin").MustRun("user", "list")
	require.Contains(t, c.Run("user", "list").RequireExitCode(1).Stderr, "revoked")
}

func TestUserStaysRevokedAfterARestoreThatNoDepotAnswers(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	mira := c.LogInNewUser("mira")
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	c.MustRun("user", "revoke", "mira")
	waitForStoredRevocation(t, c, "mira")
	c.Kill(c.Depots()...)
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	c.Start(c.Depots()...)
	c.WaitUntilReady()

	knownbug.ExpectFailure(t, mira.Run("ls", "/").ExitCode != 0, "a restore learns of later revocations only from running depots")
}
