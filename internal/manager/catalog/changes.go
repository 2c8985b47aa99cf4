package catalog

import "sort"

// ChangeKind says what a Change records.
type ChangeKind uint8

// The kinds of change.
const (
	// EntryWritten means that the entry at Path was saved, changed or moved there.
	EntryWritten ChangeKind = iota
	// EntryRemoved means that the file or tree at Path was removed, moved away or expired.
	EntryRemoved
	// TreeExposed means that entries which have no change of their own may have become visible below Path,
	// or hidden, because a tree was moved there or its directory has a new owner, group or mode.
	TreeExposed
	// ExtentRegistered means that Extent was registered for the pending file at Path.
	ExtentRegistered
	// UploadChanged means that an upload whose root is Path was opened, interrupted or closed,
	// or that a mark at or below Path was set or cleared.
	UploadChanged
	// MarkerChanged means that a directory has gained or lost a mark. Path is that of its unfinished marker.
	MarkerChanged
)

// Change is an event that a reader who follows an upload waits for.
type Change struct {
	Kind     ChangeKind
	Revision Revision
	Path     string
	Extent   ExtentID

	// These describe an EntryRemoved.
	Destination   string // empty unless it was moved
	WasUnfinished bool
}

// AffectsDescendants reports whether the change may concern entries below Path too.
func (c Change) AffectsDescendants() bool {
	return c.Kind != EntryWritten && c.Kind != ExtentRegistered && c.Kind != MarkerChanged
}

// maxRetainedChanges bounds the memory of the change log. A follower who falls
// further behind lists the tree again.
const maxRetainedChanges = 1 << 18

// changeLog holds the latest changes in memory. Views share its array, of
// which each sees a part that is never written again.
type changeLog struct {
	changes []Change
	horizon Revision // every change after this revision is retained
}

func (l *changeLog) append(changes []Change) {
	l.changes = append(l.changes, changes...)
	if excess := len(l.changes) - maxRetainedChanges; excess > 0 {
		l.horizon, l.changes = l.changes[excess-1].Revision, l.changes[excess:]
	}
}

// ListChanges returns the changes after a revision, up to that of the view, or
// false if some are no longer known. The caller must not modify the slice.
func (v *View) ListChanges(after Revision) ([]Change, bool) {
	if after < v.changeLog.horizon || after > v.revision {
		return nil, false
	}
	changes := v.changeLog.changes
	return changes[sort.Search(len(changes), func(index int) bool { return changes[index].Revision > after }):], true
}

func (t *transaction) recordChange(change Change) {
	change.Revision = t.revision
	t.changes = append(t.changes, change)
}
