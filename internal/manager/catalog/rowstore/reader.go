// Package rowstore reads and copies the rows of a Pebble database. The first byte of
// a key selects a table. The package knows nothing else about keys or values.
package rowstore

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
)

// ErrStorage marks a failure of this manager's database. Other managers do not
// share it, so it stops the manager instead of becoming a command's result.
var ErrStorage = errors.New("catalog storage")

// ErrInconsistent marks a broken invariant of the rows or of the code that executes a command. Every manager has the
// same rows and code, so it rejects the command instead of stopping them all. It also matches ErrStorage, so that no part of the command goes on.
var ErrInconsistent = fmt.Errorf("%w is inconsistent", ErrStorage)

// WrapInconsistency marks err, unless it is nil or an ErrStorage, as an ErrInconsistent.
func WrapInconsistency(err error) error {
	if err == nil || errors.Is(err, ErrStorage) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInconsistent, err)
}

// WrapError marks err, unless it is nil, as an ErrStorage.
func WrapError(err error) error {
	if err == nil || errors.Is(err, ErrStorage) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrStorage, err)
}

// Reader reads a database, a snapshot of one, or a batch with its own writes.
type Reader struct {
	Source pebble.Reader
	// OnRead, if set, is called for each lookup, scan and scanned row, with the bytes that it has read.
	// Caching and prefetching do not change these calls. The user of a Cursor or of WithIterator must call ReportRead.
	OnRead     func(byteCount int)
	prefetched prefetched
	lookups    map[byte]*tableLookups // by table; nil unless the reader caches
}

// ReportRead calls OnRead.
func (r *Reader) ReportRead(byteCount int) {
	if r.OnRead != nil {
		r.OnRead(byteCount)
	}
}

func (r *Reader) reportCurrentRow(iterator *pebble.Iterator) {
	if r.OnRead != nil {
		value := iterator.LazyValue()
		r.OnRead(len(iterator.Key()) + value.Len())
	}
}

// Decoder converts a row to a value. It receives the key without its table
// byte, and must not retain either argument.
type Decoder[T any] func(suffix, value []byte) (T, error)

// Get looks up one row.
func Get[T any](r *Reader, rowKey []byte, decode Decoder[T]) (row T, found bool, err error) {
	value, found, err := r.lookUpRow(rowKey)
	if err != nil {
		return row, false, WrapError(err)
	}
	if r.ReportRead(len(rowKey) + len(value)); !found {
		return row, false, nil
	}
	row, err = decode(rowKey[1:], value)
	return row, err == nil, WrapInconsistency(err)
}

// ScanRange iterates over the rows in a range. It does not see writes made after it starts.
func ScanRange[T any](r *Reader, keys Range, decode Decoder[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		r.ReportRead(0)
		err := r.WithIterator(keys, func(iterator *pebble.Iterator) error {
			first, next := iterator.First, iterator.Next
			if keys.descending {
				first, next = iterator.Last, iterator.Prev
			}
			for valid := first(); valid; valid = next() {
				r.reportCurrentRow(iterator)
				row, err := DecodeCurrent(iterator, decode)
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

// GetFirst returns the first row that a scan of the range would yield.
func GetFirst[T any](r *Reader, keys Range, decode Decoder[T]) (row T, found bool, err error) {
	for row, err := range ScanRange(r, keys, decode) {
		return row, err == nil, err
	}
	return row, false, nil
}

// WithIterator calls use with an iterator over a range, unless that is empty.
func (r *Reader) WithIterator(keys Range, use func(*pebble.Iterator) error) error {
	if keys.isEmpty() {
		return nil
	}
	iterator, err := r.Source.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
	if err == nil {
		defer iterator.Close()
		err = use(iterator)
	}
	return WrapError(err)
}

// VisitRows calls visit with each row in a range, until it returns false. visit must not retain its arguments.
func (r *Reader) VisitRows(keys Range, visit func(rowKey, value []byte) bool) error {
	r.ReportRead(0)
	return r.WithIterator(keys, func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			r.reportCurrentRow(iterator)
			if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
				return err
			}
		}
		return iterator.Error()
	})
}

// DecodeCurrent decodes the row at which an iterator is.
func DecodeCurrent[T any](iterator *pebble.Iterator, decode Decoder[T]) (row T, err error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return row, err
	}
	row, err = decode(iterator.Key()[1:], value)
	return row, WrapInconsistency(err)
}

// DecodeMessage is the decoder of a table whose values are messages of type M.
func DecodeMessage[M any, P interface {
	*M
	proto.Message
}](_, value []byte) (P, error) {
	message := P(new(M))
	return message, proto.Unmarshal(value, message)
}

// DecodeKeySuffix is the decoder that ignores values.
func DecodeKeySuffix(suffix, _ []byte) (string, error) { return string(suffix), nil }

// HasRow reports whether a row exists.
func (r *Reader) HasRow(rowKey []byte) (bool, error) {
	_, found, err := Get(r, rowKey, func(_, _ []byte) (struct{}, error) { return struct{}{}, nil })
	return found, err
}
