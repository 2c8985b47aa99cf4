package consensus

import (
	"go.etcd.io/raft/v3"
)

// tickLeader sends heartbeats, and ends a leadership that does not serve the group.
func (l *eventLoop) tickLeader() {
	l.raft.Tick()
	status := l.raft.BasicStatus()
	l.election = electionTimer{term: status.GetTerm(), leaderTerm: status.GetTerm()}
	// The heartbeats of a leader that can only send would prevent an election.
	if !l.formsQuorum(func(peer *peer) bool {
		return l.tick-peer.detector.heardTick < 2*peer.detector.getTimeoutTicks() && !peer.isBlocked()
	}) {
		l.config.Logger.Warn("giving up leadership because no quorum answers and receives entries")
		l.advanceTerm(status.GetTerm() + 1)
		return
	}
	if l.tick >= l.leader.transferExpiryTick {
		l.raft.TransferLeader(l.selfID) // abandons any transfer
		for _, entry := range l.leader.deferredEntries {
			l.proposeEntry(entry)
		}
		l.leader.deferredEntries = nil
	}
	l.resignIfStalled()
	l.resignIfLogIsSlow()
	l.resignIfImpaired()
}

// TransferLeadership asks a voter to take over. It has no effect unless this node leads and the voter is caught up and not impaired.
func (n *Node) TransferLeadership(name string) {
	_ = n.postEvent(func(l *eventLoop) { // a stopped node does not lead
		if peer := l.findPeer(name); l.isLeader() && peer != nil && peer.isCaughtUp(l.tick) && !peer.status.GetIsImpaired() {
			l.startTransfer(peer)
		}
	})
}

func (l *eventLoop) startTransfer(successor *peer) {
	if l.raft.BasicStatus().LeadTransferee == raft.None {
		l.leader.transferExpiryTick = l.tick + successor.detector.getTimeoutTicks()
		l.raft.TransferLeader(deriveMemberID(successor.member.Name))
	}
}

// chooseSuccessor returns the best caught-up voter, or nil.
func (l *eventLoop) chooseSuccessor() (best *peer) {
	for _, member := range l.describeMembers() {
		peer := l.findPeer(member.Name)
		if peer != nil && member.Voter && member.CaughtUp && (best == nil || peer.isBetterSuccessor(best)) {
			best = peer
		}
	}
	return best
}

// transferLeadership starts a transfer to the best caught-up voter, and reports whether there is one.
func (l *eventLoop) transferLeadership() bool {
	best := l.chooseSuccessor()
	if best != nil {
		l.startTransfer(best)
	}
	return best != nil
}

// resignIfStalled gives up leadership if the local disk has stopped while others work. Heartbeats need no
// disk, so no election would end this state. A disk that has been slow before is given more time.
func (l *eventLoop) resignIfStalled() {
	state, isBehind := &l.leader, false
	for _, peer := range l.peers {
		isBehind = isBehind || (peer.member.Voter && peer.status.GetApplied().GetIndex() > l.applied.GetIndex())
	}
	hasWork := isBehind || l.pendingWriteCount > 0
	if !hasWork || state.stalledIndex != l.applied.GetIndex() {
		state.longestStallTicks = max(state.longestStallTicks, state.stalledTickCount)
		state.stalledIndex, state.stalledTickCount = l.applied.GetIndex(), 0
		return
	}
	state.stalledTickCount++
	isStalled := state.stalledTickCount >= min(minStallTicks+4*state.longestStallTicks, maxStallTicks)
	if isStalled && isBehind && state.stalledTickCount%(2*electionTicks) == 0 && l.transferLeadership() {
		l.config.Logger.Warn("transferring leadership because local storage is stalled", "applied_index", l.applied.GetIndex())
	}
}

// An impaired member still votes and replicates, but cannot do all of a leader's work. It transfers leadership
// instead of ending it, because an impaired leader is better than none if no other member can take over.

// updateImpairment must be called once for each tick.
func (l *eventLoop) updateImpairment() {
	hasStalledRead := l.config.HasStalledRead != nil && l.config.HasStalledRead()
	l.isImpaired = hasStalledRead || !l.hasCaughtUp || !l.formsQuorum(func(peer *peer) bool {
		return peer.isLive(l.tick) && !peer.isBlocked() && !peer.isInboundBlocked
	})
}

func (l *eventLoop) resignIfImpaired() {
	if l.isImpaired && l.tick%(2*electionTicks) == 0 {
		l.transferToUnimpaired("a local read is stalled, the catalog is behind, or no quorum can forward proposals")
	}
}

// transferToUnimpaired reports whether it has found a successor that is not impaired.
func (l *eventLoop) transferToUnimpaired(reason string) bool {
	successor := l.chooseSuccessor()
	if successor == nil || successor.status.GetIsImpaired() {
		return false
	}
	l.config.Logger.Warn("transferring leadership because "+reason, "successor", successor.member.Name)
	l.startTransfer(successor)
	return true
}

// isBetterSuccessor prefers a peer that is not impaired, and then the one that has applied more.
func (p *peer) isBetterSuccessor(other *peer) bool {
	if p.status.GetIsImpaired() != other.status.GetIsImpaired() {
		return other.status.GetIsImpaired()
	}
	return ComparePositions(p.status.GetApplied(), other.status.GetApplied()) > 0
}
