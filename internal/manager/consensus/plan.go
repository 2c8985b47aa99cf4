package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/suvela/depotfs/exnode"
)

// ErrQuorumRequired is returned for a removal after which the live voters would not be a majority, or the voters fewer than k.
var ErrQuorumRequired = errors.New("the member is required for a quorum")

// memberChange adds, replaces or removes one member.
type memberChange struct {
	member Member
	remove bool
}

func (c memberChange) applyTo(members []Member) []Member {
	members = slices.Clone(members)
	switch index := findMember(members, c.member.Name); {
	case index >= 0 && c.remove:
		return slices.Delete(members, index, index+1)
	case index >= 0:
		members[index] = c.member
	case !c.remove:
		return append(members, c.member)
	}
	return members
}

func (c memberChange) encode() *raftpb.ConfChangeSingle {
	kind := raftpb.ConfChangeAddLearnerNode
	if c.remove {
		kind = raftpb.ConfChangeRemoveNode
	} else if c.member.Voter {
		kind = raftpb.ConfChangeAddNode
	}
	return &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(deriveMemberID(c.member.Name))}
}

func (c memberChange) altersVoters(members []Member) bool {
	index := findMember(members, c.member.Name)
	return (index >= 0 && members[index].Voter) != (c.member.Voter && !c.remove)
}

// resolveRequest gives a requested change the member's current role, which only
// the leader decides, and reports whether the change alters members.
func resolveRequest(request memberChange, members []Member) (memberChange, bool) {
	index := findMember(members, request.member.Name)
	request.member.Voter = index >= 0 && members[index].Voter
	return request, !slices.Equal(request.applyTo(members), members)
}

// checkRemoval returns ErrQuorumRequired unless the group stays available without the named member.
func checkRemoval(members []MemberStatus, name string) error {
	var voterCount, liveCount int
	for _, member := range members {
		if member.Voter && member.Name != name {
			voterCount++
			if member.Live {
				liveCount++
			}
		}
	}
	if liveCount <= voterCount/2 {
		return fmt.Errorf("%w: without %q, %d of %d voters are live", ErrQuorumRequired, name, liveCount, voterCount)
	}
	return nil
}

// checkRequestedRemoval is checkRemoval for an operator's request, which must also leave siteCount sites that vote or are ready to.
func checkRequestedRemoval(members []MemberStatus, name string, siteCount int) error {
	isVoter := slices.ContainsFunc(members, func(member MemberStatus) bool { return member.Name == name && member.Voter })
	remainingCount := Status{Members: members}.CountSites(func(other MemberStatus) bool { return other.Name != name && (other.Voter || other.CaughtUp) })
	if isVoter && remainingCount < siteCount {
		return fmt.Errorf("%w: without %q, %d sites would have a voter, and k is %d; first add a manager, and wait until it is ready", ErrQuorumRequired, name, remainingCount, siteCount)
	}
	if index := slices.IndexFunc(members, func(member MemberStatus) bool { return member.Name == name }); isVoter && countVoters(members) <= siteCount {
		if promotion, isPlanned := planReplacement(members, index, siteCount); isPlanned { // the leader makes it first
			members = append(slices.Clone(members), MemberStatus{Member: promotion.member, Live: true})
		}
	}
	return checkRemoval(members, name)
}

// planReplacement returns the promotion of a standby that can replace the voter at index in members.
func planReplacement(members []MemberStatus, index, siteCount int) (memberChange, bool) {
	change, isNeeded := planVoterChange(slices.Delete(slices.Clone(members), index, index+1), siteCount, siteCount)
	return change, isNeeded && change.member.Voter
}

// planVoterChange returns the next step toward voterCount working voters at distinct sites. All promotions
// come first, because a demotion waits for k working voters. A failed or redundant voter then becomes a standby.
//
// A failed voter without a replacement is demoted too, down to minVoterCount. A restarted voter counts
// as failed until it has recovered, so a dead one that kept its vote would turn restarts into an outage.
func planVoterChange(members []MemberStatus, minVoterCount, voterCount int) (memberChange, bool) {
	takenSites := map[exnode.Site]bool{}
	var failedVoters, redundantVoters []Member
	vacancyCount := voterCount
	for _, member := range members {
		switch {
		case !member.Voter:
		case member.hasFailed:
			failedVoters = append(failedVoters, member.Member)
		case takenSites[member.Site] || vacancyCount == 0:
			redundantVoters = append(redundantVoters, member.Member)
		default:
			takenSites[member.Site] = true
			vacancyCount--
		}
	}
	replaceable := slices.Concat(failedVoters, redundantVoters)
	hasSurplus := len(replaceable) > vacancyCount
	for _, member := range members {
		if vacancyCount == 0 || member.Voter || member.hasFailed || takenSites[member.Site] {
			continue
		}
		if member.CaughtUp {
			member.Voter = true
			return memberChange{member: member.Member}, true
		}
		// An earlier standby that is still starting keeps its claim to a vacancy.
		takenSites[member.Site] = true
		vacancyCount--
	}
	if hasSurplus || (len(failedVoters) > 0 && countVoters(members) > minVoterCount) {
		replaceable[0].Voter = false
		return memberChange{member: replaceable[0]}, true
	}
	return memberChange{}, false
}

func countVoters(members []MemberStatus) (count int) {
	for _, member := range members {
		if member.Voter {
			count++
		}
	}
	return count
}
