package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// epochShift splits a log index into an epoch and an offset. Rebuilding a group
// starts the next epoch, so its indexes exceed all those of the group before.
const epochShift = pb.EpochShift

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
	// isReached stays true once this member's log has reached position.
	isReached bool
}

// computeFloor returns the floor implied by statuses, which are keyed by member name, include
// the caller's own, and were all produced after the caller started. It returns nil unless
//
//   - every majority of voters includes one that has recovered. Voters change through a joint
//     membership, so the quorums just before and after this membership include one too; or
//   - every voter has reported. An acknowledged entry is synced at k voters, so one still has it.
func computeFloor(membership *pb.RaftMembership, statuses map[string]*pb.RaftPeerStatus) *recoveryFloor {
	hasWitnesses, hasAllReports := true, true
	for _, voters := range listVoterSets(membership) {
		hasWitnesses = hasWitnesses && !voters.hasMajority(func(name string) bool { return !statuses[name].GetIsRecovered() })
		hasAllReports = hasAllReports && !slices.ContainsFunc(voters, func(name string) bool { return statuses[name] == nil })
	}
	voters := slices.Concat(listVoterSets(membership)...)
	if len(voters) == 0 || (!hasWitnesses && !hasAllReports) {
		return nil
	}
	// No log of an earlier epoch may lead, even if every voter has fallen back to one.
	floor := recoveryFloor{position: &pb.RaftPosition{Index: membership.GetIndex()}}
	for name, status := range statuses {
		// Applied entries are committed, even if every voter has lost them. A standby's
		// other entries may exist on no voter, and would then block every election.
		floor.term, floor.position = max(floor.term, status.GetTerm()), maxPosition(floor.position, status.GetApplied())
		if slices.Contains(voters, name) {
			floor.position = maxPosition(floor.position, status.GetSynced())
		}
	}
	return &floor
}

func (l *eventLoop) isRecovering() bool { return l.floor == nil || !l.floor.isReached }

// updateFloor keeps the lowest position of all the floors since the start. Each is safe,
// but an earlier one may include an uncommitted entry that no log has any more.
func (l *eventLoop) updateFloor() {
	if !l.isRecovering() {
		return
	}
	l.lowerFloor(func(*peer) bool { return true })
	l.lowerFloor(func(peer *peer) bool { return peer.isLive(l.tick) }) // a lost peer's last status never changes
	if l.floor.isReachedBy(l.synced) {
		l.floor.isReached = true
	}
}

// lowerFloor applies the floor, if any, that the statuses of the peers that satisfy condition imply.
func (l *eventLoop) lowerFloor(condition func(*peer) bool) {
	statuses := map[string]*pb.RaftPeerStatus{l.config.Self.Name: l.buildPeerStatus()}
	var applied *pb.RaftPosition
	for _, peer := range l.peers {
		if applied = maxPosition(applied, peer.status.GetApplied()); condition(peer) {
			statuses[peer.member.Name] = peer.status
		}
	}
	floor := computeFloor(l.newestMembership, statuses)
	if floor == nil {
		return
	}
	switch floor.position = maxPosition(floor.position, applied); { // what any peer has applied is committed
	case l.floor == nil:
		l.floor = floor
		l.config.Logger.Info("recovery floor learned", "term", floor.term, "index", floor.position.GetIndex())
		l.advanceTerm(floor.term)
	case ComparePositions(floor.position, l.floor.position) < 0:
		l.floor.position = floor.position
	}
}

// isReachedBy reports whether a member whose log ends at last may become the leader.
func (f *recoveryFloor) isReachedBy(last *pb.RaftPosition) bool {
	return f != nil && last.GetIndex() > 0 && ComparePositions(last, f.position) >= 0
}

// admitsMessage reports whether Raft may see message, whose sender's state is at senderIndex.
func (f *recoveryFloor) admitsMessage(message *raftpb.Message, senderIndex uint64) bool {
	if f == nil {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return message.GetTerm() > f.term && f.isReachedBy(&pb.RaftPosition{Term: message.GetLogTerm(), Index: message.GetIndex()})
	case raftpb.MsgTimeoutNow, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		return f.isReached
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgReadIndexResp:
		return getEpoch(senderIndex) >= getEpoch(f.position.GetIndex())
	default:
		return true
	}
}
