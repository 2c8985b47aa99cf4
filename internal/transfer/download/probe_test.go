package download

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestExtentWithACorruptMiddleBlockIsNamedAfterManyMissingOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file, stored := f.saveFileWithFalseLengths()
		for _, replica := range stored.Replicas {
			f.CorruptBlock(replica, 1)
		}
		_, err := f.getRun(Options{})
		var missing *exnode.MissingExtentsError
		require.ErrorAs(t, err, &missing)
		require.Equal(t, exnode.MissingExtent{Path: "/run/a", Offset: stored.Offset, Length: stored.Length}, missing.Extents[len(missing.Extents)-1])

		_, err = f.openReader(file).WriteRange(t.Context(), io.Discard, 0, file.Size)
		var streamed *exnode.MissingExtentsError
		require.ErrorAs(t, err, &streamed)
		require.Equal(t, missing.Extents, streamed.Extents)
	})
}
