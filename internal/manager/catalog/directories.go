package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// DirectoryID names a directory for as long as it exists, wherever it is moved. Managers that
// migrated at different revisions have different IDs, so no command or result may depend on one.
type DirectoryID uint64

const directoryIDSize = 8

// These directories have no parent, and no path leads to the last two.
const (
	rootDirectory DirectoryID = 1 + iota
	// trashDirectory holds what can be restored. Its children are named by their TrashID.
	trashDirectory
	// purgedDirectory holds, under the same kind of name, the trees that await deletion.
	purgedDirectory

	lastReservedDirectory = purgedDirectory
)

// Directory is what the catalog knows about a whole subtree. With it, a tree of any size is
// measured, checked, moved and charged to another account by reading and writing a few rows.
type Directory struct {
	// These are the last revisions with any change below the directory, with
	// any removal, and with a move or the removal of a tree, which a walk can miss.
	version, lastRemoval, lastMove Revision
	// maxPathLength is an upper bound of the length of the descendants' paths, less the directory's own.
	maxPathLength   int
	summary         summary
	directMarks     []UploadID // sorted; summary counts them too
	hasSpilledMarks bool       // summary.marks is incomplete; see markcounts.go

	nameChangeTime int64 // as in [pb.Tree]

	isPublishedOutput, hasNoOnlyCopy bool // as in [pb.DirectoryRecord]

	// See guards.go.
	guard            string
	guarded          guardedTotals
	hasTooManyGuards bool

	protectionHash, protectionSum uint64 // as in [pb.DirectoryRecord]

	readDay, treeReadDay exnode.Day // as in [pb.DirectoryRecord]

	parent DirectoryID
	name   string
	// firstSortName is a lower bound of the children of a hidden directory, which are deleted
	// in order. It spares each batch a scan over the tombstones of the earlier ones.
	firstSortName string
}

func encodeDirectoryKey(id DirectoryID) key { return newKey(tableDirectory).withUint64(uint64(id)) }

func decodeDirectory(suffix, value []byte) (*Directory, error) {
	record, err := rowstore.DecodeMessage[pb.DirectoryRecord](suffix, value)
	directory := &Directory{
		version: Revision(record.GetVersion()), lastRemoval: Revision(record.GetLastRemoval()), lastMove: Revision(record.GetLastMove()),
		maxPathLength: int(record.GetMaxPathLength()), summary: decodeSummary(record.GetSummary()), hasSpilledMarks: record.GetHasSpilledMarks(),
		parent: DirectoryID(record.GetParentId()), name: string(record.GetName()), firstSortName: string(record.GetFirstSortName()),
		nameChangeTime:    record.GetNameChangeTimeUnixNanos(),
		isPublishedOutput: record.GetIsPublishedOutput(), hasNoOnlyCopy: record.GetHasNoOnlyCopy(),
		guard: record.GetGuard(), guarded: decodeGuardedTotals(record.GetGuardedTotals()), hasTooManyGuards: record.GetHasTooManyGuards(),
		protectionHash: record.GetProtectionHash(), protectionSum: record.GetProtectionSum(),
		readDay: exnode.Day(record.GetReadDay()), treeReadDay: exnode.Day(record.GetTreeReadDay()),
	}
	for _, upload := range record.GetDirectMarks() {
		directory.directMarks = append(directory.directMarks, UploadID(upload))
	}
	return directory, err
}

func (d *Directory) encodeRecord() *pb.DirectoryRecord {
	record := &pb.DirectoryRecord{
		Version: uint64(d.version), LastRemoval: uint64(d.lastRemoval), LastMove: uint64(d.lastMove),
		MaxPathLength: uint32(d.maxPathLength), Summary: d.summary.encode(), HasSpilledMarks: d.hasSpilledMarks,
		ParentId: uint64(d.parent), Name: []byte(d.name), FirstSortName: []byte(d.firstSortName), NameChangeTimeUnixNanos: d.nameChangeTime,
		Guard: d.guard, GuardedTotals: d.guarded.encode(), HasTooManyGuards: d.hasTooManyGuards,
		IsPublishedOutput: d.isPublishedOutput, HasNoOnlyCopy: d.hasNoOnlyCopy,
		ProtectionHash: d.protectionHash, ProtectionSum: d.protectionSum, ReadDay: uint32(d.readDay), TreeReadDay: uint32(d.treeReadDay),
	}
	for _, upload := range d.directMarks {
		record.DirectMarks = append(record.DirectMarks, uint64(upload))
	}
	return record
}

// getDirectory returns a directory that exists. In a transaction, its subtree's fields lag until propagateChanges.
func (r *reader) getDirectory(id DirectoryID) (*Directory, error) {
	if directory, isChanged := r.changedDirectories[id]; isChanged {
		return directory, nil
	}
	if directory, isCached := r.storedDirectories[id]; isCached {
		return directory, nil
	}
	directory, found, err := rowstore.Get(&r.rows, encodeDirectoryKey(id), decodeDirectory)
	if found && err == nil && r.storedDirectories != nil {
		r.storedDirectories[id] = directory
	}
	switch {
	case found || err != nil:
		return directory, err
	case id <= lastReservedDirectory:
		return &Directory{}, nil
	default:
		return nil, rowstore.WrapError(fmt.Errorf("directory %d has no record", id))
	}
}

// Tree describes the descendants of the directory at a path.
type Tree struct {
	Totals
	// Version is the last revision that changed a name, attribute, content or mark at or below the path.
	Version Revision
	// LastRemoval is the last revision that took anything away from the path.
	LastRemoval Revision
	// LastMove is the last revision after which a walk that began earlier may have missed an entry.
	LastMove Revision

	id        DirectoryID
	directory *Directory
}

// GetNameChangeTime is as in [pb.Tree].
func (t Tree) GetNameChangeTime() (unixNanos int64) { return t.directory.nameChangeTime }

// GetTree describes the descendants of a directory, in time that does not depend on their number.
func (r *reader) GetTree(entry Entry) (Tree, error) {
	directory, err := r.getDirectory(entry.Directory)
	if err != nil {
		return Tree{}, err
	}
	return Tree{
		Totals: directory.summary.sumTotals(), Version: max(directory.version, entry.Revision), id: entry.Directory, directory: directory,
		LastRemoval: max(directory.lastRemoval, entry.LinkRevision), LastMove: max(directory.lastMove, entry.LinkRevision),
	}, nil
}

// directoryLocation is a result of getDirectoryPath.
type directoryLocation struct {
	top  DirectoryID
	path string
}

// getDirectoryPath returns the parentless directory above a directory, and the path from there.
func (r *reader) getDirectoryPath(id DirectoryID) (top DirectoryID, path string, err error) {
	if id <= lastReservedDirectory {
		return id, rootPath, nil
	}
	if cached, isCached := r.directoryLocations.Load(id); isCached {
		location := cached.(directoryLocation)
		return location.top, location.path, nil
	}
	directory, err := r.getDirectory(id)
	if err == nil {
		top, path, err = r.getDirectoryPath(directory.parent)
	}
	if err != nil {
		return 0, "", err
	}
	path = joinPath(path, directory.name)
	r.directoryLocations.Store(id, directoryLocation{top, path})
	return top, path, nil
}

// treeChange is what a command has changed directly in one directory. It is added to
// the directory and its ancestors once, however many of the children have changed.
type treeChange struct {
	summary       summary
	guarded       guardedTotals // add leaves it out; see countGuardedTotals
	protectionSum uint64
	maxPathLength int
	isVisible     bool // it raises the version; a change of policy alone does not
	hasRemoval    bool
	hasMove       bool
	hasNameChange bool // an entry has arrived, left or been replaced by one with other bytes
	hasOnlyCopy   bool // see Entry.mayBecomeOnlyCopy
	// nameChangeTime, if set, replaces that of the directory. Its ancestors keep theirs.
	nameChangeTime *int64
	// readDay applies to the directory, and treeReadDay to its ancestors too.
	readDay, treeReadDay exnode.Day
}

func (c *treeChange) add(other *treeChange, pathLength int) {
	c.summary.add(other.summary, 1)
	c.protectionSum += other.protectionSum
	c.maxPathLength, c.treeReadDay = max(c.maxPathLength, pathLength), max(c.treeReadDay, other.treeReadDay)
	c.isVisible, c.hasRemoval, c.hasMove = c.isVisible || other.isVisible, c.hasRemoval || other.hasRemoval, c.hasMove || other.hasMove
	c.hasNameChange, c.hasOnlyCopy = c.hasNameChange || other.hasNameChange, c.hasOnlyCopy || other.hasOnlyCopy
}

func (t *transaction) getTreeChange(id DirectoryID) *treeChange {
	if t.treeChanges[id] == nil {
		t.treeChanges[id] = &treeChange{}
	}
	return t.treeChanges[id]
}

// editDirectory returns the transaction's copy of a directory, which is written at commit.
func (t *transaction) editDirectory(id DirectoryID) (*Directory, error) {
	directory, err := t.getDirectory(id)
	if err == nil {
		t.changedDirectories[id] = directory
	}
	return directory, err
}

// readDirectory returns a directory with all of the transaction's changes.
func (t *transaction) readDirectory(id DirectoryID) (*Directory, error) {
	if err := t.propagateChanges(); err != nil {
		return nil, err
	}
	return t.getDirectory(id)
}

// propagateChanges applies the collected changes to each affected directory once, after those of its subdirectories.
func (t *transaction) propagateChanges() error {
	var order []DirectoryID // each after its parent
	isOrdered := map[DirectoryID]bool{0: true}
	for _, id := range slices.Sorted(maps.Keys(t.treeChanges)) { // the order decides the work debt of a command that exhausts its budget
		start := len(order)
		for !isOrdered[id] {
			directory, err := t.getDirectory(id)
			if err != nil {
				return err
			}
			order, isOrdered[id], id = append(order, id), true, directory.parent
		}
		slices.Reverse(order[start:])
	}
	for _, id := range slices.Backward(order) {
		if err := t.passChangeToParent(id); err != nil {
			return err
		}
	}
	return nil
}

// passChangeToParent applies one directory's collected change. What reaches the
// root is charged to the users, and what reaches a hidden directory counts as free.
func (t *transaction) passChangeToParent(id DirectoryID) error {
	change := t.treeChanges[id]
	if change == nil {
		return nil
	}
	directory, err := t.editDirectory(id)
	if err != nil {
		return err
	}
	delete(t.treeChanges, id)
	if err := t.addRuleCounts(id, change.summary.rulePins); err != nil {
		return err
	}
	t.countGuardedTotals(id, directory, -1)
	if directory.applyChange(change, t.revision); change.hasNameChange && directory.isPublishedOutput {
		directory.isPublishedOutput, t.changedOutputs = false, append(t.changedOutputs, id)
	}
	if change.hasMove && t.isStagedPath(rootPath+directory.name) {
		change.hasMove = false // no listing from above has shown those entries
	}
	if err := t.applyGuardedChange(id, directory, change.guarded); err != nil {
		return err
	}
	t.countGuardedTotals(id, directory, 1)
	if id > lastReservedDirectory {
		t.getTreeChange(directory.parent).add(change, 1+len(directory.name)+change.maxPathLength)
	} else {
		t.chargeSummary(change.summary, id == rootDirectory)
	}
	return nil
}

func (d *Directory) applyChange(change *treeChange, revision Revision) {
	d.summary.add(change.summary, 1)
	d.summary.rulePins = nil
	d.protectionSum += change.protectionSum
	d.maxPathLength = max(d.maxPathLength, change.maxPathLength)
	d.readDay, d.treeReadDay = max(d.readDay, change.readDay), max(d.treeReadDay, change.treeReadDay)
	if change.isVisible {
		d.version = revision
	}
	if change.hasRemoval {
		d.lastRemoval = revision
	}
	if change.nameChangeTime != nil {
		d.nameChangeTime = *change.nameChangeTime
	}
	if change.hasMove {
		d.lastMove = revision
	}
	d.hasNoOnlyCopy = d.hasNoOnlyCopy && !change.hasOnlyCopy
}

// flushTrees ends a command. It writes what the command has left in memory of the trees that it has changed.
func (t *transaction) flushTrees() error {
	if err := t.propagateChanges(); err != nil {
		return err
	}
	t.unpublishChangedOutputs()
	return t.flushDirectories()
}

// flushDirectories writes the records of the changed directories. It must follow the last propagateChanges.
func (t *transaction) flushDirectories() error {
	for _, id := range slices.Sorted(maps.Keys(t.changedDirectories)) {
		directory := t.changedDirectories[id]
		if directory == nil {
			t.deleteRow(encodeDirectoryKey(id))
			continue
		}
		if len(directory.summary.marks) > maxInlineMarkCounts && !t.predatesFormat(3) {
			if err := t.spillMarkCounts(id); err != nil {
				return err
			}
		}
		t.setMessage(encodeDirectoryKey(id), directory.encodeRecord())
	}
	return nil
}
