package consensus

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func (g *testGroup) listFollowers() []*testMember {
	return slices.DeleteFunc(g.listRunning(), func(member *testMember) bool { return member.getNode().IsLeader() })
}

func TestRestartedVoterDoesNotWaitForAnEntryThatOnlyTheLostLeaderHad(t *testing.T) {
	newStoppedGroup(t, 4).runScenario(func(s *simulation) {
		s.requireReads()
		leader := slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.process.IsLeader() })
		restarted := (leader + 1) % len(s.nodes)
		s.stopProcess(s.nodes[restarted])
		s.setIsolated(leader, true)
		s.setIsolated(restarted, true)
		s.nodes[leader].links[restarted].isBlocked, s.nodes[restarted].links[leader].isBlocked = false, false
		s.startRequests(s.nodes[leader])
		s.runUntil("the leader has resigned", func() bool { return !s.nodes[leader].process.IsLeader() })
		s.startProcess(s.nodes[restarted])
		s.runTicks(electionTicks)
		s.stopProcess(s.nodes[leader])
		s.runTicks(2 * streamExpiryTicks)
		s.reconnectAll()
		s.requireWrites()
	})
}

func TestReplacementJoinsAtTheAddressOfALostMember(t *testing.T) {
	for range 8 { // session tokens are random
		runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
			lost, founder := group.members[2], group.members[0]
			lost.cutPower()
			replacement := group.addMember(3, lost.config.retainedLogBytes)
			replacement.config.Self.Address = lost.config.Self.Address
			require.NoError(t, founder.getNode().AddMember(t.Context(), replacement.config.Self))
			replacement.startProcess()
			group.waitUntil("the lost member is removed", func(ctx context.Context) bool {
				return founder.getNode().RemoveMember(ctx, lost.config.Self.Name) == nil
			})
			group.waitForVoters(founder, group.members[1], replacement)
		})
	}
}
