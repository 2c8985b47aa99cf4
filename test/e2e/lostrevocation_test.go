package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func waitForStoredRevocation(t *testing.T, c *harness.Cluster, name string, depots ...localcluster.Node) {
	if depots == nil {
		depots = c.Depots()
	}
	for _, depot := range depots {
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

	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(c.Managers()...)
	waitForManagers(t, c, 2)
	c.WaitUntilReady()

	require.Contains(t, mira.Run("ls", "/").RequireExitCode(1).Stderr, "revoked")
	require.Contains(t, lostLaptop.Run("ls", "/").RequireExitCode(1).Stderr, "revoked")
	c.MustRun("catalog", "confirm-modes")
	require.Len(t, desktop.MustRun("cat", "/file").Stdout, markerFileSize)
	require.Contains(t, c.ReadLog(manager), `["mira","noor/`+deviceName+`"]`)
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

	require.Contains(t, mira.Run("ls", "/").RequireExitCode(1).Stderr, "revoked")
}

func TestRevocationsOfDepotsThatAnswerAfterTheActivationAreRepeated(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	mira, manager, revokedDepot := c.LogInNewUser("mira"), c.Managers()[0], c.Depots()[0]
	backupPath := writeBackup(t, c)
	c.LogInNewUser("noor")
	c.MustRun("user", "revoke", "mira")
	c.MustRun("user", "revoke", "noor")
	waitForStoredRevocation(t, c, "noor")
	c.Kill(revokedDepot)
	c.MustRun("node", "revoke", revokedDepot.Name)
	waitForStoredRevocation(t, c, revokedDepot.Name, c.Depots()[1:]...)
	c.Kill(c.Depots()...)
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--force", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	mira.MustRun("ls", "/")

	c.Start(c.Depots()[1:]...)

	harness.WaitUntil(t, "the user is refused", func() bool { return strings.Contains(mira.Run("ls", "/").Stderr, "revoked") })
	require.Contains(t, c.Run("user", "add", "noor", "--site", "site-01").RequireExitCode(1).Stderr, "revoked")
	require.Regexp(t, revokedDepot.Name+`.*revoked`, c.MustRun("node", "list").Stdout)
}
