package destination

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetiredRootIncludesAReadOnlyDirectory(t *testing.T) {
	root, options := t.TempDir(), newTestOptions(t, DeferredSyncer{})
	options.DeliveryLog = OpenDeliveryLog("")
	defer options.DeliveryLog.Close()
	require.NoError(t, os.Mkdir(root+"/step", 0o500))
	tree, err := OpenTree(root, options)
	require.NoError(t, err)
	tree.RecordName("step")
	formerName, err := tree.RetireEntry(RootName, 1)
	require.NoError(t, err)
	require.NoError(t, tree.Finish())
	info, err := os.Stat(root + "/" + formerName + "/step")
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o500), info.Mode().Perm())
}
