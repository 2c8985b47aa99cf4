package manager

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestCatalogAndLogAreClosedToOtherAccounts(t *testing.T) {
	config := Config{
		DataDirectory: t.TempDir(), MembershipPath: filepath.Join(t.TempDir(), "membership"),
		Dialer: transport.Dialer{Credentials: identitytest.Issue(t, identitytest.NewAuthority(t), identity.RoleManager, "manager", "site")},
	}
	require.NoError(t, os.Mkdir(filepath.Join(config.DataDirectory, catalogDirectory), 0o755))
	stored, err := openStorage(config, prometheus.NewRegistry())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, stored.node.Run(ctx))
	require.NoError(t, stored.store.Close())
	for _, name := range []string{catalogDirectory, logDirectory} {
		info, err := os.Stat(filepath.Join(config.DataDirectory, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o700, info.Mode().Perm(), name)
	}
}
