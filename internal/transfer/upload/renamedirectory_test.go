package upload

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

func TestFilesThatAnotherWatchHasRemovedAreNoEarlierVersion(t *testing.T) {
	source := t.TempDir()
	require.NoError(t, os.Mkdir(source+"/plt1", 0o755))
	tree, err := localsource.OpenTree([]string{source}, nil, nil)
	require.NoError(t, err)
	p := &pipeline{put: &put{tree: tree, watch: &watch{formerFiles: map[string]bool{"plt1.temp/removed": true}}}}
	hasEarlierVersion := func(name string) bool {
		var onlyCopy listing.Entry
		onlyCopy.SourceFingerprint = fingerprint.MarkForRemoval([]byte{fingerprint.FormatVersion, 0, 0, 0, 0, 0})
		return p.hasEarlierVersion(localsource.Rename{OldPath: "plt1.temp", NewPath: "plt1"}, map[string]listing.Entry{"plt1/" + name: onlyCopy})
	}
	require.False(t, hasEarlierVersion("unseen"), "the local directory is empty")
	require.NoError(t, os.WriteFile(source+"/plt1/kept", nil, 0o644))
	require.False(t, hasEarlierVersion("removed"))
	require.True(t, hasEarlierVersion("unseen"))
}
