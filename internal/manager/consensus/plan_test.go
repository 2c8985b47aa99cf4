package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestVoterPlanConvergesToDistinctWorkingSites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	members := make([]MemberStatus, 9)
	for i := range members {
		members[i].Member = Member{Name: fmt.Sprint(i), Site: exnode.Site(fmt.Sprint(i % 7))}
	}
	for range 1000 {
		workingSites := map[exnode.Site]bool{}
		for i := range members {
			members[i].hasFailed = random.IntN(3) == 2
			if members[i].CaughtUp = !members[i].hasFailed; members[i].CaughtUp {
				workingSites[members[i].Site] = true
			}
		}
		for stepCount := 0; ; stepCount++ {
			change, isNeeded := planVoterChange(members, 3, DefaultVoterCount)
			if !isNeeded {
				break
			}
			require.Less(t, stepCount, 2*DefaultVoterCount)
			index := slices.IndexFunc(members, func(member MemberStatus) bool { return member.Name == change.member.Name })
			require.False(t, members[index].hasFailed && change.member.Voter, "a failed member was promoted")
			members[index].Member = change.member
		}
		voterSites := map[exnode.Site]bool{}
		voters := slices.DeleteFunc(slices.Clone(members), func(member MemberStatus) bool { return !member.Voter })
		for _, voter := range voters {
			if !voter.hasFailed {
				voterSites[voter.Site] = true
			}
		}
		require.LessOrEqual(t, len(voters), DefaultVoterCount)
		require.Len(t, voterSites, min(len(workingSites), DefaultVoterCount))
	}
}

func TestVoterPlanPrefersEarlierStandby(t *testing.T) {
	members := []MemberStatus{
		{Member: Member{Name: "voter", Site: "a", Voter: true}},
		{Member: Member{Name: "starting", Site: "b"}},
		{Member: Member{Name: "later", Site: "c"}, CaughtUp: true},
	}
	_, isNeeded := planVoterChange(members, 2, 2)
	require.False(t, isNeeded)
	members[1].hasFailed = true
	change, _ := planVoterChange(members, 2, 2)
	require.Equal(t, "later", change.member.Name)
}

func TestGroupNeverShrinksBelowKVoters(t *testing.T) {
	for minVoterCount := 3; minVoterCount <= 7; minVoterCount++ {
		members := make([]MemberStatus, max(minVoterCount, DefaultVoterCount))
		for i := range members {
			members[i] = MemberStatus{Member: Member{Name: fmt.Sprint(i), Voter: true}, hasFailed: true}
		}
		for change, isNeeded := planVoterChange(members, minVoterCount, len(members)); isNeeded; change, isNeeded = planVoterChange(members, minVoterCount, len(members)) {
			members[slices.IndexFunc(members, func(member MemberStatus) bool { return member.Name == change.member.Name })].Member = change.member
		}
		require.Equal(t, minVoterCount, countVoters(members))
	}
}

func TestComputeDurableIndexes(t *testing.T) {
	require.Equal(t, []uint64{8, 7, 3}, computeDurableIndexes(map[exnode.Site]uint64{"a": 3, "b": 9, "c": 7}, 8))
}
