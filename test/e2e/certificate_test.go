package e2e

import (
	"os"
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
