// Package readlease tracks the short leases under which clients cache directories, and makes a
// change wait until every client whose lease it affects has seen it or has lost its lease.
//
// Grants and acknowledgements are commands of the catalog's log, so each manager has its own
// [Table] and none depends on a leader's memory. A manager counts a lease from the moment that it
// applies the grant, and the client from the earlier moment at which it sent the request.
package readlease

import (
	"context"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// Duration is the length of a lease, and so the longest that a dead client can delay a change.
const Duration = 3 * time.Second

// Cache identifies the cache of one client.
type Cache struct{ User, ID string }

// Scope is a directory's own attributes and its entries, or with IsTree those of all its descendants too.
type Scope struct {
	Path   string
	IsTree bool
}

// Change is a write of the entry at Path, or with IsTree a change that may affect anything at or below Path.
type Change struct {
	Path   string
	IsTree bool
}

// recall is a cache's duty to acknowledge the change at a revision, which lapses with its lease.
type recall struct {
	cache    Cache
	revision uint64
	deadline time.Time
	// changed has the paths that the command changed. Until it acknowledges, the cache may deny that they exist, or
	// that it may search them. That also hides later changes below them, which none of its leases covers.
	changed map[string]bool
	// enclosing has those paths and all their ancestors.
	enclosing map[string]bool
}

// mayHide reports whether r.changed has entryPath or one of its ancestors.
func (r recall) mayHide(entryPath string) bool {
	return r.changed[entryPath] || len(entryPath) > 1 && r.mayHide(path.Dir(entryPath))
}

// Table is one manager's record of the leases. It is safe for concurrent use, and its zero value is empty.
type Table struct {
	mutex     sync.Mutex
	deadlines map[Scope]map[Cache]time.Time
	recalls   []recall
	prunedAt  time.Time
	// acknowledged is closed when a recall is removed early. It is nil if nobody waits.
	acknowledged chan struct{}
	// Until unknownDeadline there may be leases that this table has never seen.
	unknownDeadline time.Time
}

// AssumeUnknownLeases makes every change wait for one Duration from now. It is for a manager that has not applied the recent grants.
func (t *Table) AssumeUnknownLeases() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unknownDeadline = time.Now().Add(Duration)
}

// Grant starts or extends a cache's leases.
func (t *Table) Grant(cache Cache, scopes []Scope) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pruneExpired()
	if t.deadlines == nil {
		t.deadlines = map[Scope]map[Cache]time.Time{}
	}
	for _, scope := range scopes {
		if t.deadlines[scope] == nil {
			t.deadlines[scope] = map[Cache]time.Time{}
		}
		t.deadlines[scope][cache] = time.Now().Add(Duration)
	}
}

// Acknowledge records that a cache has seen every change up to a revision.
func (t *Table) Acknowledge(cache Cache, revision uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recalls = slices.DeleteFunc(t.recalls, func(r recall) bool { return r.cache == cache && r.revision <= revision })
	if t.acknowledged != nil {
		close(t.acknowledged)
		t.acknowledged = nil
	}
}

// Release ends the leases of a cache that has stopped using its cache.
func (t *Table) Release(cache Cache) {
	t.mutex.Lock()
	for _, caches := range t.deadlines {
		delete(caches, cache)
	}
	t.mutex.Unlock()
	t.Acknowledge(cache, ^uint64(0))
}

// Recall notes which caches have to acknowledge the changes of the command at a revision.
func (t *Table) Recall(revision uint64, changes []Change) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pruneExpired()
	if len(t.deadlines) == 0 {
		return
	}
	affected := map[Cache]time.Time{}
	addCaches := func(scope Scope) {
		for cache, deadline := range t.deadlines[scope] {
			if deadline.After(affected[cache]) {
				affected[cache] = deadline
			}
		}
	}
	changed, visited := map[string]bool{}, map[string]bool{}
	for _, change := range changes {
		changed[change.Path] = true
		addCaches(Scope{Path: change.Path})
		addCaches(Scope{Path: path.Dir(change.Path)})
		for ancestor := change.Path; !visited[ancestor]; ancestor = path.Dir(ancestor) {
			visited[ancestor] = true
			addCaches(Scope{Path: ancestor, IsTree: true})
		}
		if change.IsTree {
			for scope := range t.deadlines {
				if exnode.IsWithin(scope.Path, change.Path) {
					addCaches(scope)
				}
			}
		}
	}
	for _, earlier := range t.recalls {
		if earlier.deadline.After(affected[earlier.cache]) && slices.ContainsFunc(changes, func(c Change) bool { return earlier.mayHide(c.Path) }) {
			affected[earlier.cache] = earlier.deadline
		}
	}
	for cache, deadline := range affected {
		t.recalls = append(t.recalls, recall{cache, revision, deadline, changed, visited})
	}
}

// GetOldestRecall returns the earliest revision that is waiting for a cache, or zero.
func (t *Table) GetOldestRecall(cache Cache) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, r := range t.recalls {
		if r.cache == cache && time.Now().Before(r.deadline) {
			return r.revision
		}
	}
	return 0
}

// WaitForCaches returns once no cache can hide the command at a revision, which this manager has applied.
// confirmedPath, unless empty, is a tree whose state the command's success confirms even if it changed nothing.
func (t *Table) WaitForCaches(ctx context.Context, revision uint64, confirmedPath string) error {
	for {
		remaining, acknowledged := t.getRemainingWait(revision, confirmedPath)
		if remaining <= 0 {
			return nil
		}
		select {
		case <-acknowledged:
		case <-time.After(remaining):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (t *Table) getRemainingWait(revision uint64, confirmedPath string) (remaining time.Duration, acknowledged <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remaining = time.Until(t.unknownDeadline)
	for _, r := range t.recalls {
		if r.revision == revision || r.revision < revision && (r.enclosing[confirmedPath] || r.mayHide(confirmedPath)) {
			remaining = max(remaining, time.Until(r.deadline))
		}
	}
	if remaining > 0 && t.acknowledged == nil {
		t.acknowledged = make(chan struct{})
	}
	return remaining, t.acknowledged
}

// pruneExpired only frees memory, so it need not run often.
func (t *Table) pruneExpired() {
	now := time.Now()
	if now.Sub(t.prunedAt) < Duration {
		return
	}
	t.prunedAt = now
	t.recalls = slices.DeleteFunc(t.recalls, func(r recall) bool { return now.After(r.deadline) })
	maps.DeleteFunc(t.deadlines, func(_ Scope, caches map[Cache]time.Time) bool {
		maps.DeleteFunc(caches, func(_ Cache, deadline time.Time) bool { return now.After(deadline) })
		return len(caches) == 0
	})
}
