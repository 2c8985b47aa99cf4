package namespace

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// These are the only functions that write entries. They keep the directories' summaries
// up to date, check no permission, and fail only if the database does.

// InsertRow writes an entry that has no row. It leaves descendants and content to the caller.
func (t *Transaction) InsertRow(entry Entry) {
	t.SetEntryRow(entry)
	t.WriteErr = cmp.Or(t.updateGuard(entry), t.WriteErr)
	t.countEntry(entry, 1)
	change := t.GetTreeChange(entry.Parent)
	change.MaxPathLength, change.IsVisible = max(change.MaxPathLength, 1+len(entry.Name)), true
	if !t.PredatesFormat(5) {
		change.TreeReadDay = max(change.TreeReadDay, exnode.GetDay(entry.ArrivalTimeUnixNanos))
	}
}

// RemoveRow is the inverse of InsertRow.
func (t *Transaction) RemoveRow(entry Entry) {
	t.DeleteRow(EncodeEntryKey(entry.Parent, entry.GetSortName()))
	t.countEntry(entry, -1)
	change := t.GetTreeChange(entry.Parent)
	change.IsVisible, change.HasNameChange = true, true
}

// CreateEntry adds a new entry to a directory, and returns it as a lookup would. The caller must link a file's content.
func (t *Transaction) CreateEntry(parent Entry, name string, entry Entry) Entry {
	entry.Name, entry.Revision, entry.LinkRevision = name, t.Revision(), cmp.Or(entry.LinkRevision, t.Revision())
	if entry.IsDirectory() {
		entry.Directory = t.CreateDirectoryRecord(parent.Directory, name)
	}
	entry = t.StampArrivalTime(entry).PlaceBelow(parent)
	t.InsertRow(entry)
	if t.GetTreeChange(entry.Parent).HasNameChange = true; entry.IsStagingDirectory() {
		t.SetRow(EncodeStagingKey(entry), nil)
	} else {
		t.recordNameChange(entry)
	}
	t.RecordChange(changelog.Change{Kind: changelog.EntryWritten, Path: entry.Path, HasNewData: !entry.IsDirectory() && entry.LinkRevision == t.Revision()})
	return entry
}

// StampArrivalTime never lowers the time, although managers' clocks differ. A command before format 4 has no proposeTime.
func (t *Transaction) StampArrivalTime(entry Entry) Entry {
	entry.ArrivalTimeUnixNanos = max(entry.ArrivalTimeUnixNanos, t.ProposeTime)
	return entry
}

// UpdateEntry replaces the attributes, owner or group of previous by those of updated.
func (t *Transaction) UpdateEntry(previous, updated Entry) {
	updated.Revision = t.Revision()
	t.countEntry(previous, -1)
	row := updated
	if row.IsDirectory() && !t.PredatesFormat(4) { // findFormerChild would take an ancestor's last move for its arrival
		row.LinkRevision = cmp.Or(t.ReadOwnLinkRevision(previous), row.LinkRevision)
	}
	t.InsertRow(row)
	t.RecordChange(changelog.Change{Kind: changelog.EntryWritten, Path: updated.Path})
	if !updated.IsDirectory() {
		return
	}
	t.Access.updateDirectory(updated)
	if previous.Attributes.GetMode() == updated.Attributes.GetMode() && previous.Owner == updated.Owner && previous.Group == updated.Group {
		return
	}
	t.RecordChange(changelog.Change{Kind: changelog.TreeExposed, Path: updated.Path})
}

// ReadOwnLinkRevision returns the revision at which an entry got its name in its parent, or zero if it has no row.
func (t *Transaction) ReadOwnLinkRevision(entry Entry) core.Revision {
	stored, _, err := t.GetChild(NewRootEntry(entry.Parent), entry.Name, entry.IsDirectory())
	t.WriteErr = cmp.Or(t.WriteErr, err)
	return stored.LinkRevision
}

// RelinkEntry moves an entry, with all its descendants, to an unused name in a directory.
func (t *Transaction) RelinkEntry(entry, parent Entry, name string) (Entry, error) {
	moved := entry
	moved.Name, moved.Revision, moved.LinkRevision = name, t.Revision(), t.Revision()
	moved = t.StampArrivalTime(moved).PlaceBelow(parent)
	isEmpty := true
	switch {
	case entry.IsDirectory():
		directory, whole, err := t.ReadWholeDirectory(entry.Directory)
		if err == nil {
			whole.RulePins, err = t.ListRuleCounts(entry.Directory)
		}
		if err != nil {
			return Entry{}, err
		}
		if !t.PredatesFormat(6) && t.GetEpoch() > 0 && uint64(t.ReadOwnLinkRevision(entry))>>pb.EpochShift < t.GetEpoch() {
			directory.HasNoOnlyCopy = false // its receipts may be lost, which its new LinkRevision would hide
		}
		t.GetTreeChange(entry.Parent).Summary.Add(whole, -1)
		t.GetTreeChange(moved.Parent).Add(&accounting.TreeChange{Summary: whole, HasOnlyCopy: !directory.HasNoOnlyCopy}, 1+len(name)+directory.MaxPathLength)
		t.GetTreeChange(entry.Parent).ProtectionSum -= directory.ProtectionHash + directory.ProtectionSum
		t.GetTreeChange(moved.Parent).ProtectionSum += directory.ProtectionHash + directory.ProtectionSum
		t.CountGuardedTotals(entry.Directory, directory, -1)
		directory.Parent, directory.Name, isEmpty = moved.Parent, name, len(directory.Summary.Users) == 0
		t.CountGuardedTotals(entry.Directory, directory, 1)
		t.ChangedDirectories[entry.Directory] = directory
		t.DirectoryLocations.Clear()
		clear(t.Access.Directories)
	case entry.IsFile():
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return Entry{}, err
		}
		t.LinkContent(&content, moved)
	}
	if !t.PredatesFormat(4) { // the caller may have changed the mode or group, on which the row's charge depends
		stored, _, err := t.GetChild(Entry{Directory: entry.Parent}, entry.Name, entry.IsDirectory())
		if err != nil {
			return Entry{}, err
		}
		entry = stored
	}
	t.RemoveRow(entry)
	t.InsertRow(moved)
	t.GetTreeChange(moved.Parent).HasNameChange = true
	source := t.GetTreeChange(entry.Parent)
	source.HasMove = source.HasMove || !isEmpty || moved.Parent != core.TrashDirectory && moved.Parent != core.PurgedDirectory
	return moved, nil
}

// LinkContent makes content that of entry, and gives it a new version.
func (t *Transaction) LinkContent(content *replication.Content, entry Entry) {
	content.Upload, content.Directory, content.Name = 0, entry.Parent, entry.Name
	content.Version, content.PolicyVersion = t.Revision(), t.Revision()
	t.WriteContent(content)
}

// DeleteEntry deletes an entry that has no descendants, and discards its content.
func (t *Transaction) DeleteEntry(entry Entry) error {
	switch {
	case entry.IsDirectory():
		if err := cmp.Or(t.ClearAllDirectMarks(entry.Directory), t.deleteRuns(entry.Directory)); err != nil {
			return err
		} else if entry.IsStagingDirectory() {
			t.DeleteRow(EncodeStagingKey(entry))
		}
		// The mark counts then sum to zero, so spilling them deletes any rows.
		if err := cmp.Or(t.PassChangeToParent(entry.Directory), t.SpillMarkCounts(entry.Directory)); err != nil {
			return err
		}
		if err := t.SetProtectionHash(entry.Directory, 0); err != nil {
			return err
		}
		t.ChangedDirectories[entry.Directory] = nil
		delete(t.Access.Directories, entry.Path)
	case entry.IsFile():
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		t.DiscardContent(content)
	}
	t.RemoveRow(entry)
	return nil
}

// RecordRemoval tells followers that a path is about to lose its entry, to destination
// unless that is empty. Replacing a file is no removal.
func (t *Transaction) RecordRemoval(entry Entry, destination string) error {
	removal := &changelog.Removal{Destination: destination, Version: entry.LinkRevision, IsDirectory: entry.IsDirectory()}
	removal.OutputPath = entry.GetOutputPath()
	if entry.IsDirectory() {
		directory, whole, err := t.ReadWholeDirectory(entry.Directory)
		if err != nil {
			return err
		}
		removal.Version, removal.WasUnfinished = max(removal.Version, directory.Version), len(whole.Marks) > 0
	} else if destination == "" {
		if _, err := t.TakeOpenName(entry); err != nil {
			return err
		}
	}
	t.GetTreeChange(entry.Parent).HasRemoval = true
	t.recordNameChange(entry)
	if !t.IsStagedPath(entry.Path) {
		t.RecordChange(changelog.Change{Kind: changelog.EntryRemoved, Path: entry.Path, Removal: removal})
	}
	return nil
}

// RecordArrival tells followers that an entry has been moved to its path.
func (t *Transaction) RecordArrival(entry Entry) {
	t.recordNameChange(entry)
	t.RecordChange(changelog.Change{Kind: changelog.EntryWritten, Path: entry.Path, HasNewData: true})
	if entry.IsDirectory() {
		t.RecordChange(changelog.Change{Kind: changelog.TreeArrived, Path: entry.Path})
	} else {
		t.RecheckedPaths = append(t.RecheckedPaths, entry.Path)
	}
}

// recordNameChange sets the nameChangeTime of the directory at which entry arrives, or which it leaves.
func (t *Transaction) recordNameChange(entry Entry) {
	if t.PredatesFormat(4) {
		return
	}
	changeTime := t.ProposeTime
	// An upload with a selection, such as one of several files, may save no mtime for its root.
	if upload := t.Saving.Upload; upload.IsTree() && entry.Path != upload.Root && (len(upload.Selection) == 0 || entry.Path != core.JoinPath(upload.Root, entry.Name)) {
		changeTime = 0
	}
	t.GetTreeChange(entry.Parent).NameChangeTime = &changeTime
}

// SavedFile is the update of a SaveFiles command that is being executed. It is zero in any other command.
type SavedFile struct {
	Upload     pending.Upload
	ClosedBits uint32
	Result     *pb.FileResult
	IsStaged   bool // it may write below a staging directory
}

// EditOutputRecord changes the record of a staged output. Readers see no change.
func (t *Transaction) EditOutputRecord(entry *Entry, edit func(*pb.OutputRecord)) {
	stored, _, err := t.GetChild(NewRootEntry(entry.Parent), entry.Name, entry.IsDirectory())
	entry.Output = proto.CloneOf(cmp.Or(stored.Output, &pb.OutputRecord{}))
	edit(entry.Output)
	stored.Output, t.WriteErr = entry.Output, cmp.Or(t.WriteErr, err)
	t.SetEntryRow(stored)
}

// FlushTrees ends a command. It writes what the command has left in memory of the trees that it has changed.
func (t *Transaction) FlushTrees() error {
	if err := t.PropagateChanges(); err != nil {
		return err
	}
	t.unpublishChangedOutputs()
	return t.FlushDirectories()
}

// unpublishChangedOutputs ends a command. It makes each output in which a name has changed an ordinary directory.
func (t *Transaction) unpublishChangedOutputs() {
	for _, id := range t.ChangedOutputs {
		if directory := t.ChangedDirectories[id]; directory != nil {
			entry := Entry{Parent: directory.Parent, Name: directory.Name, Attributes: NewDirectoryAttributes(0)}
			t.EditOutputRecord(&entry, func(record *pb.OutputRecord) { record.IsPublished = false })
		}
	}
}

// deleteRuns precedes the deletion of a directory.
func (t *Transaction) deleteRuns(root core.DirectoryID) error {
	if t.PredatesFormat(5) {
		return nil
	}
	suffixes, _, err := core.Collect(rowstore.ScanRange(&t.Rows, rowstore.WithPrefix(EncodeRunKey(root, "")), rowstore.DecodeKeySuffix), -1)
	for _, suffix := range suffixes {
		t.DeleteRow(core.NewKey(core.TableRun).WithString(suffix))
	}
	return err
}

// EncodeRunKey returns the key of the run of owner at a directory.
func EncodeRunKey(root core.DirectoryID, owner string) core.Key {
	return core.NewKey(core.TableRun).WithUint64(uint64(root)).WithString(owner)
}

// PurgeEntry deletes a file at once, and hands a tree to CollectEntries.
func (t *Transaction) PurgeEntry(entry Entry) error {
	if !entry.IsDirectory() {
		return t.DeleteEntry(entry)
	}
	_, err := t.RelinkEntry(entry, NewRootEntry(core.PurgedDirectory), t.AllocateTrashID().GetName())
	return err
}
