package store

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// A round of syncs costs a hard disk several seeks, so a batch waits up to maxGroupDelay to share one with others.
	maxGroupDelay = time.Second
	maxGroupSize  = 16
)

// commit is one call of Batch.Commit.
type commit struct {
	*Batch
	lease time.Duration
	// The results are set when isDone is closed.
	deadline   time.Time
	journalErr error
	isDone     chan struct{}
}

// commitGroups forms the groups of commits that share a round of syncs. It is safe for concurrent use.
type commitGroups struct {
	mutex        sync.Mutex
	writingCount int       // commits whose bytes the disk does not have yet
	written      []*commit // that wait for their group to close
}

func (g *commitGroups) beginWrite() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.writingCount++
}

// endWrite returns the group that the caller must sync, or nil once another caller has synced added.
// A group closes when it has half of the commits, so that the disk writes the others while the first ones are replaced.
func (g *commitGroups) endWrite(added *commit, mayWait bool) (group []*commit) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.writingCount--
	if g.written = append(g.written, added); mayWait && len(g.written) < min(g.writingCount, maxGroupSize) {
		g.mutex.Unlock()
		select {
		case <-added.isDone:
		case <-time.After(maxGroupDelay):
		}
		g.mutex.Lock()
	}
	if slices.Contains(g.written, added) {
		group, g.written = g.written, nil
	}
	return group
}

// Commit makes the items durable and visible. It returns one result per item,
// and a deadline that every successful item reaches.
func (b *Batch) Commit(lease time.Duration) (results []error, deadline time.Time) {
	s, own := b.store, &commit{Batch: b, lease: lease, isDone: make(chan struct{})}
	b.Requester.Context = nil
	b.sealFills()
	if b.segments != nil {
		defer b.segments.close()
	}
	defer s.releaseItems(b.items)
	s.commits.beginWrite()
	b.writeBack()
	if group := s.commits.endWrite(own, len(b.items) > 0 && s.directory.queue.IsSlow()); group != nil {
		s.commitGroup(group)
	}
	<-own.isDone
	results = make([]error, len(b.items))
	for index, item := range b.items {
		results[index] = classifyWriteError(cmp.Or(item.err, own.journalErr))
		s.recordWriteResult(item.getStoredSize(), results[index])
	}
	return results, own.deadline
}

// listFileItems returns the items that have a file of their own and have not failed.
func (b *Batch) listFileItems() []*batchItem {
	return slices.DeleteFunc(slices.Clone(b.items), func(item *batchItem) bool { return item.file == nil || item.err != nil })
}

// writeBack waits until the disk has the items' bytes. Its errors surface when they are synced.
func (b *Batch) writeBack() {
	var writes sync.WaitGroup
	for _, item := range b.listFileItems() {
		writes.Go(func() { item.file.writeBack(b.Requester, item.file.writtenBackBytes, item.getStoredSize()) })
	}
	if b.segments != nil {
		b.segments.writeBack(b.Requester)
	}
	writes.Wait()
}

// commitGroup syncs the data of group, and then lists its items with one write of the journal.
func (s *Store) commitGroup(group []*commit) {
	defer s.directory.queue.BeginExpress()()
	s.syncData(group)
	syncedCount := 0
	for _, member := range group {
		member.readBackItems()
		for _, item := range member.items {
			if item.err == nil {
				syncedCount++
			}
		}
	}
	err := s.addEntries(syncedCount, func() {
		for _, member := range group {
			member.listItemsLocked()
		}
	})
	for _, member := range group {
		member.journalErr = err
		close(member.isDone)
	}
}

// syncData makes the items' bytes and file names durable, or fails the items. Concurrent syncs share a transaction of the file system.
func (s *Store) syncData(group []*commit) {
	var syncs sync.WaitGroup
	var directoryErr error
	segmentErrs, hasFile := make([]error, len(group)), false
	for index, member := range group {
		for _, item := range member.listFileItems() {
			hasFile = true
			syncs.Go(func() { item.err = item.file.sync() })
		}
		if member.segments != nil {
			syncs.Go(func() { segmentErrs[index] = member.segments.sync() })
		}
	}
	if hasFile {
		directoryErr = s.directory.syncSubdirectory(allocationsName)
	}
	syncs.Wait()
	for index, member := range group {
		errorByKind := [...]error{inOwnFile: directoryErr, inSegment: segmentErrs[index]}
		for _, item := range member.items {
			item.err = cmp.Or(item.err, errorByKind[item.kind])
		}
	}
}

func (c *commit) listItemsLocked() {
	s := c.store
	now := s.clock.getTime()
	end := s.computeDeadline(now, c.lease)
	c.deadline = s.clock.toTime(end)
	for _, item := range c.items {
		s.releaseReservationLocked(item)
		if item.err == nil {
			item.deadline = end
			item.err = s.mergeLocked(item.entry, now)
			item.isListed = item.err == nil
		}
	}
}
