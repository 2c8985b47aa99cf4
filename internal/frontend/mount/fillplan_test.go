package mount

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const requestSize = 128 << 10

// simulatedCache is a page cache whose fills complete at once.
type simulatedCache struct {
	plan                        fillPlan
	now                         time.Time
	isCached                    map[int64]bool // by offset, in steps of requestSize
	requestedBytes, storedBytes int64
}

func newSimulatedCache(fileSize int64) *simulatedCache {
	return &simulatedCache{plan: fillPlan{fileSize: fileSize}, now: time.Unix(0, 0), isCached: map[int64]bool{}}
}

func loadAnyChunk(int64) bool { return true }

func (c *simulatedCache) readAt(offset int64) {
	if c.isCached[offset] {
		return
	}
	c.isCached[offset] = true
	c.requestedBytes += requestSize
	for _, planned := range c.plan.recordRead(offset, offset+requestSize, c.now) {
		c.plan.fillWindow(planned, loadAnyChunk, func(offset int64) bool {
			for stored := offset; stored < offset+chunkSize; stored += requestSize {
				c.isCached[stored] = true
			}
			c.storedBytes += chunkSize
			return true
		})
	}
}

func TestSequentialReadersAreServedMostlyByFills(t *testing.T) {
	const fileSize = 200*windowSize + 2*requestSize
	single, interleaved := newSimulatedCache(fileSize), newSimulatedCache(fileSize)
	for index := range int64(fileSize / requestSize) {
		single.readAt(index * requestSize)
		interleaved.readAt(index%2*fileSize/2 + index/2*requestSize)
	}
	require.Less(t, single.requestedBytes, int64(fileSize/10))
	require.Less(t, interleaved.requestedBytes, int64(fileSize/10))
	require.EqualValues(t, fileSize, single.requestedBytes+single.storedBytes, "no byte is supplied twice, or past the end")
}

func TestOtherReadersCauseNoFills(t *testing.T) {
	const requestCount = 1 << 20
	random := rand.New(rand.NewPCG(1, 0))
	for name, test := range map[string]struct {
		mapIndex func(int64) int64
		interval time.Duration
	}{
		"random":  {func(int64) int64 { return random.Int64N(requestCount) }, 0},
		"strided": {func(index int64) int64 { return 2 * index }, 0},
		"slow":    {func(index int64) int64 { return index }, time.Millisecond},
	} {
		cache := newSimulatedCache(requestCount * requestSize)
		for index := range int64(10_000) {
			cache.now = cache.now.Add(test.interval)
			cache.readAt(test.mapIndex(index) * requestSize)
		}
		require.Zero(t, cache.storedBytes, name)
		require.LessOrEqual(t, len(cache.plan.windows), maxTrackedWindows, name)
	}
}

func TestChunkIsNotStoredIfTheKernelReadsItWhileItLoads(t *testing.T) {
	plan := &fillPlan{fileSize: 10 * windowSize}
	plan.recordRead(0, requestSize, time.Time{})
	plan.fillWindow(plan.windows[0], func(offset int64) bool {
		plan.recordRead(offset, offset+requestSize, time.Time{})
		return true
	}, func(offset int64) bool {
		require.Fail(t, "unexpected store", "offset %d", offset)
		return false
	})
}
