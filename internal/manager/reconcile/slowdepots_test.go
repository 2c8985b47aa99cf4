package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// planRepairBesideFasterDepot returns a running repair, and another depot of its site that has just completed the same batch in duration.
func planRepairBesideFasterDepot(f *fixture, duration time.Duration) (*dispatcher, *copyBatch, exnode.Depot) {
	d := newDispatcher(f.reconciler)
	slow, faster := f.planRound(d).copies[0], f.Depots[4].Depot
	if slow.target.ID == faster.ID {
		faster = f.Depots[5].Depot
	}
	d.recordDepotRate(faster, copyOutcome{copied: slow.items, copiedBytes: slow.byteCount}, duration)
	return d, slow, faster
}

func TestLateRepairIsRepeatedAtAFasterDepotOfItsSite(t *testing.T) {
	f := newTwoTargetFixture(t)
	for _, duration := range []time.Duration{windowTime, probeAge * minSlowCopyTime} {
		d, slow, faster := planRepairBesideFasterDepot(f, time.Second)

		d.checkCopyRate(slow, slow.byteCount/10, duration)

		copies := f.planRound(d).copies
		require.Len(t, copies, 1)
		require.Equal(t, faster.ID, copies[0].target.ID)
		require.Empty(t, d.targetPenalties.listPenalized(time.Now()))
	}
}

func TestRepairIsNotRepeatedAtItsSiteWithoutGain(t *testing.T) {
	f := newTwoTargetFixture(t)
	for name, change := range map[string]func(*dispatcher, *copyBatch, *depotRate){
		"the other depot is slow too":      func(_ *dispatcher, _ *copyBatch, other *depotRate) { other.bytesPerSecond /= 10 },
		"the other depot was fast earlier": func(_ *dispatcher, _ *copyBatch, other *depotRate) { other.finishedAt = time.Now().Add(-time.Minute) },
		"the same depot was fast":          func(_ *dispatcher, slow *copyBatch, other *depotRate) { other.target = slow.target.Depot },
		"the other depot has a queue": func(d *dispatcher, _ *copyBatch, other *depotRate) {
			d.pacer.getDepotQueue(other.target).queuedCost.Add(1)
		},
		"the batch has other sources":  func(_ *dispatcher, slow *copyBatch, _ *depotRate) { slow.items[0].sources = slow.items[0].sources[:1] },
		"the batch meets its deadline": func(_ *dispatcher, slow *copyBatch, _ *depotRate) { slow.items[0].deadline = time.Now().Add(time.Hour) },
		"the batch is no repair":       func(_ *dispatcher, slow *copyBatch, _ *depotRate) { slow.items[0].task.priority = priorityPolicy },
	} {
		d, slow, _ := planRepairBesideFasterDepot(f, time.Second)
		route, other, _ := d.depotRates.GetOldest()
		change(d, slow, &other)
		d.depotRates.Add(route, other)

		d.checkCopyRate(slow, slow.byteCount/10, windowTime)

		require.Empty(t, f.planRound(d).copies, name)
	}
}

func TestSlowDepotGetsCopiesAgainAfterItsRepeatedBatch(t *testing.T) {
	f := newTwoTargetFixture(t)
	d, slow, _ := planRepairBesideFasterDepot(f, time.Second)
	d.checkCopyRate(slow, slow.byteCount/10, windowTime)
	require.False(t, d.pacer.admitsDepot(slow.target.Depot, urgency{}, 1))
	ctx, cancel := context.WithCancel(t.Context())
	defer d.jobs.Wait()
	defer cancel()

	d.startCopyJob(ctx, slow)
	for len(d.copyCounts) == 0 {
		(<-d.events)()
	}

	require.True(t, d.pacer.admitsDepot(slow.target.Depot, urgency{}, 1))
}
