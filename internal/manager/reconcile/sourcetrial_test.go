package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/directory"
)

func TestSilentSourceOfLastResortGetsOneCopyAtATimeOutsideTheWindow(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/scratch", 2, 1)
	f.Resolver.Directory.SetBlocker(f.Depots[1].ID, directory.BlockerUnreadable, true)
	d := newDispatcher(f.reconciler)
	d.peers.get(f.Depots[1].ID).asSource.unansweredAt = time.Now()
	var offsets []int64
	for range 4 {
		for _, batch := range f.planRound(d).copies {
			require.Len(t, batch.items, 1)
			require.Zero(t, d.pacer.getLink(batch.target.Site).inbound.queuedCost)
			require.Empty(t, f.planRound(d).copies)
			offsets = append(offsets, batch.items[0].task.Offset)
			d.finishTransfer(batch, copyOutcome{})
			d.finishBatch(batch, copyOutcome{})
		}
	}
	require.Equal(t, []int64{0, 4096, 0}, offsets, "every extent is tried in turn")
}
