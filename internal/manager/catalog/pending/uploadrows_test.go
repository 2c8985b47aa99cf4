package pending

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestUploadRowsInMemoryMatchTheDatabase(t *testing.T) {
	db, err := pebble.Open("catalog", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	var committed Reader
	listUploads := func(table UploadTable) (uploads []Upload) {
		for _, upload := range slices.Concat(table.Active, table.interrupted) {
			uploads = append(uploads, *upload)
		}
		return uploads
	}
	random := rand.New(rand.NewPCG(1, 2))
	for revision := range core.Revision(300) {
		id := core.UploadID(250 + random.IntN(12))
		var record *pb.UploadRecord
		if random.IntN(3) > 0 {
			record = &pb.UploadRecord{RemainingBytes: 1 + random.Int64N(1000), Token: &pb.UploadToken{Id: uint64(id)}, Root: []byte{'/', byte('a' + random.IntN(3))}, Interrupted: random.IntN(2) == 0}
		}
		previous := committed.UploadRows
		previousCopy := listUploads(previous)
		change := NewTransaction(new(committed), core.Config{Database: db, Revision: revision + 1})
		change.ReplaceUploadRow(id, record)
		if random.IntN(4) > 0 { // the others are rejected commands
			require.NoError(t, change.Commit(nil, false))
			committed = *change.Reader
		}
		change.Close()

		var stored Reader
		stored.SetRows(rowstore.Reader{Source: db})
		require.NoError(t, stored.LoadUploadRows())
		require.Equal(t, listUploads(stored.UploadRows), listUploads(committed.UploadRows))
		require.Equal(t, previousCopy, listUploads(previous), "older views share these rows")
	}
}
