package core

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

// NoDeadline is that of a row which has none in tableDeadline.
const NoDeadline = Time(math.MaxInt64)

// EncodeExpiringRow returns the value of an expiring row.
func (t *Transaction) EncodeExpiringRow(message proto.Message, deadline Time) []byte {
	value, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(AppendInt64(nil, int64(deadline)), message)
	t.WriteErr = cmp.Or(t.WriteErr, err)
	return value
}

func encodeDeadlineKey(deadline Time, rowKey Key) Key {
	return NewKey(tableDeadline).WithUint64(uint64(deadline)).WithBytes(rowKey)
}

// SetExpiringRow writes a row that the ticks delete after deadline.
func (t *Transaction) SetExpiringRow(rowKey Key, message proto.Message, deadline Time) {
	t.SetRow(rowKey, t.EncodeExpiringRow(message, deadline))
	t.SetRow(encodeDeadlineKey(deadline, rowKey), nil)
}

// DeleteExpiringRow deletes a row before its deadline, if it exists.
func (t *Transaction) DeleteExpiringRow(rowKey Key) error {
	deadline, found, err := rowstore.Get(&t.Rows, rowKey, DecodeInt64Value)
	if found {
		t.DeleteRow(rowKey)
		t.DeleteRow(encodeDeadlineKey(Time(deadline), rowKey))
	}
	return err
}

// DecodeExpiringRow is the decoder of expiring rows with messages of type M.
func DecodeExpiringRow[M any, P interface {
	*M
	proto.Message
}](suffix, value []byte) (P, error) {
	return rowstore.DecodeMessage[M, P](suffix, value[deadlineSize:])
}

// DeleteExpiredRows stores the last deadline that it has reached under the table's bare key, so that no tick steps over deleted rows.
func (t *Transaction) DeleteExpiredRows() error {
	if t.PredatesFormat(5) {
		return nil
	}
	reached, _, reachedErr := rowstore.Get(&t.Rows, NewKey(tableDeadline), DecodeInt64Value)
	keys := rowstore.Range{Start: NewKey(tableDeadline).WithUint64(uint64(reached)), End: NewKey(tableDeadline).WithUint64(uint64(t.time))}
	suffixes, _, err := Collect(rowstore.ScanRange(&t.Rows, keys, rowstore.DecodeKeySuffix), maxExpiredRowsPerTick)
	for _, suffix := range suffixes {
		rowKey := Key(suffix[deadlineSize:])
		deadline, found, getErr := rowstore.Get(&t.Rows, rowKey, DecodeInt64Value)
		if err = cmp.Or(err, getErr); found && Time(deadline) < t.time { // it may have been written again
			t.DeleteRow(rowKey)
		}
		t.DeleteRow(NewKey(tableDeadline).WithString(suffix))
	}
	if len(suffixes) > 0 {
		t.SetRow(NewKey(tableDeadline), []byte(suffixes[len(suffixes)-1][:deadlineSize]))
	}
	return cmp.Or(reachedErr, err)
}
