package catalog

import (
	"cmp"
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// CheckDigest compares the running digest with the rows.
func (r *reader) CheckDigest() error {
	return r.VerifyTables(core.ListDigestedTables())
}

// SetMinPartBytes lasts until the test ends, which must not be parallel.
func SetMinPartBytes(t testing.TB, byteCount uint64) {
	previous := minPartBytes
	minPartBytes = byteCount
	t.Cleanup(func() { minPartBytes = previous })
}

// FlushTables writes the rows of each of tables once more, to a file of its own.
func (s *Store) FlushTables(tables string) (err error) {
	err = s.db.Flush()
	for _, table := range []byte(tables) {
		keys := rowstore.WithPrefix([]byte{table})
		batch := s.db.NewBatch()
		err = cmp.Or(err, (&rowstore.Reader{Source: s.db}).VisitRows(keys, func(rowKey, value []byte) bool {
			return batch.Set(rowKey, value, nil) == nil
		}), batch.Commit(pebble.NoSync), s.db.Flush())
	}
	return err
}

// IsDigested reports whether the digest covers a row.
func IsDigested(rowKey []byte) bool { return core.IsDigested(rowKey[0]) }

// OverwriteRow changes a row without a transaction. A nil value deletes it.
func (s *Store) OverwriteRow(rowKey, value []byte) error {
	defer s.publishView()
	err := s.verification.waitForResult(context.Background())
	if value == nil {
		return cmp.Or(err, s.db.Delete(rowKey, pebble.Sync))
	}
	return cmp.Or(err, s.db.Set(rowKey, value, pebble.Sync))
}
