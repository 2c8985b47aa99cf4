package core

import (
	"cmp"
	"context"
	"iter"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Close discards the writes of t, unless it was committed.
func (t *Transaction) Close() {
	t.Rows.DropCachedRows()
	_ = t.Batch.Close() // fails only if called twice
}

func (t *Transaction) tracksDigest(rowKey []byte) bool {
	return t.Digest != nil && IsDigested(rowKey[0])
}

// removeFromDigest looks up the row that a write is about to replace or delete, and reports whether it may exist.
func (t *Transaction) removeFromDigest(rowKey Key) bool {
	if !t.tracksDigest(rowKey) {
		return true
	}
	_, found, err := rowstore.Get(&t.Rows, rowKey, func(_, value []byte) (struct{}, error) {
		t.Digest.RemoveRow(rowKey, value)
		return struct{}{}, nil
	})
	t.WriteErr = cmp.Or(t.WriteErr, err)
	return found
}

// SetRow writes a row, which may exist.
func (t *Transaction) SetRow(rowKey Key, value []byte) {
	t.removeFromDigest(rowKey)
	t.SetNewRow(rowKey, value)
}

// SetNewRow is SetRow without a lookup. rowKey must not exist, or the digest will not match the rows.
func (t *Transaction) SetNewRow(rowKey Key, value []byte) {
	t.Budget.ChargeWork(1, len(rowKey)+len(value))
	if t.tracksDigest(rowKey) {
		t.Digest.AddRow(rowKey, value)
	}
	t.Rows.RecordWrite(rowKey, value)
	t.WriteErr = cmp.Or(t.WriteErr, t.Batch.Set(rowKey, value, nil))
}

// SetMessage is SetRow with the deterministic encoding of message.
func (t *Transaction) SetMessage(rowKey Key, message proto.Message) {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	t.WriteErr = cmp.Or(t.WriteErr, rowstore.WrapInconsistency(err))
	t.SetRow(rowKey, value)
}

// DeleteRow deletes a row, if it exists.
func (t *Transaction) DeleteRow(rowKey Key) {
	if t.removeFromDigest(rowKey) {
		t.Budget.ChargeWork(1, len(rowKey))
		t.Rows.RecordDeletion(rowKey)
		t.WriteErr = cmp.Or(t.WriteErr, t.Batch.Delete(rowKey, nil))
	}
}

// DeleteKnownRow is DeleteRow without a lookup. The row must exist and have value, or the digest will not match the rows.
func (t *Transaction) DeleteKnownRow(rowKey Key, value ...byte) {
	t.Budget.ChargeWork(1, len(rowKey))
	if t.tracksDigest(rowKey) {
		t.Digest.RemoveRow(rowKey, value)
	}
	t.Rows.RecordDeletion(rowKey)
	t.WriteErr = cmp.Or(t.WriteErr, t.Batch.Delete(rowKey, nil))
}

// IsAdmin reports whether the caller is an admin or the manager itself.
func (t *Transaction) IsAdmin() bool { return t.Caller == nil || t.Caller.GetAdmin() }

// MayModify reports whether the caller is owner or an admin.
func (t *Transaction) MayModify(owner string) bool { return t.IsAdmin() || t.Caller.GetName() == owner }

// DeleteRange writes a range tombstone. Thousands of them slow down every read, so it is for rare, large deletions.
// Its scan is outside the budget: it takes no memory, and visits a row only once in its lifetime.
func (t *Transaction) DeleteRange(keys rowstore.Range) {
	if t.tracksDigest(keys.Start) {
		unmetered := rowstore.Reader{Source: t.Batch}
		t.WriteErr = cmp.Or(t.WriteErr, unmetered.VisitRows(keys, func(rowKey, value []byte) bool {
			t.Digest.RemoveRow(rowKey, value)
			return true
		}))
	}
	t.Rows.DropCachedRows()
	t.WriteErr = cmp.Or(t.WriteErr, t.Batch.DeleteRange(keys.Start, keys.End, nil))
}

// Scan is an iteration over rows. After an error it ends, incomplete.
type Scan[T any] = iter.Seq2[T, error]

// Collect returns the first limit elements of a scan, and whether it has more.
func Collect[T any](scan Scan[T], limit int) (rows []T, more bool, err error) {
	for row, err := range scan {
		if err != nil {
			return nil, false, err
		}
		if len(rows) == limit {
			return rows, true, nil
		}
		rows = append(rows, row)
	}
	return rows, false, nil
}

// DecodeInt64Value is the decoder of a table whose values are integers.
func DecodeInt64Value(_, value []byte) (int64, error) { return DecodeInt64(value), nil }

// IsDigested excludes the results of commands. Their messages may differ between releases, and
// expiring them would need a scan. A lost one matters only by making other rows diverge.
func IsDigested(table byte) bool { return table != TableState && table != TableResult }

// ListDigestedTables returns the tables for which IsDigested is true.
func ListDigestedTables() (tables []byte) {
	for table := range byte(unicode.MaxASCII) {
		if IsDigested(table) {
			tables = append(tables, table)
		}
	}
	return tables
}

// VerifyTables scans tables, and fails unless their rows match the digest.
func (r *Reader) VerifyTables(tables []byte) error {
	if r.Digest == nil {
		return nil
	}
	scanned, err := rowstore.ComputeDigest(context.Background(), &r.Rows, tables, []rowstore.Range{rowstore.AllKeys}, 1)
	if err != nil {
		return err
	}
	return r.Digest.CheckTables(scanned, tables)
}

// SumRevokedNames returns a hash of the result of ScanRevokedNames, or zero if that is unknown. It does no I/O.
func (r *Reader) SumRevokedNames() uint64 {
	if r.Digest == nil {
		return 0
	}
	return r.Digest[TableRevoked]
}
