package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// placeholderID is the Raft ID of no member. See resetProgress.
const placeholderID = 1

// leaderState is the state of one term of leadership.
type leaderState struct {
	requestedChanges map[string]memberChange // by member name
	// changedMembershipIndex is the index of the membership that the last proposed change was based on.
	changedMembershipIndex uint64
	// stalledTickCount counts the ticks for which the applied index has been stalledIndex and behind a voter's.
	stalledTickCount int
	stalledIndex     uint64
}

// requestMemberChange queues change on the leader, or forwards it there.
func (l *eventLoop) requestMemberChange(change memberChange) {
	if l.isLeader() {
		if l.leader.requestedChanges == nil {
			l.leader.requestedChanges = map[string]memberChange{}
		}
		l.leader.requestedChanges[change.member.Name] = change
		l.maintainMembership()
	} else if leader := l.peers[l.leadership.leaderID]; leader != nil {
		request := &pb.RaftMemberRequest{Member: encodeMember(change.member), Remove: change.remove}
		leader.control.memberRequests = append(leader.control.memberRequests, request)
		leader.control.isDue = true
	}
}

// maintainMembership proposes the next membership change once all earlier ones are applied.
func (l *eventLoop) maintainMembership() {
	index := l.newestMembership.GetIndex()
	isSettled := l.applied.GetTerm() == l.raft.BasicStatus().GetTerm() && l.applied.GetIndex() >= index && l.leader.changedMembershipIndex != index
	if !l.isLeader() || !isSettled {
		return
	}
	members := l.describeMembers()
	change, isNeeded := l.takeRequestedChange()
	if !isNeeded {
		change, isNeeded = l.findAddressChange()
	}
	if !isNeeded {
		change, isNeeded = planVoterChange(members, l.config.voterCount)
	}
	if !isNeeded {
		change, isNeeded = planShrink(members, l.config.GetPolicy())
	}
	if !isNeeded {
		change, isNeeded = l.planConfirmation(members)
	}
	if !isNeeded {
		return
	}
	if change.remove || !change.member.Voter {
		if checkRemoval(members, change.member.Name) != nil {
			return
		}
		if change.member.Name == l.config.Self.Name {
			l.transferLeadership() // the next leader makes the change
			return
		}
	}
	if err := l.proposeMemberChange(change); err != nil {
		l.config.Logger.Debug("membership change not proposed", "error", err)
		return
	}
	l.leader.changedMembershipIndex = index
	l.config.Logger.Info("changing membership", "manager", change.member.Name, "voter", change.member.Voter, "remove", change.remove)
}

// planConfirmation repeats a new membership that has an even number of voters,
// so that half of them can give a restarted member its floor. See computeFloor.
func (l *eventLoop) planConfirmation(members []MemberStatus) (memberChange, bool) {
	self := l.config.Self
	self.Voter = true
	return memberChange{member: self}, !l.newestMembership.GetIsConfirmed() && countVoters(members)%2 == 0
}

// takeRequestedChange dequeues requests until one alters the membership. A requester repeats its request until it takes effect.
func (l *eventLoop) takeRequestedChange() (memberChange, bool) {
	for _, name := range slices.Sorted(maps.Keys(l.leader.requestedChanges)) {
		change, isNeeded := resolveRequest(l.leader.requestedChanges[name], l.node.Members())
		delete(l.leader.requestedChanges, name)
		if isNeeded {
			return change, true
		}
	}
	return memberChange{}, false
}

// findAddressChange finds a member that has restarted at another address.
func (l *eventLoop) findAddressChange() (memberChange, bool) {
	for _, member := range l.node.Members() {
		address := l.config.Self.Address
		if peer := l.peers[deriveMemberID(member.Name)]; peer != nil {
			address = peer.address
		}
		if address != member.Address {
			member.Address = address
			return memberChange{member: member}, true
		}
	}
	return memberChange{}, false
}

func (l *eventLoop) proposeMemberChange(change memberChange) error {
	members := l.node.Members()
	encoded, err := proto.Marshal(&pb.RaftMembership{
		GroupId: l.newestMembership.GetGroupId(), Members: encodeMembers(change.applyTo(members)), IsConfirmed: !change.altersVoters(members),
	})
	if err != nil {
		return err
	}
	kind := raftpb.ConfChangeAddLearnerNode
	if change.remove {
		kind = raftpb.ConfChangeRemoveNode
	} else if change.member.Voter {
		kind = raftpb.ConfChangeAddNode
	}
	return l.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: new(deriveMemberID(change.member.Name)), Context: encoded})
}

// resetProgress makes the leader forget which entries a member has acknowledged.
//
// Raft has no call for that, so the member is removed from the local
// configuration and added again. A placeholder voter that has acknowledged
// nothing stands in meanwhile, so no intermediate quorum is easier to reach.
func (l *eventLoop) resetProgress(memberID uint64) {
	progress := l.raft.Status().Progress[memberID]
	if progress.Match == 0 {
		return
	}
	addition := raftpb.ConfChangeAddNode
	if progress.IsLearner {
		addition = raftpb.ConfChangeAddLearnerNode
	}
	applyChange := func(kind raftpb.ConfChangeType, id uint64) {
		l.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	applyChange(raftpb.ConfChangeAddNode, placeholderID)
	applyChange(raftpb.ConfChangeRemoveNode, memberID)
	applyChange(addition, memberID)
	applyChange(raftpb.ConfChangeRemoveNode, placeholderID)
}

// TransferLeadership asks a voter to take over. It has no effect unless this
// node leads and the voter is caught up, and Raft abandons it after electionTicks.
func (n *Node) TransferLeadership(name string) {
	_ = n.postEvent(func(l *eventLoop) { // a stopped node does not lead
		id := deriveMemberID(name)
		if peer := l.peers[id]; l.isLeader() && peer != nil && l.isCaughtUp(peer) {
			l.raft.TransferLeader(id)
		}
	})
}

// transferLeadership starts a transfer to the caught-up voter with the longest log, and reports whether there is one.
func (l *eventLoop) transferLeadership() bool {
	var bestID, bestMatch uint64
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peer := l.peers[id]; peer != nil && !progress.IsLearner && l.isCaughtUp(peer) && progress.Match > bestMatch {
			bestID, bestMatch = id, progress.Match
		}
	})
	if bestID != raft.None {
		l.raft.TransferLeader(bestID)
	}
	return bestID != raft.None
}

// resignIfStalled gives up leadership if the local disk has stopped while
// others work. Heartbeats need no disk, so no election would end this state.
func (l *eventLoop) resignIfStalled() {
	isBehind := false
	for _, peer := range l.peers {
		isBehind = isBehind || (peer.member.Voter && peer.status.GetApplied().GetIndex() > l.applied.GetIndex())
	}
	if !isBehind || l.leader.stalledIndex != l.applied.GetIndex() {
		l.leader.stalledIndex, l.leader.stalledTickCount = l.applied.GetIndex(), 0
		return
	}
	l.leader.stalledTickCount++
	if l.leader.stalledTickCount%stallTicks == 0 && l.transferLeadership() {
		l.config.Logger.Warn("transferring leadership because local storage is stalled", "applied_index", l.applied.GetIndex())
	}
}

func (l *eventLoop) measureDurableIndexes() []uint64 {
	syncedIndexes := map[exnode.Site]uint64{}
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		site := l.config.Self.Site
		if peer := l.peers[id]; peer != nil {
			site = peer.member.Site
		} else if id != l.selfID {
			return
		}
		syncedIndexes[site] = max(syncedIndexes[site], progress.Match)
	})
	return computeDurableIndexes(syncedIndexes, l.raft.BasicStatus().GetCommit())
}
