package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/suvela/depotfs/exnode"
)

// After a majority has restarted, only the voters are asked for their logs. So an acknowledged
// entry must be synced at k voters, and must remain so when the voters change.

// measureDurableIndexes counts, for the first k sites, only the members that vote both before and after any change in progress.
func (l *eventLoop) measureDurableIndexes() []uint64 {
	voterSets := append(listVoterSets(l.newestMembership), listVoterSets(l.leader.lastMembership)...)
	indexes := l.measureSyncedIndexes(func(member Member) bool {
		return !l.leader.requestedChanges[member.Name].remove && !slices.ContainsFunc(voterSets, func(voters voterSet) bool { return !slices.Contains(voters, member.Name) })
	})
	siteCount := l.config.GetPolicy().SiteCount
	if len(indexes) < siteCount {
		return indexes
	}
	indexes, l.leader.acknowledgedIndex = indexes[:siteCount], max(l.leader.acknowledgedIndex, indexes[siteCount-1])
	for _, index := range l.measureSyncedIndexes(func(Member) bool { return true })[siteCount:] {
		indexes = append(indexes, min(index, indexes[siteCount-1]))
	}
	return indexes
}

// isDispensable reports whether siteCount voters other than the named one have synced every entry that may have been acknowledged.
func (l *eventLoop) isDispensable(name string, siteCount int) bool {
	others := l.measureSyncedIndexes(func(member Member) bool { return member.Voter && member.Name != name })
	return siteCount > 0 && len(others) >= siteCount && others[siteCount-1] >= max(l.leader.inheritedIndex, l.leader.acknowledgedIndex)
}

// measureSyncedIndexes applies computeDurableIndexes to the members that satisfy condition.
func (l *eventLoop) measureSyncedIndexes(condition func(Member) bool) []uint64 {
	syncedIndexes := map[exnode.Site]uint64{}
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := l.config.Self
		member.Voter = true
		if peer := l.peers[id]; peer != nil {
			member = peer.member
		} else if id != l.selfID {
			return
		}
		if condition(member) {
			syncedIndexes[member.Site] = max(syncedIndexes[member.Site], progress.Match)
		}
	})
	return computeDurableIndexes(syncedIndexes, l.raft.BasicStatus().GetCommit())
}

// computeDurableIndexes returns a list whose element i is the highest committed
// index that is synced at i + 1 sites.
func computeDurableIndexes(syncedIndexes map[exnode.Site]uint64, commitIndex uint64) []uint64 {
	indexes := slices.SortedFunc(maps.Values(syncedIndexes), func(a, b uint64) int { return cmp.Compare(b, a) })
	for i := range indexes {
		indexes[i] = min(indexes[i], commitIndex)
	}
	return indexes
}
