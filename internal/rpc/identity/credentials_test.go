package identity_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
)

func TestCredentialsAdoptOnlyTheirOwnRenewalFromTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "config.pem")
		writeCredentials := func(authority *identity.Authority, name string) {
			bundle, err := authority.IssueCredentials(identity.Identity{Role: identity.RoleUser, Name: name, Site: "site-01"}, nil, identity.CertificateValidity)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bundle, 0o600))
		}
		authority := identitytest.NewAuthority(t)
		writeCredentials(authority, "alice")
		credentials, err := identity.LoadCredentials(path)
		require.NoError(t, err)
		time.Sleep(identity.CertificateValidity + time.Hour)

		writeCredentials(authority, "bob")
		require.ErrorContains(t, credentials.CheckExpiry(), "expired at")
		writeCredentials(identitytest.NewAuthority(t), "alice")
		require.ErrorContains(t, credentials.CheckExpiry(), "expired at")
		writeCredentials(authority, "alice")
		require.NoError(t, credentials.CheckExpiry())
	})
}
