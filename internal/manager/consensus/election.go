package consensus

import (
	"cmp"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// staggerTicks lets one candidate's vote requests arrive before the next candidate starts.
	staggerTicks = 6
	// leaderExpiryTicks of silence free a follower to vote, just before the first candidate asks.
	leaderExpiryTicks  = electionTicks - 2*heartbeatTicks
	maxElectionBackoff = 8
)

// electionTimer replaces Raft's randomized election timer, which often splits
// the vote when a round trip is a tenth of the timeout. See journal/elections.md.
type electionTimer struct {
	startTick int
	// term is the term at startTick, and leaderTerm the last one that had a leader.
	term, leaderTerm uint64
	// backoffTicks is zero for the first campaign after a leader has failed.
	backoffTicks int
}

func (t *electionTimer) recordLeader(tick int, term uint64) {
	*t = electionTimer{startTick: tick, term: term, leaderTerm: term}
}

// recordCampaign restarts the timer. The backoff grows with each term without a
// leader, so that elections succeed even if syncing a vote outlasts electionTicks.
func (t *electionTimer) recordCampaign(tick int, term uint64) {
	t.startTick, t.term = tick, term
	t.backoffTicks = rand.IntN(1 + electionTicks*int(min(term-t.leaderTerm, maxElectionBackoff)))
}

// tickElection runs on every node but the leader.
func (l *eventLoop) tickElection() {
	term := l.raft.BasicStatus().GetTerm()
	if term != l.election.term {
		l.election.recordCampaign(l.tick, term)
	}
	elapsedTicks := l.tick - l.election.startTick
	if elapsedTicks < leaderExpiryTicks {
		return
	}
	l.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	if elapsedTicks >= electionTicks+l.election.backoffTicks+staggerTicks*l.countBetterCandidates() {
		l.startCampaign()
	}
}

// countBetterCandidates counts the working voters with a more up-to-date log. Member IDs break ties.
func (l *eventLoop) countBetterCandidates() (count int) {
	last := l.node.log.LastPosition()
	for id, peer := range l.peers {
		if peer.member.Voter && l.isCaughtUp(peer) && cmp.Or(ComparePositions(peer.status.GetLast(), last), cmp.Compare(id, l.selfID)) > 0 {
			count++
		}
	}
	return count
}

func (l *eventLoop) startCampaign() {
	if l.isRecovering() {
		return
	}
	l.election.recordCampaign(l.tick, l.raft.BasicStatus().GetTerm())
	if _, isVoter := l.raft.Status().Config.Voters.IDs()[l.selfID]; isVoter {
		_ = l.raft.Campaign() // the timer repeats a campaign that fails
	}
}
