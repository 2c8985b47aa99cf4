package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

func TestLeaseOfASavedFileIsKnownAfterItsProposerStops(t *testing.T) {
	const transitTime = 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		proposer, survivor := s.managers[0], s.managers[1]
		time.Sleep(time.Second)
		command := s.confirmFile(proposer, s.depots[0], 1)
		proposer.stop()
		time.Sleep(transitTime)
		s.applyCommand(command)

		view := survivor.fixture.GetView()
		entry, err := view.RequireEntry(string(command.GetSaveFiles().GetFiles()[0].GetPath()))
		require.NoError(t, err)
		extents, _, err := catalog.Collect(view.ScanExtents(entry.Content, 0), 1)
		require.NoError(t, err)
		require.Equal(t, testMaxLease-transitTime, survivor.resolver.ResolveStates(view, extents[0])[0].LeaseRemaining)
	})
}
