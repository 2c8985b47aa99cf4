package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// startWithQuota returns the sessions of alice and of bob, whose quota is one extent.
func startWithQuota(t *testing.T) (alice, bob session) {
	alice = startSession(t)
	alice.addGroup("team", "bob")
	alice.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: &pb.SetQuotaRequest{Name: "bob", QuotaBytes: catalogtest.ExtentLength}}})
	return alice, alice.switchUser("bob")
}

func TestRestoreKeepsTheQuotaOfAnotherOwner(t *testing.T) {
	alice, bob := startWithQuota(t)
	alice.saveFileWithMode("/run/own", 0o644)
	alice.mustSetMode("/run", 0o777, "")
	bob.saveFileWithMode("/run/foreign", 0o644)
	require.NoError(t, alice.removeTree("/run"))
	bob.saveFileWithMode("/later", 0o644)
	requireErrorCode(t, connect.CodeResourceExhausted, alice.restore("/run", ""))
	require.NoError(t, alice.restore("/run/own", "/own"))
	require.NoError(t, bob.removeTree("/later"))
	require.NoError(t, alice.restore("/run", ""))
}

func TestRestoreWithdrawsAnAdditionThatExceedsItsUsersQuota(t *testing.T) {
	for _, removedPath := range []string{"/run", "/run/file"} {
		alice, bob := startWithQuota(t)
		alice.saveFileWithMode("/file", 0o644)
		require.NoError(t, bob.requestPolicy(&pb.PolicyChange{Replicas: 4}))
		require.NoError(t, alice.moveTree("/file", "/run/file"))
		require.NoError(t, alice.removeTree(removedPath))
		require.NoError(t, alice.restore(removedPath, ""))
		require.EqualValues(t, catalogtest.ExtentLength, alice.getUsage("bob"), "the addition fits")
		require.NoError(t, alice.removeTree(removedPath))
		bob.saveFileWithMode("/later", 0o644)
		require.NoError(t, alice.restore(removedPath, ""))
		require.EqualValues(t, catalogtest.ExtentLength, alice.getUsage("bob"))
	}
}

func TestAdminRestoresBeyondAnOwnersQuota(t *testing.T) {
	alice, bob := startWithQuota(t)
	bob.saveFileWithMode("/first", 0o644)
	require.NoError(t, bob.removeTree("/first"))
	bob.saveFileWithMode("/later", 0o644)
	require.NoError(t, alice.asAdmin().restore("/first", ""))
}
