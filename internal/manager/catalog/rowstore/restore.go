package rowstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const restoredTableSize = 32 << 20

// Restore replaces all rows of db, which was opened with options, by those of a snapshot. It converts them to sorted
// tables in temporaryDirectory that also delete every older key, calls beforeReplacing, and ingests them in
// one atomic step. Until then, and in Pebble snapshots that were opened before, the old state stays whole.
func Restore(db *pebble.DB, options *pebble.Options, temporaryDirectory string, source io.Reader, beforeReplacing func()) error {
	builder := tableBuilder{fileSystem: options.FS, directory: temporaryDirectory, options: options.MakeWriterOptions(0, db.TableFormat()), start: allKeys.Start}
	defer builder.removeTables()
	if err := builder.buildTables(source); err != nil {
		return err
	}
	beforeReplacing()
	return db.Ingest(context.Background(), builder.paths)
}

// tableBuilder writes rows to tables whose key ranges partition allKeys.
type tableBuilder struct {
	fileSystem vfs.FS
	directory  string
	options    sstable.WriterOptions
	paths      []string
	writer     *sstable.Writer
	start      []byte // of the current table's range
}

func (b *tableBuilder) buildTables(source io.Reader) error {
	// Tables left by a crash may be hard links to ingested ones, and must not be overwritten.
	if err := b.fileSystem.RemoveAll(b.directory); err != nil {
		return err
	}
	if err := b.fileSystem.MkdirAll(b.directory, 0o700); err != nil {
		return err
	}
	if err := b.startTable(); err != nil {
		return err
	}
	if err := ReadSnapshot(source, b.addRow); err != nil {
		return err
	}
	return b.finishTable(allKeys.End)
}

func (b *tableBuilder) addRow(rowKey, value []byte) error {
	if b.writer.Raw().EstimatedSize() >= restoredTableSize {
		if err := b.finishTable(bytes.Clone(rowKey)); err != nil {
			return err
		}
		if err := b.startTable(); err != nil {
			return err
		}
	}
	return b.writer.Set(rowKey, value)
}

func (b *tableBuilder) startTable() error {
	path := b.fileSystem.PathJoin(b.directory, fmt.Sprintf("%06d.sst", len(b.paths)))
	file, err := b.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	b.paths = append(b.paths, path)
	b.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), b.options)
	return nil
}

// finishTable adds a tombstone over the table's range, which does not apply to rows of the same table.
func (b *tableBuilder) finishTable(end []byte) error {
	err := errors.Join(b.writer.DeleteRange(b.start, end), b.writer.Close())
	b.writer, b.start = nil, end
	return err
}

// removeTables ignores failures, because the next restore removes what is left.
func (b *tableBuilder) removeTables() {
	if b.writer != nil {
		_ = b.writer.Close()
	}
	_ = b.fileSystem.RemoveAll(b.directory)
}
