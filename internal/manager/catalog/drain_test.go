package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func (f *replicaFixture) setDraining(selection *pb.DepotSelection, isDraining bool, space *pb.ClusterSpace) error {
	ctx := transport.WithPeer(f.t.Context(), identity.Identity{Role: identity.RoleAdmin, Name: "admin"})
	_, err := f.Propose(ctx, &pb.Command{Space: space, Operation: &pb.Command_SetDraining{SetDraining: &pb.SetDrainingRequest{Depots: selection, Draining: isDraining}}})
	return err
}

func (f *replicaFixture) requireOnlyAQueuedFree(depot catalog.DepotNumber) {
	require.Zero(f.t, f.GetView().GetDepotUsage(depot).Replicas)
	batches, _, err := catalog.Collect(f.GetView().ScanFreeQueue(depot), -1)
	require.NoError(f.t, err)
	require.Len(f.t, batches, 1)
}

func TestCopyIsNotListedOnADrainedDepot(t *testing.T) {
	f := newReplicaFixture(t, 1)
	require.NoError(t, f.setDraining(&pb.DepotSelection{Site: "site-04"}, true, nil))

	f.applyCommands(f.newAddition(4, 5))

	require.Equal(t, []catalog.DepotNumber{1, 2, 3, 5}, f.listDepots())
	f.requireOnlyAQueuedFree(4)
}

func TestUploadReplacesItsReplicaOnADrainedDepot(t *testing.T) {
	f, ctx := newReplicaFixture(t, 1), catalogtest.WithUser(t.Context(), "alice")
	token, site := f.MustOpenUpload(ctx, nil), &pb.DepotSelection{Site: "site-04"}
	commit := func(extent *pb.StoredExtent) *pb.FileResult {
		return f.SaveFiles(ctx, token, &pb.FileUpdate{Path: []byte("/new"), Extents: []*pb.StoredExtent{extent}, Commit: catalogtest.NewCommit(catalogtest.ExtentLength)})[0]
	}
	inTransit := catalogtest.NewExtent(0, 1, 2, 4)
	require.NoError(t, f.setDraining(site, true, nil))

	result := commit(inTransit)

	require.Zero(t, result.GetVersion())
	refused := result.GetDeficientExtents()[0].GetReplicas()[2]
	require.EqualValues(t, 4, refused.GetDepotNumber())
	require.Equal(t, pb.ReplicaState_REPLICA_STATE_UNREACHABLE, refused.GetState())

	require.NoError(t, f.setDraining(site, false, nil))
	require.Zero(t, commit(inTransit).GetVersion(), "a freed allocation is never listed")
	require.NotZero(t, commit(catalogtest.NewExtent(0, 5)).GetVersion())
	f.requireOnlyAQueuedFree(4)
}
