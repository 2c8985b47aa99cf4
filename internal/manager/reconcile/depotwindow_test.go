package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowDepotTakesNoRepairFromAnotherAtItsSite(t *testing.T) {
	f := newTwoTargetFixture(t)
	slow, site := f.Depots[5].Depot, f.Depots[5].Site // the emptier one

	for name, receivedCost := range map[string]int64{"the site's window is the smallest": 0, "depot 4 has enlarged the site's window": 64 * minWindowCost} {
		d := newDispatcher(f.reconciler)
		d.pacer.getLink(site).newCost.Add(receivedCost)
		d.pacer.getLink(site).queuedCost.Add(maxBatchCost)
		d.pacer.getDepotQueue(slow).queuedCost.Add(maxBatchCost)

		copies := f.planRound(d).copies

		require.Len(t, copies, 1, name)
		require.Equal(t, f.Depots[4].ID, copies[0].target.ID, name)
	}
}
