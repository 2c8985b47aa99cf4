// Package identitytest issues credentials for tests.
package identitytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

// NewAuthority returns the authority of a new cluster.
func NewAuthority(t testing.TB) *identity.Authority {
	t.Helper()
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	return authority
}

// Issue returns credentials that are valid on 127.0.0.1.
func Issue(t testing.TB, authority *identity.Authority, role identity.Role, name string, site exnode.Site) *identity.Credentials {
	t.Helper()
	bundle, err := authority.IssueCredentials(identity.Identity{Role: role, Name: name, Site: site}, []string{"127.0.0.1"}, 24*time.Hour)
	require.NoError(t, err)
	credentials, err := identity.ParseCredentials(bundle)
	require.NoError(t, err)
	return credentials
}
