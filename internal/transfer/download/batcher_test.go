package download

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

func TestPiecesOfManySectionsRunTogether(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const sectionCount, pieceCount = 40, 4
		f.SetBehavior(fetchtest.Behavior{Latency: 100 * time.Millisecond}, f.Depots...)
		extent := f.StoreExtent(0, fetchtest.GenerateData(1, pieceCount*exnode.BlockSize), f.Depots...)
		var mutex sync.Mutex
		finishTimes := make([][]time.Time, sectionCount)
		b := startBatcher(t.Context(), f.engine)
		for number := range sectionCount {
			pieces := make([]*piece, pieceCount)
			for index := range pieces {
				pieces[index] = &piece{Range: fetch.Range{Extent: extent, Offset: int64(index) * exnode.BlockSize}, length: exnode.BlockSize}
				pieces[index].onFinish = func(fetched *fetch.Range) {
					mutex.Lock()
					defer mutex.Unlock()
					assert.NoError(t, fetched.Err)
					finishTimes[number] = append(finishTimes[number], time.Now())
				}
			}
			b.addSection(pieces...)
		}
		b.stop()
		for number, times := range finishTimes {
			require.Len(t, times, pieceCount, "section %d", number)
		}
		// The first sections may start before the others are queued.
		middle := finishTimes[minOpenSections]
		require.GreaterOrEqual(t, middle[pieceCount-1].Sub(middle[0]), 200*time.Millisecond, "one section has taken several streams")
	})
}

func TestBytesLeaveTheWindowAsTheyArrive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.SetBehavior(fetchtest.Behavior{BlockTime: 200 * time.Millisecond}, f.Depots...)
		extent := f.StoreExtent(0, fetchtest.GenerateData(1, fetch.MaxRequestBytes), f.Depots...)
		ctx, cancel := context.WithCancel(t.Context())
		b := startBatcher(ctx, f.engine)
		for range minWindow / fetch.MaxRequestBytes {
			b.addSection(&piece{Range: fetch.Range{Extent: extent}, length: extent.Length, onFinish: func(*fetch.Range) {}})
		}
		time.Sleep(100 * time.Millisecond)
		require.False(t, b.hasRoomForBatch())
		time.Sleep(time.Second)
		require.EqualValues(t, minWindow, b.bufferBytes.Load())
		require.True(t, b.hasRoomForBatch())
		cancel()
		b.stop()
		require.Zero(t, b.outstandingBytes.Load(), "the bytes of failed pieces must leave the window too")
	})
}
