package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/harness"
)

func TestExpiredAdminCertificateIsReportedAndClusterUpReplacesIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{})
	config, err := cluster.LoadClientConfig(cluster.Sites()[0])
	require.NoError(t, err)
	admin, err := identity.LoadCredentials(config.CredentialsFile)
	require.NoError(t, err)
	authority, err := cluster.Managers()[0].Directory.LoadAuthority()
	require.NoError(t, err)
	expired, err := authority.IssueCredentials(admin.Identity, nil, -time.Minute)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(config.CredentialsFile, expired, 0o600))

	result := cluster.Run("ls", "/")
	result.RequireExitCode(1)
	require.Contains(t, result.Stderr, "expired at")
	cluster.MustRun("cluster", "up", "--dir", cluster.Directory())
	cluster.MustRun("ls", "/")
}

func TestDepotRenewsItsCertificateForANewHost(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	depot := c.Depots()[0]
	c.Stop(depot)

	c.Command("depot", "run", "--dir", string(depot.Directory), "--address", strings.Replace(depot.Address, "127.0.0.1", "localhost", 1)).Start()

	harness.WaitUntil(t, "the certificate has the new host", func() bool {
		credentials, err := identity.LoadCredentials(depot.Directory.CredentialsPath())
		return err == nil && credentials.Certificate().Leaf.VerifyHostname("localhost") == nil
	})
}

func TestJoinThatCannotLockItsDirectoryKeepsTheToken(t *testing.T) {
	t.Parallel()
	c, directory := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}), t.TempDir()
	token := strings.TrimSpace(c.MustRun("token", "create", "--role", "depot", "--site", "lender").Stdout)
	arguments := []string{"depot", "run", "--token", token, "--name", "lent", "--address", harness.NewAddressAllocator(t)(), "--capacity", "1GB", "--dir"}
	require.NoError(t, os.Mkdir(directory+"/node.pid", 0o700))

	c.Run(append(arguments, directory)...).RequireExitCode(1)

	require.NoFileExists(t, directory+"/credentials.pem")
}
