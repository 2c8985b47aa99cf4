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

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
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
	t.Format = 2
	t.DeleteRange(rowstore.WithPrefix(core.NewKey(core.TableFormat1LastMove)))
	// The accounts are built anew: here for the pending files, and in later steps for the others.
	t.DeleteRange(rowstore.WithPrefix(core.NewKey(core.TableUsage)))
	t.Ledger = accounting.Ledger{}
	for upload := range t.ScanUploads() {
		for content, err := range t.ScanPending(upload.ID, "") {
			if err != nil {
				return err
			}
			t.Charges.AddContent(content.Charged, 1)
		}
	}
	return nil
}

func decodeFormat1Entry(sortKey, value []byte) (namespace.Entry, error) {
	entry, err := namespace.DecodeEntryRecord(value)
	entry.Path = strings.TrimSuffix(string(sortKey), "/")
	return entry, err
}

// migrateBatch converts the next entries. In order of sort key, each comes after its parent.
func (t *transaction) migrateBatch() error {
	table := rowstore.WithPrefix(core.NewKey(core.TableFormat1Entry))
	keys := table.StartAfter(core.NewKey(core.TableFormat1Entry).WithString(t.MigrationCursor))
	entries, more, err := core.Collect(rowstore.ScanRange(&t.Rows, keys, decodeFormat1Entry), migrationBatchSize)
	if err != nil {
		return err
	}
	contents := t.NewExtentReader()
	defer contents.Close()
	for _, entry := range entries {
		if err := t.migrateEntry(entry, contents); err != nil {
			return fmt.Errorf("entry %q: %w", entry.Path, err)
		}
		t.MigrationCursor = entry.SortKey()
	}
	// Propagating before isMigrating is cleared leaves the counters alone, which are already right.
	if err := t.PropagateChanges(); more || err != nil {
		return err
	}
	t.DeleteRange(table)
	t.IsMigrating, t.MigrationCursor = false, ""
	return nil
}

func (t *transaction) migrateEntry(entry namespace.Entry, contents *replication.ExtentReader) error {
	parentPath, name := core.SplitPath(entry.Path)
	parent, err := t.Access.FindDeepestEntry(parentPath, true)
	if err == nil && (parent.Path != parentPath || !parent.IsDirectory()) {
		err = fmt.Errorf("%q is not a directory", parentPath)
	}
	if err != nil {
		return err
	}
	entry.Parent, entry.Name = parent.Directory, name
	switch {
	case entry.IsDirectory():
		entry.Directory = t.CreateDirectoryRecord(parent.Directory, name)
		t.Access.Directories[entry.Path] = entry
	case entry.IsFile():
		file, err := namespace.RequireFile(contents, entry)
		if err != nil {
			return err
		}
		file.Directory, file.Name, file.Charged = parent.Directory, name, accounting.ContentCharge{}
		t.WriteContent(&file.Content)
	}
	t.InsertRow(entry)
	return nil
}

// runMigrationStep commits one step at the current revision. It syncs, because no log would repeat the step.
func (s *Store) runMigrationStep(step func(*transaction) error) error {
	t := s.beginTransaction(s.state.Revision(), nil)
	defer t.Close()
	if err := step(t); err != nil {
		return fmt.Errorf("migrate catalog to format %d: %w", core.FormatVersion, err)
	}
	return cmp.Or(s.commitTransaction(t), s.Sync())
}

// finishMigration runs the remaining steps, if any. If ctx ends first, the next start of the store continues them.
func (s *Store) finishMigration(ctx context.Context) error {
	if !s.state.IsMigrating || s.config.ReadOnly {
		return nil
	}
	logger, start := cmp.Or(s.config.Logger, slog.Default()), time.Now()
	logger.Info("migrating the catalog; requests wait, and leases are renewed", "format", core.FormatVersion, "files", s.state.Counts.Files)
	for s.state.IsMigrating {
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
	t.CommandFormat = 2
	for upload := range t.ScanUploads() {
		if err := t.adoptFormat1Upload(upload); err != nil {
			return err
		}
	}
	return t.openSharedDirectories()
}

// openSharedDirectories gives the mode of an implicit parent to those of format 1 that hold another user's
// entries. They had mode 0755, which was not enforced, and a modification time without nanoseconds.
func (t *transaction) openSharedDirectories() error {
	var shared []namespace.Entry
	isShared := func(directory namespace.Entry) (bool, error) {
		record, err := t.GetDirectory(directory.Directory)
		if err != nil {
			return false, err
		}
		hasOtherOwner := record.Summary.HasOtherOwner(directory.Owner)
		if hasOtherOwner || slices.Contains(namespace.Format1MultipartPaths, directory.Path) {
			shared = append(shared, directory)
		}
		return hasOtherOwner || directory.Path == namespace.Format1MultipartPaths[0], nil
	}
	for _, err := range t.ScanDescendants(namespace.NewRootEntry(core.RootDirectory), namespace.Walk{Descend: isShared}) {
		if err != nil {
			return err
		}
	}
	for _, directory := range shared {
		if attributes := proto.CloneOf(directory.Attributes); attributes.GetMode() == privacy.Format1ParentMode && attributes.GetModTimeNanos() == 0 {
			updated := directory
			attributes.Mode, updated.Attributes = namespace.SharedDirectoryMode, attributes
			t.UpdateEntry(directory, updated)
		}
	}
	return t.PropagateChanges()
}

func (t *transaction) adoptFormat1Upload(upload pending.Upload) error {
	upload.OpenedAt = upload.LastHeartbeat
	root, _, err := t.GetEntry(upload.Root)
	if err == nil && root.IsDirectory() && upload.IsResumable() {
		upload.Kind = pb.UploadKind_UPLOAD_KIND_TREE
		err = t.SetMark(root.Directory, upload.ID, upload.EncodeMark())
	}
	t.WriteUpload(upload)
	return err
}

// beginFormat3 runs before the first command of format 3, so at the same revision on every manager.
// It converts the rows whose meaning has changed. From here on, a release that reads only format 2 refuses the catalog.
func (t *transaction) beginFormat3() error {
	t.Format, t.CommandFormat = 3, 3
	return t.PropagateChanges()
}

// beginFormat5 runs before the first command of format 5, so at the same revision on every manager.
// From here on, a release that reads only format 4 refuses the catalog.
func (t *transaction) beginFormat5() error {
	t.Format, t.CommandFormat, t.FirstFormat5Revision = 5, 5, t.Revision()
	t.LastGuarded = 0 // no directory has a protection hash yet
	return cmp.Or(t.BackfillGroups(), t.PropagateChanges())
}
