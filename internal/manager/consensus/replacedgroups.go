package consensus

import (
	"slices"

	"github.com/suvela/depotfs/internal/manager/consensus/peerstream"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const maxRemovedNames, maxReplacedGroups = 64, 16

func addRemovedName(names []string, name string) []string {
	return slices.Concat(names[max(0, len(names)+1-maxRemovedNames):], []string{name})
}

func listReplacedGroupIDs(previous *pb.RaftMembership) []uint64 {
	ids := previous.GetReplacedGroupIds()
	return slices.Concat(ids[max(0, len(ids)+1-maxReplacedGroups):], []uint64{previous.GetGroupId()})
}

// isUnconfirmedRebuild reports whether membership is of a rebuilt group that still has only one voter.
func isUnconfirmedRebuild(membership *pb.RaftMembership) bool {
	return getEpoch(membership.GetIndex()) > 0 && len(listVoterSets(membership)[0]) == 1
}

// isAbandonedRebuild reports whether other is a restore or recovery that was given up for the one that started this group:
// it was made without knowledge of this group, and has gained no voter, while this one has. Its epoch may still be higher.
func (l *eventLoop) isAbandonedRebuild(other *pb.RaftMembership) bool {
	own := l.newestMembership
	ownEpoch, otherEpoch, replacedIDs := getEpoch(own.GetIndex()), getEpoch(other.GetIndex()), other.GetReplacedGroupIds()
	if !isUnconfirmedRebuild(other) || own.GetGroupId() == other.GetGroupId() {
		return false
	}
	isWorking := ownEpoch > 0 && len(listVoterSets(own)[0]) > 1 && getEpoch(l.applied.GetIndex()) == ownEpoch
	isInformed := len(replacedIDs) == 0 || slices.Contains(replacedIDs, own.GetGroupId()) || other.GetReplacedEpoch() >= ownEpoch
	return isWorking && (otherEpoch == ownEpoch || otherEpoch > ownEpoch && !isInformed)
}

// isOfReplacedGroup reports whether the sender of envelope is no member, and belongs to a group that this one has
// replaced. No member sends to it, so it would otherwise keep serving its own catalog. A rebuilt group
// with several voters also replaces another of its epoch, and any that one of its removed members has started.
func (l *eventLoop) isOfReplacedGroup(envelope *pb.RaftEnvelope) bool {
	own, other := l.newestMembership, envelope.GetMembership()
	if l.findPeer(envelope.GetSenderName()) != nil || own.GetGroupId() == other.GetGroupId() {
		return false
	}
	ownEpoch, otherEpoch := getEpoch(own.GetIndex()), getEpoch(other.GetIndex())
	isRival := otherEpoch == ownEpoch || slices.Contains(own.GetRemovedNames(), envelope.GetSenderName())
	return otherEpoch < ownEpoch || isRival && ownEpoch > 0 && len(listVoterSets(own)[0]) > 1
}

// recordAbandonedEpoch takes the epoch of a group that a member has stopped. Depots that have heard
// of it refuse the frees of every lower epoch, so this group uses that number toward them.
func (l *eventLoop) recordAbandonedEpoch(epoch uint64) {
	if epoch > max(l.abandonedEpoch, getEpoch(l.newestMembership.GetIndex())) {
		l.abandonedEpoch = epoch
		l.queueMembershipWrite()
		l.publishStatus()
	}
}

// checkSender returns peerstream.ErrExpelled if the sender of envelope must stop.
func (n *Node) checkSender(envelope *pb.RaftEnvelope) error {
	results := make(chan bool, 1)
	if err := n.enqueueEvent(n.controlEvents, func(loop *eventLoop) {
		mustStop := loop.isOfReplacedGroup(envelope) || loop.isAbandonedRebuild(envelope.GetMembership())
		if mustStop {
			loop.recordAbandonedEpoch(getEpoch(envelope.GetMembership().GetIndex()))
		}
		results <- mustStop
	}); err != nil {
		return err
	}
	select {
	case <-n.stopped:
		return errStopped
	case result := <-results:
		if result {
			return peerstream.ErrExpelled
		}
		return nil
	}
}
