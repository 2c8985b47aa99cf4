package fetch

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

const sectionReadTime = 800 * time.Millisecond

// diskLoader gives each depot a hard disk, which reads one section at a time into a page cache that keeps it. Blocks have no content.
type diskLoader struct {
	mutex     sync.Mutex
	readTimes map[exnode.Depot]time.Duration // of a section, unless it is sectionReadTime
	idleAt    map[exnode.Depot]time.Time
	cachedAt  map[exnode.ReadKey]time.Time
	reads     map[exnode.Depot]int
}

func newDiskLoader(slowDepot exnode.Depot, slowReadTime time.Duration) *diskLoader {
	return &diskLoader{
		readTimes: map[exnode.Depot]time.Duration{slowDepot: slowReadTime},
		idleAt:    map[exnode.Depot]time.Time{}, cachedAt: map[exnode.ReadKey]time.Time{}, reads: map[exnode.Depot]int{},
	}
}

func (l *diskLoader) startRead(depot exnode.Depot, key exnode.ReadKey) (cachedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.cachedAt[key].IsZero() {
		l.idleAt[depot] = time.Now().Add(max(0, time.Until(l.idleAt[depot])) + max(l.readTimes[depot], sectionReadTime))
		l.cachedAt[key] = l.idleAt[depot]
		l.reads[depot]++
	}
	return l.cachedAt[key]
}

func (l *diskLoader) Load(
	ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc,
) ([]depotclient.LoadResult, error) {
	if !items[0].ReadsAhead {
		return []depotclient.LoadResult{{Err: depotclient.ErrIO}}, nil
	}
	for cachedAt := l.startRead(depot, items[0].Key); time.Now().Before(cachedAt); depotclient.ReportQueued(ctx) {
		if wait.Sleep(ctx, 200*time.Millisecond) != nil {
			return []depotclient.LoadResult{{Err: context.Cause(ctx)}}, context.Cause(ctx)
		}
	}
	time.Sleep(20 * time.Millisecond)
	for index := range items[0].BlockCount {
		_ = deliver(0, int64(items[0].FirstBlock+index)*exnode.BlockSize, zeroBlock) // it never fails
	}
	return make([]depotclient.LoadResult, 1), nil
}

// readSections reads sections with three replicas each, among twelve depots at three sites. Each of 16 workers reads one after another.
func readSections(t *testing.T, sectionCount int, slowReadTime time.Duration) (readCounts []int, elapsed time.Duration) {
	network := fetchtest.NewNetwork(12)
	for index := range network.Depots {
		network.Depots[index].Site = exnode.Site(fmt.Sprint("site-", index/4))
	}
	loader := newDiskLoader(network.Depots[0], slowReadTime)
	fetcher := New(Config{Loader: loader, Timeout: testTimeout, Network: network.NewLinkNetwork(t.Context(), "")})
	readSection := func(number int) {
		extent := exnode.Extent{Length: SectionBytes, Digest: exnode.Digest{byte(number)}}
		for _, index := range []int{number % 4, 4 + number/4%4, 8 + (number+number/16)%4} {
			extent.Replicas = append(extent.Replicas, exnode.Replica{Depot: network.Depots[index], ReadKey: exnode.NewManageKey().ReadKey()})
		}
		for offset := int64(0); offset < SectionBytes; offset += MaxRequestBytes {
			requested := &Range{Extent: extent, Offset: offset, Length: MaxRequestBytes}
			requested.OnBlock = func(int64, []byte, exnode.BlockHashes) error { return nil }
			fetcher.Fetch(t.Context(), []*Range{requested})
			assert.NoError(t, requested.Err)
		}
	}
	startedAt, numbers := time.Now(), make(chan int, sectionCount)
	for number := range sectionCount {
		numbers <- number
	}
	close(numbers)
	var workers sync.WaitGroup
	for range 16 {
		workers.Go(func() {
			for number := range numbers {
				readSection(number)
			}
		})
	}
	workers.Wait()
	for _, depot := range network.Depots {
		readCounts = append(readCounts, loader.reads[depot])
	}
	return readCounts, time.Since(startedAt)
}

func TestEachSectionIsReadFromOneDiskAndAllDisksAreUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sectionCount = 120
		readCounts, _ := readSections(t, sectionCount, 0)
		totalCount := 0
		for _, count := range readCounts {
			totalCount += count
			assert.InDelta(t, sectionCount/len(readCounts), count, 7, readCounts)
		}
		require.InDelta(t, sectionCount, totalCount, sectionCount/10)
	})
}

func TestSlowDiskDoesNotSetThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowReadTime = 50 * sectionReadTime
		readCounts, elapsed := readSections(t, 120, slowReadTime)
		require.Less(t, elapsed, slowReadTime/2) // on the fake clock
		require.Less(t, readCounts[0], 8)
	})
}

func TestCacheThatDeclinesIsAskedOnlyForSampledRangesUntilItServesOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		cache := newFailingCache(depotclient.ErrNoSpace, nil)
		requestCount := f.useCache(f.Depots[1:], func(
			ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc,
		) ([]depotclient.LoadResult, error) {
			return cache(ctx, load, items, deliver)
		})
		isAsked := func(isSampled bool) bool {
			f.extent.Digest[0] = map[bool]byte{false: 1}[isSampled] // the simulated depots do not verify it
			requested, countBefore := &Range{Extent: f.extent, Buffer: make([]byte, len(f.data))}, requestCount.Load()
			f.fetcher.Fetch(t.Context(), []*Range{requested})
			require.NoError(t, requested.Err)
			return requestCount.Load() > countBefore
		}
		require.True(t, isAsked(false))
		require.False(t, isAsked(false))
		require.True(t, isAsked(true))
		cache = f.newWorkingCache(wideArea)
		require.False(t, isAsked(false))
		require.True(t, isAsked(true))
		require.True(t, isAsked(false))
	})
}

func TestExtentsAreWidelyReadOnlyIfManyOtherSitesAnnounceThem(t *testing.T) {
	for siteNumbers, expected := range map[string]bool{"1234": false, "112234": false, "01234": false, "12345": true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.fetcher.config.Announce = func(context.Context, exnode.Replica, exnode.Depot) ([]exnode.Depot, error) {
				var peers []exnode.Depot
				for _, number := range siteNumbers {
					peers = append(peers, exnode.Depot{ID: exnode.NewDepotID(), Site: exnode.Site("site-" + string(number))})
				}
				return peers, nil
			}
			announced := &Range{Extent: f.extent, AnnouncedCache: f.Depots[0]}
			f.fetcher.IsWidelyRead(t.Context(), announced)
			synctest.Wait()
			require.Equal(t, expected, f.fetcher.IsWidelyRead(t.Context(), announced))
			time.Sleep(wideReadRetention)
			require.False(t, f.fetcher.IsWidelyRead(t.Context(), announced))
		})
	}
}

func TestLocalDiskThatWasLateIsAvoidedForLongerThanItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := fetchtest.NewNetwork(2)
		local := network.Depots[0]
		loader := newDiskLoader(local, 50*sectionReadTime)
		fetcher := New(Config{Loader: loader, Site: local.Site, Timeout: testTimeout, Network: network.NewLinkNetwork(t.Context(), local.Site)})
		for number := range 10 {
			requested := &Range{Extent: exnode.Extent{Length: MaxRequestBytes, Digest: exnode.Digest{byte(number)}}, Length: MaxRequestBytes}
			for _, depot := range network.Depots {
				requested.Extent.Replicas = append(requested.Extent.Replicas, exnode.Replica{Depot: depot, ReadKey: exnode.NewManageKey().ReadKey()})
			}
			requested.OnBlock = func(int64, []byte, exnode.BlockHashes) error { return nil }
			fetcher.Fetch(t.Context(), []*Range{requested})
			require.NoError(t, requested.Err)
		}
		require.Equal(t, 1, loader.reads[local])
	})
}
