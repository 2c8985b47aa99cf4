package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// placeholderID is the Raft ID of no member. See resetProgress.
const placeholderID = 1

// leaderState is the state of one term of leadership.
type leaderState struct {
	requestedChanges map[string]memberChange // by member name
	// lastMembership is the last one in the log, committed or not.
	lastMembership *pb.RaftMembership
	// changedMembershipIndex is the index of the membership that the last proposed change was based on.
	changedMembershipIndex uint64
	// inheritedIndex is at least that of every entry that an earlier leader has committed.
	inheritedIndex uint64
	// acknowledgedIndex is the highest that has been synced at k voters.
	acknowledgedIndex uint64

	transferExpiryTick int
	deferredEntries    []*raftpb.Entry // proposed during the transfer

	// stalledTickCount counts the ticks for which the applied index has been stalledIndex although there is work.
	stalledTickCount, longestStallTicks int
	stalledIndex                        uint64

	slowLog               slowLogDetector
	hasResignedForSlowLog bool // the transfer may have failed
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
	index, term := l.newestMembership.GetIndex(), l.raft.BasicStatus().GetTerm()
	if !l.isLeader() || l.applied.GetTerm() != term || l.applied.GetIndex() < index || l.leader.changedMembershipIndex == index {
		return
	}
	l.leader.inheritedIndex = cmp.Or(l.leader.inheritedIndex, l.applied.GetIndex())
	// An empty change leaves a joint membership.
	confChange, next := &raftpb.ConfChangeV2{}, &pb.RaftMembership{GroupId: l.newestMembership.GetGroupId(), Members: l.newestMembership.GetMembers()}
	next.RemovedNames = l.newestMembership.GetRemovedNames()
	next.ReplacedGroupIds, next.ReplacedEpoch = l.newestMembership.GetReplacedGroupIds(), l.newestMembership.GetReplacedEpoch()
	if !isJoint(l.newestMembership) {
		members := l.describeMembers()
		change, isNeeded := l.selectChange(members)
		if !isNeeded {
			return
		}
		l.config.Logger.Info("changing membership", "manager", change.member.Name, "voter", change.member.Voter, "remove", change.remove)
		confChange.Changes, next.Members = []*raftpb.ConfChangeSingle{change.encode()}, encodeMembers(change.applyTo(l.node.Members()))
		if change.remove {
			next.RemovedNames = addRemovedName(next.GetRemovedNames(), change.member.Name)
		}
		if change.altersVoters(l.node.Members()) {
			confChange.Transition, next.OutgoingVoters = raftpb.ConfChangeTransitionJointExplicit.Enum(), listVoterSets(l.newestMembership)[0]
		}
	}
	var err error
	if confChange.Context, err = proto.Marshal(next); err == nil && l.raft.ProposeConfChange(confChange) == nil {
		l.leader.changedMembershipIndex, l.leader.lastMembership = index, next
	}
}

// selectChange returns a requested change, a new address, or the next step of the plan, if that is safe now.
func (l *eventLoop) selectChange(members []MemberStatus) (memberChange, bool) {
	siteCount := l.config.GetPolicy().SiteCount
	if change, isRequested := l.findRequestedChange(members); isRequested {
		if !change.remove || !change.member.Voter {
			return change, true
		}
		index := findMember(l.node.Members(), change.member.Name)
		if countVoters(members) <= siteCount {
			return planReplacement(members, index, siteCount)
		}
		// A voter is demoted first. An operator may remove it even if some of the k others have failed.
		demoted := members[index].Member
		demoted.Voter = false
		workingSiteCount := Status{Members: members}.CountSites(func(other MemberStatus) bool { return other.Voter && !other.hasFailed && other.Name != demoted.Name })
		return memberChange{member: demoted}, l.prepareDemotion(demoted.Name, min(siteCount, workingSiteCount))
	}
	if change, isNeeded := l.findAddressChange(); isNeeded {
		return change, true
	}
	change, isNeeded := planVoterChange(members, max(siteCount, 3), cmp.Or(l.config.voterCount, max(siteCount, DefaultVoterCount)))
	if change.member.Voter {
		return change, !l.isAnyPeerJoining()
	}
	return change, isNeeded && checkRemoval(members, change.member.Name) == nil && l.prepareDemotion(change.member.Name, siteCount)
}

// isAnyPeerJoining reports whether a peer's first envelope is expected. That envelope lacks the incarnations
// of the members that the peer has not met, so it causes resetProgress, which costs an election during a promotion.
func (l *eventLoop) isAnyPeerJoining() bool {
	for _, peer := range l.peers {
		if peer.status == nil && !peer.hasFailed(l.tick) {
			return true
		}
	}
	return false
}

// prepareDemotion reports whether this leader can demote the named voter. If that is itself, the next leader must.
func (l *eventLoop) prepareDemotion(name string, siteCount int) bool {
	if name == l.config.Self.Name {
		l.transferLeadership()
		return false
	}
	return l.isDispensable(name, siteCount)
}

// findRequestedChange drops the requests that have taken effect or would end the quorum, and returns the first of the others.
func (l *eventLoop) findRequestedChange(members []MemberStatus) (memberChange, bool) {
	for _, name := range slices.Sorted(maps.Keys(l.leader.requestedChanges)) {
		if change, isNeeded := resolveRequest(l.leader.requestedChanges[name], l.node.Members()); isNeeded && (!change.remove || checkRequestedRemoval(members, name, l.config.GetPolicy().SiteCount) == nil) {
			return change, true
		}
		delete(l.leader.requestedChanges, name)
	}
	return memberChange{}, false
}

// findAddressChange finds a member that has restarted at another address.
func (l *eventLoop) findAddressChange() (memberChange, bool) {
	for _, member := range l.node.Members() {
		address := l.config.Self.Address
		if peer := l.findPeer(member.Name); peer != nil {
			address = peer.address
		}
		if address != member.Address {
			member.Address = address
			return memberChange{member: member}, true
		}
	}
	return memberChange{}, false
}

// resetProgress makes the leader forget which entries a member has acknowledged.
//
// Raft has no call for that, so the member is removed from the local
// configuration and added again. A placeholder voter that has acknowledged
// nothing stands in meanwhile, so no intermediate quorum is easier to reach.
// A joint configuration allows no such change, so the leader then starts a new term.
func (l *eventLoop) resetProgress(memberID uint64) {
	status := l.raft.Status()
	progress := status.Progress[memberID]
	if progress.Match == 0 {
		return
	}
	if len(status.Config.Voters[1]) > 0 {
		l.advanceTerm(status.GetTerm() + 1)
		l.stepMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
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
