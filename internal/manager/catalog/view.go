package catalog

import "sync/atomic"

// View is an immutable snapshot of the catalog, safe for concurrent use. An
// open view keeps overwritten records on disk, so none should be held for long.
type View struct {
	reader
	changeLog    changeLog
	verification *verification
	superseded   chan struct{}
	references   atomic.Int64
}

// Superseded returns a channel that is closed once a newer view exists. It
// remains usable after Close.
func (v *View) Superseded() <-chan struct{} { return v.superseded }

// Close releases the view. Call it exactly once for each time the view was opened.
func (v *View) Close() {
	if v.references.Add(-1) == 0 {
		_ = v.rows.Source.Close() // closing a Pebble snapshot cannot fail
	}
}
