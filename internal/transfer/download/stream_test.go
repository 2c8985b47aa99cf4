package download

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

type writeRecorder struct {
	data    []byte
	lengths []int
}

func (w *writeRecorder) Write(data []byte) (int, error) {
	w.data, w.lengths = append(w.data, data...), append(w.lengths, len(data))
	return len(data), nil
}

func TestOnlyALongStreamStartsWithShortSegments(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const offset = 1000
		data := getLargeData()[:9<<20]
		for length, firstLength := range map[int64]int{4<<20 - offset: 4<<20 - offset, 4 << 20: 256<<10 - offset} {
			var output writeRecorder
			_, err := f.openReader(f.saveFile("/a", data, 1<<20)).WriteRange(t.Context(), &output, offset, length)
			require.NoError(t, err)
			require.Equal(t, firstLength, output.lengths[0])
			require.True(t, bytes.Equal(data[offset:][:length], output.data))
		}
	})
}

type writerFunc func(data []byte)

func (write writerFunc) Write(data []byte) (int, error) {
	write(data)
	return len(data), nil
}

func TestStreamToASlowOutputBuffersLittle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := getLargeData()
		var writtenBytes int64
		_, err := f.openReader(f.saveFile("/a", data, 4<<20)).WriteRange(t.Context(), writerFunc(func(chunk []byte) {
			time.Sleep(time.Second)
			require.Less(t, f.GetTraffic(f.Depots...).ByteCount-writtenBytes, int64(6<<20))
			writtenBytes += int64(len(chunk))
		}), 0, int64(len(data)))
		require.NoError(t, err)
		require.EqualValues(t, len(data), writtenBytes)
	})
}

func TestWindowGrowsWhileTheOutputWaitsForDepots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const latency = 100 * time.Millisecond
		data := getLargeData()
		reader := f.openReader(f.saveFile("/a", data, 4<<20))
		f.SetBehavior(fetchtest.Behavior{Latency: latency}, f.Depots...)
		var output writeRecorder
		startTime := time.Now()
		_, err := reader.WriteRange(t.Context(), &output, 0, int64(len(data)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, output.data))
		require.LessOrEqual(t, time.Since(startTime), 3*latency, "round trips on the simulated clock")
	})
}
