package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSiteWhoseOnlyDiskHasFailedIsLeftOutOfTheSpaceEstimate(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.fillDepot(1, 0)
	f.SendHeartbeat(1)
	require.Len(t, f.Resolver.EstimateSpace(f.Catalog.GetView()).GetSites(), 5, "a full depot counts")

	f.FailedDepot = 2
	f.SendHeartbeat(2)

	require.Len(t, f.Resolver.EstimateSpace(f.Catalog.GetView()).GetSites(), 4)
}
