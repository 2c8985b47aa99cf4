package reconcile

import (
	"testing"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestTwoSlowDepotsLeaveTheSiteWindowToAThird(t *testing.T) {
	f := newTwoTargetFixture(t)
	d, site := newDispatcher(f.reconciler), f.Depots[5].Site
	for _, slow := range []exnode.Depot{f.Depots[5].Depot, {Site: site}} {
		d.pacer.getLink(site).queuedCost.Add(2 * maxBatchCost)
		d.pacer.getDepotQueue(slow).queuedCost.Add(2 * maxBatchCost)
	}

	knownbug.ExpectFailure(t, len(f.planRound(d).copies) == 1, "two slow depots keep repair from an idle depot of their site")
}

func TestRepairAtASlowDepotIsRepeatedAtItsSite(t *testing.T) {
	f := newTwoTargetFixture(t)
	d := newDispatcher(f.reconciler)
	slow := f.planRound(d).copies[0]

	d.checkCopyRate(slow, slow.byteCount/10, probeAge*minSlowCopyTime)

	knownbug.ExpectFailure(t, len(f.planRound(d).copies) == 1, "a repair at a slow depot is not repeated at an idle depot of the only possible site")
}
