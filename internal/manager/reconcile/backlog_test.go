package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
)

func TestBacklogIsChargedToTheSitesThatCarryIt(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.fillDepot(5, 0)
	f.SendHeartbeat(5)
	f.StopDepot(1)

	backlog := f.planRound(newDispatcher(f.reconciler)).pacer.backlog

	require.Equal(t, siteBytes{"site-02": 2 * audittest.ExtentLength, "site-03": 2 * audittest.ExtentLength}, backlog.outbound)
	require.Equal(t, siteBytes{"site-04": 4 * audittest.ExtentLength}, backlog.inbound)
}

func TestBusySiteIsPacedByItsOwnBacklog(t *testing.T) {
	const backlogBytes = 1e9
	p, now := newPacer(), time.Now()
	p.update(now, backlogBytes, map[exnode.Site]int{"source": 1, "target": 1, "idle-1": 0, "idle-2": 0}, nil)
	p.backlog = siteBacklog{inbound: siteBytes{"target": backlogBytes}, outbound: siteBytes{"source": backlogBytes}}

	work := urgency{priority: 2, deadline: now.Add(100 * time.Second)}
	p.chargeRates([]exnode.Replica{{Depot: exnode.Depot{Site: "source"}}}, "target", 1<<20, work)

	require.InDelta(t, backlogBytes/100, float64(p.getLink("source").outboundBucket.Limit()), 1)
	require.InDelta(t, backlogBytes/100, float64(p.getLink("target").inboundBucket.Limit()), 1)
}
