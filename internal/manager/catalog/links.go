package catalog

import (
	"cmp"

	"github.com/suvela/depotfs/exnode"
)

// These are the only functions that write entries. They keep the directories' summaries
// up to date, check no permission, and fail only if the database does.

// insertRow writes an entry that has no row. It leaves descendants and content to the caller.
func (t *transaction) insertRow(entry Entry) {
	t.setEntryRow(entry)
	t.writeErr = cmp.Or(t.updateGuard(entry), t.writeErr)
	t.countEntry(entry, 1)
	change := t.getTreeChange(entry.parent)
	change.maxPathLength, change.isVisible = max(change.maxPathLength, 1+len(entry.name)), true
	if !t.predatesFormat(5) {
		change.treeReadDay = max(change.treeReadDay, exnode.GetDay(entry.ArrivalTimeUnixNanos))
	}
}

// removeRow is the inverse of insertRow.
func (t *transaction) removeRow(entry Entry) {
	t.deleteRow(encodeEntryKey(entry.parent, entry.getSortName()))
	t.countEntry(entry, -1)
	change := t.getTreeChange(entry.parent)
	change.isVisible, change.hasNameChange = true, true
}

// createEntry adds a new entry to a directory, and returns it as a lookup would. The caller must link a file's content.
func (t *transaction) createEntry(parent Entry, name string, entry Entry) Entry {
	entry.name, entry.Revision, entry.LinkRevision = name, t.revision, cmp.Or(entry.LinkRevision, t.revision)
	if entry.IsDirectory() {
		entry.Directory = t.createDirectoryRecord(parent.Directory, name)
	}
	entry = t.stampArrivalTime(entry).placeBelow(parent)
	t.insertRow(entry)
	if t.getTreeChange(entry.parent).hasNameChange = true; entry.IsStagingDirectory() {
		t.setRow(encodeStagingKey(entry), nil)
	} else {
		t.recordNameChange(entry)
	}
	t.recordChange(Change{Kind: EntryWritten, Path: entry.Path, HasNewData: !entry.IsDirectory() && entry.LinkRevision == t.revision})
	return entry
}

// stampArrivalTime never lowers the time, although managers' clocks differ. A command before format 4 has no proposeTime.
func (t *transaction) stampArrivalTime(entry Entry) Entry {
	entry.ArrivalTimeUnixNanos = max(entry.ArrivalTimeUnixNanos, t.proposeTime)
	return entry
}

func (t *transaction) createDirectoryRecord(parent DirectoryID, name string) DirectoryID {
	t.lastDirectory = max(t.lastDirectory, lastReservedDirectory) + 1
	t.changedDirectories[t.lastDirectory] = &Directory{parent: parent, name: name, hasNoOnlyCopy: !t.predatesFormat(5)}
	return t.lastDirectory
}

// updateEntry replaces the attributes, owner or group of previous by those of updated.
func (t *transaction) updateEntry(previous, updated Entry) {
	updated.Revision = t.revision
	t.countEntry(previous, -1)
	row := updated
	if row.IsDirectory() && !t.predatesFormat(4) { // findFormerChild would take an ancestor's last move for its arrival
		row.LinkRevision = cmp.Or(t.readOwnLinkRevision(previous), row.LinkRevision)
	}
	t.insertRow(row)
	t.recordChange(Change{Kind: EntryWritten, Path: updated.Path})
	if !updated.IsDirectory() {
		return
	}
	t.access.updateDirectory(updated)
	if previous.Attributes.GetMode() == updated.Attributes.GetMode() && previous.Owner == updated.Owner && previous.Group == updated.Group {
		return
	}
	t.recordChange(Change{Kind: TreeExposed, Path: updated.Path})
}

// readOwnLinkRevision returns the revision at which a directory got its name in its parent, or zero if it has no row.
func (t *transaction) readOwnLinkRevision(directory Entry) Revision {
	stored, _, err := t.getChild(newRootEntry(directory.parent), directory.name, true)
	t.writeErr = cmp.Or(t.writeErr, err)
	return stored.LinkRevision
}

// relinkEntry moves an entry, with all its descendants, to an unused name in a directory.
func (t *transaction) relinkEntry(entry, parent Entry, name string) (Entry, error) {
	moved := entry
	moved.name, moved.Revision, moved.LinkRevision = name, t.revision, t.revision
	moved = t.stampArrivalTime(moved).placeBelow(parent)
	isEmpty := true
	switch {
	case entry.IsDirectory():
		directory, err := t.readDirectory(entry.Directory)
		if err != nil {
			return Entry{}, err
		}
		whole, err := t.readWholeSummary(entry.Directory, directory)
		if err == nil {
			whole.rulePins, err = t.listRuleCounts(entry.Directory)
		}
		if err != nil {
			return Entry{}, err
		}
		t.getTreeChange(entry.parent).summary.add(whole, -1)
		t.getTreeChange(moved.parent).add(&treeChange{summary: whole, hasOnlyCopy: !directory.hasNoOnlyCopy}, 1+len(name)+directory.maxPathLength)
		t.getTreeChange(entry.parent).protectionSum -= directory.protectionHash + directory.protectionSum
		t.getTreeChange(moved.parent).protectionSum += directory.protectionHash + directory.protectionSum
		t.countGuardedTotals(entry.Directory, directory, -1)
		directory.parent, directory.name, isEmpty = moved.parent, name, len(directory.summary.users) == 0
		t.countGuardedTotals(entry.Directory, directory, 1)
		t.changedDirectories[entry.Directory] = directory
		t.directoryLocations.Clear()
		clear(t.access.directories)
	case entry.IsFile():
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return Entry{}, err
		}
		t.linkContent(&content, moved)
	}
	if !t.predatesFormat(4) { // the caller may have changed the mode or group, on which the row's charge depends
		stored, _, err := t.getChild(Entry{Directory: entry.parent}, entry.name, entry.IsDirectory())
		if err != nil {
			return Entry{}, err
		}
		entry = stored
	}
	t.removeRow(entry)
	t.insertRow(moved)
	t.getTreeChange(moved.parent).hasNameChange = true
	source := t.getTreeChange(entry.parent)
	source.hasMove = source.hasMove || !isEmpty || moved.parent != trashDirectory && moved.parent != purgedDirectory
	return moved, nil
}

// linkContent makes content that of entry, and gives it a new version.
func (t *transaction) linkContent(content *Content, entry Entry) {
	content.Upload, content.directory, content.name = 0, entry.parent, entry.name
	content.Version, content.PolicyVersion = t.revision, t.revision
	t.writeContent(content)
}

// deleteEntry deletes an entry that has no descendants, and discards its content.
func (t *transaction) deleteEntry(entry Entry) error {
	switch {
	case entry.IsDirectory():
		if err := cmp.Or(t.clearAllDirectMarks(entry.Directory), t.deleteRuns(entry.Directory)); err != nil {
			return err
		} else if entry.IsStagingDirectory() {
			t.deleteRow(encodeStagingKey(entry))
		}
		// The mark counts then sum to zero, so spilling them deletes any rows.
		if err := cmp.Or(t.passChangeToParent(entry.Directory), t.spillMarkCounts(entry.Directory)); err != nil {
			return err
		}
		if err := t.setProtectionHash(entry.Directory, 0); err != nil {
			return err
		}
		t.changedDirectories[entry.Directory] = nil
		delete(t.access.directories, entry.Path)
	case entry.IsFile():
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		t.discardContent(content)
	}
	t.removeRow(entry)
	return nil
}

// recordRemoval tells followers that a path is about to lose its entry, to destination
// unless that is empty. Replacing a file is no removal.
func (t *transaction) recordRemoval(entry Entry, destination string) error {
	removal := &Removal{Destination: destination, Version: entry.LinkRevision, IsDirectory: entry.IsDirectory()}
	removal.OutputPath = entry.GetOutputPath()
	if entry.IsDirectory() {
		directory, err := t.readDirectory(entry.Directory)
		if err != nil {
			return err
		}
		whole, err := t.readWholeSummary(entry.Directory, directory)
		if err != nil {
			return err
		}
		removal.Version, removal.WasUnfinished = max(removal.Version, directory.version), len(whole.marks) > 0
	} else if destination == "" {
		if _, err := t.takeOpenName(entry); err != nil {
			return err
		}
	}
	t.getTreeChange(entry.parent).hasRemoval = true
	t.recordNameChange(entry)
	if !t.isStagedPath(entry.Path) {
		t.recordChange(Change{Kind: EntryRemoved, Path: entry.Path, Removal: removal})
	}
	return nil
}

// recordArrival tells followers that an entry has been moved to its path.
func (t *transaction) recordArrival(entry Entry) {
	t.recordNameChange(entry)
	t.recordChange(Change{Kind: EntryWritten, Path: entry.Path, HasNewData: true})
	if entry.IsDirectory() {
		t.recordChange(Change{Kind: TreeArrived, Path: entry.Path})
	} else {
		t.recheckedPaths = append(t.recheckedPaths, entry.Path)
	}
}

// recordNameChange sets the nameChangeTime of the directory at which entry arrives, or which it leaves.
func (t *transaction) recordNameChange(entry Entry) {
	if t.predatesFormat(4) {
		return
	}
	changeTime := t.proposeTime
	// An upload with a selection, such as one of several files, may save no mtime for its root.
	if upload := t.saving.upload; upload.isTree() && entry.Path != upload.Root && (len(upload.Selection) == 0 || entry.Path != joinPath(upload.Root, entry.name)) {
		changeTime = 0
	}
	t.getTreeChange(entry.parent).nameChangeTime = &changeTime
}
