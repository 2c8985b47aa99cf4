package rowstore

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// SplitKeys partitions all keys into ranges that each have at least minBytes of the table files of db, except for the last.
func SplitKeys(db *pebble.DB, minBytes uint64) ([]Range, error) {
	levels, err := db.SSTables()
	files := slices.Concat(levels...)
	slices.SortFunc(files, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var ranges []Range
	remaining, byteCount := AllKeys, uint64(0)
	for _, file := range files {
		if boundary := bytes.Clone(file.Smallest.UserKey); byteCount >= minBytes && !remaining.EndBefore(boundary).isEmpty() {
			ranges, remaining, byteCount = append(ranges, remaining.EndBefore(boundary)), remaining.StartAt(boundary), 0
		}
		byteCount += file.Size
	}
	return append(ranges, remaining), WrapError(err)
}

// WriteTable writes the rows in keys as a table file, and returns their digest. Ingesting the file replaces every row in keys.
func WriteTable(r *Reader, keys Range, options sstable.WriterOptions, destination io.Writer) (*Digest, error) {
	writer, digest := sstable.NewWriter(streamWritable{destination}, options), &Digest{}
	writeErr := writer.DeleteRange(keys.Start, keys.End) // which does not apply to rows of the same file
	readErr := r.VisitRows(keys, func(rowKey, value []byte) bool {
		digest.AddRow(rowKey, value)
		writeErr = cmp.Or(writeErr, writer.Set(rowKey, value))
		return writeErr == nil
	})
	return digest, cmp.Or(readErr, writeErr, writer.Close())
}

// streamWritable adapts a stream, which its owner ends, to objstorage.Writable.
type streamWritable struct{ destination io.Writer }

func (w streamWritable) Write(data []byte) error {
	_, err := w.destination.Write(data)
	return err
}

func (streamWritable) Finish() error { return nil }
func (streamWritable) Abort()        {}
