package catalog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Format 1 keyed each entry by its full path, and had no directory records. Each manager migrates its
// own copy in the background, when it opens it or restores a snapshot. Every step is one transaction
// that also stores where the next one starts, so a crash, or a snapshot taken meanwhile, loses nothing.
//
// The migration changes no version, extent or row of the depot index. The view from before it stays
// published, so leases are renewed throughout. Commands and reads of the namespace wait.

// migrationBatchSize is the number of entries that one step converts.
var migrationBatchSize = 8192

// beginMigration is the first step. From here on, a release that reads only format 1 refuses the catalog.
func (t *transaction) beginMigration() error {
	t.format = 2
	t.deleteRange(rowstore.WithPrefix(newKey(tableFormat1LastMove)))
	// The accounts are built anew: here for the pending files, and in later steps for the others.
	t.deleteRange(rowstore.WithPrefix(newKey(tableUsage)))
	t.ledger = ledger{}
	for upload, err := range t.ScanUploads() {
		if err != nil {
			return err
		}
		for content, err := range t.ScanPending(upload.ID, "") {
			if err != nil {
				return err
			}
			t.charges.addContent(content.charged, 1)
		}
	}
	return nil
}

func decodeFormat1Entry(sortKey, value []byte) (Entry, error) {
	entry, err := decodeEntryRecord(value)
	entry.Path = strings.TrimSuffix(string(sortKey), "/")
	return entry, err
}

// migrateBatch converts the next entries. In order of sort key, each comes after its parent.
func (t *transaction) migrateBatch() error {
	table := rowstore.WithPrefix(newKey(tableFormat1Entry))
	keys := table.StartAfter(newKey(tableFormat1Entry).withString(t.migrationCursor))
	entries, more, err := Collect(rowstore.ScanRange(&t.rows, keys, decodeFormat1Entry), migrationBatchSize)
	if err != nil {
		return err
	}
	contents := t.NewExtentReader()
	defer contents.Close()
	for _, entry := range entries {
		if err := t.migrateEntry(entry, contents); err != nil {
			return fmt.Errorf("entry %q: %w", entry.Path, err)
		}
		t.migrationCursor = entry.SortKey()
	}
	// Propagating before isMigrating is cleared leaves the counters alone, which are already right.
	if err := t.propagateChanges(); more || err != nil {
		return err
	}
	t.deleteRange(table)
	t.isMigrating, t.migrationCursor = false, ""
	return nil
}

func (t *transaction) migrateEntry(entry Entry, contents *ExtentReader) error {
	parentPath, name := splitPath(entry.Path)
	parent, err := t.access.findDeepestEntry(parentPath, true)
	if err == nil && (parent.Path != parentPath || !parent.IsDirectory()) {
		err = fmt.Errorf("%q is not a directory", parentPath)
	}
	if err != nil {
		return err
	}
	entry.parent, entry.name = parent.Directory, name
	switch {
	case entry.IsDirectory():
		entry.Directory = t.createDirectoryRecord(parent.Directory, name)
		t.access.directories[entry.Path] = entry
	case entry.IsFile():
		file, err := contents.RequireFile(entry)
		if err != nil {
			return err
		}
		file.directory, file.name, file.charged = parent.Directory, name, contentCharge{}
		t.writeContent(&file.Content)
	}
	t.insertRow(entry)
	return nil
}

// runMigrationStep commits one step at the current revision. It syncs, because no log would repeat the step.
func (s *Store) runMigrationStep(step func(*transaction) error) error {
	t := s.beginTransaction(s.state.revision, nil)
	defer t.close()
	if err := step(t); err != nil {
		return fmt.Errorf("migrate catalog to format %d: %w", FormatVersion, err)
	}
	return cmp.Or(s.commitTransaction(t), s.Sync())
}

// finishMigration runs the remaining steps, if any. If ctx ends first, the next start of the store continues them.
func (s *Store) finishMigration(ctx context.Context) error {
	if !s.state.isMigrating || s.config.ReadOnly {
		return nil
	}
	logger, start := cmp.Or(s.config.Logger, slog.Default()), time.Now()
	logger.Info("migrating the catalog; requests wait, and leases are renewed", "format", FormatVersion, "files", s.state.counters.Files)
	for s.state.isMigrating {
		if err := cmp.Or(s.runMigrationStep((*transaction).migrateBatch), ctx.Err()); err != nil {
			return err
		}
	}
	s.publishView()
	logger.Info("migrated the catalog", "duration", time.Since(start))
	return nil
}

// beginFormat2 runs before the first command of format 2, so at the same revision on every manager.
// It marks what the resumable uploads of format 1, which are those of put and import, have left
// unfinished, and keeps the directories that users have shared open to them.
func (t *transaction) beginFormat2() error {
	t.commandFormat = 2
	for upload, err := range t.ScanUploads() {
		if err == nil {
			err = t.adoptFormat1Upload(upload)
		}
		if err != nil {
			return err
		}
	}
	return t.openSharedDirectories()
}

// format1MultipartPaths are the implicit parents below which all gateways keep their multipart uploads.
var format1MultipartPaths = []string{"/.s3-multipart", "/.s3-multipart/parts", "/.s3-multipart/uploads"}

// openSharedDirectories gives the mode of an implicit parent to those of format 1 that hold another user's
// entries. They had mode 0755, which was not enforced, and a modification time without nanoseconds.
func (t *transaction) openSharedDirectories() error {
	var shared []Entry
	isShared := func(directory Entry) (bool, error) {
		record, err := t.getDirectory(directory.Directory)
		if err != nil {
			return false, err
		}
		hasOtherOwner := record.summary.hasOtherOwner(directory.Owner)
		if hasOtherOwner || slices.Contains(format1MultipartPaths, directory.Path) {
			shared = append(shared, directory)
		}
		return hasOtherOwner || directory.Path == format1MultipartPaths[0], nil
	}
	for _, err := range t.ScanDescendants(newRootEntry(rootDirectory), Walk{Descend: isShared}) {
		if err != nil {
			return err
		}
	}
	for _, directory := range shared {
		if attributes := proto.CloneOf(directory.Attributes); attributes.GetMode() == format1ParentMode && attributes.GetModTimeNanos() == 0 {
			updated := directory
			attributes.Mode, updated.Attributes = sharedDirectoryMode, attributes
			t.updateEntry(directory, updated)
		}
	}
	return t.propagateChanges()
}

func (t *transaction) adoptFormat1Upload(upload Upload) error {
	upload.OpenedAt = upload.LastHeartbeat
	root, _, err := t.GetEntry(upload.Root)
	if err == nil && root.IsDirectory() && upload.IsResumable() {
		upload.Kind = pb.UploadKind_UPLOAD_KIND_TREE
		err = t.setMark(root.Directory, upload.ID, upload.encodeMark())
	}
	t.writeUpload(upload)
	return err
}
