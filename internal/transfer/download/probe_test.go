package download

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestExtentWithACorruptFirstBlockIsNamedAfterManyMissingOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.saveFileWithFalseLengths()
		for _, replica := range stored.Replicas {
			f.CorruptBlock(replica, 0)
		}
		_, err := f.getRun(Options{})
		var missing *exnode.MissingExtentsError
		require.ErrorAs(t, err, &missing)
		require.Equal(t, newMissingExtent("/run/a", stored), missing.Extents[len(missing.Extents)-1])
	})
}
