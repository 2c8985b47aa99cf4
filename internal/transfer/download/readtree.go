package download

import (
	"context"
	"iter"
	"path"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// listingPrice is the credit that starting a walk takes. A stalled walk also waits for this much, so that its requests stay large.
const listingPrice = 1 << 20

// treeReadAhead spends the credit of a directory on the files below it. The cache's mutex guards it, and
// the methods in this file require that mutex unless they say otherwise.
type treeReadAhead struct {
	treeAccount
	root   string
	usedAt time.Time
	walk   *treeWalk // nil unless one is running
}

// treeWalk lists a tree from a file that was missed to its end, and then from its beginning.
type treeWalk struct {
	cancel    context.CancelFunc
	resume    chan struct{}
	isStalled bool // it is waiting for credit or memory
}

func (t *treeReadAhead) stopWalk() {
	if t.walk != nil {
		t.walk.cancel()
		t.walk = nil
	}
}

func (t *treeReadAhead) resumeWalk() {
	t.usedAt = time.Now()
	if t.walk != nil && t.walk.isStalled && t.credit >= listingPrice {
		t.walk.isStalled = false
		wait.Notify(t.walk.resume)
	}
}

// listAncestors yields the directories above remotePath, innermost first. Files that share only the root are unrelated.
func listAncestors(remotePath string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for directory := path.Dir(remotePath); len(directory) > 1 && yield(directory); {
			directory = path.Dir(directory)
		}
	}
}

// creditAncestors records a miss in each directory above remotePath.
func (c *readCache) creditAncestors(remotePath string, credit int64, isFirstOfFile bool) {
	for directory := range listAncestors(remotePath) {
		if c.trees[directory] == nil {
			c.trees[directory] = &treeReadAhead{root: directory}
		}
		c.trees[directory].recordMiss(credit, isFirstOfFile)
		c.trees[directory].resumeWalk()
	}
	c.scheduleSweep()
}

// readAheadOfFile is called as the first miss of a file begins. It starts a walk from that file, through the
// smallest tree in which other files have earned credit. A stalled walk is replaced, because the reader has gone elsewhere.
func (c *readCache) readAheadOfFile(missed *listing.Entry) {
	var chosen *treeReadAhead
	for directory := range listAncestors(missed.Path) {
		switch tree := c.trees[directory]; {
		case tree == nil:
		case tree.walk != nil && !tree.walk.isStalled:
			return
		case chosen == nil && (tree.credit >= listingPrice || tree.walk != nil && tree.credit >= 0):
			chosen = tree
		}
	}
	if chosen == nil || missed.Size > chosen.getMaxFileSize() {
		return
	}
	chosen.stopWalk()
	chosen.credit -= listingPrice
	ctx, cancel := context.WithCancel(c.ctx)
	chosen.walk = &treeWalk{cancel: cancel, resume: make(chan struct{}, 1)}
	go c.runWalk(ctx, chosen, missed.Path, chosen.getMaxFileSize())
}

// runWalk runs without the mutex. It leaves any failure for the program's own read to report.
func (c *readCache) runWalk(ctx context.Context, tree *treeReadAhead, startAfter string, maxFileSize int64) {
	for _, cursor := range []string{startAfter, ""} {
		options := listing.Options{Recursive: true, IncludeExtents: true, ExtentsSizeLimit: maxFileSize, Prefetch: true, StartAfter: cursor}
		for entry, err := range c.engine.catalog.List(ctx, tree.root, options) {
			hasWrapped := cursor == "" && entry.Type != exnode.TypeDirectory && entry.Path >= startAfter
			if err != nil || hasWrapped || !c.admitEntry(ctx, tree, &entry, maxFileSize) {
				break
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ctx.Err() == nil {
		tree.stopWalk()
	}
}

// admitEntry takes the mutex. It waits for credit and memory, and queues the entry's bytes if they are
// worth reading ahead. It returns false if the walk has been stopped.
func (c *readCache) admitEntry(ctx context.Context, tree *treeReadAhead, entry *listing.Entry, maxFileSize int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for walk := tree.walk; ctx.Err() == nil; {
		cached, byteCount := c.files[getContentKey(entry)], int64(0)
		if len(entry.FirstExtents) > 0 && entry.Size <= maxFileSize && (cached == nil || len(cached.segments) == 0) {
			byteCount = entry.Size
		}
		hasMemory := !c.engine.buffers.IsScarce() && byteCount <= c.engine.buffers.GetAllowance(0)
		if price := byteCount + segmentOverhead; tree.credit >= price && hasMemory {
			tree.spend(price)
			c.queueFile(tree, entry, byteCount)
			return true
		}
		walk.isStalled = true
		c.mutex.Unlock()
		select {
		case <-walk.resume:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	return false
}

// queueFile reads the first byteCount bytes of a file ahead, at the expense of tree.
func (c *readCache) queueFile(tree *treeReadAhead, entry *listing.Entry, byteCount int64) {
	for offset := int64(0); offset < byteCount; {
		file := c.useFile(entry)
		s := c.addSegment(c.ctx, file, offset, min(offset+file.maxSegmentSize, byteCount))
		s.refund = func(factor, _ int64) {
			price := s.getLength() + segmentOverhead
			tree.recordClaim(price, factor*price)
			tree.resumeWalk()
		}
		c.queue.segments, offset = append(c.queue.segments, s), s.end
	}
	c.scheduleDispatch()
}
