package rowstore

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Cursor looks up many rows of one table with one iterator. A lookup just
// after the previous one is several times cheaper than Get, which visits every
// level of the database. It does not see writes made after its first lookup.
type Cursor[T any] struct {
	source   pebble.Reader
	decode   Decoder[T]
	iterator *pebble.Iterator // opened by the first lookup
}

// NewCursor returns a cursor, which must be closed before the reader's source.
func NewCursor[T any](r *Reader, decode Decoder[T]) *Cursor[T] {
	return &Cursor[T]{source: r.Source, decode: decode}
}

// Get looks up one row. It requires that the table's keys have a fixed length.
func (c *Cursor[T]) Get(rowKey []byte) (row T, found bool, err error) {
	return c.Seek(rowKey, rowKey)
}

// Seek returns the first row at or after start, if its key has the given prefix.
func (c *Cursor[T]) Seek(start, prefix []byte) (row T, found bool, err error) {
	if c.iterator == nil {
		table := WithPrefix([]byte{start[0]})
		if c.iterator, err = c.source.NewIter(&pebble.IterOptions{LowerBound: table.Start, UpperBound: table.End}); err != nil {
			return row, false, WrapError(err)
		}
	}
	if !c.iterator.SeekGE(start) || !bytes.HasPrefix(c.iterator.Key(), prefix) {
		return row, false, WrapError(c.iterator.Error())
	}
	row, err = DecodeCurrent(c.iterator, c.decode)
	return row, err == nil, WrapError(err)
}

// Close releases the cursor.
func (c *Cursor[T]) Close() {
	if c.iterator != nil {
		_ = c.iterator.Close() // a lookup has already returned any error
	}
}
