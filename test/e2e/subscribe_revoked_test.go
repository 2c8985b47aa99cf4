package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestSubscriptionOfARevokedUserExits(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1})
	s := startSubscriber(t, c.LogInNewUser("mira"), "/runs")
	defer time.AfterFunc(harness.Timeout, func() { _ = s.command.Process.Kill() }).Stop()

	c.MustRun("user", "revoke", "mira")

	s.command.Wait().RequireExitCode(1)
	require.Contains(t, s.readLog("stdout")+s.readLog("stderr"), "revoked")
}
