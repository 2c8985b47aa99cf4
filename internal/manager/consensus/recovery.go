package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// epochShift splits a log index into an epoch and an offset. Rebuilding a group
// starts the next epoch, so its indexes exceed all those of the group before.
const epochShift = 40

func getEpoch(index uint64) uint64 { return index >> epochShift }

// GetEpochStart returns the lowest index of the epoch that contains index. It
// is zero until the group is first rebuilt.
func GetEpochStart(index uint64) uint64 { return getEpoch(index) << epochShift }

// ComparePositions orders logs by how up to date they are.
func ComparePositions(a, b *pb.RaftPosition) int {
	return cmp.Or(
		cmp.Compare(getEpoch(a.GetIndex()), getEpoch(b.GetIndex())),
		cmp.Compare(a.GetTerm(), b.GetTerm()),
		cmp.Compare(a.GetIndex(), b.GetIndex()),
	)
}

func maxPosition(a, b *pb.RaftPosition) *pb.RaftPosition {
	if ComparePositions(a, b) >= 0 {
		return a
	}
	return b
}

// recoveryFloor bounds what this member may have promised before it started.
//
// Raft is safe only if a member remembers its votes and the entries that it
// acknowledged. A member cannot tell whether its disk does, so it ignores all
// Raft messages until its peers have given it a floor.
type recoveryFloor struct {
	// term is at least every term in which a vote of this member elected a leader.
	term uint64
	// position is at least as up to date as every entry that this member helped to commit.
	position *pb.RaftPosition
}

// computeFloor returns the floor implied by statuses, which are keyed by member
// name, include the caller's own, and were all produced after the caller
// started. It returns nil unless they come from one of these:
//
//   - A majority of voters that have a floor themselves, which intersects every
//     majority of this membership and of the ones just before and after it.
//   - Half of the voters, which intersects only this membership's majorities. So the
//     membership must be confirmed, and be the last one in each of their logs. A log may
//     also end with the demotion of a voter outside that half, which then intersects the
//     majorities without that voter too. Such a demotion may need the caller in order to commit.
//   - All voters, which is the only evidence available after the whole group has restarted.
func computeFloor(membership *pb.RaftMembership, statuses map[string]*pb.RaftPeerStatus) *recoveryFloor {
	var floor recoveryFloor
	var voterCount, reportingCount, trustedCount, settledCount int
	isBeingDemoted := map[string]bool{}
	for _, status := range statuses {
		isBeingDemoted[status.GetPendingDemotion()] = true
	}
	for _, member := range decodeMembers(membership) {
		status, isReporting := statuses[member.Name]
		// Applied entries are committed, even if every voter has lost them. A standby's
		// other entries may exist on no voter, and would then block every election.
		floor.position = maxPosition(floor.position, status.GetApplied())
		if !member.Voter {
			continue
		}
		floor.term = max(floor.term, status.GetTerm())
		floor.position = maxPosition(floor.position, status.GetLast())
		voterCount++
		if isReporting {
			reportingCount++
		}
		if status.GetHasFloor() {
			trustedCount++
		}
		if membership.GetIsConfirmed() && status.GetLoggedMembershipIndex() == membership.GetIndex() && !isBeingDemoted[member.Name] {
			settledCount++
		}
	}
	if voterCount == 0 || (2*trustedCount <= voterCount && 2*settledCount < voterCount && reportingCount < voterCount) {
		return nil
	}
	return &floor
}

// isReachedBy reports whether a member whose log ends at last may become the leader.
func (f *recoveryFloor) isReachedBy(last *pb.RaftPosition) bool {
	return f != nil && last.GetIndex() > 0 && ComparePositions(last, f.position) >= 0
}

// admitsMessage reports whether Raft may see message, whose sender's state is at senderIndex.
func (f *recoveryFloor) admitsMessage(message *raftpb.Message, senderIndex uint64, ownLast *pb.RaftPosition) bool {
	if f == nil {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return message.GetTerm() > f.term && f.isReachedBy(&pb.RaftPosition{Term: message.GetLogTerm(), Index: message.GetIndex()})
	case raftpb.MsgTimeoutNow, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		return f.isReachedBy(ownLast)
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgReadIndexResp:
		return getEpoch(senderIndex) >= getEpoch(f.position.GetIndex())
	default:
		return true
	}
}
