package core

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// MaxTombstones bounds each queue. A tombstone outlasts at least half as many later ones of its queue. Those that
// protect a path are in a queue of the directory's owner, so that nothing unrelated evicts them. The others share one.
var MaxTombstones uint64 = 1 << 21

// encodeTombstoneQueueKey is the key of a queue's last sequence number, and the prefix of its order.
func encodeTombstoneQueueKey(record *pb.TombstoneRecord) Key {
	if record.GetQueueOwner() == "" {
		return NewKey(tableTombstoneAge)
	}
	return NewKey(tableTombstoneAge).WithString("u").WithString(record.GetQueueOwner()).WithString("\x00")
}

func encodeTombstoneOrderKey(record *pb.TombstoneRecord) Key {
	return encodeTombstoneQueueKey(record).WithUint64(record.GetSequence())
}

// GetTombstone returns a tombstone that has not been evicted.
func (r *Reader) GetTombstone(rowKey Key) (*pb.TombstoneRecord, bool, error) {
	return rowstore.Get(&r.Rows, rowKey, rowstore.DecodeMessage[pb.TombstoneRecord])
}

// SetTombstone deletes the oldest tombstone of the queue if that is full. A successor stays in
// an owner's queue, because the earlier directories of its path are found only through it.
func (t *Transaction) SetTombstone(rowKey Key, record *pb.TombstoneRecord) {
	previous, found, err := t.GetTombstone(rowKey)
	record.QueueOwner = cmp.Or(record.GetQueueOwner(), previous.GetQueueOwner())
	last, _, lastErr := rowstore.Get(&t.Rows, encodeTombstoneQueueKey(record), DecodeInt64Value)
	isQueued := found && previous.GetQueueOwner() == record.GetQueueOwner()
	if record.Sequence = previous.GetSequence(); !isQueued || uint64(last)-record.GetSequence() >= MaxTombstones/2 {
		record.Sequence = uint64(last) + 1
		oldestOrderKey := encodeTombstoneQueueKey(record).WithUint64(record.GetSequence() - MaxTombstones)
		oldestKey, isFull, oldestErr := rowstore.Get(&t.Rows, oldestOrderKey, func(_, value []byte) (Key, error) { return slices.Clone(value), nil })
		if err = cmp.Or(err, oldestErr); isFull {
			t.DeleteRow(oldestKey)
			t.DeleteRow(oldestOrderKey)
		}
		t.DeleteRow(encodeTombstoneOrderKey(previous))
		t.SetRow(encodeTombstoneOrderKey(record), rowKey)
		t.SetRow(encodeTombstoneQueueKey(record), AppendInt64(nil, last+1))
	}
	t.SetMessage(rowKey, record)
	t.WriteErr = cmp.Or(t.WriteErr, lastErr, err)
}

// TakeTombstone deletes a tombstone and returns it.
func (t *Transaction) TakeTombstone(rowKey Key) (*pb.TombstoneRecord, bool, error) {
	record, found, err := t.GetTombstone(rowKey)
	if found {
		t.DeleteRow(rowKey)
		t.DeleteRow(encodeTombstoneOrderKey(record))
	}
	return record, found, err
}
