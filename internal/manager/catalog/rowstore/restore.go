package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const restoredTableSize = 32 << 20

// ConvertSnapshot writes the rows of a snapshot to files like those of WriteTable, whose ranges partition all keys.
// It passes their paths to ingest, and then removes temporaryDirectory.
func ConvertSnapshot(
	source io.Reader, fileSystem vfs.FS, temporaryDirectory string, options sstable.WriterOptions, ingest func(paths []string) error,
) error {
	builder := tableBuilder{fileSystem: fileSystem, directory: temporaryDirectory, options: options, start: AllKeys.Start}
	defer builder.removeTables()
	if err := builder.buildTables(source); err != nil {
		return err
	}
	return ingest(builder.paths)
}

// tableBuilder writes rows to tables whose key ranges partition AllKeys.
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
	return b.finishTable(AllKeys.End)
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
