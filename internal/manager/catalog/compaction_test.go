package catalog

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
)

func TestFilledDiskRegainsTheSpaceOfDeletedRowsWithoutFurtherWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, rowBytes = 100, 10_000
		store, err := OpenStore(StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem()})
		require.NoError(t, err)
		defer store.Close()
		for index := range uint64(rowCount) {
			require.NoError(t, store.db.Set(core.NewKey(core.TableResult).WithUint64(index), sampledata.GenerateBytes(fmt.Sprint(index), rowBytes), nil))
		}
		require.NoError(t, store.db.Flush())
		for index := range uint64(rowCount) {
			require.NoError(t, store.db.Delete(core.NewKey(core.TableResult).WithUint64(index), nil))
		}
		for _, isDiskFilled := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), minCompactionInterval*3/2)
			store.RunCompaction(ctx, func() bool { return isDiskFilled })
			cancel()
			require.Equal(t, isDiskFilled, store.db.Metrics().Total().TablesSize < rowBytes)
		}
	})
}
