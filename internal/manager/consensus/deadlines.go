package consensus

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/suvela/depotfs/internal/rpc/validity"
)

// A proposal can wait in a queue or a socket for any time. So it names the only term in which it may be appended, and a deadline on
// the clock of that term's leader. They travel in the entry's Term and Index, which Raft overwrites when it appends the entry.

// ErrExpired means that the [validity.Window] of a proposal ended while it waited. An earlier attempt may still be in the log.
var ErrExpired = errors.New("the request's validity period has ended")

var errNotLeader = fmt.Errorf("%w: this manager has lost its leadership", ErrUnavailable)

type leaderOnlyKey struct{}

// WithoutForwarding returns a context whose proposals are appended by this node in its current term, or not at all.
func WithoutForwarding(ctx context.Context) context.Context {
	return context.WithValue(ctx, leaderOnlyKey{}, true)
}

// proposalLimit says when a command may be appended.
type proposalLimit struct {
	getDeadline func() time.Time
	leaderTerm  uint64 // zero if the command may be forwarded
}

func (n *Node) newProposalLimit(ctx context.Context) proposalLimit {
	limit := proposalLimit{getDeadline: func() time.Time { return validity.GetDeadline(ctx) }}
	if ctx.Value(leaderOnlyKey{}) != nil {
		limit.leaderTerm = n.Status().Term
	}
	return limit
}

func (p proposalLimit) checkStatus(status Status, selfName string) error {
	switch {
	case p.leaderTerm != 0 && (status.Term != p.leaderTerm || status.Leader != selfName):
		return errNotLeader
	case validity.HasPassed(p.getDeadline()):
		return ErrExpired
	default:
		return nil
	}
}

func (n *Node) readClock() time.Duration { return time.Since(n.startedAt) }

// proposeWithin is proposeEntry for a local proposal. If limit forbids it, Propose starts over, and so returns the reason.
func (l *eventLoop) proposeWithin(limit proposalLimit, data []byte) {
	status, entry, deadline := l.raft.BasicStatus(), &raftpb.Entry{Data: data}, limit.getDeadline()
	id, _ := decodeEntry(entry)
	if last, isKnown := l.recentProposals.Peek(id); isKnown && last.term == status.GetTerm() && l.isLeader() {
		return // it is in the log
	}
	if limit.checkStatus(l.node.Status(), l.config.Self.Name) != nil {
		l.node.completeProposal(id, Result{})
		return
	}
	term, reading := status.GetTerm(), deadline.Sub(l.node.startedAt)
	switch leader := l.peers[status.Lead]; {
	case limit.leaderTerm != 0:
		term, reading = limit.leaderTerm, math.MaxInt64
	case deadline.IsZero():
		term, reading = 0, 0
	case leader != nil:
		if term, reading = leader.clock.ConvertTime(deadline); term != status.GetTerm() {
			return // sendToLeader repeats it
		}
	case !l.isLeader():
		return
	}
	entry.Term, entry.Index = &term, new(uint64(max(0, reading)))
	l.proposeEntry(entry)
}

// isExpired reports whether the proposal that was sent as entry can no longer be appended by the leader, which may be this node.
func (l *eventLoop) isExpired(entry *raftpb.Entry) bool {
	status := l.raft.BasicStatus()
	term, reading := status.GetTerm(), l.node.readClock()
	if leader := l.peers[status.Lead]; leader != nil {
		term, reading = leader.clock.ConvertTime(time.Now())
	}
	return entry.GetTerm() != 0 && (entry.GetTerm() != term || uint64(reading) >= entry.GetIndex())
}
