package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemberWithAStalledDiskIsNoLiveSite(t *testing.T) {
	newStoppedGroup(t, 3).runScenario(func(s *simulation) {
		leader, follower := s.nodes[0], s.nodes[1]
		for index, node := range s.nodes {
			if node.process.IsLeader() {
				leader, follower = node, s.nodes[(index+1)%len(s.nodes)]
			}
		}
		follower.syncTicks = int(time.Hour / tickInterval)
		s.runTicks(maxStallTicks / 2)
		require.Equal(t, 3, leader.process.LiveSites())
		s.runTicks(maxStallTicks)
		require.Equal(t, 2, leader.process.LiveSites())
		follower.syncTicks = 0
		s.runUntil("the member counts again", func() bool { return leader.process.LiveSites() == 3 })
	})
}
