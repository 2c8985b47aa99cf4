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

func TestConcurrentDrainsAtOneSiteDoNotShareSpace(t *testing.T) {
	f := newSizedFixture(t, 5, 5*audittest.ExtentLength)
	for number := catalog.DepotNumber(4); number <= 5; number++ {
		f.Depots[number].Site = f.Depots[3].Site
		f.Catalog.RegisterDepots(f.Depots[number].Depot)
	}
	f.SaveFile("/file", 4, 1, 2, 3)
	f.FillDepot(5, audittest.ExtentLength)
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

func TestUploadLeavesSlackForAPendingRepairOnKSites(t *testing.T) {
	const slackCount = 2
	f := newSizedFixture(t, 4, 16*slackCount*audittest.ExtentLength)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.StopDepot(1)

	pool, err := f.Catalog.GetView().ReadPool(f.Resolver.EstimateSpace(f.Catalog.GetView()))

	require.NoError(t, err)
	require.EqualValues(t, (15*slackCount-4)*audittest.ExtentLength, pool.FindLargestUpload(exnode.Policy{MinReplicas: 3, TargetReplicas: 3}))
}

func TestStoredBytesOfAnUploadWithoutAReservationCountOnce(t *testing.T) {
	const capacityBytes = 16 * audittest.ExtentLength
	f := newSizedFixture(t, 3, capacityBytes)
	token := f.Catalog.MustOpenUpload(t.Context(), nil)
	for depot := range f.Depots {
		f.FillDepot(depot, capacityBytes/2)
	}
	f.SendHeartbeats()
	reserveAll := func(storedBytes int64) error {
		request := &pb.UpdateUploadRequest{Token: token, RemainingBytes: capacityBytes, Progress: &pb.UploadProgress{StoredBytes: storedBytes}}
		_, err := f.Catalog.Propose(t.Context(), &pb.Command{
			Space: f.Resolver.EstimateSpace(f.Catalog.GetView()), Operation: &pb.Command_UpdateUpload{UpdateUpload: &pb.UpdateUploadCommand{Request: request}},
		})
		return err
	}

	require.ErrorContains(t, reserveAll(capacityBytes/4), "too little space")
	require.NoError(t, reserveAll(capacityBytes/2))
}
