package e2e

import (
	"strings"
	"testing"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestOnlyManagerIsReplacedAtItsSite(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	former := c.Managers()[0]
	token := strings.TrimSpace(c.MustRun("token", "create", "--role", "manager", "--site", string(former.Site)).Stdout)
	c.Command("manager", "run", "--token", token, "--name", "successor", "--dir", t.TempDir(), "--address", harness.NewAddressAllocator(t)()).Start()
	harness.WaitUntil(t, "both managers are ready", func() bool { return strings.Count(c.Run("manager", "list").Stdout, "ready") == 2 })
	c.MustRun("login")

	harness.WaitUntil(t, "the former manager is removed", func() bool { return c.Run("manager", "remove", former.Name).ExitCode == 0 })

	putMarkerFile(c, "/file")
}
