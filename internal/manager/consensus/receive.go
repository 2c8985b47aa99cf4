package consensus

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// decodeMessages parses the Raft messages in envelope, and refuses any that a peer never sends in one.
func decodeMessages(envelope *pb.RaftEnvelope) ([]*raftpb.Message, error) {
	messages := make([]*raftpb.Message, len(envelope.GetMessages()))
	for i, data := range envelope.GetMessages() {
		messages[i] = &raftpb.Message{}
		if err := proto.Unmarshal(data, messages[i]); err != nil {
			return nil, fmt.Errorf("decode Raft message from %q: %w", envelope.GetSenderName(), err)
		}
		if kind := messages[i].GetType(); kind < 0 || kind == raftpb.MsgSnap || raft.IsLocalMsg(kind) {
			return nil, fmt.Errorf("unexpected Raft message type %v from %q", kind, envelope.GetSenderName())
		}
	}
	return messages, nil
}

func (l *eventLoop) handleEnvelope(envelope *pb.RaftEnvelope, messages []*raftpb.Message) {
	if envelope.GetReceiverName() != l.config.Self.Name {
		return
	}
	peerID := deriveMemberID(envelope.GetSenderName())
	peer := l.admitSender(peerID, envelope.GetMembership())
	if peer == nil {
		return
	}
	peer.membershipIndex = envelope.GetMembership().GetIndex()
	l.connectPeer(peer, envelope.GetSenderAddress())

	verdict := l.sessions.checkHeader(peerID, envelope.GetSession())
	peer.control.isDue = peer.control.isDue || verdict.needsReply
	for _, id := range verdict.restartedIDs {
		l.discardPromises(id)
	}
	if verdict.isCurrent {
		if status := envelope.GetStatus(); status.GetIsLeader() {
			peer.clock.RecordReading(status.GetTerm(), time.Duration(status.GetClockNanos()))
		}
		l.recordPeerStatus(peerID, peer, envelope)
	}
	for _, message := range messages {
		if verdict.isCurrent || isClientMessage(message) {
			l.handleMessage(message, envelope.GetStatus().GetApplied().GetIndex())
		}
	}
	for _, request := range envelope.GetMemberRequests() {
		if l.isLeader() {
			l.requestMemberChange(memberChange{member: decodeMember(request.GetMember()), remove: request.GetRemove()})
		}
	}
}

// isClientMessage reports whether message relays a client's request. It makes
// no promise about the sender's disk, so it is valid in any session.
func isClientMessage(message *raftpb.Message) bool {
	kind := message.GetType()
	return kind == raftpb.MsgProp || kind == raftpb.MsgReadIndex || kind == raftpb.MsgReadIndexResp
}

// admitSender learns from the sender's membership, and returns nil unless the sender is a member of this group.
func (l *eventLoop) admitSender(peerID uint64, membership *pb.RaftMembership) *peer {
	own := l.newestMembership
	isRival := own != nil && getEpoch(own.GetIndex()) == getEpoch(membership.GetIndex()) && own.GetGroupId() != membership.GetGroupId()
	if isRival || l.isAbandonedRebuild(membership) {
		if peer := l.peers[peerID]; peer != nil && !peer.hasLoggedConflict {
			peer.hasLoggedConflict = true
			l.config.Logger.Error("ignoring a manager whose group was created or rebuilt separately", "manager", peer.member.Name)
		}
		return nil
	}
	l.adoptMembership(membership)
	return l.peers[peerID]
}

func (l *eventLoop) recordPeerStatus(peerID uint64, peer *peer, envelope *pb.RaftEnvelope) {
	wasLive, status := peer.isLive(l.tick), envelope.GetStatus()
	if !peer.detector.recordEnvelope(l.tick, int(envelope.GetTick()), int(envelope.GetEchoedTick())) {
		return
	}
	isSiteCountStale := peer.hasFailed(l.tick) || status.GetLiveSiteCount() != peer.status.GetLiveSiteCount()
	if status.GetSynced().GetIndex() > peer.status.GetSynced().GetIndex() {
		peer.failedTickCount = 0
	}
	peer.status, peer.isInboundBlocked = status, envelope.GetIsBulkBlocked()
	l.recordAbandonedEpoch(status.GetAbandonedEpoch())
	peer.detector.recordMissedTicks(int(status.GetMissedTickCount()))
	peer.lag.recordSyncedIndex(l.tick, status.GetSynced().GetIndex(), l.applied.GetIndex())
	if isSiteCountStale {
		l.publishStatus() // before the durable indexes, which may count the same sites
	}
	if peerID == l.leadership.leaderID && len(status.GetDurableIndexes()) > 0 {
		l.publishDurableIndexes(status.GetDurableIndexes())
	}
	l.updateFloor()
	if !wasLive {
		l.publishStatus()
	}
}

func (l *eventLoop) handleMessage(message *raftpb.Message, senderIndex uint64) {
	if message.GetTo() != l.selfID || !l.floor.admitsMessage(message, senderIndex) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgProp:
		for _, entry := range message.GetEntries() {
			l.proposeEntry(&raftpb.Entry{Term: entry.Term, Index: entry.Index, Data: entry.GetData()})
		}
		return
	case raftpb.MsgApp:
		// A start takes the entry at the applied index for committed, so Raft never replaces it. In an older copy of the log, it may not be.
		if message.GetIndex() == l.applied.GetIndex() && message.GetLogTerm() != l.applied.GetTerm() && message.GetTerm() >= l.raft.BasicStatus().GetTerm() {
			l.startTask(func(context.Context) error { return ErrLogDiscarded })
		}
	case raftpb.MsgHeartbeatResp:
		if !l.admitHeartbeatResponse(message.GetFrom()) {
			return
		}
	case raftpb.MsgPreVote:
		// A quorum has lost the leader, so this node need not wait for its own timeout.
		if leader := l.peers[l.raft.BasicStatus().Lead]; leader != nil && l.tick-leader.detector.heardTick >= minSilenceTicks {
			l.forgetLeader()
			l.waitForCampaign()
		}
	}
	l.stepMessage(message)
}

// admitHeartbeatResponse drops most responses from a peer whose log position is still
// being probed. Raft answers each with a full message of entries, so a peer behind
// a slow link or disk would be sent the same entries until they filled the link.
func (l *eventLoop) admitHeartbeatResponse(peerID uint64) bool {
	peer, isProbed := l.peers[peerID], false
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbed = isProbed || id == peerID && progress.State == tracker.StateProbe
	})
	if peer == nil || !isProbed || l.tick < peer.nextProbeTick {
		return !isProbed
	}
	peer.nextProbeTick = l.tick + peer.detector.roundTripTicks + peer.detector.getTimeoutTicks()/4
	return true
}

// discardPromises stops counting the votes and acknowledgements received from a
// member that may have restarted, because it may have lost them with its disk.
func (l *eventLoop) discardPromises(peerID uint64) {
	if peer := l.peers[peerID]; peer != nil {
		peer.hasRestarted, peer.control.isDue = true, true
		peer.detector.peerTick, peer.nextProbeTick = 0, 0
	}
	switch status := l.raft.BasicStatus(); status.RaftState {
	case raft.StateCandidate:
		l.advanceTerm(status.GetTerm() + 1) // abandons the election
	case raft.StateLeader:
		l.resetProgress(peerID)
		l.sessions.rotateToken(peerID)
	}
}
