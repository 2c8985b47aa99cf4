package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const restoredTableSize = 32 << 20

// Restore implements [consensus.StateMachine]. It converts the snapshot to
// sorted tables that also delete every older key, and ingests them in one
// atomic step. Until then, and in views opened before, the old state stays whole.
func (s *Store) Restore(source io.Reader) error {
	fileSystem := s.config.FileSystem
	builder := tableBuilder{
		fileSystem: fileSystem,
		directory:  fileSystem.PathJoin(s.config.Directory, "restore"),
		options:    s.options.MakeWriterOptions(0, s.db.TableFormat()),
		start:      allKeys.start,
	}
	defer builder.removeTables()
	if err := builder.buildTables(source); err != nil {
		return fmt.Errorf("restore catalog: %w", err)
	}
	s.stopMigration()
	if err := s.db.Ingest(context.Background(), builder.paths); err != nil {
		return fmt.Errorf("ingest restored catalog: %w", err)
	}
	return s.reloadState()
}

// tableBuilder writes rows to tables whose key ranges partition allKeys.
type tableBuilder struct {
	fileSystem vfs.FS
	directory  string
	options    sstable.WriterOptions
	paths      []string
	writer     *sstable.Writer
	start      key // of the current table's range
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
	if err := readSnapshot(source, b.addRow); err != nil {
		return err
	}
	return b.finishTable(allKeys.end)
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
func (b *tableBuilder) finishTable(end key) error {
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
