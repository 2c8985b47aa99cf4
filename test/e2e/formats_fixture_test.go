package e2e

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/harness"
)

// A cluster fixture is a zip archive of a stopped cluster, with a backup, a portable exNode and a token of that cluster.
const (
	// fixtureHost is used by no other test, because the nodes' ports are fixed in the stored catalog and Raft log.
	fixtureHost = "127.83.1.1"
	// fixtureLease keeps the stored allocations from expiring.
	fixtureLease = 100 * 365 * 24 * time.Hour
)

var newFixturePath = flag.String("write-fixture", "", "write a new cluster fixture to this `path`")

// fixtureFiles are the contents of /run. They cover both of a depot's storage layouts.
var fixtureFiles = map[string]string{
	"large":     strings.Repeat("supernova", 40_000),
	"small\xff": "neutrino",
	"empty":     "",
}

func TestWriteClusterFixture(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("needs -write-fixture")
	}
	topology := &localcluster.Topology{}
	for index := range 3 {
		topology.Sites = append(topology.Sites, localcluster.Site{
			Name: localcluster.FormatSiteName(index), Address: netip.MustParseAddr(fixtureHost), Manager: true, Depots: []localcluster.Depot{{}},
		})
	}
	directory := t.TempDir()
	c := harness.StartCluster(t, localcluster.Options{Directory: directory, Topology: topology, MaxLease: fixtureLease, Replicas: 2})
	for name, content := range fixtureFiles {
		c.Command("put", "-", "/run/"+name).WithStdin(strings.NewReader(content)).Run().RequireExitCode(0)
	}
	c.MustRun("augment", "/run/large", "--replicas", "3")
	token := harness.DecodeLastLine[struct{ Token string }](c.MustRun("user", "add", "mira", "--site", "site-02", "--json")).Token
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte(token), 0o600))
	c.MustRun("user", "quota", "mira", "5GiB")
	c.MustRun("export", "/run", filepath.Join(directory, "run.exnode"))
	c.MustRun("catalog", "backup", filepath.Join(directory, "catalog.snapshot"))
	require.NoError(t, c.Down())
	for _, member := range c.Nodes() {
		require.NoError(t, os.Truncate(member.LogPath(), 0))
		require.NoError(t, os.Remove(filepath.Join(string(member.Directory), "node.pid")))
	}

	output, err := os.OpenFile(*newFixturePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(output)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), output.Close()))
}

// extractFixture returns a copy of a fixture and its new authority, once no other test uses fixtureHost.
func extractFixture(t *testing.T, archivePath string) (directory string, authority *identity.Authority) {
	// Unlike a lock file, a port excludes the test processes of other users too.
	harness.WaitUntil(t, "no other test uses "+fixtureHost, func() bool {
		lock, err := net.Listen("tcp", net.JoinHostPort(fixtureHost, "7099"))
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err == nil
	})
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory, reissueCertificates(t, directory)
}

// reissueCertificates parses each stored PEM file and replaces it with a current one, so that a fixture never expires.
func reissueCertificates(t *testing.T, directory string) *identity.Authority {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	paths, err := doublestar.FilepathGlob(filepath.Join(directory, "**/*.pem"))
	require.NoError(t, err)
	for _, path := range paths {
		bundle, err := os.ReadFile(path)
		require.NoError(t, err)
		if filepath.Base(path) == "authority.pem" {
			stored, parseErr := identity.ParseAuthority(bundle)
			require.NoError(t, parseErr)
			renameBackupCluster(t, directory, stored, authority)
			bundle, err = authority.EncodePEM()
		} else {
			stored, parseErr := identity.ParseCredentials(bundle)
			require.NoError(t, parseErr)
			bundle, err = authority.IssueCredentials(stored.Identity, nil, identity.CertificateValidity)
		}
		require.NoError(t, errors.Join(err, os.WriteFile(path, bundle, 0o600)))
	}
	return authority
}

// renameBackupCluster updates the header of the fixture's backup, which names its cluster by the authority.
func renameBackupCluster(t *testing.T, directory string, stored, reissued *identity.Authority) {
	storedID, reissuedID := groupclient.DeriveClusterID(stored.Certificate), groupclient.DeriveClusterID(reissued.Certificate)
	backup := bytes.Replace(readFixtureFile(t, directory, "catalog.snapshot"), []byte(storedID), []byte(reissuedID), 1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "catalog.snapshot"), backup, 0o600))
}
