package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

func TestBalanceSourcesLetsAllUplinksFinishTogether(t *testing.T) {
	// The rate is 1 MB/s, so megabytes are seconds. A site's backlog is half of what it holds.
	type uplink struct {
		queuedMegabytes, backlogMegabytes float64
		isStalled                         bool
	}
	for name, test := range map[string]struct {
		uplinks                       [2]uplink
		expectedFirst, expectedSecond []int
	}{
		"equal":                       {[2]uplink{{8, 40, false}, {8, 40, false}}, []int{0, 1}, []int{0, 1}},
		"long queue":                  {[2]uplink{{12, 40, false}, {6, 40, false}}, []int{1}, []int{0, 1}},
		"less backlog":                {[2]uplink{{8, 50, false}, {8, 40, false}}, []int{1}, []int{0, 1}},
		"spare time":                  {[2]uplink{{8, 20, false}, {4, 40, false}}, []int{}, []int{0}},
		"spare time, the other idle":  {[2]uplink{{8, 20, false}, {1, 40, false}}, []int{1}, []int{0, 1}},
		"spare time, but stalled":     {[2]uplink{{8, 20, true}, {8, 40, false}}, []int{1}, []int{1}},
		"queue that outlasts the end": {[2]uplink{{70, 40, false}, {8, 40, false}}, []int{1}, []int{1}},
		"both outlast the end":        {[2]uplink{{70, 40, false}, {80, 40, false}}, []int{0}, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			current, extent := &round{dispatcher: newDispatcher(&Reconciler{})}, &plan.Extent{}
			current.pacer.leastRepairTime, current.pacer.backlog = time.Minute, newSiteBacklog()
			for index, site := range []exnode.Site{"a", "b"} {
				next := test.uplinks[index]
				outbound := meter{peakRate: 1e6, queuedCost: 1e6 * next.queuedMegabytes, limitingCost: 1e6 * next.queuedMegabytes}
				if !next.isStalled {
					outbound.recentCost = 1e6
				}
				current.pacer.getLink(site).outbound, current.pacer.backlog.outbound[site] = outbound, int64(1e6*next.backlogMegabytes)
				extent.Resolved = append(extent.Resolved, exnode.Replica{Depot: exnode.Depot{Site: site}})
			}

			require.Equal(t, test.expectedFirst, current.balanceSources(extent, []int{0, 1}, []int{0, 1}))
			require.Equal(t, len(test.expectedFirst) == 0, current.hasSkippedSource)
			current.isSecondOffer = true
			require.Equal(t, test.expectedSecond, current.balanceSources(extent, []int{0, 1}, []int{0, 1}))
		})
	}
}
