package mount

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// recordDirectories gives each entry sentAt as its modification time.
func recordDirectories(cache *directoryCache, sentAt time.Time, paths ...string) {
	entries := make([]client.Entry, len(paths))
	for index, path := range paths {
		entries[index].Path, entries[index].Type, entries[index].ModTime = path, exnode.TypeDirectory, sentAt
	}
	cache.recordEntries(entries, sentAt)
}

func TestConfirmedEntryIsNeverOlderThanTheLastAssumption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, random := &directoryCache{}, rand.New(rand.NewPCG(1, 0))
		assumedAt, confirmedCount := time.Time{}, 0
		for range 2000 {
			time.Sleep(time.Duration(random.IntN(2)) * time.Millisecond)
			switch choice := random.IntN(10); {
			case choice == 0:
				cache.clearRecords()
			case choice < 6:
				recordDirectories(cache, time.Now().Add(-time.Duration(random.IntN(5))*time.Millisecond), "/a")
			default:
				if _, ok := cache.assumeDirectory("/a"); ok {
					assumedAt = time.Now()
				}
			}
			if entry, ok := cache.getConfirmedEntry("/a"); ok {
				require.True(t, entry.ModTime.After(assumedAt))
				confirmedCount++
			}
		}
		require.NotZero(t, assumedAt)
		require.NotZero(t, confirmedCount)
	})
}

func TestExpiredDirectoryIsNotAssumedButKeepsItsLastUsedDescendant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &directoryCache{}
		recordDirectories(cache, time.Now().Add(-2*maxAssumptionAge), "/a", "/a/b", "/a/b/c")
		_, isAssumed := cache.assumeDirectory("/a")
		require.True(t, isAssumed, "the age counts from the reply, however slow the request")
		recordDirectories(cache, time.Now(), "/a")
		time.Sleep(maxAssumptionAge + 1)
		_, isAssumed = cache.assumeDirectory("/a")
		require.False(t, isAssumed)
		require.Equal(t, "/a/b/c", cache.getLastUsedDescendant("/a"))
		require.Equal(t, "/other", cache.getLastUsedDescendant("/other"))
	})
}

func TestDirectoryCacheIsBounded(t *testing.T) {
	cache := &directoryCache{}
	for index := range maxDirectoryRecords + 1 {
		recordDirectories(cache, time.Now(), fmt.Sprint("/", index))
	}
	require.LessOrEqual(t, len(cache.records), maxDirectoryRecords)
}
