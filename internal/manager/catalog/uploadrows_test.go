package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestUploadRowsInMemoryMatchTheDatabase(t *testing.T) {
	store, err := OpenStore(StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	random := rand.New(rand.NewPCG(1, 2))
	for revision := range Revision(300) {
		var record *pb.UploadRecord
		if random.IntN(3) > 0 {
			record = &pb.UploadRecord{RemainingBytes: 1 + random.Int64N(1000)}
		}
		previous := store.state.uploadRows
		previousCopy := slices.Clone(previous)
		change := store.beginTransaction(revision+1, nil)
		change.replaceUploadRow(UploadID(250+random.IntN(12)), record)
		if random.IntN(4) > 0 { // the others are rejected commands
			require.NoError(t, store.commitTransaction(change))
		}
		change.close()

		stored := reader{rows: rowstore.Reader{Source: store.db}}
		require.NoError(t, stored.loadUploadRows())
		require.Equal(t, append([]uploadRow{}, stored.uploadRows...), append([]uploadRow{}, store.state.uploadRows...))
		require.Equal(t, previousCopy, previous, "older views share these rows")
	}
}
