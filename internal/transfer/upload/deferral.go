package upload

import (
	"sync"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

const (
	maxDeferredFileSize = 16 << 20
	// The deferred files take at most maxDeferredBytes, and 1/deferredSpaceDivisor of the space that was free at first.
	maxDeferredBytes     = 1 << 30
	deferredSpaceDivisor = 16
)

// deferredRemovals are the small files that a watch leaves in place until its end, because they may have a writer that it
// cannot see. That is the normal state of a log, and removing one frees little. It is safe for concurrent use.
type deferredRemovals struct {
	mutex      sync.Mutex
	sizes      map[string]int64 // the largest so far, by relative path
	totalBytes int64
	limitBytes int64
}

// tryDefer reports whether the removal of entry is deferred. Its answer for one version never changes.
func (d *deferredRemovals) tryDefer(entry *localsource.Entry) bool {
	if entry.IsArgument() { // the watch opens its arguments again after each outage
		return true
	} else if !entry.MayHaveUnseenWriter() {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sizes == nil {
		d.sizes, d.limitBytes = map[string]int64{}, min(maxDeferredBytes, entry.GetFreeBytes()/deferredSpaceDivisor)
	}
	return d.admitSize(entry.RelativePath, entry.Size())
}

// admitSize gives new files half of the limit, so that the logs among them can grow into the other.
func (d *deferredRemovals) admitSize(relativePath string, size int64) bool {
	earlierSize, isKnown := d.sizes[relativePath]
	growth := max(0, size-earlierSize)
	if growth > 0 && (d.totalBytes+growth > d.limitBytes || !isKnown && (size > maxDeferredFileSize || d.totalBytes+growth > d.limitBytes/2)) {
		return false
	}
	d.sizes[relativePath], d.totalBytes = earlierSize+growth, d.totalBytes+growth
	return true
}

// contains reports whether the removal of some version of entry has been deferred.
func (d *deferredRemovals) contains(entry *localsource.Entry) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isKnown := d.sizes[entry.RelativePath]
	return isKnown || entry.IsArgument()
}
