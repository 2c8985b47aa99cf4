package consensus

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
	if !l.isImpaired || l.tick%(2*electionTicks) != 0 {
		return
	}
	if successor := l.chooseSuccessor(); successor != nil && !successor.status.GetIsImpaired() {
		l.config.Logger.Warn("transferring leadership because a local read is stalled, the catalog is behind, or no quorum can forward proposals",
			"successor", successor.member.Name)
		l.startTransfer(successor)
	}
}

// isBetterSuccessor prefers a peer that is not impaired, and then the one that has applied more.
func (p *peer) isBetterSuccessor(other *peer) bool {
	if p.status.GetIsImpaired() != other.status.GetIsImpaired() {
		return other.status.GetIsImpaired()
	}
	return ComparePositions(p.status.GetApplied(), other.status.GetApplied()) > 0
}
