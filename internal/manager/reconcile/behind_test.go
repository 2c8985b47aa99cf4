package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairThatFallsBehindBesideUsersStopsYielding(t *testing.T) {
	f := newFixture(t, 4)
	f.SetRepairWindow(time.Nanosecond)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(3)
	d := newDispatcher(f.reconciler)
	link := d.pacer.getLink("site-04")
	link.queuedCost.Store(minWindowCost)
	link.queuedSince = time.Now().Add(-windowTime)
	require.Empty(t, f.planRound(d).copies, "without users, the link is the limit")

	link.busyUntil = time.Now().Add(time.Hour)
	d.pacer.getLink("site-01").newCost.Store(1 << 20)
	require.Empty(t, f.planRound(d).copies, "the site is much slower than another")

	link.newCost.Store(1 << 20)
	copies := f.planRound(d).copies
	require.Len(t, copies, 1)
	require.False(t, copies[0].isBackground)
}

func TestOnlyCopyToAPenalizedBusySiteDoesNotYield(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 2, 1, 2, 3)
	f.StopDepot(3)
	for _, isBusy := range []bool{false, true} {
		d := newDispatcher(f.reconciler)
		d.targetPenalties.addPenalty("site-04", time.Now())
		if isBusy {
			d.pacer.getLink("site-04").busyUntil = time.Now().Add(time.Hour)
		}

		copies := f.planRound(d).copies

		require.Len(t, copies, 1)
		require.Len(t, copies[0].items, 1)
		require.Equal(t, !isBusy, copies[0].isBackground)
	}
}
