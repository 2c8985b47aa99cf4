package destination

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/shard"
)

func TestAbandonedPiecesAreReusedOrRemovedBeforeADownload(t *testing.T) {
	for _, contentKey := range []string{"same", "other"} {
		for _, isShard := range []bool{false, true} {
			localPath, data := t.TempDir(), []byte("data")
			openPiece := func(contentKey string, pieceCount int) *SharedPartial {
				tree, err := OpenTree(localPath, Options{Syncer: DeferredSyncer{}})
				require.NoError(t, err)
				t.Cleanup(func() { _ = tree.Finish() })
				shared, err := tree.OpenSharedPartial("file", contentKey, 0o600, 16, shard.Piece{Count: pieceCount})
				require.NoError(t, err)
				return shared
			}
			abandoned := openPiece("same", 4)
			require.NoError(t, abandoned.Write(0, data))
			require.NoError(t, abandoned.FinishPiece(exnode.Attributes{}))
			abandoned.Close()
			abandonedNames, _ := filepath.Glob(localPath + "/*" + piecesSuffix + "*")

			if isShard {
				openPiece(contentKey, 2).Close()
			} else {
				tree, err := OpenTree(localPath, Options{Syncer: DeferredSyncer{}})
				require.NoError(t, err)
				partial := tree.NewPartial("file", contentKey, 0o600)
				require.NoError(t, partial.Resume())
				require.Equal(t, contentKey == "same", partial.ReuseExtent(exnode.Extent{Length: 4, Digest: exnode.ComputeDigest(data)}))
				partial.Close()
				require.NoError(t, tree.Finish())
			}
			_, err := os.Stat(abandonedNames[0])
			require.ErrorIs(t, err, os.ErrNotExist)
		}
	}
}
