package consensus

// A member that is catching up takes part in Raft, but a request to it would wait for its whole backlog. The lag is measured
// against the most advanced peer, so load that slows every member leaves none of them catching up.
const (
	// A member is catching up from its start, and from a lag of maxApplyLagTicks, until its lag is below caughtUpLagTicks.
	caughtUpLagTicks = 10
	maxApplyLagTicks = 200
	// maxLeaderApplyLagTicks is higher, because a transfer of leadership adds load. The lag is sampled once for each target that
	// is reached, so its measure rises to twice the real lag, which uneven load alone can take past maxApplyLagTicks.
	maxLeaderApplyLagTicks = 2 * maxApplyLagTicks
)

// resetApplyLag makes the lag caughtUpLagTicks, until this member has applied what a peer has.
func (l *eventLoop) resetApplyLag() {
	l.applyLag = replicationLag{reachedTick: l.tick - caughtUpLagTicks, targetTick: l.tick - caughtUpLagTicks}
}

// updateCatchUp must be called once for each tick.
func (l *eventLoop) updateCatchUp() {
	isLoading := l.config.IsLoading != nil && l.config.IsLoading()
	if leader := l.peers[l.leadership.leaderID]; isLoading || !l.isLeader() && (leader == nil || leader.isSilent(l.tick)) {
		l.hasCaughtUp = l.hasCaughtUp && !isLoading
		l.resetApplyLag()
		return
	}
	var targetIndex uint64
	for _, peer := range l.peers {
		index := peer.status.GetApplied().GetIndex()
		if !peer.isSilent(l.tick) && getEpoch(index) <= getEpoch(l.newestMembership.GetIndex()) {
			targetIndex = max(targetIndex, index)
		}
	}
	l.applyLag.recordSyncedIndex(l.tick, l.applied.GetIndex(), targetIndex)
	switch lagTicks := l.tick - l.applyLag.reachedTick; {
	case lagTicks >= maxLeaderApplyLagTicks, lagTicks >= maxApplyLagTicks && !l.isLeader():
		l.hasCaughtUp = false
	case lagTicks < caughtUpLagTicks && !l.hasCaughtUp:
		l.hasCaughtUp = true
		l.removeAbandonedParts()
	}
}
