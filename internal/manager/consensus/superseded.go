package consensus

import (
	"slices"

	"github.com/suvela/depotfs/internal/manager/consensus/peerstream"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const maxRemovedNames = 64

func addRemovedName(names []string, name string) []string {
	return slices.Concat(names[max(0, len(names)+1-maxRemovedNames):], []string{name})
}

// isSuperseded reports whether the sender of envelope is no member, and belongs to a group that this one has
// replaced. No member sends to it, so it would otherwise keep serving its own catalog. A rebuilt group
// with several voters also replaces another of its epoch, and any that one of its removed members has started.
func (l *eventLoop) isSuperseded(envelope *pb.RaftEnvelope) bool {
	own, other := l.newestMembership, envelope.GetMembership()
	if l.findPeer(envelope.GetSenderName()) != nil || own.GetGroupId() == other.GetGroupId() {
		return false
	}
	ownEpoch, otherEpoch := getEpoch(own.GetIndex()), getEpoch(other.GetIndex())
	isRival := otherEpoch == ownEpoch || slices.Contains(own.GetRemovedNames(), envelope.GetSenderName())
	return otherEpoch < ownEpoch || isRival && ownEpoch > 0 && len(listVoterSets(own)[0]) > 1
}

// checkSender returns peerstream.ErrExpelled if the sender of envelope must stop.
func (n *Node) checkSender(envelope *pb.RaftEnvelope) error {
	isSuperseded := make(chan bool, 1)
	if err := n.enqueueEvent(n.controlEvents, func(loop *eventLoop) { isSuperseded <- loop.isSuperseded(envelope) }); err != nil {
		return err
	}
	select {
	case <-n.stopped:
		return errStopped
	case result := <-isSuperseded:
		if result {
			return peerstream.ErrExpelled
		}
		return nil
	}
}
