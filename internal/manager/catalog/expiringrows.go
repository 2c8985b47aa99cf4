package catalog

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// The value of an expiring row is a deadline and a message. The ticks of the clock delete the row after that deadline.

// maxExpiredRowsPerTick bounds the work of a tick. The next one continues.
const maxExpiredRowsPerTick = 8 * BatchLimit

const deadlineSize = 8

// noDeadline is that of a row which has none in tableDeadline.
const noDeadline = Time(math.MaxInt64)

func (t *transaction) encodeExpiringRow(message proto.Message, deadline Time) []byte {
	value, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(appendInt64(nil, int64(deadline)), message)
	t.writeErr = cmp.Or(t.writeErr, err)
	return value
}

func encodeDeadlineKey(deadline Time, rowKey key) key {
	return newKey(tableDeadline).withUint64(uint64(deadline)).withBytes(rowKey)
}

func (t *transaction) setExpiringRow(rowKey key, message proto.Message, deadline Time) {
	t.setRow(rowKey, t.encodeExpiringRow(message, deadline))
	t.setRow(encodeDeadlineKey(deadline, rowKey), nil)
}

// deleteExpiringRow deletes a row before its deadline, if it exists.
func (t *transaction) deleteExpiringRow(rowKey key) error {
	deadline, found, err := rowstore.Get(&t.rows, rowKey, decodeInt64Value)
	if found {
		t.deleteRow(rowKey)
		t.deleteRow(encodeDeadlineKey(Time(deadline), rowKey))
	}
	return err
}

func decodeExpiringRow[M any, P interface {
	*M
	proto.Message
}](suffix, value []byte) (P, error) {
	return rowstore.DecodeMessage[M, P](suffix, value[deadlineSize:])
}

// deleteExpiredRows stores the last deadline that it has reached under the table's bare key, so that no tick steps over deleted rows.
func (t *transaction) deleteExpiredRows() error {
	if t.predatesFormat(5) {
		return nil
	}
	reached, _, reachedErr := rowstore.Get(&t.rows, newKey(tableDeadline), decodeInt64Value)
	keys := rowstore.Range{Start: newKey(tableDeadline).withUint64(uint64(reached)), End: newKey(tableDeadline).withUint64(uint64(t.time))}
	suffixes, _, err := Collect(rowstore.ScanRange(&t.rows, keys, rowstore.DecodeKeySuffix), maxExpiredRowsPerTick)
	for _, suffix := range suffixes {
		rowKey := key(suffix[deadlineSize:])
		deadline, found, getErr := rowstore.Get(&t.rows, rowKey, decodeInt64Value)
		if err = cmp.Or(err, getErr); found && Time(deadline) < t.time { // it may have been written again
			t.deleteRow(rowKey)
		}
		t.deleteRow(newKey(tableDeadline).withString(suffix))
	}
	if len(suffixes) > 0 {
		t.setRow(newKey(tableDeadline), []byte(suffixes[len(suffixes)-1][:deadlineSize]))
	}
	return cmp.Or(reachedErr, err)
}
