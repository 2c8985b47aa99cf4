package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestJoinCanBeRepeatedAndRetirementOutlastsARestore(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	token, directory := strings.TrimSpace(c.MustRun("token", "create", "--role", "depot", "--site", "lender").Stdout), t.TempDir()
	arguments := []string{"depot", "run", "--token", token, "--name", "lent", "--dir", directory, "--address", harness.NewAddressAllocator(t)(), "--capacity", "1GB"}
	waitForState := func(expected string) {
		harness.WaitUntil(t, "the depot is "+expected, func() bool {
			depots := harness.DecodeLines[map[string]any](c.MustRun("depots", "--json"))
			return slices.ContainsFunc(depots, func(depot map[string]any) bool { return depot["name"] == "lent" && depot[expected] == true })
		})
	}
	unwritablePath := filepath.Join(directory, "credentials.pem")
	require.NoError(t, os.Mkdir(unwritablePath, 0o700))
	require.Contains(t, c.Run(arguments...).RequireExitCode(1).Stderr, "credentials.pem")
	require.NoError(t, os.Remove(unwritablePath))
	c.Command(arguments...).Start()
	waitForState("online")

	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	c.MustRun("depot", "retire", "--dir", directory)
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	waitForState("draining")
}
