package node

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestRenewedCertificateIsUsedBeforeItCanBeStored(t *testing.T) {
	directory := Directory(t.TempDir())
	require.NoError(t, directory.createAuthority())
	authority, err := directory.LoadAuthority()
	require.NoError(t, err)
	bundle, err := authority.IssueCredentials(identity.Identity{Role: identity.RoleManager, Name: "manager", Site: "site"}, nil, -time.Minute)
	require.NoError(t, err)
	credentials, err := identity.ParseCredentials(bundle)
	require.NoError(t, err)
	n := &runningNode{
		directory: directory, config: Config{Role: identity.RoleManager, Address: "127.0.0.1:1"},
		dialer: transport.Dialer{Credentials: credentials}, logger: slog.New(slog.DiscardHandler),
	}
	require.NoError(t, os.MkdirAll(directory.CredentialsPath()+"/obstacle", 0o700))

	require.Error(t, n.updateCertificate(t.Context()))
	require.False(t, access.IsRenewalDue(credentials))

	require.NoError(t, os.RemoveAll(directory.CredentialsPath()))
	require.NoError(t, n.updateCertificate(t.Context()))
	stored, err := identity.LoadCredentials(directory.CredentialsPath())
	require.NoError(t, err)
	require.Equal(t, credentials.Certificate().Leaf.Raw, stored.Certificate().Leaf.Raw)
}
