package download

import (
	"io"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

func TestStreamNamesExtentsThatAreCorruptAfterTheirFirstBlock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file := f.saveFile("/a", fetchtest.GenerateData(1, 6<<20), 1<<20)
		var expected []exnode.MissingExtent
		for _, extent := range []exnode.Extent{file.extents[0], file.extents[3], file.extents[5]} {
			for _, replica := range extent.Replicas {
				f.CorruptBlock(replica, 7)
			}
			expected = append(expected, exnode.MissingExtent{Path: "/a", Offset: extent.Offset, Length: extent.Length})
		}
		for _, output := range []io.Writer{io.Discard, httptest.NewRecorder()} {
			_, err := f.openReader(file).WriteRange(t.Context(), output, 0, file.Size)
			var missing *exnode.MissingExtentsError
			require.ErrorAs(t, err, &missing)
			require.Equal(t, expected, missing.Extents)
			require.NotContains(t, err.Error(), "not all")
		}
	})
}

func TestOnlyAResponseCutsTheSearchForMissingExtentsShort(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const extentSize = 64
		file := f.saveFile("/a", fetchtest.GenerateData(1, 40*fetch.MaxRequestRanges*extentSize), extentSize)
		f.FreeReplicas(file.extents[0].Replicas...)
		f.SetBehavior(fetchtest.Behavior{Latency: 3 * time.Second}, f.Depots...)
		_, err := f.openReader(file).WriteRange(t.Context(), httptest.NewRecorder(), 0, file.Size)
		require.ErrorAs(t, err, new(*exnode.MissingExtentsError))
		require.ErrorContains(t, err, "not all later extents were checked")
		_, err = f.openReader(file).WriteRange(t.Context(), io.Discard, 0, file.Size)
		require.NotContains(t, err.Error(), "not all")
	})
}
