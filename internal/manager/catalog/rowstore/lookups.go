package rowstore

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// minAscendingCount is the number of consecutive lookups in ascending order from which a table's next ones use an iterator.
// A seek to a nearby key is several times cheaper than a Get, and one to a distant key is dearer, since it uses no Bloom filter.
const minAscendingCount = 6

// tableLookups has what the earlier lookups in one table leave to the next. A transaction reads a row before it writes it,
// to update the digest, and a bulk command visits rows in the order of their keys.
type tableLookups struct {
	lastKey, lastValue []byte
	lastExists         bool
	ascendingCount     int
	// iterator does not see the writes since it was opened, of which maxWrittenKey has the highest key.
	iterator      *pebble.Iterator
	maxWrittenKey []byte
}

// NewCachingReader returns a reader for one goroutine. The caller must report each write to
// source with RecordWrite, RecordDeletion or DropCachedRows, and must call DropCachedRows before source is closed.
func NewCachingReader(source pebble.Reader) Reader {
	return Reader{Source: source, lookups: map[byte]*tableLookups{}}
}

// RecordWrite keeps the cached rows current.
func (r *Reader) RecordWrite(rowKey, value []byte) {
	r.prefetched.recordWrite(rowKey, value)
	r.lookups[rowKey[0]].recordWrite(rowKey, value, true)
}

// RecordDeletion is RecordWrite for a deleted row.
func (r *Reader) RecordDeletion(rowKey []byte) {
	r.prefetched.recordDeletion(rowKey)
	r.lookups[rowKey[0]].recordWrite(rowKey, nil, false)
}

// DropCachedRows makes Get look up every row again.
func (r *Reader) DropCachedRows() {
	for _, table := range r.lookups {
		if table.iterator != nil {
			_ = table.iterator.Close() // a lookup has already returned any error
		}
	}
	clear(r.lookups)
	r.prefetched = prefetched{}
}

func (t *tableLookups) recordWrite(rowKey, value []byte, exists bool) {
	if t == nil {
		return
	}
	if bytes.Equal(rowKey, t.lastKey) {
		t.lastValue, t.lastExists = bytes.Clone(value), exists
	}
	if t.iterator != nil && bytes.Compare(rowKey, t.maxWrittenKey) > 0 {
		t.maxWrittenKey = append(t.maxWrittenKey[:0], rowKey...)
	}
}

// lookUpRow returns a value that the caller must not modify.
func (r *Reader) lookUpRow(rowKey []byte) (value []byte, exists bool, err error) {
	if value, isKnown := r.prefetched.findValue(rowKey); isKnown {
		return value, value != nil, nil
	} else if r.lookups == nil {
		return getRow(r.Source, rowKey)
	}
	table := r.lookups[rowKey[0]]
	if table == nil {
		table = &tableLookups{}
		r.lookups[rowKey[0]] = table
	}
	order := bytes.Compare(rowKey, table.lastKey)
	if order == 0 {
		return table.lastValue, table.lastExists, nil
	} else if table.ascendingCount++; order < 0 {
		table.ascendingCount = 0
	}
	if table.ascendingCount >= minAscendingCount && bytes.Compare(rowKey, table.maxWrittenKey) > 0 {
		value, exists, err = table.seekRow(r.Source, rowKey)
	} else {
		value, exists, err = getRow(r.Source, rowKey)
	}
	if err == nil {
		table.lastKey, table.lastValue, table.lastExists = append(table.lastKey[:0], rowKey...), value, exists
	}
	return value, exists, err
}

func getRow(source pebble.Reader, rowKey []byte) (value []byte, exists bool, err error) {
	value, closer, err := source.Get(rowKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer closer.Close()
	return bytes.Clone(value), true, nil
}

func (t *tableLookups) seekRow(source pebble.Reader, rowKey []byte) (value []byte, exists bool, err error) {
	if t.iterator == nil {
		keys := WithPrefix([]byte{rowKey[0]})
		if t.iterator, err = source.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End}); err != nil {
			return nil, false, err
		}
	}
	// A prefix is a whole key, so the seek does not step over the deleted rows that follow rowKey.
	if !t.iterator.SeekPrefixGE(rowKey) {
		return nil, false, t.iterator.Error()
	}
	value, err = t.iterator.ValueAndErr()
	return bytes.Clone(value), true, err
}
