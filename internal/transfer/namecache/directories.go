package namecache

import (
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// directory is one complete listing. Only usedAt and changedChildren change once it is cached.
type directory struct {
	self     listing.Entry
	children []listing.Entry // in listing order
	indexes  map[string]int
	// scope is the lease under which the listing is current.
	scope  scope
	usedAt time.Time
	// changedChildren has the paths of the subdirectories whose own listings, and so perhaps times, have changed since this one.
	changedChildren sync.Map
}

func (d *directory) addChild(file listing.Entry) {
	file.SourceFingerprint = nil // only an upload uses it
	d.indexes[file.Path] = len(d.children)
	d.children = append(d.children, file)
}

func (d *directory) findChild(remotePath string) (listing.Entry, bool) {
	if index, found := d.indexes[remotePath]; found {
		return d.children[index], true
	}
	return listing.Entry{}, false
}

func (d *directory) countEntries() int { return 1 + len(d.children) }

// directoryTable holds the cached directories, up to about maxEntries entries.
type directoryTable struct {
	byPath                 map[string]*directory
	entryCount, maxEntries int
}

func (t *directoryTable) add(added *directory) {
	t.remove(added.self.Path)
	t.byPath[added.self.Path] = added
	t.entryCount += added.countEntries()
}

func (t *directoryTable) remove(remotePath string) {
	if removed := t.byPath[remotePath]; removed != nil {
		delete(t.byPath, remotePath)
		t.entryCount -= removed.countEntries()
	}
}

// markChanged adds a directory to the changedChildren of its parent.
func (t *directoryTable) markChanged(remotePath string) {
	if parent := t.byPath[path.Dir(remotePath)]; parent != nil {
		parent.changedChildren.Store(remotePath, true)
	}
}

// removeOutdated visits every directory only if a whole tree is outdated.
func (t *directoryTable) removeOutdated(outdated scopeSet) {
	hasTree := false
	for s := range outdated {
		t.remove(s.path)
		t.markChanged(s.path)
		hasTree = hasTree || s.isTree
	}
	if hasTree {
		for remotePath := range t.byPath {
			if outdated.contains(remotePath) {
				t.remove(remotePath)
			}
		}
	}
}

// evictUnused frees a quarter of a full table at once, so that it is seldom sorted.
func (t *directoryTable) evictUnused() {
	if t.entryCount <= t.maxEntries {
		return
	}
	for _, evicted := range slices.SortedFunc(maps.Values(t.byPath), func(a, b *directory) int { return a.usedAt.Compare(b.usedAt) }) {
		t.remove(evicted.self.Path)
		if t.entryCount <= t.maxEntries*3/4 {
			return
		}
	}
}

// estimateTreeSize returns the number of entries below a directory, as it was when the directory or its parent was listed.
func (t *directoryTable) estimateTreeSize(remotePath string) (entryCount int, isKnown bool) {
	var file listing.Entry
	if cached := t.byPath[remotePath]; cached != nil {
		file = cached.self
	} else if parent := t.byPath[path.Dir(remotePath)]; parent != nil {
		file, _ = parent.findChild(remotePath)
	}
	return int(file.Tree.Files + file.Tree.Directories), file.Type == exnode.TypeDirectory && !file.Unreadable
}
