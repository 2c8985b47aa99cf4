package reconcile

import (
	"testing"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRepairDoesNotWaitForTheLinkOfAPinnedSite(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 3, Sites: []string{"site-04"}})
	f.StopDepot(1)
	d := newDispatcher(f.reconciler)
	pinnedLink := d.pacer.getLink("site-04")
	pinnedLink.queuedCost.Add(minWindowCost)

	f.runRoundsUntilRepaired(d)

	pinnedLink.queuedCost.Add(-minWindowCost)
	f.WaitUntil("the pinned site has every extent", func() bool {
		f.runRoundToCompletion(d)
		return f.Catalog.GetView().GetDepotUsage(4).Replicas == 4
	})
}
