package download

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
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
		reader := f.openReader(f.saveFile("/a", data, 1<<20))
		for length, expectedLengths := range map[int64][]int{
			4 << 20:   {4 << 20},
			8<<20 + 1: {256 << 10, 768 << 10, 3 << 20, 4 << 20, 1},
		} {
			var output writeRecorder
			_, err := reader.WriteRange(t.Context(), &output, offset, length)
			require.NoError(t, err)
			require.Equal(t, expectedLengths, output.lengths)
			require.True(t, bytes.Equal(data[offset:][:length], output.data))
		}
	})
}
