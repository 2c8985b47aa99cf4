package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestTrashThatCannotCoverADeficitIsNeitherFreeNorPurged(t *testing.T) {
	f := newFixture(t, 3)
	f.addTrash("/removed", 1, 2, 3)
	f.SaveFile("/file", 8, 1, 2, 3)
	f.fillDepot(3, 0)
	_, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: 1000}, 1<<20)
	require.NoError(t, err)
	checkUpload := func(deficitBytes int64) error {
		f.DeficitBytes = map[catalog.DepotNumber]int64{3: deficitBytes}
		f.SendHeartbeat(3)
		view := f.Catalog.GetView()
		pool, err := view.ReadPool(f.Resolver.EstimateSpace(view))
		require.NoError(t, err)
		return pool.CheckUpload(exnode.Policy{MinReplicas: 3, TargetReplicas: 3}, 1000)
	}

	require.ErrorContains(t, checkUpload(2*audittest.ExtentLength), "too little space")
	require.Equal(t, []string{"/removed"}, f.purgeAndListTrash())

	require.NoError(t, checkUpload(100))
	require.Empty(t, f.purgeAndListTrash())
}

func TestConcurrentDrainsAtOneSiteDoNotShareSpace(t *testing.T) {
	f := newSizedFixture(t, 5, 4*audittest.ExtentLength)
	for number := catalog.DepotNumber(4); number <= 5; number++ {
		f.Depots[number].Site = f.Depots[3].Site
		f.Catalog.RegisterDepots(f.Depots[number].Depot)
	}
	f.SaveFile("/file", 4, 1, 2, 3)
	f.fillDepot(5, audittest.ExtentLength)
	f.SendHeartbeat(5)
	view := f.Catalog.OpenLocalView() // both estimates precede both commands
	defer view.Close()
	drainDepot := func(number catalog.DepotNumber) error {
		depot, _ := view.Depots().Get(number)
		request := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{DepotId: depot.ID[:]}, Draining: true}
		ctx := transport.WithPeer(t.Context(), identity.Identity{Role: identity.RoleAdmin, Name: "admin"})
		_, err := f.Catalog.Propose(ctx, &pb.Command{Space: f.Resolver.EstimateSpace(view, depot), Operation: &pb.Command_SetDraining{SetDraining: request}})
		return err
	}

	require.NoError(t, drainDepot(3))
	require.ErrorContains(t, drainDepot(4), "cannot take over")
}
