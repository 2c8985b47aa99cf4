package download

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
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
			expected = append(expected, newMissingExtent("/a", extent))
		}
		_, err := f.openReader(file).WriteRange(WithExactMissingExtents(t.Context()), io.Discard, 0, file.Size)
		var missing *exnode.MissingExtentsError
		require.ErrorAs(t, err, &missing)
		require.Equal(t, expected, missing.Extents)
	})
}
