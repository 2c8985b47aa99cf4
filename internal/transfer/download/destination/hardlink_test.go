package destination

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyInPlaceInAStagingDirectoryLeavesThePublishedFile(t *testing.T) {
	root := t.TempDir()
	tree, err := OpenTree(root, newTestOptions(t, DeferredSyncer{}))
	require.NoError(t, err)
	tree.options.OnWarning = func(string) {}
	require.NoError(t, writeFile(tree, "output/file", []byte("edited"), fileAttributes))
	staging, err := tree.OpenStaging("output")
	require.NoError(t, err)
	staging.LinkFrom(tree, "output/file", "file")
	partial := staging.NewPartial("file", "second", 0)
	defer partial.Close()
	require.NoError(t, partial.Write(0, []byte("second")))
	require.NoError(t, staging.withEntry("file", func(final entry) error { return partial.overwriteInPlace(final, fileAttributes) }))
	requireContent(t, staging.root.Name()+"/file", "second")
	requireContent(t, root+"/output/file", "edited")
	require.NoError(t, staging.Finish())
	require.NoError(t, tree.Finish())
}
