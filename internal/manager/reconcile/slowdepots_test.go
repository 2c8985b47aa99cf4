package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestTwoSlowDepotsLeaveTheSiteWindowToAThird(t *testing.T) {
	f := newTwoTargetFixture(t)
	d, site := newDispatcher(f.reconciler), f.Depots[5].Site
	for _, slow := range []exnode.Depot{f.Depots[5].Depot, {Site: site}} {
		d.pacer.getLink(site).queuedCost.Add(2 * maxBatchCost)
		d.pacer.getDepotQueue(slow).queuedCost.Add(2 * maxBatchCost)
	}

	copies := f.planRound(d).copies

	require.Len(t, copies, 1)
	require.Equal(t, f.Depots[4].ID, copies[0].target.ID)
}

func TestSlowDepotLeavesTheLastRepairsToAFasterOneAtItsSite(t *testing.T) {
	f := newTwoTargetFixture(t)
	for _, fastQueuedCost := range []int64{0, 4 * maxBatchCost} {
		d := newDispatcher(f.reconciler)
		d.pacer.update(time.Now(), 0, nil)
		d.checkCopyRate(&copyBatch{target: placement.Candidate{Depot: f.Depots[5].Depot}, byteCount: maxBatchCost, isTrial: true}, 10, minSlowCopyTime)
		fast := d.pacer.getDepotQueue(f.Depots[4].Depot)
		fast.queuedCost.Add(fastQueuedCost)
		fast.newCost.Add(4 * maxBatchCost)

		require.Equal(t, fastQueuedCost > 0, len(f.planRound(d).copies) == 0, "the copy waits only for a depot that has a queue")
		require.False(t, d.pacer.hasFasterNeighbor(f.Depots[5].Depot, maxBatchCost, 1<<30), "a long backlog needs every depot")
	}
}

func TestTwoSlowDepotsLeaveTheSiteWindowToAThirdAmongSeveralSites(t *testing.T) {
	p, now := newPacer(), time.Now()
	for index := range byte(2) {
		p.getLink("site").queuedCost.Add(2 * maxBatchCost)
		p.getDepotQueue(exnode.Depot{ID: exnode.DepotID{index}, Site: "site"}).queuedCost.Add(2 * maxBatchCost)
	}
	p.update(now, 0, nil)

	knownbug.ExpectFailure(t, p.admitsTarget("site", urgency{priority: priorityLastReplica + 1}, openingShare), "two slow depots fill the window of a site that is one of several")
}

func TestRepairAtASlowDepotIsRepeatedAtItsSite(t *testing.T) {
	f := newTwoTargetFixture(t)
	d := newDispatcher(f.reconciler)
	slow := f.planRound(d).copies[0]

	d.checkCopyRate(slow, slow.byteCount/10, probeAge*minSlowCopyTime)

	knownbug.ExpectFailure(t, len(f.planRound(d).copies) == 1, "a repair at a slow depot is not repeated at an idle depot of the only possible site")
}
