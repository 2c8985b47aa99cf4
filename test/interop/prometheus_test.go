//go:build interop

package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestAlertRules(t *testing.T) {
	output, err := exec.Command("promtool", "test", "rules", "../../packaging/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// writePrometheusConfig follows docs/monitoring.md, with the addresses of a local cluster.
func writePrometheusConfig(t *testing.T, c *harness.Cluster, directory string) {
	token := harness.DecodeLastLine[struct{ Token string }](c.MustRun("user", "add", "prometheus", "--site", "site-01", "--json")).Token
	c.MustRun("login", token, "--config", filepath.Join(directory, "depotfs", "config.json"))

	manual, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	_, config, _ := strings.Cut(string(manual), "```yaml\n")
	config, _, _ = strings.Cut(config, "```")
	rulesPath, err := filepath.Abs("../../packaging/alerts.yml")
	require.NoError(t, err)
	config = strings.NewReplacer(
		"manager.site-a.example:7100", c.Managers()[0].Address,
		"manager.site-b.example:7100", c.Managers()[1].Address,
		"manager.site-c.example:7100", c.Managers()[2].Address,
		"depotfs/alerts.yml", rulesPath,
		"scrape_interval: 30s", "scrape_interval: 3s",
	).Replace(config)
	require.NotContains(t, config, ".example")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(config), 0o600))
}

func TestPrometheusScrapesWithTheDocumentedConfiguration(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Options{})
	address := harness.NewAddressAllocator(t)()
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=warn")
	server.Dir, server.Stderr = t.TempDir(), t.Output()
	writePrometheusConfig(t, c, server.Dir)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // killed by its context
	waitForResult := func(query string) {
		harness.WaitUntil(t, query, func() bool {
			output, _ := exec.Command("promtool", "query", "instant", "http://"+address, query).Output()
			return strings.Contains(string(output), "=>")
		})
	}

	waitForResult(`sum(up{job="depotfs"}) == 3`)
	waitForResult(`sum(depotfs_site_online_depots and on (instance) depotfs_raft_is_leader == 1) == 4`)
}
