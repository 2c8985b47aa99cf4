package access

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func encodeSampleToken(t testing.TB) string {
	text, err := Token{
		secret: make([]byte, secretSize), authority: identitytest.NewAuthority(t).Certificate,
		managers: []*pb.ManagerEndpoint{{Address: "127.0.0.1:7100", Site: "site-01"}},
	}.Encode()
	require.NoError(t, err)
	return text
}

func TestParseTokenIgnoresLineBreaks(t *testing.T) {
	text := encodeSampleToken(t)
	token, err := ParseToken(" " + text[:70] + "\r\n" + text[70:] + "\n")
	require.NoError(t, err)
	encoded, err := token.Encode()
	require.NoError(t, err)
	require.Equal(t, text, encoded)
}

func TestParseTokenRejectsEveryTruncation(t *testing.T) {
	text := encodeSampleToken(t)
	for length := range len(text) {
		_, err := ParseToken(text[:length])
		require.ErrorIs(t, err, errMalformedToken, "length %d", length)
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(encodeSampleToken(f))
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(text); err == nil {
			require.Len(t, token.secret, secretSize)
			_, err = token.Encode()
			require.NoError(t, err)
		}
	})
}

func TestParseHost(t *testing.T) {
	for address, expected := range map[string]string{"depot.example:7101": "depot.example", "127.0.0.1:1": "127.0.0.1", "[::1]:7101": "::1"} {
		host, err := identity.ParseHost(address)
		require.NoError(t, err)
		require.Equal(t, expected, host)
	}
	for _, address := range []string{"", "host", ":7101", "0.0.0.0:7101", "[::]:7101", "host:0", "host:65536", "host:https", "a/b:1"} {
		_, err := identity.ParseHost(address)
		require.Error(t, err, address)
	}
}

func TestRenewalIsDueAfterOneThirdOfValidity(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	for remaining, expected := range map[time.Duration]bool{identity.CertificateValidity/3*2 + time.Hour: false, identity.CertificateValidity/3*2 - time.Hour: true} {
		bundle, err := authority.IssueCredentials(identity.Identity{Role: identity.RoleDepot, Name: "depot", Site: "site"}, nil, remaining)
		require.NoError(t, err)
		credentials, err := identity.ParseCredentials(bundle)
		require.NoError(t, err)
		require.Equal(t, expected, IsRenewalDue(credentials))
	}
}

func TestManagersAreSavedOnlyInTheConfigOfTheirCluster(t *testing.T) {
	path, stored := t.TempDir()+"/config.json", []client.Manager{{Address: "first.invalid:1"}}
	require.NoError(t, client.Config{Managers: stored, CredentialsFile: "config.pem"}.Save(path))
	saveAndLoad := func(managers ...client.Manager) []client.Manager {
		require.NoError(t, SaveManagers(path, managers, managers))
		config, err := client.LoadConfig(path)
		require.NoError(t, err)
		return config.Managers
	}
	require.Equal(t, stored, saveAndLoad(client.Manager{Address: "other-cluster.invalid:1"}))
	require.Len(t, saveAndLoad(stored[0], client.Manager{Address: "second.invalid:1"}), 2)
}
