package upload

import (
	"context"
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
	rules, err := parseOutputRules([]string{"rename:plt#"}, nil)
	require.NoError(t, err)
	h.listDirectory(tree, rules, "", time.Now().Add(time.Hour), false)
	require.Empty(t, h.unsealed)
	require.Zero(t, h.gapEnd)

	h.listDirectory(tree, rules, "", time.Now().Add(-time.Hour), false)
	require.Equal(t, map[string]groupKey{"plt1": {}}, h.unsealed)
	require.NotZero(t, h.gapEnd, "the listing was late too")
}

func TestListingsBeginBeforeTheFirstScanAndEnterNewDirectories(t *testing.T) {
	directory := t.TempDir()
	tree, err := localsource.OpenTree([]string{directory}, nil, nil)
	require.NoError(t, err)
	rules, err := parseOutputRules([]string{"rename:plt#"}, nil)
	require.NoError(t, err)
	h := &partHistory{unsealed: map[string]groupKey{}, directories: map[string]bool{}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // each call lists once
	h.listDuringStalls(ctx, tree, rules)
	require.NotZero(t, h.firstListingStart)
	require.NoError(t, os.MkdirAll(directory+"/diags/slices/plt1.temp/level", 0o755))
	h.listDuringStalls(ctx, tree, rules)
	require.Equal(t, map[string]bool{"": true, "diags": true, "diags/slices": true}, h.directories)
	require.Equal(t, map[string]groupKey{"diags/slices/plt1": {}}, h.unsealed)
}
