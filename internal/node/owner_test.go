package node

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

func TestRootChangesNothingInTheDirectoryOfAnotherAccount(t *testing.T) {
	t.Parallel()
	directory := Directory(t.TempDir())
	require.NoError(t, directory.SaveConfig(Config{Role: identity.RoleManager, Address: "127.0.0.1:1"}))
	require.NoError(t, directory.CheckFileOwner())
	if err := os.Chown(directory.resolvePath(configFile), 4242, -1); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	_, err := directory.StageRebuild(t.Context(), "", manager.RebuildOptions{})
	require.ErrorContains(t, err, "belongs to user ID 4242")
	depotConfig := Config{Role: identity.RoleDepot, Address: "127.0.0.1:1", Capacity: 1 << 30, MaxLease: DefaultMaxLease}
	require.NoError(t, directory.SaveConfig(depotConfig))
	require.NoError(t, os.Chown(directory.resolvePath(configFile), 4242, -1))
	_, err = directory.OpenRetirement(time.Second)
	require.ErrorContains(t, err, "belongs to user ID 4242")
	entries, err := os.ReadDir(string(directory))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
