package upload

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

func TestListingStandsInForALateScan(t *testing.T) {
	directory := t.TempDir()
	tree, err := localsource.OpenTree([]string{directory}, nil, nil)
	require.NoError(t, err)
	h := &partHistory{unsealed: map[string]groupKey{}, directories: map[string]bool{"": true, "diags": true}}
	for _, name := range []string{"plt1.temp", "diags"} {
		require.NoError(t, os.Mkdir(directory+"/"+name, 0o755))
	}
	h.listDirectory(tree, "", time.Now().Add(time.Hour))
	require.Empty(t, h.unsealed)
	require.Zero(t, h.gapEnd)

	h.listDirectory(tree, "", time.Now().Add(-time.Hour))
	require.Equal(t, map[string]groupKey{"plt1": {}}, h.unsealed)
	require.NotZero(t, h.gapEnd, "the listing was late too")
}
