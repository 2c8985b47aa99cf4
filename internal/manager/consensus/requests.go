package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/consensus/peerstream"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// MaxCommandBytes is the largest command that Propose accepts.
	MaxCommandBytes = peerstream.MaxEnvelopeBytes / 2

	minResendDelay = 500 * time.Millisecond
	maxResendDelay = 8 * time.Second
)

// Result is the outcome of an applied command.
type Result struct {
	Index uint64
	// Value is what StateMachine.Apply returned for the command on this node.
	Value any
}

// requestID matches an entry or a read index to the call that waits for it.
type requestID [16]byte

func (n *Node) newRequestID() (id requestID) {
	binary.BigEndian.PutUint64(id[:8], n.incarnation)
	binary.BigEndian.PutUint64(id[8:], n.lastSequence.Add(1))
	return id
}

// decodeEntry splits the data of a proposed entry. Raft's own entries have no command.
func decodeEntry(logEntry *raftpb.Entry) (id requestID, entry Entry) {
	entry.Index = logEntry.GetIndex()
	if logEntry.GetType() == raftpb.EntryNormal {
		entry.Command = logEntry.GetData()[copy(id[:], logEntry.GetData()):]
	}
	return id, entry
}

// Propose replicates command and returns once this node has applied it, and
// k sites have synced it, or as many as have a working voter.
//
// The command is proposed again after a leader change, so it can be applied
// more than once, even after later commands. The state machine must recognize
// duplicates. After an error the command may still take effect, but it enters the log
// only within the [validity.Window] of ctx.
func (n *Node) Propose(ctx context.Context, command []byte) (Result, error) {
	if len(command) > MaxCommandBytes {
		return Result{}, fmt.Errorf("command has %d bytes, the maximum is %d", len(command), MaxCommandBytes)
	}
	for limit := n.newProposalLimit(ctx); ; {
		if err := limit.checkStatus(n.Status(), n.config.Self.Name); err != nil {
			return Result{}, err
		}
		if result, err := n.proposeOnce(ctx, limit, command); err != nil {
			return result, err
		} else if result.Index > 0 {
			return result, n.waitForWorkingSites(ctx, result.Index)
		}
	}
}

// hasSmallQuorum reports whether an entry can be committed at fewer than k sites.
func (n *Node) hasSmallQuorum() bool {
	return countVoters(n.Status().Members)/2+1 < n.config.GetPolicy().SiteCount
}

// waitForWorkingSites keeps a group that has shrunk from acknowledging an entry
// that the loss of fewer than k disks would erase, while more disks are available.
func (n *Node) waitForWorkingSites(ctx context.Context, index uint64) error {
	for n.hasSmallQuorum() {
		workingSiteCount := n.Status().CountSites(func(member MemberStatus) bool { return member.Voter && member.CaughtUp })
		attemptCtx, cancel := context.WithTimeout(ctx, heartbeatTicks*tickInterval)
		err := n.WaitDurable(attemptCtx, index, min(workingSiteCount, n.config.GetPolicy().SiteCount))
		cancel()
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return nil
}

// proposeOnce returns the zero Result if abandonProposals or limit ends the wait.
func (n *Node) proposeOnce(ctx context.Context, limit proposalLimit, command []byte) (Result, error) {
	id, result := n.newRequestID(), make(chan Result, 1)
	n.proposals.Store(id, result)
	defer n.proposals.Delete(id)
	data := slices.Concat(id[:], command)
	return sendToLeader(ctx, n, result, func(loop *eventLoop) { loop.proposeWithin(limit, data) })
}

func (n *Node) completeProposal(id requestID, result Result) {
	if waiter, isAwaited := n.proposals.LoadAndDelete(id); isAwaited {
		waiter.(chan Result) <- result
	}
}

// abandonProposals makes every waiting Propose start over. A snapshot may
// include their entries, in which case this node never computes their results.
func (n *Node) abandonProposals() {
	for id := range n.proposals.Range {
		n.completeProposal(id.(requestID), Result{})
	}
}

// ReadBarrier returns once the local state machine reflects every command that
// was committed before the call. Concurrent calls share a round of heartbeats.
func (n *Node) ReadBarrier(ctx context.Context) error {
	result := make(chan *pb.RaftPosition, 1)
	target, err := sendToLeader(ctx, n, result, func(loop *eventLoop) { loop.reads.addWaiter(result) })
	if err != nil {
		return err
	}
	// A sole voter answers before it has committed an entry of its own term,
	// when its commit index can be stale. Waiting for that term covers the case.
	return waitUntil(ctx, n, &n.applied, nil, func(applied *pb.RaftPosition) bool {
		return applied.GetIndex() >= target.GetIndex() && applied.GetTerm() >= target.GetTerm()
	})
}

// WaitDurable returns once the committed entry at index is synced on managers
// at siteCount distinct sites. Standbys count only beyond the first k.
func (n *Node) WaitDurable(ctx context.Context, index uint64, siteCount int) error {
	return waitUntil(ctx, n, &n.durableIndexes, nil, func(indexes []uint64) bool {
		return siteCount <= 0 || (siteCount <= len(indexes) && indexes[siteCount-1] >= index)
	})
}

// AddMember adds member as a standby, or updates the site and address of the
// member with its name. The leader promotes standbys as it needs them.
func (n *Node) AddMember(ctx context.Context, member Member) error {
	if member.Name == "" || member.Site == "" || member.Address == "" {
		return fmt.Errorf("a member needs a name, a site and an address; got %q, %q and %q", member.Name, member.Site, member.Address)
	}
	if err := n.ReadBarrier(ctx); err != nil {
		return err
	}
	return n.changeMember(ctx, memberChange{member: member})
}

// RemoveMember removes the named member, if present. It returns
// ErrQuorumRequired if the group would be unavailable afterwards, or have fewer than k voters.
func (n *Node) RemoveMember(ctx context.Context, name string) error {
	if name == n.config.Self.Name {
		// A removed member receives no more entries, so it could not observe the outcome.
		if err := n.waitUntilRemovable(ctx, name); err != nil {
			return err
		}
		return fmt.Errorf("%w: manager %q must be removed through another manager", ErrUnavailable, name)
	}
	if err := n.ReadBarrier(ctx); err != nil {
		return err
	}
	if err := n.waitUntilRemovable(ctx, name); err != nil {
		return err
	}
	return n.changeMember(ctx, memberChange{member: Member{Name: name}, remove: true})
}

// waitUntilRemovable refuses only after a few heartbeats, because this member may not have heard yet that a replacement is ready.
func (n *Node) waitUntilRemovable(ctx context.Context, name string) error {
	const pollInterval, pollCount = 100 * time.Millisecond, 30
	for index := 0; ; index++ {
		err := checkRequestedRemoval(n.Status().Members, name, n.config.GetPolicy().SiteCount)
		if err == nil || index == pollCount || wait.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

func (n *Node) changeMember(ctx context.Context, change memberChange) error {
	send := func(loop *eventLoop) { loop.requestMemberChange(change) }
	return waitUntil(ctx, n, &n.members, send, func(members []Member) bool {
		_, isPending := resolveRequest(change, members)
		return !isPending
	})
}

// waitUntil returns once value satisfies condition. Meanwhile it behaves like sendToLeader.
func waitUntil[T any](ctx context.Context, n *Node, value *observable[T], send func(*eventLoop), condition func(T) bool) error {
	if condition(value.load()) {
		return nil
	}
	satisfied, stop := value.watchCondition(condition)
	defer stop()
	_, err := sendToLeader(ctx, n, satisfied, send)
	return err
}

// sendToLeader waits for result. It runs send, unless that is nil, on the event
// loop for each new leader, and again with backoff, because messages can be lost.
func sendToLeader[T any](ctx context.Context, n *Node, result <-chan T, send func(*eventLoop)) (value T, err error) {
	for delay := minResendDelay; ctx.Err() == nil; {
		current, changed := n.leadership.watch()
		if current.isUnavailable {
			delay = tickInterval // paces callers that retry at once
		} else if current.leaderID != raft.None && send != nil {
			if err := n.postEvent(send); err != nil {
				return value, err
			}
		}
		select {
		case value = <-result:
			return value, nil
		case <-changed:
			delay = minResendDelay
		case <-time.After(delay):
			if current.isUnavailable {
				return value, fmt.Errorf("%w: %s", ErrUnavailable, n.describeOutage())
			}
			delay = min(2*delay, maxResendDelay)
		case <-n.stopped:
			return value, errStopped
		case <-ctx.Done():
		}
	}
	return value, ctx.Err()
}
