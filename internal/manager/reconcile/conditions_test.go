package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
)

func TestRepairDeadlineCountsFromTheOldestOutageNotFromItsDetection(t *testing.T) {
	f := newFixture(t, 3)
	heartbeatsEndedAt := time.Now()
	f.SetRepairWindow(4 * time.Hour)
	f.SaveFile("/file", 1, 1, 2, 3)
	current := newSnapshot(f.Catalog.GetView(), f.Resolver)
	defer current.Close()
	extent, err := current.readExtent(f.ListExtents("/file")[0].ExtentID)
	require.NoError(t, err)

	f.StopDepot(1)
	require.WithinRange(t, current.getUrgency(extent, 2).deadline, heartbeatsEndedAt.Add(2*time.Hour), heartbeatsEndedAt.Add(3*time.Hour))

	// Depot 2 still sends heartbeats, but was last renewed two hours ago.
	sweptAt := time.Now().Add(-2 * time.Hour)
	f.Resolver.Leases.RecordSweep(f.Depots[2].ID, lease.Sweep{Revision: current.view.Revision(), StartedAt: sweptAt})
	f.Resolver.Directory.SetRenewalFailing(f.Depots[2].ID, true)
	f.SendHeartbeat(2)
	require.Equal(t, sweptAt.Add(3*time.Hour), current.getUrgency(extent, 2).deadline)
}

func TestOutageStartsWhenAHeartbeatWasDue(t *testing.T) {
	heardAt := time.Now()
	for name, test := range map[string]struct {
		entry    directory.Entry
		expected time.Duration
	}{
		"a timeout":           {directory.Entry{LastHealthyAt: heardAt, OfflineSince: heardAt.Add(5 * time.Second)}, time.Second},
		"a later grant":       {directory.Entry{LastHealthyAt: heardAt, LastGrantAt: heardAt.Add(2 * time.Second), OfflineSince: heardAt.Add(5 * time.Second)}, 2 * time.Second},
		"a closed connection": {directory.Entry{LastHealthyAt: heardAt, OfflineSince: heardAt.Add(time.Millisecond)}, time.Millisecond},
		"no heartbeat":        {directory.Entry{OfflineSince: heardAt}, 0},
	} {
		require.Equal(t, test.expected, findOutageStart(test.entry, time.Second).Sub(heardAt), name)
	}
}
