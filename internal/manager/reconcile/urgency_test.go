package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
)

func TestRepairDeadlineCountsFromTheOldestOutageNotFromItsDetection(t *testing.T) {
	f := newFixture(t, 3)
	heartbeatsEndedAt := time.Now()
	f.SetRepairWindow(4 * time.Hour)
	f.SaveFile("/file", 1, 1, 2, 3)
	current := plan.NewSnapshot(f.Catalog.GetView(), f.Resolver)
	defer current.Close()
	extent, err := current.ReadExtent(f.ListExtents("/file")[0].ExtentID)
	require.NoError(t, err)

	f.StopDepot(1)
	require.WithinRange(t, getUrgency(current, extent, 2).deadline, heartbeatsEndedAt.Add(2*time.Hour), heartbeatsEndedAt.Add(3*time.Hour))

	// Depot 2 still sends heartbeats, but was last renewed two hours ago.
	sweptAt := time.Now().Add(-2 * time.Hour)
	f.Resolver.Leases.RecordSweep(f.Depots[2].ID, lease.Sweep{Revision: current.View.Revision(), StartedAt: sweptAt})
	f.Resolver.Directory.SetBlocker(f.Depots[2].ID, directory.BlockerRenewalFailing, true)
	f.SendHeartbeat(2)
	require.Equal(t, sweptAt.Add(3*time.Hour), getUrgency(current, extent, 2).deadline)
}
