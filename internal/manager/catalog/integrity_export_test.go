package catalog

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// CheckDigest compares the running digest with the rows.
func (r *reader) CheckDigest() error {
	return r.verifyTables(context.Background(), listDigestedTables(), 1)
}

// IsDigested reports whether the digest covers a row.
func IsDigested(rowKey []byte) bool { return isDigested(rowKey[0]) }

// OverwriteRow changes a row without a transaction. A nil value deletes it.
func (s *Store) OverwriteRow(rowKey, value []byte) error {
	defer s.publishView()
	err := s.verification.waitForResult(context.Background())
	if value == nil {
		return cmp.Or(err, s.db.Delete(rowKey, pebble.Sync))
	}
	return cmp.Or(err, s.db.Set(rowKey, value, pebble.Sync))
}
