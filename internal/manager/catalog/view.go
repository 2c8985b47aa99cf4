package catalog

import (
	"sort"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/consensus"
)

// View is an immutable snapshot of the catalog, safe for concurrent use. An
// open view keeps overwritten records on disk, so none should be held for long.
type View struct {
	*reader
	changeLog    changelog.Log
	verification *verification
	outdated     chan struct{}
	references   atomic.Int64
}

// Outdated returns a channel that is closed once a newer view exists. It
// remains usable after Close.
func (v *View) Outdated() <-chan struct{} { return v.outdated }

// Close releases the view. Call it exactly once for each time the view was opened.
func (v *View) Close() {
	if v.references.Add(-1) == 0 {
		_ = v.Rows.Source.Close() // closing a Pebble snapshot cannot fail
	}
}

// ListChanges returns the changes after a revision, up to that of the view, or
// false if some are no longer known. The caller must not modify the slice.
func (v *View) ListChanges(after core.Revision) ([]changelog.Change, bool) {
	if after < v.changeLog.Horizon || after > v.Revision() || uint64(after) < consensus.GetEpochStart(uint64(v.Revision())) {
		return nil, false
	}
	changes := v.changeLog.Changes
	return changes[sort.Search(len(changes), func(index int) bool { return changes[index].Revision > after }):], true
}

// FindPastRevision returns a revision that has the changes that are older than age. Unless isExact, it may have later ones too.
func (v *View) FindPastRevision(age time.Duration) (_ core.Revision, isExact bool) {
	index, isExact := v.changeLog.FindFirstChange(age)
	if index < 0 {
		return v.Revision(), isExact
	}
	return v.changeLog.Changes[index].Revision - 1, isExact
}
