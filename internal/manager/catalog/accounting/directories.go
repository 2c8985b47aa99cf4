package accounting

import (
	"fmt"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Directory is what the catalog knows about a whole subtree. With it, a tree of any size is
// measured, checked, moved and charged to another account by reading and writing a few rows.
type Directory struct {
	// These are the last revisions with any change below the directory, with
	// any removal, and with a move or the removal of a tree, which a walk can miss.
	Version, LastRemoval, LastMove core.Revision
	// MaxPathLength is an upper bound of the length of the descendants' paths, less the directory's own.
	MaxPathLength   int
	Summary         Summary
	DirectMarks     []core.UploadID // sorted; summary counts them too
	hasSpilledMarks bool            // summary.marks is incomplete; see markcounts.go

	NameChangeTime int64 // as in [pb.Tree]
	RevealTime     int64 // as in [pb.DirectoryRecord]

	IsPublishedOutput, HasNoOnlyCopy bool // as in [pb.DirectoryRecord]

	// See guards.go.
	Guard            string
	Guarded          GuardedTotals
	HasTooManyGuards bool

	ProtectionHash, ProtectionSum uint64 // as in [pb.DirectoryRecord]

	ReadDay, TreeReadDay exnode.Day // as in [pb.DirectoryRecord]

	Parent core.DirectoryID
	Name   string
	// FirstSortName is a lower bound of the children of a hidden directory, which are deleted
	// in order. It spares each batch a scan over the tombstones of the earlier ones.
	FirstSortName string
}

// EncodeDirectoryKey returns the key of a directory's record.
func EncodeDirectoryKey(id core.DirectoryID) core.Key {
	return core.NewKey(core.TableDirectory).WithUint64(uint64(id))
}

// DecodeDirectory is the decoder of the directories' records.
func DecodeDirectory(suffix, value []byte) (*Directory, error) {
	record, err := rowstore.DecodeMessage[pb.DirectoryRecord](suffix, value)
	directory := &Directory{
		Version: core.Revision(record.GetVersion()), LastRemoval: core.Revision(record.GetLastRemoval()), LastMove: core.Revision(record.GetLastMove()),
		MaxPathLength: int(record.GetMaxPathLength()), Summary: decodeSummary(record.GetSummary()), hasSpilledMarks: record.GetHasSpilledMarks(),
		Parent: core.DirectoryID(record.GetParentId()), Name: string(record.GetName()), FirstSortName: string(record.GetFirstSortName()),
		NameChangeTime: record.GetNameChangeTimeUnixNanos(), RevealTime: record.GetRevealTimeUnixNanos(),
		IsPublishedOutput: record.GetIsPublishedOutput(), HasNoOnlyCopy: record.GetHasNoOnlyCopy(),
		Guard: record.GetGuard(), Guarded: decodeGuardedTotals(record.GetGuardedTotals()), HasTooManyGuards: record.GetHasTooManyGuards(),
		ProtectionHash: record.GetProtectionHash(), ProtectionSum: record.GetProtectionSum(),
		ReadDay: exnode.Day(record.GetReadDay()), TreeReadDay: exnode.Day(record.GetTreeReadDay()),
	}
	for _, upload := range record.GetDirectMarks() {
		directory.DirectMarks = append(directory.DirectMarks, core.UploadID(upload))
	}
	return directory, err
}

func (d *Directory) encodeRecord() *pb.DirectoryRecord {
	record := &pb.DirectoryRecord{
		Version: uint64(d.Version), LastRemoval: uint64(d.LastRemoval), LastMove: uint64(d.LastMove),
		MaxPathLength: uint32(d.MaxPathLength), Summary: d.Summary.Encode(), HasSpilledMarks: d.hasSpilledMarks,
		ParentId: uint64(d.Parent), Name: []byte(d.Name), FirstSortName: []byte(d.FirstSortName), NameChangeTimeUnixNanos: d.NameChangeTime,
		Guard: d.Guard, GuardedTotals: d.Guarded.encode(), HasTooManyGuards: d.HasTooManyGuards,
		IsPublishedOutput: d.IsPublishedOutput, HasNoOnlyCopy: d.HasNoOnlyCopy, RevealTimeUnixNanos: d.RevealTime,
		ProtectionHash: d.ProtectionHash, ProtectionSum: d.ProtectionSum, ReadDay: uint32(d.ReadDay), TreeReadDay: uint32(d.TreeReadDay),
	}
	for _, upload := range d.DirectMarks {
		record.DirectMarks = append(record.DirectMarks, uint64(upload))
	}
	return record
}

// GetDirectory returns a directory that exists. In a transaction, its subtree's fields lag until PropagateChanges.
func (r *Reader) GetDirectory(id core.DirectoryID) (*Directory, error) {
	if directory, isChanged := r.ChangedDirectories[id]; isChanged {
		return directory, nil
	}
	if directory, isCached := r.StoredDirectories[id]; isCached {
		return directory, nil
	}
	directory, found, err := rowstore.Get(&r.Rows, EncodeDirectoryKey(id), DecodeDirectory)
	if found && err == nil && r.StoredDirectories != nil {
		r.StoredDirectories[id] = directory
	}
	switch {
	case found || err != nil:
		return directory, err
	case id <= core.LastReservedDirectory:
		return &Directory{}, nil
	default:
		return nil, rowstore.WrapInconsistency(fmt.Errorf("directory %d has no record", id))
	}
}

// directoryLocation is a result of GetDirectoryPath.
type directoryLocation struct {
	top  core.DirectoryID
	path string
}

// GetDirectoryPath returns the parentless directory above a directory, and the path from there.
func (r *Reader) GetDirectoryPath(id core.DirectoryID) (top core.DirectoryID, path string, err error) {
	if id <= core.LastReservedDirectory {
		return id, core.RootPath, nil
	}
	if cached, isCached := r.DirectoryLocations.Load(id); isCached {
		location := cached.(directoryLocation)
		return location.top, location.path, nil
	}
	directory, err := r.GetDirectory(id)
	if err == nil {
		top, path, err = r.GetDirectoryPath(directory.Parent)
	}
	if err != nil {
		return 0, "", err
	}
	path = core.JoinPath(path, directory.Name)
	r.DirectoryLocations.Store(id, directoryLocation{top, path})
	return top, path, nil
}

// TreeChange is what a command has changed directly in one directory. It is added to
// the directory and its ancestors once, however many of the children have changed.
type TreeChange struct {
	Summary       Summary
	guarded       GuardedTotals // add leaves it out; see CountGuardedTotals
	ProtectionSum uint64
	MaxPathLength int
	IsVisible     bool // it raises the version; a change of policy alone does not
	HasRemoval    bool
	HasMove       bool
	HasNameChange bool // an entry has arrived, left or been replaced by one with other bytes
	HasOnlyCopy   bool // see Entry.MayBecomeOnlyCopy
	// nameChangeTime, if set, replaces that of the directory. Its ancestors keep theirs.
	NameChangeTime *int64
	// readDay applies to the directory, and treeReadDay to its ancestors too.
	readDay, TreeReadDay exnode.Day
}

// Add includes the change of a subdirectory, whose longest path from this directory has pathLength bytes.
func (c *TreeChange) Add(other *TreeChange, pathLength int) {
	c.Summary.Add(other.Summary, 1)
	c.ProtectionSum += other.ProtectionSum
	c.MaxPathLength, c.TreeReadDay = max(c.MaxPathLength, pathLength), max(c.TreeReadDay, other.TreeReadDay)
	c.IsVisible, c.HasRemoval, c.HasMove = c.IsVisible || other.IsVisible, c.HasRemoval || other.HasRemoval, c.HasMove || other.HasMove
	c.HasNameChange, c.HasOnlyCopy = c.HasNameChange || other.HasNameChange, c.HasOnlyCopy || other.HasOnlyCopy
}

// GetTreeChange returns the change that the command has collected for a directory, for the caller to modify.
func (t *Transaction) GetTreeChange(id core.DirectoryID) *TreeChange {
	if t.treeChanges[id] == nil {
		t.treeChanges[id] = &TreeChange{}
	}
	return t.treeChanges[id]
}

// EditDirectory returns the transaction's copy of a directory, which is written at commit.
func (t *Transaction) EditDirectory(id core.DirectoryID) (*Directory, error) {
	directory, err := t.GetDirectory(id)
	if err == nil {
		t.ChangedDirectories[id] = directory
	}
	return directory, err
}

// ReadDirectory returns a directory with all of the transaction's changes.
func (t *Transaction) ReadDirectory(id core.DirectoryID) (*Directory, error) {
	if err := t.PropagateChanges(); err != nil {
		return nil, err
	}
	return t.GetDirectory(id)
}

// PropagateChanges applies the collected changes to each affected directory once, after those of its subdirectories.
func (t *Transaction) PropagateChanges() error {
	var order []core.DirectoryID // each after its parent
	isOrdered := map[core.DirectoryID]bool{0: true}
	for _, id := range slices.Sorted(maps.Keys(t.treeChanges)) { // the order decides the work debt of a command that exhausts its budget
		start := len(order)
		for !isOrdered[id] {
			directory, err := t.GetDirectory(id)
			if err != nil {
				return err
			}
			order, isOrdered[id], id = append(order, id), true, directory.Parent
		}
		slices.Reverse(order[start:])
	}
	for _, id := range slices.Backward(order) {
		if err := t.PassChangeToParent(id); err != nil {
			return err
		}
	}
	return nil
}

// PassChangeToParent applies one directory's collected change. What reaches the
// root is charged to the users, and what reaches a hidden directory counts as free.
func (t *Transaction) PassChangeToParent(id core.DirectoryID) error {
	change := t.treeChanges[id]
	if change == nil {
		return nil
	}
	directory, err := t.EditDirectory(id)
	if err != nil {
		return err
	}
	delete(t.treeChanges, id)
	if err := t.addRuleCounts(id, change.Summary.RulePins); err != nil {
		return err
	}
	t.CountGuardedTotals(id, directory, -1)
	if directory.applyChange(change, t.Revision()); change.HasNameChange && directory.IsPublishedOutput {
		directory.IsPublishedOutput, t.ChangedOutputs = false, append(t.ChangedOutputs, id)
	}
	if change.HasMove && t.IsStagedPath(core.RootPath+directory.Name) {
		change.HasMove = false // no listing from above has shown those entries
	}
	if err := t.applyGuardedChange(id, directory, change.guarded); err != nil {
		return err
	}
	t.CountGuardedTotals(id, directory, 1)
	if id > core.LastReservedDirectory {
		t.GetTreeChange(directory.Parent).Add(change, 1+len(directory.Name)+change.MaxPathLength)
	} else {
		t.chargeSummary(change.Summary, id == core.RootDirectory)
	}
	return nil
}

func (d *Directory) applyChange(change *TreeChange, revision core.Revision) {
	d.Summary.Add(change.Summary, 1)
	d.Summary.RulePins = nil
	d.ProtectionSum += change.ProtectionSum
	d.MaxPathLength = max(d.MaxPathLength, change.MaxPathLength)
	d.ReadDay, d.TreeReadDay = max(d.ReadDay, change.readDay), max(d.TreeReadDay, change.TreeReadDay)
	if change.IsVisible {
		d.Version = revision
	}
	if change.HasRemoval {
		d.LastRemoval = revision
	}
	if change.NameChangeTime != nil {
		d.NameChangeTime = *change.NameChangeTime
	}
	if change.HasMove {
		d.LastMove = revision
	}
	d.HasNoOnlyCopy = d.HasNoOnlyCopy && !change.HasOnlyCopy
}

// FlushDirectories writes the records of the changed directories. It must follow the last PropagateChanges.
func (t *Transaction) FlushDirectories() error {
	for _, id := range slices.Sorted(maps.Keys(t.ChangedDirectories)) {
		directory := t.ChangedDirectories[id]
		if directory == nil {
			t.DeleteRow(EncodeDirectoryKey(id))
			continue
		}
		if len(directory.Summary.Marks) > maxInlineMarkCounts && !t.PredatesFormat(3) {
			if err := t.SpillMarkCounts(id); err != nil {
				return err
			}
		}
		t.SetMessage(EncodeDirectoryKey(id), directory.encodeRecord())
	}
	return nil
}

// CreateDirectoryRecord returns the ID of a new, empty directory. The caller must write its entry.
func (t *Transaction) CreateDirectoryRecord(parent core.DirectoryID, name string) core.DirectoryID {
	t.LastDirectory = max(t.LastDirectory, core.LastReservedDirectory) + 1
	t.ChangedDirectories[t.LastDirectory] = &Directory{Parent: parent, Name: name, HasNoOnlyCopy: !t.PredatesFormat(5)}
	return t.LastDirectory
}

// SetProtectionHash stores a directory's own hash, and updates the sums of its ancestors.
func (t *Transaction) SetProtectionHash(id core.DirectoryID, hash uint64) error {
	if id <= core.LastReservedDirectory || t.PredatesFormat(5) {
		return nil
	}
	directory, err := t.GetDirectory(id)
	if err == nil && hash != directory.ProtectionHash {
		t.GetTreeChange(directory.Parent).ProtectionSum += hash - directory.ProtectionHash
		directory.ProtectionHash, t.ChangedDirectories[id] = hash, directory
	}
	return err
}

// LacksReadDay reports whether a directory still exists, and has no record of reads on day.
func (r *Reader) LacksReadDay(id core.DirectoryID, day exnode.Day) (bool, error) {
	directory, found, err := rowstore.Get(&r.Rows, EncodeDirectoryKey(id), DecodeDirectory)
	return found && err == nil && max(directory.ReadDay, r.FirstReadDay) < day, err
}

func (t *Transaction) recordReadDays(directories []uint64) error {
	day := exnode.GetDay(t.ProposeTime)
	for _, id := range directories {
		if lacksDay, err := t.LacksReadDay(core.DirectoryID(id), day); err != nil {
			return err
		} else if lacksDay {
			change := t.GetTreeChange(core.DirectoryID(id))
			change.readDay, change.TreeReadDay = day, day
		}
	}
	return nil
}
