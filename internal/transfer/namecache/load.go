package namecache

import (
	"errors"
	"path"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

var errTooManyEntries = errors.New("the listing exceeds its entry limit")

// load is a listing in progress.
type load struct {
	*request
	loadPlan
	leaseScope scope
	// outdated is what has changed since the load began. The listing may be from before that.
	outdated scopeSet
}

// findOrStartLoad returns a load that covers a directory, or nil if none is worth its cost. The caller holds the mutex.
func (c *Cache) findOrStartLoad(remotePath string) *load {
	for _, running := range c.loads {
		if running.scope.contains(remotePath) {
			return running
		}
	}
	plan, ok := c.planner.planLoad(remotePath, c.directories.estimateTreeSize)
	if !ok {
		return nil
	}
	c.lastMissedScope = plan.scope
	return c.startLoad(plan)
}

// loadAhead takes a directory that is being listed. If that is inside the tree that the last miss loaded, the caller is walking
// the tree, and its next miss will be beside it. That miss is counted now, so that the load of a wider tree overlaps the walk.
func (c *Cache) loadAhead(listedPath string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	walked := c.lastMissedScope
	if !walked.contains(listedPath) || walked.path == listedPath || walked.path == c.config.Root || len(c.loads) > 0 || c.ctx.Err() != nil {
		return
	}
	c.lastMissedScope = scope{}
	if plan, _ := c.planner.planLoad(path.Dir(walked.path), c.directories.estimateTreeSize); plan.scope.isTree {
		c.requestLease(c.startLoad(plan).leaseScope)
	}
}

// startLoad requires the mutex.
func (c *Cache) startLoad(plan loadPlan) *load {
	started := &load{loadPlan: plan, leaseScope: plan.scope, outdated: scopeSet{}}
	if parent := c.directories.byPath[path.Dir(plan.scope.path)]; parent != nil && parent.scope.isTree {
		started.leaseScope = parent.scope
	}
	started.request = c.startRequest(func() error { return c.runLoad(started) })
	c.loads[plan.scope] = started
	return started
}

func (c *Cache) runLoad(l *load) error {
	listed, err := c.listDirectories(l)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loads, l.scope)
	c.planner.recordOutcome(l.loadPlan, errors.Is(err, errTooManyEntries))
	for remotePath, loaded := range listed {
		if !l.outdated.contains(remotePath) {
			loaded.usedAt = time.Now()
			c.directories.add(loaded)
		}
	}
	for outdated := range l.outdated {
		c.directories.markChanged(outdated.path)
	}
	c.directories.evictUnused()
	return err
}

// listDirectories returns the complete listing of each directory in the load's scope that the caller may list.
func (c *Cache) listDirectories(l *load) (map[string]*directory, error) {
	listed, entryCount := map[string]*directory{}, 0
	options := listing.Options{Recursive: l.scope.isTree, IncludeRoot: true, Prefetch: l.isStreamed, FailOnMove: true, IncludeMarkers: c.config.IncludeMarkers}
	for entry, err := range c.reader.List(c.ctx, l.scope.path, options) {
		if err != nil {
			return nil, err
		}
		entryCount++
		if entryCount > l.entryLimit {
			return nil, errTooManyEntries
		}
		// A parent is missing if it was created behind the cursor. That change outdates it anyway.
		if parent := listed[path.Dir(entry.Path)]; parent != nil {
			parent.addChild(entry)
		}
		if entry.Type == exnode.TypeDirectory && !entry.Unreadable && l.scope.contains(entry.Path) {
			listed[entry.Path] = &directory{self: entry, indexes: map[string]int{}, scope: l.leaseScope}
		}
	}
	return listed, nil
}
