package consensus

import (
	"cmp"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// minStaggerTicks lets one candidate's vote requests arrive before the next candidate starts.
	minStaggerTicks    = 6
	maxElectionBackoff = 8
)

// electionTimer replaces Raft's randomized election timer, which often splits
// the vote when a round trip is a tenth of the timeout. See journal/elections.md.
type electionTimer struct {
	// term is the term at the last tick, and leaderTerm the last one that had a leader.
	term, leaderTerm uint64
	// retryTick is when the last campaign of any member counts as failed.
	retryTick int
	// readyTickCount is the time for which this node could have campaigned.
	readyTickCount int
}

// isReadyToVote is false during a sync, so a slow disk prolongs an election instead of starting another one.
func (l *eventLoop) isReadyToVote() bool {
	return l.floor != nil && l.raft.BasicStatus().Lead == raft.None && l.pendingWriteCount == 0
}

func (p *peer) isReadyToVote(tick int) bool { return p.status.GetIsReadyToVote() && !p.isSilent(tick) }

// tickElection runs on every node but the leader. A node campaigns only once a quorum has told it that it has no leader either.
func (l *eventLoop) tickElection() {
	status := l.raft.BasicStatus()
	if leader := l.peers[status.Lead]; leader != nil && leader.status.GetIsLeader() && !leader.isSilent(l.tick) {
		l.election = electionTimer{term: status.GetTerm(), leaderTerm: status.GetTerm()}
		return
	}
	l.forgetLeader()
	if status.GetTerm() != l.election.term {
		l.waitForCampaign()
	}
	l.election.readyTickCount++
	if l.tick < l.election.retryTick || !l.isReadyToVote() || !l.formsQuorum(func(peer *peer) bool { return peer.isReadyToVote(l.tick) && !peer.isBlocked() }) {
		l.election.readyTickCount = 0
	} else if !l.isRecovering() && l.election.readyTickCount > l.computeStaggerTicks() {
		l.startCampaign()
	}
}

func (l *eventLoop) startCampaign() {
	for _, peer := range l.peers {
		l.advanceTerm(peer.status.GetTerm()) // a restarted peer ignores a campaign up to its floor's term
	}
	l.waitForCampaign()
	if _, isVoter := l.raft.Status().Config.Voters.IDs()[l.selfID]; isVoter {
		_ = l.raft.Campaign() // the timer repeats a campaign that fails
	}
}

func (l *eventLoop) forgetLeader() {
	l.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

// waitForCampaign gives the campaign that has just begun the time to succeed. The backoff grows with each term without a leader.
func (l *eventLoop) waitForCampaign() {
	var roundTripTicks int
	for _, peer := range l.peers {
		if peer.member.Voter && !peer.isSilent(l.tick) {
			roundTripTicks = max(roundTripTicks, peer.detector.roundTripTicks)
		}
	}
	l.election.term = l.raft.BasicStatus().GetTerm()
	maxBackoffTicks := electionTicks / 2 * int(min(l.election.term-l.election.leaderTerm, maxElectionBackoff))
	l.election.retryTick = l.tick + electionTicks/2 + 2*roundTripTicks + rand.New(rand.NewPCG(l.selfID, uint64(l.tick))).IntN(1+maxBackoffTicks)
}

// computeStaggerTicks gives each ready voter with a more up-to-date log the time to campaign first. Member IDs break ties.
func (l *eventLoop) computeStaggerTicks() (ticks int) {
	for id, peer := range l.peers {
		isBetter := cmp.Or(ComparePositions(peer.status.GetSynced(), l.synced), cmp.Compare(id, l.selfID)) > 0
		if isBetter && peer.member.Voter && peer.isReadyToVote(l.tick) {
			ticks += max(minStaggerTicks, 2*peer.detector.roundTripTicks)
		}
	}
	return ticks
}
