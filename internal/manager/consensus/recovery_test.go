package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestComputeFloor(t *testing.T) {
	type statuses = map[string]*pb.RaftPeerStatus
	membership := &pb.RaftMembership{Index: 7, Members: []*pb.RaftMember{{Name: "standby"}}}
	for _, name := range []string{"self", "a", "b", "c", "d"} {
		membership.Members = append(membership.Members, &pb.RaftMember{Name: name, Voter: true})
	}
	older, newer, newest := &pb.RaftPosition{Term: 2, Index: 90}, &pb.RaftPosition{Term: 3, Index: 50}, &pb.RaftPosition{Term: 3, Index: 51}
	empty := &pb.RaftPeerStatus{}
	trusted := &pb.RaftPeerStatus{IsRecovered: true, Term: 4, Synced: older}
	restarted := &pb.RaftPeerStatus{Term: 3, Synced: newer}

	for name, test := range map[string]struct {
		statuses statuses
		expected *recoveryFloor
	}{
		"trusted minority":      {statuses{"self": empty, "a": trusted, "b": trusted, "c": restarted, "standby": trusted}, nil},
		"trusted majority":      {statuses{"self": empty, "a": trusted, "b": trusted, "c": trusted}, &recoveryFloor{term: 4, position: older}},
		"all voters":            {statuses{"self": empty, "a": empty, "b": empty, "c": trusted, "d": restarted}, &recoveryFloor{term: 4, position: newer}},
		"only a standby's disk": {statuses{"self": empty, "a": empty, "b": empty, "c": empty, "d": empty, "standby": {Applied: newer, Synced: newest}}, &recoveryFloor{term: 0, position: newer}},
	} {
		require.Equal(t, test.expected, computeFloor(membership, test.statuses), name)
	}
	require.Nil(t, computeFloor(nil, statuses{"self": empty}))

	twoTrusted := statuses{"self": empty, "a": trusted, "b": trusted}
	membership.Members[5].Voter = false
	require.NotNil(t, computeFloor(membership, twoTrusted), "two of four voters")
	require.Nil(t, computeFloor(membership, statuses{"self": empty, "a": trusted, "standby": trusted}))
	membership.OutgoingVoters = []string{"self", "a", "b", "c", "d"}
	require.Nil(t, computeFloor(membership, twoTrusted), "a leader may have counted the previous five voters")
	membership.Members[4].Voter, membership.OutgoingVoters = false, []string{"self", "a", "b", "c"}
	require.NotNil(t, computeFloor(membership, twoTrusted), "c is being demoted")
	membership.Members[2].Voter, membership.Members[4].Voter = false, true
	require.Nil(t, computeFloor(membership, twoTrusted), "self and c may be a majority without a")
}

func TestFloorRestrictsVotesAndLeaders(t *testing.T) {
	const base = 1 << epochShift
	floor := &recoveryFloor{term: 5, position: &pb.RaftPosition{Term: 4, Index: base + 10}}
	admitsVote := func(term, logTerm, index uint64) bool {
		return floor.admitsMessage(&raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: &term, LogTerm: &logTerm, Index: &index}, index)
	}
	require.True(t, admitsVote(6, 4, base+10))
	require.False(t, admitsVote(5, 4, base+10), "a term in which the member may have voted")
	require.False(t, admitsVote(6, 4, base+9), "a log below the floor")
	require.False(t, admitsVote(9, 8, 10), "a log of an earlier epoch")

	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}
	require.True(t, floor.admitsMessage(heartbeat, base))
	require.False(t, floor.admitsMessage(heartbeat, base-1))
	require.False(t, (*recoveryFloor)(nil).admitsMessage(heartbeat, base))
	require.False(t, floor.admitsMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()}, base))
}
