package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func findLeader(t *testing.T, c *harness.Cluster) (leader localcluster.Node) {
	t.Helper()
	harness.WaitUntil(t, "a manager leads", func() bool {
		rows := waitForManagers(t, c, len(c.Managers()))
		for _, leader = range c.Managers() {
			if slices.Contains(rows, managerRow{Name: leader.Name, Role: "leader", State: "ready"}) {
				return true
			}
		}
		return false
	})
	return leader
}

// A leader that resumes after more than a lease period last saw leases that
// have all ended since. It must neither delist nor free their replicas.
func TestLeaderPausedBeyondALeaseCausesNoLapseOrDelete(t *testing.T) {
	const maxLease = 15 * time.Second
	f := startLeaseFixture(t, maxLease)
	leader := findLeader(t, f.Cluster)
	f.Pause(leader)
	f.waitUntilRenewedPast(time.Now().Add(2 * maxLease))
	putMarkerFile(f.Cluster, "/saved-during-pause", "--replicas", "2") // two manager sites are live

	f.Resume(leader)
	f.waitUntilRenewedPast(time.Now().Add(maxLease))
	f.WaitUntilReady()
	f.AdminAt(leader.Site).MustRun("verify", "/")
	requireMarkerFile(t, f.Cluster, "/saved-during-pause")
	require.Zero(t, f.getStatus().LapsedLeases)
}
