package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/jointoken"
	"github.com/suvela/depotfs/test/harness"
)

func TestStoredFormats(t *testing.T) {
	t.Parallel()
	archivePaths, err := filepath.Glob("testdata/cluster-*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, path := range archivePaths {
		t.Run(filepath.Base(path)+" starts", func(t *testing.T) { testStoredClusterStarts(t, path) })
		t.Run(filepath.Base(path)+" restores", func(t *testing.T) { testStoredBackupRestores(t, path) })
	}
	t.Run("newer versions are refused", func(t *testing.T) { testNewerVersionsAreRefused(t, archivePaths[0]) })
}

func readFixtureFile(t *testing.T, directory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return content
}

func requireFixtureContents(t *testing.T, c *harness.Cluster) {
	for name, content := range fixtureFiles {
		requireRemoteContent(t, c.User, "/run/"+name, []byte(content))
	}
	verified := harness.DecodeLastLine[map[string]any](c.MustRun("verify", "/run", "--json"))
	require.EqualValues(t, 0, verified["under_replicated_extents"])
	require.Regexp(t, `mira.*5368709120`, c.MustRun("user", "list", "--json").Stdout)
	putMarkerFile(c, "/new")
}

func testStoredClusterStarts(t *testing.T, archivePath string) {
	directory, authority := extractFixture(t, archivePath)
	requireFixtureContents(t, harness.StartCluster(t, localcluster.Options{Directory: directory}))

	portable, err := exnode.OpenPortable(bytes.NewReader(readFixtureFile(t, directory, "run.exnode")))
	require.NoError(t, err)
	portable.Authority = authority.Certificate.Raw
	destination := t.TempDir()
	_, err = client.GetExNode(t.Context(), client.Config{}, portable, destination, client.GetOptions{})
	require.NoError(t, err)
	for name, content := range fixtureFiles {
		harness.RequireFileContent(t, filepath.Join(destination, name), []byte(content))
	}

	_, err = jointoken.Parse(string(readFixtureFile(t, directory, "token")))
	require.NoError(t, err)
}

func testStoredBackupRestores(t *testing.T, archivePath string) {
	directory, _ := extractFixture(t, archivePath)
	stopped, err := localcluster.Open(localcluster.Options{Directory: directory})
	require.NoError(t, err)
	for _, manager := range stopped.Managers() {
		require.NoError(t, os.RemoveAll(manager.DataDirectory()))
	}
	harness.NewUser(t, "").MustRun("catalog", "restore", "--dir", string(stopped.Managers()[0].Directory), filepath.Join(directory, "catalog.snapshot"))
	requireFixtureContents(t, harness.StartCluster(t, localcluster.Options{Directory: directory}))
}

// setNewerVersion imitates a later release, which may also add JSON fields.
func setNewerVersion(content []byte) []byte {
	content = regexp.MustCompile(`("(?:version|format|format_version)"):\s*[12]\b`).ReplaceAll(content, []byte(`"added": true, $1: 9`))
	return bytes.Replace(content, []byte("snapshot 1\n"), []byte("snapshot 9\n"), 1)
}

func testNewerVersionsAreRefused(t *testing.T, archivePath string) {
	const runDepot, runManager = "depot run --dir nodes/depot-001", "manager run --dir nodes/manager-01"
	directory, _ := extractFixture(t, archivePath)
	for name, commandLine := range map[string]string{
		"cluster.json":                    "cluster status --dir .",
		"clients/site-01.json":            "status --config clients/site-01.json",
		"nodes/depot-001/node.json":       runDepot,
		"nodes/depot-001/peers.json":      runDepot,
		"nodes/depot-001/data/depot.json": runDepot,
		"nodes/manager-01/membership":     runManager,
		"catalog.snapshot":                "catalog restore --force --dir nodes/manager-01 catalog.snapshot",
		"run.exnode":                      "get --exnode run.exnode copy",
	} {
		original := readFixtureFile(t, directory, name)
		newer := setNewerVersion(original)
		require.NotEqual(t, original, newer, name)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), newer, 0o600))

		command := harness.NewCommand(t, t.TempDir(), strings.Fields(commandLine)...)
		command.Dir = directory
		require.Regexp(t, `(is|snapshot) 9.*, expected`, command.Run().RequireExitCode(1).Stderr, name)
		require.Equal(t, newer, readFixtureFile(t, directory, name), name)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), original, 0o600))
	}
	requireFixtureContents(t, harness.StartCluster(t, localcluster.Options{Directory: directory}))
}
