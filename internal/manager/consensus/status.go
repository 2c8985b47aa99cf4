package consensus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Status is one node's view of its group, at most a tick old.
type Status struct {
	// Leader is the leader's name, or empty if this node knows of none.
	Leader                          string
	Term, CommitIndex, AppliedIndex uint64
	// AbandonedEpoch is the highest epoch of a rebuilt group that a member has stopped although its own was lower, or zero.
	AbandonedEpoch uint64
	// Recovering is true until the log holds everything that this member may have acknowledged before it started.
	Recovering bool
	// IsCatchingUp means that there is a leader, and that this member's state is far behind another's; see catchup.go.
	IsCatchingUp bool
	// Delay is the recent peak of what load adds to a round trip to the median peer. It is zero on an idle host and link.
	Delay   time.Duration
	Members []MemberStatus

	liveSiteCount   int
	isLeaderBlocked bool // see eventLoop.isLeaderBlocked
}

// MemberStatus is one node's view of a member.
type MemberStatus struct {
	Member
	// Live means that the member was heard from lately: in the last 3 seconds, on an idle network.
	Live bool
	// Connected means that the member is live, and also hears from this node.
	Connected bool
	// CaughtUp means that the member is answering, and its log is not far behind: about 2 seconds, on an idle network.
	CaughtUp bool

	hasFailed bool
	diskState pb.DiskState
}

// CountSites returns the number of sites with a member that satisfies condition.
func (s Status) CountSites(condition func(MemberStatus) bool) int {
	sites := map[exnode.Site]bool{}
	for _, member := range s.Members {
		if condition(member) {
			sites[member.Site] = true
		}
	}
	return len(sites)
}

// Status returns the node's view of its group. The caller must not modify Members.
func (n *Node) Status() Status { return n.status.load() }

// Members returns the newest member list known, in the order of addition. It
// needs no leader. The caller must not modify the list.
func (n *Node) Members() []Member { return n.members.load() }

// IsLeader reports whether this node believes that it leads. Two nodes can
// believe so at once, so safety must not depend on the answer.
func (n *Node) IsLeader() bool { return n.Status().Leader == n.config.Self.Name }

// LiveSites returns the number of sites with a live manager that has not failed, as seen by this
// node or by the leader, whichever sees more.
func (n *Node) LiveSites() int { return n.Status().liveSiteCount }

// EncodeStatus returns the node's view of its group as a message.
func (n *Node) EncodeStatus() *pb.GetGroupStatusResponse {
	status := n.Status()
	return &pb.GetGroupStatusResponse{
		Name:         n.config.Self.Name,
		Leader:       status.Leader,
		Recovering:   status.Recovering,
		Last:         n.log.LastPosition(),
		AppliedIndex: status.AppliedIndex,
		Members:      encodeMembers(n.Members()),
	}
}

func (s Status) listVoters() (live, silent []string) {
	for _, member := range s.Members {
		if member.Voter && member.Live {
			live = append(live, member.Name)
		} else if member.Voter {
			silent = append(silent, member.Name)
		}
	}
	return live, silent
}

func (n *Node) describeOutage() string {
	if reason := n.config.describeInactivity(); reason != "" {
		return fmt.Sprintf("manager %s only renews leases, because %s", n.config.Self.Name, reason)
	}
	status, state := n.Status(), "has no leader"
	if status.Recovering {
		state = "is recovering after a start"
	} else if status.isLeaderBlocked {
		state = "cannot send changes to its leader, perhaps because the path drops large packets"
	}
	live, silent := status.listVoters()
	return fmt.Sprintf("manager %s %s (live voters %v, unreachable voters %v)", n.config.Self.Name, state, live, silent)
}

func (l *eventLoop) describeMembers() []MemberStatus {
	members := l.node.Members()
	statuses := make([]MemberStatus, len(members))
	for i, member := range members {
		statuses[i].Member = member
		if member.Name == l.config.Self.Name {
			statuses[i] = MemberStatus{
				Member: member, Live: true, Connected: true, CaughtUp: !l.isRecovering(), diskState: l.config.GetDiskState(),
			}
		} else if peer := l.findPeer(member.Name); peer != nil {
			statuses[i] = MemberStatus{
				Member:    member,
				Live:      peer.isLive(l.tick),
				Connected: peer.isLive(l.tick) && peer.detector.hasRecentEcho(l.tick),
				CaughtUp:  peer.isCaughtUp(l.tick),
				hasFailed: peer.hasFailed(l.tick),
				diskState: peer.status.GetDiskState(),
			}
		}
	}
	return statuses
}

func (l *eventLoop) publishStatus() {
	basic := l.raft.BasicStatus()
	status := Status{
		Term:         basic.GetTerm(),
		CommitIndex:  basic.GetCommit(),
		AppliedIndex: l.applied.GetIndex(),
		Recovering:   l.isRecovering(),
		Delay:        l.measureDelay(),
		Members:      l.describeMembers(),

		AbandonedEpoch:  l.abandonedEpoch,
		isLeaderBlocked: l.isLeaderBlocked(),
	}
	status.liveSiteCount = status.CountSites(func(member MemberStatus) bool { return member.Live && !member.hasFailed })
	if leader := l.peers[basic.Lead]; leader != nil {
		status.Leader = leader.member.Name
		status.liveSiteCount = max(status.liveSiteCount, int(leader.status.GetLiveSiteCount()))
	} else if basic.Lead == l.selfID {
		status.Leader = l.config.Self.Name
	}
	status.IsCatchingUp = status.Leader != "" && !l.hasCaughtUp
	l.node.status.store(status)
}

// isElectionOverdue reports whether requests should fail instead of waiting for a leader.
func (l *eventLoop) isElectionOverdue() bool {
	timeoutTicks := electionTicks
	for _, peer := range l.peers {
		if peer.isLive(l.tick) {
			timeoutTicks = max(timeoutTicks, peer.detector.getTimeoutTicks())
		}
	}
	return l.tick-l.lastLeaderTick > 3*timeoutTicks
}

// isLeaderBlocked reports whether this node cannot forward proposals, so that its clients must use another.
func (l *eventLoop) isLeaderBlocked() bool {
	leader := l.peers[l.raft.BasicStatus().Lead]
	return leader != nil && leader.isBlocked()
}

func (l *eventLoop) publishLeadership() {
	basic := l.raft.BasicStatus()
	if basic.Lead != raft.None {
		l.lastLeaderTick = l.tick
	}
	current := leadership{leaderID: basic.Lead, term: basic.GetTerm(), isUnavailable: basic.Lead == raft.None && l.isElectionOverdue() || l.isLeaderBlocked()}
	if current == l.leadership {
		return
	}
	l.publishStatus()
	if current.leaderID != l.leadership.leaderID {
		l.config.Logger.Info("leader changed", "leader", l.node.Status().Leader, "term", current.term)
	}
	l.leadership, l.leader = current, leaderState{lastMembership: l.node.log.GetLastMembership()}
	for _, peer := range l.peers {
		peer.control.isDue = true
		peer.cancelSnapshotTransfer()
	}
	l.node.leadership.store(current)
}

func (l *eventLoop) publishDurableIndexes(indexes []uint64) {
	if slices.Equal(indexes, l.node.durableIndexes.load()) {
		return
	}
	l.node.durableIndexes.store(indexes)
	if l.isLeader() && l.node.hasSmallQuorum() { // every proposal waits for these indexes
		for _, peer := range l.peers {
			peer.control.isDue = true
		}
	}
}

func (l *eventLoop) buildPeerStatus() *pb.RaftPeerStatus {
	status := &pb.RaftPeerStatus{
		Term:            l.raft.BasicStatus().GetTerm(),
		Synced:          l.synced,
		Applied:         l.applied,
		IsRecovered:     !l.isRecovering(),
		MissedTickCount: uint32(l.missedTickCount),
		IsLeader:        l.isLeader(),
		IsReadyToVote:   l.isReadyToVote(),
		IsImpaired:      l.isImpaired,
		AbandonedEpoch:  l.abandonedEpoch,
		DiskState:       l.config.GetDiskState(),
	}
	if status.GetIsLeader() {
		status.DurableIndexes = l.node.durableIndexes.load()
		status.LiveSiteCount, status.ClockNanos = uint32(l.node.LiveSites()), int64(l.node.readClock())
	}
	return status
}

// CheckDiskSpace returns an error if the state machine should not grow.
func (n *Node) CheckDiskSpace() error {
	return checkDiskSpace(n.Status().Members, n.config.GetPolicy().SiteCount)
}

// checkDiskSpace refuses growth that would fill any member's disk. A disk that another
// program has filled is a failure of its site, and matters only if the group needs that member.
func checkDiskSpace(members []MemberStatus, siteCount int) error {
	var lowNames []string
	var sufficientCount int
	var isCatalogTooLarge bool
	for _, member := range members {
		switch {
		case !member.Live:
		case member.diskState == pb.DiskState_DISK_STATE_UNSPECIFIED:
			sufficientCount++
		default:
			lowNames = append(lowNames, member.Name)
			isCatalogTooLarge = isCatalogTooLarge || member.diskState == pb.DiskState_DISK_STATE_FILLED_BY_CATALOG
		}
	}
	if len(lowNames) > 0 && (isCatalogTooLarge || sufficientCount < max(countVoters(members)/2+1, siteCount)) {
		return fmt.Errorf("too little disk space is left at %s", strings.Join(lowNames, ", "))
	}
	return nil
}
