// Package upgrade creates clusters with the programs of earlier releases, and upgrades them to this one.
// It builds those programs from the git history, so its tests run only with -releases.
package upgrade

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

var buildsReleases = flag.Bool("releases", false, "build the earlier releases from the git history, and upgrade their clusters")

func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }

type release struct {
	commit                                 string
	hasTrash, hasWatches, hasSubscriptions bool
	// mayWatchDuringUpgrade is false if the changelog says to let "put --remove-source" finish before the upgrade.
	mayWatchDuringUpgrade bool
}

var releases = []release{
	{commit: "8690089"},
	{commit: "19b02c2", hasTrash: true, hasWatches: true},
	{commit: "feb0db8", hasTrash: true, hasWatches: true, hasSubscriptions: true, mayWatchDuringUpgrade: true},
	{commit: "baed4339", hasTrash: true, hasWatches: true, hasSubscriptions: true, mayWatchDuringUpgrade: true},
}

func (r release) buildBinary(t *testing.T) string {
	if !*buildsReleases {
		t.Skip("needs -releases")
	}
	directory := t.TempDir()
	const script = `git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -buildvcs=false -o depotfs ./cmd/depotfs`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", r.commit, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "depotfs")
}

// cluster was created and started by releaseBinary. Its Start and its User run the present program.
type cluster struct {
	*localcluster.Cluster
	harness.User
	t             *testing.T
	releaseBinary string
}

func startCluster(t *testing.T, r release, flags ...string) *cluster {
	c := &cluster{User: harness.NewUser(t, ""), t: t, releaseBinary: r.buildBinary(t)}
	directory := t.TempDir()
	t.Cleanup(func() {
		assert.NoError(t, exec.Command(c.releaseBinary, "cluster", "down", "--dir", directory).Run())
	})
	c.mustRunRelease(append([]string{"cluster", "up", "--dir", directory, "--sites=5", "--depots-per-site=2", "--managers=5"}, flags...)...)
	var err error
	c.Cluster, err = localcluster.Open(localcluster.Options{Directory: directory, Binary: c.Command().Path, Timeout: harness.Timeout})
	require.NoError(t, err)
	c.ConfigPath = c.ClientConfigPath(exnode.Site("site-01"))
	return c
}

func (c *cluster) newReleaseCommand(arguments ...string) *harness.Command {
	command := c.Command(arguments...)
	command.Path = c.releaseBinary
	return command
}

func (c *cluster) mustRunRelease(arguments ...string) {
	c.t.Helper()
	c.newReleaseCommand(arguments...).Run().RequireExitCode(0)
}

// upgradeNodes stops all of nodes, and starts them with the present program.
func (c *cluster) upgradeNodes(nodes ...localcluster.Node) {
	require.NoError(c.t, c.Stop(nodes...))
	require.NoError(c.t, c.Start(c.t.Context(), nodes...))
}

func (c *cluster) requireRemoteTree(remotePath string, expected map[string]string) {
	c.t.Helper()
	destination := filepath.Join(c.t.TempDir(), "copy")
	c.MustRun("get", remotePath, destination)
	require.Equal(c.t, expected, describeTree(c.t, destination), remotePath)
}

func (c *cluster) requireNoDamage() {
	c.t.Helper()
	harness.WaitUntil(c.t, "every extent is at k sites", func() bool { return c.Run("verify", "/").ExitCode == 0 })
	status := harness.DecodeLastLine[map[string]any](c.MustRun("status", "--check", "--json"))
	require.EqualValues(c.t, 0, status["lapsed_leases"])
}

// writeTree creates fileCount files of up to maxSize bytes, whose content depends on the name of root.
func writeTree(t *testing.T, root string, fileCount, maxSize int) string {
	for index := range fileCount {
		name := fmt.Sprintf("level/%s-data-%d", filepath.Base(root), index)
		harness.WriteRandomFile(t, filepath.Join(root, name), maxSize*(index+1)/fileCount)
	}
	return root
}

// describeTree returns the mode and the digest or target of each entry below root.
func describeTree(t *testing.T, root string) map[string]string {
	entries := map[string]string{}
	assert.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		var content []byte
		var target string
		if info.Mode().IsRegular() {
			content, err = os.ReadFile(filepath.Join(root, name))
		} else if !info.IsDir() {
			target, err = os.Readlink(filepath.Join(root, name))
		}
		entries[name] = fmt.Sprintf("%v %x %s", info.Mode(), sha256.Sum256(content), target)
		return err
	}))
	return entries
}
