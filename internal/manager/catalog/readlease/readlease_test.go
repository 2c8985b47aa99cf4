package readlease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var testCache = Cache{User: "mira", ID: "mount"}

func measureWait(t *testing.T, table *Table, revision uint64) time.Duration {
	startedAt := time.Now()
	require.NoError(t, table.WaitForCaches(t.Context(), revision, ""))
	return time.Since(startedAt)
}

func TestOnlyChangesThatALeaseCoversAreRecalled(t *testing.T) {
	for _, test := range []struct {
		change                        Change
		affectsDirectory, affectsTree bool
	}{
		{Change{Path: "/a/b"}, true, true},
		{Change{Path: "/a/b/file"}, true, true},
		{Change{Path: "/a/b/c/file"}, false, true},
		{Change{Path: "/a/bc"}, false, false},
		{Change{Path: "/a"}, false, false},
		{Change{Path: "/a", IsTree: true}, true, true},
		{Change{Path: "/", IsTree: true}, true, true},
		{Change{Path: "/a/c", IsTree: true}, false, false},
	} {
		for isTree, expected := range map[bool]bool{false: test.affectsDirectory, true: test.affectsTree} {
			var table Table
			table.Grant(testCache, []Scope{{"/a/b", isTree}})
			table.Recall(7, []Change{test.change})
			require.Equal(t, expected, table.GetOldestRecall(testCache) == 7, "%+v, lease on a tree: %v", test.change, isTree)
		}
	}
}

func TestChangeWaitsForAnAcknowledgementOrTheEndOfTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		scopes, changes := []Scope{{Path: "/"}}, []Change{{Path: "/file"}}
		table.Grant(testCache, scopes)
		table.Recall(1, changes)
		table.Recall(2, changes)
		time.AfterFunc(time.Second, func() {
			table.Acknowledge(testCache, 1)
			table.Grant(testCache, scopes) // its response tells the cache of revision 2
		})
		require.Equal(t, time.Second, measureWait(t, &table, 1))
		require.Equal(t, Duration-time.Second, measureWait(t, &table, 2))

		table.Recall(3, changes)
		table.Release(testCache)
		table.Recall(4, changes)
		require.Zero(t, measureWait(t, &table, 3)+measureWait(t, &table, 4))

		table.AssumeUnknownLeases()
		require.Equal(t, Duration, measureWait(t, &table, 5))
	})
}

func TestUnacknowledgedChangeDelaysOnlyTheCommandsBelowIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.Grant(testCache, []Scope{{Path: "/"}})
		table.Recall(1, []Change{{Path: "/new"}})
		table.Recall(2, []Change{{Path: "/other/file"}})
		table.Recall(3, []Change{{Path: "/new/file"}})
		require.Zero(t, measureWait(t, &table, 2))
		require.Equal(t, Duration, measureWait(t, &table, 3))
	})
}
