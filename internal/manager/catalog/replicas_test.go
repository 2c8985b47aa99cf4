package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// replicaFixture has six sites, and /file on the first three.
type replicaFixture struct {
	*catalogtest.Fixture
	t  *testing.T
	id catalog.ExtentID // of the first extent
}

func newReplicaFixture(t *testing.T, extentCount int) *replicaFixture {
	f, ctx := &replicaFixture{Fixture: catalogtest.New(t), t: t}, catalogtest.WithUser(t.Context(), "alice")
	f.AddSites(6)
	f.id.Content = exnode.ContentID(f.SaveFiles(ctx, f.MustOpenUpload(ctx, nil), catalogtest.NewFile("/file", extentCount))[0].GetContentId())
	return f
}

func (f *replicaFixture) getExtent() (catalog.Content, catalog.Extent) {
	content, extent, _, err := f.GetView().GetLiveExtent(f.id)
	require.NoError(f.t, err)
	return content, extent
}

func (f *replicaFixture) listDepots() (depots []catalog.DepotNumber) {
	_, extent := f.getExtent()
	for _, replica := range extent.Replicas {
		depots = append(depots, replica.Depot)
	}
	return depots
}

func (f *replicaFixture) newAddition(depots ...catalog.DepotNumber) *pb.Command {
	_, extent := f.getExtent()
	command := &pb.AddReplicasCommand{ValidityNanos: int64(36 * time.Hour)}
	for _, depot := range depots {
		command.Additions = append(command.Additions, &pb.AddReplicasCommand_Addition{Replica: f.id.EncodeReplicaReference(depot, exnode.NewManageKey()), Digest: extent.Digest[:]})
	}
	return &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: command}}
}

// newRemoval keeps the replicas from index first up to but excluding index end.
func (f *replicaFixture) newRemoval(first, end int) *pb.Command {
	content, extent := f.getExtent()
	removal := &pb.RemoveReplicasCommand_Removal{Extent: f.id.EncodeReference(), PolicyVersion: uint64(content.PolicyVersion)}
	for index, replica := range extent.Replicas {
		if index >= first && index < end {
			removal.SurvivorKeys = append(removal.SurvivorKeys, replica.Key[:])
		} else {
			removal.RemovedKeys = append(removal.RemovedKeys, replica.Key[:])
		}
	}
	return &pb.Command{Operation: &pb.Command_RemoveReplicas{RemoveReplicas: &pb.RemoveReplicasCommand{Removals: []*pb.RemoveReplicasCommand_Removal{removal}}}}
}

func (f *replicaFixture) newMark(index int, state pb.ReplicaState) *pb.Command {
	_, extent := f.getExtent()
	mark := &pb.MarkReplicasCommand_Mark{
		Replica: f.id.EncodeReplicaReference(extent.Replicas[index].Depot, extent.Replicas[index].Key),
		State:   state, Lapsed: state == pb.ReplicaState_REPLICA_STATE_ABSENT,
	}
	return &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: &pb.MarkReplicasCommand{Marks: []*pb.MarkReplicasCommand_Mark{mark}}}}
}

func (f *replicaFixture) applyCommands(commands ...*pb.Command) {
	for _, command := range commands {
		f.MustPropose(f.t.Context(), command)
	}
}

func (f *replicaFixture) changePolicy(change *pb.PolicyChange) error {
	_, err := f.Propose(f.t.Context(), &pb.Command{Operation: &pb.Command_ChangePolicy{ChangePolicy: &pb.ChangePolicyCommand{
		Request:     &pb.ChangePolicyRequest{Path: []byte("/"), Change: change},
		OnlineSites: []string{"site-01", "site-02", "site-03", "site-04", "site-05", "site-06"},
	}}})
	return err
}

func TestTwoRemovalsOfOppositeHalvesLeaveOneHalf(t *testing.T) {
	f := newReplicaFixture(t, 1)
	f.applyCommands(f.newAddition(4, 5, 6))

	f.applyCommands(f.newRemoval(0, 3), f.newRemoval(3, 6))

	require.Equal(t, []catalog.DepotNumber{1, 2, 3}, f.listDepots())
	freed, err := f.GetView().ListDepotsWithFrees()
	require.NoError(t, err)
	require.Equal(t, []catalog.DepotNumber{4, 5, 6}, freed)
}

func TestRemovalIsIgnoredUnlessItsSurvivorsPassTheHealthRule(t *testing.T) {
	f := newReplicaFixture(t, 1)
	f.applyCommands(f.newAddition(3, 4))
	beforePolicyChange := f.newRemoval(0, 3)
	require.NoError(t, f.changePolicy(&pb.PolicyChange{Replicas: 4}))
	tooFew, sharingASite, withCorruptSurvivor := f.newRemoval(0, 2), f.newRemoval(1, 4), f.newRemoval(0, 3)

	f.applyCommands(beforePolicyChange, tooFew, sharingASite, f.newMark(0, pb.ReplicaState_REPLICA_STATE_CORRUPT), withCorruptSurvivor)

	require.Len(t, f.listDepots(), 5)
}

func TestRemovedReplicaCannotBeListedAgain(t *testing.T) {
	f := newReplicaFixture(t, 1)
	addition := f.newAddition(4)
	f.applyCommands(addition)
	f.applyCommands(f.newRemoval(0, 3))
	for range 8 {
		_, _ = f.Propose(t.Context(), addition) // replayed at first, and rejected later
		require.Equal(t, []catalog.DepotNumber{1, 2, 3}, f.listDepots())
		f.AdvanceTime(30 * time.Minute)
	}
}

func TestCopyOfOtherBytesIsFreedNotListed(t *testing.T) {
	f := newReplicaFixture(t, 1)
	addition := f.newAddition(4)
	addition.GetAddReplicas().GetAdditions()[0].Digest[0]++

	f.applyCommands(addition)

	require.Len(t, f.listDepots(), 3)
	freed, err := f.GetView().ListDepotsWithFrees()
	require.NoError(t, err)
	require.Equal(t, []catalog.DepotNumber{4}, freed)
}

func TestLapseIsCountedOnce(t *testing.T) {
	f := newReplicaFixture(t, 1)
	f.applyCommands(f.newMark(0, pb.ReplicaState_REPLICA_STATE_ABSENT), f.newMark(0, pb.ReplicaState_REPLICA_STATE_ABSENT))

	require.Equal(t, []catalog.DepotNumber{2, 3}, f.listDepots())
	lapseCount, err := f.GetView().GetLapsedLeaseCount()
	require.NoError(t, err)
	require.EqualValues(t, 1, lapseCount)
}

func TestReadErrorsDoNotDisqualifyTheLastReplica(t *testing.T) {
	f := newReplicaFixture(t, 1)
	for index := range 3 {
		f.applyCommands(f.newMark(index, pb.ReplicaState_REPLICA_STATE_UNKNOWN))
	}
	_, extent := f.getExtent()
	require.Equal(t, exnode.StateUnknown, extent.Replicas[1].State)
	require.Equal(t, exnode.StateVerified, extent.Replicas[2].State)
}

func TestPolicyChanges(t *testing.T) {
	f := newReplicaFixture(t, 2)
	for _, step := range []struct {
		change         *pb.PolicyChange
		expectedTarget int
		expectedCode   connect.Code
	}{
		{&pb.PolicyChange{Sites: []string{"site-01"}}, 3, 0},
		{&pb.PolicyChange{Sites: []string{"site-04", "site-04"}}, 4, 0},
		{&pb.PolicyChange{Sites: []string{"site-04"}}, 4, 0},
		{&pb.PolicyChange{}, 5, 0},
		{&pb.PolicyChange{Replicas: 4}, 5, 0},
		{&pb.PolicyChange{Replicas: 7}, 5, connect.CodeResourceExhausted},
		{&pb.PolicyChange{Sites: []string{"site-07"}}, 5, connect.CodeResourceExhausted},
		{&pb.PolicyChange{Trim: true, Replicas: 6}, 5, 0},
		{&pb.PolicyChange{Trim: true, Replicas: 2}, 5, connect.CodeAborted},
		{&pb.PolicyChange{Trim: true, IfVersion: new(uint64(1))}, 5, connect.CodeAborted},
		{&pb.PolicyChange{Trim: true, Sites: []string{"site-01"}}, 4, 0},
		{&pb.PolicyChange{Trim: true, Sites: []string{"site-02", "site-03", "site-04"}}, 4, connect.CodeAborted},
		{&pb.PolicyChange{Replicas: 6}, 4, connect.CodeResourceExhausted},
		{&pb.PolicyChange{Replicas: 6, Sites: []string{"site-01", "site-02", "site-03"}}, 6, 0},
		{&pb.PolicyChange{Trim: true}, 3, 0},
	} {
		err := f.changePolicy(step.change)
		content, _ := f.getExtent()
		require.Equal(t, step.expectedTarget, content.Policy.TargetReplicas, "%v", step.change)
		require.LessOrEqual(t, len(content.Policy.PinnedSites), step.expectedTarget)
		if step.expectedCode != 0 {
			require.Equal(t, step.expectedCode, connect.CodeOf(err), "%v", step.change)
			continue
		}
		require.NoError(t, err)
		require.True(t, replication.DecodePolicyChange(step.change).IsInEffect(content.Policy), "%v", step.change)
	}
}

func TestIfVersionIgnoresReplicaChanges(t *testing.T) {
	f := newReplicaFixture(t, 1)
	content, _ := f.getExtent()
	f.applyCommands(f.newAddition(4))
	require.NoError(t, f.changePolicy(&pb.PolicyChange{IfVersion: new(uint64(content.Version))}))
}

func TestPolicyChangeReachesALargeFileInBatches(t *testing.T) {
	const extentCount = 5000
	f := newReplicaFixture(t, extentCount)
	require.NoError(t, f.changePolicy(&pb.PolicyChange{}))
	for _, expectsMore := range []bool{true, false} {
		isNeeded, err := f.GetView().NeedsReassessment()
		require.NoError(t, err)
		unsettled, _, err := catalog.Collect(f.GetView().ScanUnsettled(catalog.ExtentID{}), extentCount)
		require.NoError(t, err)
		require.Equal(t, expectsMore, isNeeded)
		require.Equal(t, expectsMore, len(unsettled) < extentCount)
		f.applyCommands(&pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: &pb.ReassessExtentsCommand{}}})
	}
}
