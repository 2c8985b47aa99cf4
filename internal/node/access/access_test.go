package access

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
)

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

func TestNewConfigKeepsTheCredentialsOfARenamedOne(t *testing.T) {
	directory := t.TempDir()
	saveConfig := func(bundle string) {
		require.NoError(t, Membership{Bundle: []byte(bundle), Managers: []client.Manager{{Address: "manager.invalid:1"}}}.SaveClientConfig(directory+"/config.json"))
	}
	saveConfig("admin")
	require.NoError(t, os.Rename(directory+"/config.json", directory+"/admin.json"))
	saveConfig("member")
	for name, expected := range map[string]string{"admin.json": "admin", "config.json": "member"} {
		config, err := client.LoadConfig(directory + "/" + name)
		require.NoError(t, err)
		bundle, err := os.ReadFile(config.CredentialsFile)
		require.NoError(t, err)
		require.Equal(t, expected, string(bundle))
	}
}
