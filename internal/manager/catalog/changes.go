package catalog

import (
	"slices"
	"sort"
	"time"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/manager/consensus"
)

// ChangeKind says what a Change records.
type ChangeKind uint8

// The kinds of change.
const (
	// EntryWritten means that the entry at Path was saved, changed or moved there.
	EntryWritten ChangeKind = iota
	// EntryRemoved means that the file or tree at Path was removed, moved away or expired.
	EntryRemoved
	// TreeArrived means that a directory was moved to Path. Its descendants have no changes of their own.
	TreeArrived
	// TreeExposed means that entries at or below Path may have become visible or hidden, because an owner, group or mode has changed.
	TreeExposed
	// ExtentRegistered means that Extent was registered, or only announced, for the pending file at Path.
	ExtentRegistered
	// UploadChanged means that an upload whose root is Path was opened, interrupted or closed,
	// or that a mark at or below Path was set or cleared.
	UploadChanged
	// MarkerChanged means that a directory has gained or lost a mark or a missing name. Path is that of its unfinished marker.
	MarkerChanged
)

// Change is an event that a reader who follows an upload waits for.
type Change struct {
	Kind ChangeKind
	// HasNewData describes an EntryWritten that brought a file, a symlink or a tree to Path.
	HasNewData  bool
	Revision    Revision
	Path        string
	Extent      ExtentID
	Removal     *Removal // set for an EntryRemoved
	Announced   *Extent  // set for an ExtentRegistered whose replicas are not listed
	proposeTime int64    // as in [pb.Command]
}

// getVariableBytes returns the memory of the change's path and announced extent.
func (c Change) getVariableBytes() int {
	if c.Announced == nil {
		return len(c.Path)
	}
	return len(c.Path) + changeBytes*(1+len(c.Announced.Replicas))
}

// Removal describes an entry as it was when it left its path.
type Removal struct {
	Destination string // empty unless it was moved
	// Version is a revision after which nothing in it was saved.
	Version                    Revision
	IsDirectory, WasUnfinished bool
	// IsWithdrawal means that an upload has taken back an empty directory of its own, so no follower has missed anything.
	IsWithdrawal bool
	// IsReplacement means that a published output has taken its path in the same revision.
	IsReplacement bool
	// OutputPath is that of the published output that the entry was, or lay in.
	OutputPath string
	// IsMerge means that the directory at Destination existed, and has gained the entries.
	IsMerge bool
	// MayWidenAccess means that the entry has taken another group, or more permissions, from the one that it replaced at Destination.
	MayWidenAccess bool
}

// AffectsDescendants reports whether the change may concern entries below Path too.
func (c Change) AffectsDescendants() bool {
	return c.Kind != EntryWritten && c.Kind != ExtentRegistered && c.Kind != MarkerChanged
}

// maxRetainedChanges bounds the memory of the change log. A follower who falls
// further behind lists the directories that have changed.
const maxRetainedChanges = 1 << 18

// changeLog holds the latest changes in memory. Views share its array, of
// which each sees a part that is never written again.
type changeLog struct {
	changes       []Change
	horizon       Revision // every change after this revision is retained
	horizonTime   int64    // no other change has a later proposeTime
	variableBytes int      // of changes; at most a quarter of maxCommandBytes
}

func (l *changeLog) append(changes []Change) {
	l.changes = append(l.changes, changes...)
	for _, change := range changes {
		l.variableBytes += change.getVariableBytes()
	}
	for len(l.changes) > maxRetainedChanges || l.variableBytes > maxCommandBytes/4 {
		l.horizonTime = l.changes[0].proposeTime
		l.horizon, l.variableBytes, l.changes = l.changes[0].Revision, l.variableBytes-l.changes[0].getVariableBytes(), l.changes[1:]
	}
}

// ListChanges returns the changes after a revision, up to that of the view, or
// false if some are no longer known. The caller must not modify the slice.
func (v *View) ListChanges(after Revision) ([]Change, bool) {
	if after < v.changeLog.horizon || after > v.revision || uint64(after) < consensus.GetEpochStart(uint64(v.revision)) {
		return nil, false
	}
	changes := v.changeLog.changes
	return changes[sort.Search(len(changes), func(index int) bool { return changes[index].Revision > after }):], true
}

func (t *transaction) recordChange(change Change) {
	t.budget.chargeWork(0, changeBytes+change.getVariableBytes())
	change.Revision, change.proposeTime = t.revision, t.proposeTime
	t.changes = append(t.changes, change)
}

// FindPastRevision returns a revision that has the changes that are older than age. Unless isExact, it may have later ones too.
func (v *View) FindPastRevision(age time.Duration) (_ Revision, isExact bool) {
	log, pastTime := v.changeLog, clock.Wall().Add(-age).UnixNano()
	index := slices.IndexFunc(log.changes, func(change Change) bool { return change.proposeTime > pastTime })
	isExact = log.horizonTime <= pastTime || len(log.changes) > 0 && index != 0
	if index < 0 {
		return v.revision, isExact
	}
	return log.changes[index].Revision - 1, isExact
}
