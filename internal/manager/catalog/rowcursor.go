package catalog

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// rowCursor looks up many rows of one table with one iterator. A lookup just
// after the previous one is several times cheaper than getRow, which visits every
// level of the database. It does not see writes made after its first lookup.
type rowCursor[T any] struct {
	source   pebble.Reader
	decode   decoder[T]
	iterator *pebble.Iterator // opened by the first lookup
}

// getRow requires that the table's keys have a fixed length.
func (c *rowCursor[T]) getRow(rowKey key) (row T, found bool, err error) {
	return c.seekRow(rowKey, rowKey)
}

// seekRow returns the first row at or after start, if its key has the given prefix.
func (c *rowCursor[T]) seekRow(start, prefix key) (row T, found bool, err error) {
	if c.iterator == nil {
		table := withPrefix(newKey(start[0]))
		if c.iterator, err = c.source.NewIter(&pebble.IterOptions{LowerBound: table.start, UpperBound: table.end}); err != nil {
			return row, false, wrapStorageError(err)
		}
	}
	if !c.iterator.SeekGE(start) || !bytes.HasPrefix(c.iterator.Key(), prefix) {
		return row, false, wrapStorageError(c.iterator.Error())
	}
	row, err = decodeCurrentRow(c.iterator, c.decode)
	return row, err == nil, wrapStorageError(err)
}

func (c *rowCursor[T]) close() {
	if c.iterator != nil {
		_ = c.iterator.Close() // a lookup has already returned any error
	}
}
