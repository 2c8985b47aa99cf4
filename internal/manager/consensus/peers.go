package consensus

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/consensus/peerstream"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/validity"
)

// peer is the event loop's record of another member.
type peer struct {
	member Member
	// address is where the peer last said that it listens, or else member.Address.
	address string
	// Entries have a connection of their own, so that heartbeats and votes never queue behind them.
	control, bulk outbox

	// status is from the newest current envelope; nil if there was none.
	status          *pb.RaftPeerStatus
	membershipIndex uint64
	detector        failureDetector
	lag             replicationLag
	clock           validity.RemoteClock // with the term in which the peer leads as its ID
	// failedTickCount is the time for which the peer has been disconnected, or behind without progress.
	failedTickCount int
	// stallTickCount is the time for which the peer has been heard while a stream to it was stalled.
	stallTickCount int
	// isInboundBlocked is the peer's isBlocked for this node, from the same envelope as status.
	isInboundBlocked bool
	// nextProbeTick is when this node, as the leader, may repeat its search for the end of the peer's log.
	nextProbeTick int

	// hasRestarted lasts for the iteration of the event loop that detects the restart.
	hasRestarted      bool
	hasLoggedConflict bool
	transfer          *snapshotTransfer // nil unless the peer is receiving a snapshot from this node
	// failedTransferCount is the number of consecutive snapshot transfers that have failed.
	failedTransferCount int
}

// outbox collects the output for one connection during an iteration of the event loop.
type outbox struct {
	sender         *peerstream.Sender
	stopSender     context.CancelFunc
	messages       []*raftpb.Message
	memberRequests []*pb.RaftMemberRequest
	// isDue requests an envelope even if there is no message.
	isDue bool
}

func (l *eventLoop) findPeer(name string) *peer {
	for _, peer := range l.peers {
		if peer.member.Name == name {
			return peer
		}
	}
	return nil
}

// adoptMembership makes a committed membership the newest one, unless a newer one is known.
func (l *eventLoop) adoptMembership(membership *pb.RaftMembership) {
	previousIndex := l.newestMembership.GetIndex()
	if membership.GetIndex() <= previousIndex || len(membership.GetMembers()) == 0 {
		return
	}
	if epoch := getEpoch(membership.GetIndex()); epoch > getEpoch(previousIndex) {
		l.config.Logger.Warn("joining a rebuilt group, whose catalog replaces the local one", "epoch", epoch)
		l.advanceTerm(l.raft.BasicStatus().GetTerm() + 1)
		l.floor = nil
		for _, peer := range l.peers {
			peer.status = nil
		}
	}
	l.newestMembership = membership
	l.queueMembershipWrite()
	l.node.members.store(decodeMembers(membership))
	l.updatePeers()
	l.publishStatus()
}

func (l *eventLoop) queueMembershipWrite() {
	membership, abandonedEpoch := l.newestMembership, l.abandonedEpoch
	l.node.logTasks.push(logTask{write: func(context.Context) error {
		return saveMembership(l.config.MembershipPath, membership, abandonedEpoch)
	}})
}

// updatePeers connects to the newest membership's members and disconnects from all others.
func (l *eventLoop) updatePeers() {
	members := l.node.Members()
	for id, peer := range l.peers {
		if findMember(members, peer.member.Name) < 0 {
			peer.control.stopSender()
			peer.bulk.stopSender()
			peer.cancelSnapshotTransfer()
			delete(l.peers, id)
		}
	}
	for _, member := range members {
		id := deriveMemberID(member.Name)
		if id == l.selfID {
			continue
		}
		if l.peers[id] == nil {
			l.peers[id] = &peer{}
		}
		peer := l.peers[id]
		if member.Address != peer.member.Address {
			l.connectPeer(peer, member.Address)
		}
		peer.member = member
	}
}

func (l *eventLoop) connectPeer(peer *peer, address string) {
	if address == peer.address {
		return
	}
	peer.address = address
	peer.control.isDue = true
	peer.cancelSnapshotTransfer()
	for _, outbox := range []*outbox{&peer.control, &peer.bulk} {
		if outbox.sender != nil {
			outbox.stopSender()
		}
		sender := peerstream.NewSender(l.config.Client, "https://"+address+l.config.getPathPrefix()+envelopesPath)
		outbox.sender = sender
		outbox.stopSender = l.startTask(func(ctx context.Context) error {
			return sender.Run(ctx, l.config.Logger)
		})
	}
}

func isBulkMessage(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgProp
}

func (l *eventLoop) sendMessage(message *raftpb.Message) {
	peer := l.peers[message.GetTo()]
	// A heartbeat from before a restart would commit entries that the peer may no longer have.
	if peer == nil || (peer.hasRestarted && message.GetType() == raftpb.MsgHeartbeat) {
		return
	}
	switch {
	case message.GetType() == raftpb.MsgSnap:
		l.startSnapshotTransfer(peer)
	case isBulkMessage(message):
		peer.bulk.messages = append(peer.bulk.messages, message)
	default:
		peer.control.messages = append(peer.control.messages, message)
	}
}

func (l *eventLoop) flushPeers() error {
	for id, peer := range l.peers {
		peer.hasRestarted = false
		for _, outbox := range []*outbox{&peer.control, &peer.bulk} {
			for outbox.isDue || len(outbox.messages) > 0 {
				if err := outbox.sendEnvelope(l.buildEnvelope(id, peer)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// sendEnvelope moves about maxMessageBytes of pending output into envelope and queues it.
func (o *outbox) sendEnvelope(envelope *pb.RaftEnvelope) error {
	for byteCount := 0; len(o.messages) > 0 && byteCount < maxMessageBytes; {
		data, err := proto.Marshal(o.messages[0])
		if err != nil {
			return err
		}
		envelope.Messages = append(envelope.Messages, data)
		byteCount += len(data)
		o.messages[0], o.messages = nil, o.messages[1:]
	}
	envelope.MemberRequests, o.memberRequests, o.isDue = o.memberRequests, nil, false
	o.sender.Enqueue(envelope)
	return nil
}

func (l *eventLoop) buildEnvelope(peerID uint64, peer *peer) *pb.RaftEnvelope {
	membership := l.newestMembership
	if peer.membershipIndex >= membership.GetIndex() && !peer.isSilent(l.tick) {
		// A silent peer gets the full list, because it may have restarted without one.
		membership = &pb.RaftMembership{GroupId: membership.GetGroupId(), Index: membership.GetIndex()}
	}
	return &pb.RaftEnvelope{
		SenderName:    l.config.Self.Name,
		SenderAddress: l.config.Self.Address,
		ReceiverName:  peer.member.Name,
		Session:       l.sessions.buildHeader(peerID),
		Status:        l.buildPeerStatus(),
		Membership:    membership,
		Tick:          int64(l.tick),
		EchoedTick:    int64(peer.detector.peerTick),
		IsBulkBlocked: peer.isBlocked(),
	}
}
