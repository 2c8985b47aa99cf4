package taskservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestSiteCanBeTrimmedAfterItsDepotsAreForgotten(t *testing.T) {
	c := audittest.Start(t, 2, 1<<20)
	c.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ForgetDepots{ForgetDepots: &pb.ForgetDepotsCommand{DepotNumbers: []uint32{2}}}})
	depots := c.Catalog.GetView().Depots()
	require.Len(t, depots.List(), 1)

	require.NoError(t, checkSites(depots, &pb.PolicyChange{Trim: true, Sites: []string{"site-02"}}))
	require.Error(t, checkSites(depots, &pb.PolicyChange{Trim: true, Sites: []string{"site-03"}}))
}
