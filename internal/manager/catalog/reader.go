package catalog

import (
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// reader has the queries that a View and a transaction share. A lookup returns
// (value, found, error).
type reader struct {
	source pebble.Reader
	state

	// Only a transaction has these.
	keySets            []keySet
	changedDirectories map[DirectoryID]*Directory // nil for one that has been deleted
}

// Scan is an iteration over rows. After an error it ends, incomplete.
type Scan[T any] = iter.Seq2[T, error]

// decoder converts a row to a value. It receives the key without its table
// byte, and must not retain either argument.
type decoder[T any] func(suffix, value []byte) (T, error)

// getRow looks up one row.
func getRow[T any](r *reader, rowKey key, decode decoder[T]) (row T, found bool, err error) {
	if r.isKnownAbsent(rowKey) {
		return row, false, nil
	}
	value, closer, err := r.source.Get(rowKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return row, false, nil
	}
	if err == nil {
		defer closer.Close()
		row, err = decode(rowKey[1:], value)
	}
	return row, err == nil, wrapStorageError(err)
}

// scanRows iterates over the rows in a range. It does not see writes made after it starts.
func scanRows[T any](r *reader, keys keyRange, decode decoder[T]) Scan[T] {
	return func(yield func(T, error) bool) {
		err := r.withIterator(keys, func(iterator *pebble.Iterator) error {
			first, next := iterator.First, iterator.Next
			if keys.descending {
				first, next = iterator.Last, iterator.Prev
			}
			for valid := first(); valid; valid = next() {
				row, err := decodeCurrentRow(iterator, decode)
				if err != nil || !yield(row, nil) {
					return err
				}
			}
			return iterator.Error()
		})
		if err != nil {
			yield(*new(T), err)
		}
	}
}

// getFirstRow returns the first row that a scan of the range would yield.
func getFirstRow[T any](r *reader, keys keyRange, decode decoder[T]) (row T, found bool, err error) {
	for row, err := range scanRows(r, keys, decode) {
		return row, err == nil, err
	}
	return row, false, nil
}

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

func (r *reader) withIterator(keys keyRange, use func(*pebble.Iterator) error) error {
	if keys.isEmpty() {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: keys.start, UpperBound: keys.end})
	if err == nil {
		defer iterator.Close()
		err = use(iterator)
	}
	return wrapStorageError(err)
}

func decodeCurrentRow[T any](iterator *pebble.Iterator, decode decoder[T]) (row T, err error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return row, err
	}
	return decode(iterator.Key()[1:], value)
}

// decodeMessage is the decoder of a table whose values are messages of type M.
func decodeMessage[M any, P interface {
	*M
	proto.Message
}](_, value []byte) (P, error) {
	message := P(new(M))
	return message, proto.Unmarshal(value, message)
}

// decodeKeySuffix is the decoder that ignores values.
func decodeKeySuffix(suffix, _ []byte) (string, error) { return string(suffix), nil }

// decodeInt64Value is the decoder of a table whose values are integers.
func decodeInt64Value(_, value []byte) (int64, error) { return decodeInt64(value), nil }
