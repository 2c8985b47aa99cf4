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
	require.NoError(t, store.verification.waitForResult(t.Context())) // as Apply does
	listUploads := func(table uploadTable) (uploads []Upload) {
		for _, upload := range slices.Concat(table.active, table.interrupted) {
			uploads = append(uploads, *upload)
		}
		return uploads
	}
	random := rand.New(rand.NewPCG(1, 2))
	for revision := range Revision(300) {
		id := UploadID(250 + random.IntN(12))
		var record *pb.UploadRecord
		if random.IntN(3) > 0 {
			record = &pb.UploadRecord{RemainingBytes: 1 + random.Int64N(1000), Token: &pb.UploadToken{Id: uint64(id)}, Root: []byte{'/', byte('a' + random.IntN(3))}, Interrupted: random.IntN(2) == 0}
		}
		previous := store.state.uploadRows
		previousCopy := listUploads(previous)
		change := store.beginTransaction(revision+1, nil)
		change.replaceUploadRow(id, record)
		if random.IntN(4) > 0 { // the others are rejected commands
			require.NoError(t, store.commitTransaction(change))
		}
		change.close()

		stored := reader{rows: rowstore.Reader{Source: store.db}}
		require.NoError(t, stored.loadUploadRows())
		require.Equal(t, listUploads(stored.uploadRows), listUploads(store.state.uploadRows))
		require.Equal(t, previousCopy, listUploads(previous), "older views share these rows")
	}
}
