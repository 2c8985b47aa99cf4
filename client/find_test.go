package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestFindYieldsOutermostEntriesWhoseWholeTreesMatch(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	newEntry := func(sortKey string, size int64, ageDays, unreadDays time.Duration) (entry Entry) {
		entry.Path, entry.Type, entry.Size = strings.TrimSuffix(sortKey, "/"), exnode.TypeFile, size
		entry.ModTime, entry.LastReadDay = now.Add(-ageDays*day), exnode.GetDay(now.Add(-unreadDays*day).UnixNano())
		if entry.Path != sortKey {
			entry.Type, entry.Size, entry.Tree.Bytes = exnode.TypeDirectory, 0, size
			entry.Tree.HasUncountedEntries = entry.Path == "/private"
		}
		return entry
	}
	entries := []Entry{
		newEntry("/mixed/", 30, 9, 1), newEntry("/mixed/chk/", 20, 9, 5), newEntry("/mixed/chk/chk1", 20, 9, 5),
		newEntry("/mixed/new", 10, 1, 1), newEntry("/mixed/old", 0, 9, 2),
		newEntry("/old/", 5, 9, 9), newEntry("/old/chk2", 5, 9, 9), newEntry("/private/", 0, 9, 9),
	}
	findPaths := func(options FindOptions, entryCount int, finalErr error) (paths []string) {
		search, err := newTreeSearch(options, now)
		require.NoError(t, err)
		search.run(func(yield func(Entry, error) bool) {
			for _, entry := range entries[:entryCount] {
				yield(entry, nil)
			}
			if finalErr != nil {
				yield(Entry{}, finalErr)
			}
		}, func(entry Entry, err error) bool {
			paths = append(paths, entry.Path)
			require.Equal(t, entry.Path == "", err != nil)
			return true
		})
		return paths
	}
	for expected, options := range map[string]FindOptions{
		"/mixed /old":                {},
		"/mixed/chk /old/chk2":       {Names: []string{"chk*"}},
		"/mixed/chk /mixed/old /old": {OlderThan: 5 * day},
		"/mixed/new":                 {NewerThan: 5 * day},
		"/mixed/chk /old":            {UnreadFor: 2 * day},
		"/mixed/chk/chk1":            {Type: exnode.TypeFile, LargerThan: new(int64(10))},
		"/mixed/old":                 {SmallerThan: new(int64(5))},
	} {
		require.Equal(t, strings.Fields(expected), findPaths(options, len(entries), nil))
	}
	require.Equal(t, []string{""}, findPaths(FindOptions{OlderThan: 5 * day}, 3, errors.New("cut off")), "a part of a tree proves nothing")

	for _, options := range []FindOptions{{Type: "pipe"}, {Names: []string{"a/b"}}, {Names: []string{"["}}, {UnreadFor: -day}} {
		_, err := newTreeSearch(options, now)
		require.ErrorIs(t, err, ErrInvalid)
	}
}
