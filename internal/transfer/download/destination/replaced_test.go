package destination

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestPruneDuplicatesKeepsOtherContentOfTheSameSizeAndTime(t *testing.T) {
	root, options := t.TempDir(), newTestOptions(t, DeferredSyncer{})
	options.DeliveryLog = OpenDeliveryLog("")
	defer options.DeliveryLog.Close()
	tree, err := OpenTree(root, options)
	require.NoError(t, err)
	for name, content := range map[string]string{"old/same": "a", "new/same": "a", "old/different": "b", "new/different": "c", "old/only": "d"} {
		require.NoError(t, writeFile(tree, name, []byte(content), fileAttributes))
		require.NoError(t, tree.MakeSymlink(name+".link", exnode.Attributes{Type: exnode.TypeSymlink, LinkTarget: content, ModTime: fileAttributes.ModTime}))
	}
	require.NoError(t, tree.PruneDuplicates("old", "new"))
	requireNames(t, root+"/old", "different", "different.link", "only", "only.link")
	require.NoError(t, tree.Finish())
}
