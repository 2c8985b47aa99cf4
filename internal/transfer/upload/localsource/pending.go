package localsource

import (
	"strings"
	"time"
)

// This file has the part of a Scanner that knows which entries are not saved yet.

// TakeReady returns up to maxCount entries that have been unchanged for MinAge and have no known writer.
// The caller must pass each to Finish.
func (s *Scanner) TakeReady(maxCount int) (ready []Ready) {
	isDue := func(item *scanItem) bool {
		return item.pending != nil && !item.pending.isActive && !time.Now().Before(item.pending.readyAt)
	}
	for _, item := range s.pending {
		if len(ready) >= maxCount {
			break
		} else if !isDue(item) {
			continue
		}
		if entry := s.checkItem(item, false); entry != nil && isDue(item) && (!entry.Mode().IsRegular() || !entry.HasWriter()) {
			item.pending.isActive = true
			ready = append(ready, Ready{Entry: entry, item: item})
		}
	}
	return ready
}

// Finish records that ready is saved, or else that it may be tried again after retryDelay.
func (s *Scanner) Finish(ready Ready, isSaved bool, retryDelay time.Duration) {
	item := ready.item
	if item.isGone {
		return
	}
	item.pending.isActive = false
	if item.version == ready.version && isSaved {
		s.settleItem(item)
	} else if item.version == ready.version {
		item.pending.readyAt = time.Now().Add(retryDelay)
	}
}

// Retry makes the files at and below relativePath that count as saved ready again after delay.
func (s *Scanner) Retry(relativePath string, delay time.Duration) {
	s.walkItems(relativePath, func(item *scanItem) {
		if item.directory == nil && item.pending == nil {
			s.makePending(item, time.Now().Add(delay))
		}
	})
}

// Expedite makes the unsaved files at and below relativePath ready now.
func (s *Scanner) Expedite(relativePath string) {
	s.walkItems(relativePath, func(item *scanItem) {
		if item.pending != nil {
			item.pending.readyAt = time.Now()
		}
	})
}

// IsSaved reports whether relativePath exists, and all that the scanner has seen at and below it has been passed to Finish as saved.
func (s *Scanner) IsSaved(relativePath string) (isSaved bool) {
	for _, item := range s.findItems(relativePath) {
		if item.pending != nil || item.directory != nil && item.directory.pendingCount > 0 {
			return false
		}
		isSaved = true
	}
	return isSaved
}

// Recheck looks for changes to everything at and below relativePath, whatever the budgets.
func (s *Scanner) Recheck(relativePath string) {
	s.walkItems(relativePath, func(item *scanItem) { s.checkItem(item, true) })
}

// findItems returns the item at relativePath of each source that has one.
func (s *Scanner) findItems(relativePath string) (items []*scanItem) {
	for _, source := range s.tree.findSources(relativePath) {
		item := s.roots[source]
		for name := range strings.FieldsFuncSeq(relativePath[len(source.name):], func(r rune) bool { return r == '/' }) {
			if item == nil || item.directory == nil {
				item = nil
				break
			}
			item = item.directory.children[name]
		}
		if item != nil && !item.isGone {
			items = append(items, item)
		}
	}
	return items
}

// walkItems calls visit for the items at and below relativePath, each directory before its contents.
func (s *Scanner) walkItems(relativePath string, visit func(*scanItem)) {
	for _, item := range s.findItems(relativePath) {
		item.walk(visit)
	}
}

func (i *scanItem) walk(visit func(*scanItem)) {
	if visit(i); i.directory != nil {
		for _, child := range i.directory.children {
			child.walk(visit)
		}
	}
}

func (s *Scanner) makePending(item *scanItem, readyAt time.Time) {
	if item.pending == nil {
		item.pending = &pendingState{}
		item.countInAncestors(1)
	}
	if !item.isListed {
		s.pending, item.isListed = append(s.pending, item), true
	}
	item.pending.readyAt = readyAt
}

func (s *Scanner) settleItem(item *scanItem) {
	item.pending = nil
	item.countInAncestors(-1)
}

func (i *scanItem) countInAncestors(pendingChange int) {
	for ancestor := i.parent; ancestor != nil; ancestor = ancestor.parent {
		ancestor.directory.pendingCount += pendingChange
	}
}
