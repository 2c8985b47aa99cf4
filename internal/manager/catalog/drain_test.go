package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func (f *replicaFixture) setDraining(selection *pb.DepotSelection, isDraining bool) error {
	ctx := transport.WithPeer(f.t.Context(), identity.Identity{Role: identity.RoleAdmin, Name: "admin"})
	_, err := f.Propose(ctx, &pb.Command{Operation: &pb.Command_SetDraining{SetDraining: &pb.SetDrainingRequest{Depots: selection, Draining: isDraining}}})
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
	require.NoError(t, f.setDraining(&pb.DepotSelection{Site: "site-04"}, true))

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
	require.NoError(t, f.setDraining(site, true))

	result := commit(inTransit)

	require.Zero(t, result.GetVersion())
	refused := result.GetDeficientExtents()[0].GetReplicas()[2]
	require.EqualValues(t, 4, refused.GetDepotNumber())
	require.Equal(t, pb.ReplicaState_REPLICA_STATE_UNREACHABLE, refused.GetState())

	require.NoError(t, f.setDraining(site, false))
	require.Zero(t, commit(inTransit).GetVersion(), "a freed allocation is never listed")
	require.NotZero(t, commit(catalogtest.NewExtent(0, 5)).GetVersion())
	f.requireOnlyAQueuedFree(4)
}

func (f *replicaFixture) isDraining(number catalog.DepotNumber) bool {
	depot, _ := f.GetView().Depots().Get(number)
	return depot.Draining
}

func TestCancelledDrainLeavesTheOtherDrainsOfItsDepots(t *testing.T) {
	f := newReplicaFixture(t, 1)
	depot, _ := f.GetView().Depots().Get(4)
	site, single := &pb.DepotSelection{Site: "site-04"}, &pb.DepotSelection{DepotId: depot.ID[:]}
	propose := func(command *pb.Command) uint64 {
		command.Caller = &pb.Caller{Admin: true}
		return f.MustPropose(t.Context(), command).GetTaskId()
	}
	startDrain := func(selection *pb.DepotSelection) (cancel func()) {
		id := propose(&pb.Command{Operation: &pb.Command_SetDraining{SetDraining: &pb.SetDrainingRequest{Depots: selection, Draining: true}}})
		return func() {
			propose(&pb.Command{Operation: &pb.Command_CancelTask{CancelTask: &pb.CancelTaskRequest{Id: id}}})
		}
	}

	cancelSingle := startDrain(single)
	startDrain(site)()
	require.True(t, f.isDraining(4))
	require.ErrorContains(t, f.setDraining(site, false), "another drain or retirement")

	startDrain(site)
	cancelSingle()
	require.True(t, f.isDraining(4))

	require.NoError(t, f.setDraining(single, false))
	require.False(t, f.isDraining(4))
}

func TestAdminsDrainByNameIsNoRetirement(t *testing.T) {
	f := newReplicaFixture(t, 1)
	number := catalog.DepotNumber(len(f.GetView().Depots().List()) + 1)
	depot := catalog.Depot{Depot: exnode.Depot{ID: exnode.DepotID{0xf1}, Site: "site-04", Address: "host:1"}, NodeName: "depot-009"}
	f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: &pb.RegisterDepotsCommand{Depots: []*pb.DepotRecord{depot.EncodeRecord()}}}})
	name := &pb.DepotSelection{NodeName: depot.NodeName}
	require.NoError(t, f.setDraining(&pb.DepotSelection{Site: "site-04"}, true))
	require.NoError(t, f.setDraining(name, false))
	require.False(t, f.isDraining(number))

	require.NoError(t, f.setDraining(name, true))
	ctx := transport.WithPeer(t.Context(), identity.Identity{Role: identity.RoleDepot, Name: depot.NodeName})
	_, err := f.Propose(ctx, &pb.Command{Operation: &pb.Command_SetDraining{SetDraining: &pb.SetDrainingRequest{Depots: name}}})
	require.ErrorContains(t, err, "another drain or retirement")
}

func TestDepotThatJoinsADrainingSiteIsDrainedToo(t *testing.T) {
	f := newReplicaFixture(t, 1)
	require.NoError(t, f.setDraining(&pb.DepotSelection{Site: "site-04"}, true))
	first := catalog.DepotNumber(len(f.GetView().Depots().List()) + 1)

	f.RegisterDepots(exnode.Depot{ID: exnode.DepotID{0xf1}, Site: "site-04", Address: "host:1"}, exnode.Depot{ID: exnode.DepotID{0xf2}, Site: "site-03", Address: "host:2"})

	require.True(t, f.isDraining(first))
	require.False(t, f.isDraining(first+1))
	require.NoError(t, f.setDraining(&pb.DepotSelection{Site: "site-04"}, false))
	require.False(t, f.isDraining(first))
}
