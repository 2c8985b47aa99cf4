package store

import (
	"time"

	"github.com/suvela/depotfs/exnode"
)

// InventoryItem is a stored allocation, as List describes it.
type InventoryItem struct {
	ID             exnode.AllocationID
	Digest         exnode.Digest
	Length         int64
	Tag            uint64
	LeaseRemaining time.Duration
}

// List calls visit, which must not use the store, for the stored allocations
// among up to limit entries from cursor on. It returns the next cursor, or zero
// at the end. An allocation that exists throughout a listing appears once.
func (s *Store) List(cursor uint32, limit int, visit func(InventoryItem)) uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.clock.getTime()
	return s.visitPageLocked(cursor, limit, func(listed *entry) {
		visit(InventoryItem{ID: listed.id, Digest: listed.digest, Length: int64(listed.length), Tag: listed.tag, LeaseRemaining: time.Duration(listed.deadline - now)})
	})
}

func (s *Store) visitPageLocked(cursor uint32, limit int, visit func(*entry)) (nextCursor uint32) {
	now := s.clock.getTime()
	entries := s.index.entries[min(int(cursor), len(s.index.entries)):]
	for index := range min(limit, len(entries)) {
		if listed := &entries[index]; listed.kind != notStored && listed.deadline > now {
			visit(listed)
		}
	}
	if len(entries) <= limit {
		return 0
	}
	return cursor + uint32(limit)
}

// RefreshAll extends every unexpired lease to at least lease from now.
func (s *Store) RefreshAll(lease time.Duration) error {
	var extended []slot
	s.mutex.Lock()
	now := s.clock.getTime()
	deadline := s.computeDeadline(now, lease)
	for position, listed := range s.index.all() {
		if listed.deadline > now && listed.deadline < deadline {
			extended = append(extended, position)
		}
	}
	s.extendLocked(extended, deadline)
	s.mutex.Unlock()
	return s.syncJournal()
}

// FenceTags refuses new allocations with these nonzero tags, also from stores
// in progress, and returns one page of the existing ones. Pages are as in List.
// The refusal lasts until a restart, or until fencedTagCount other tags are fenced.
func (s *Store) FenceTags(tags []uint64, cursor uint32, limit int) (ids []exnode.AllocationID, nextCursor uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRequested := make(map[uint64]bool, len(tags))
	for _, tag := range tags {
		s.fencedTags.Add(tag, struct{}{})
		isRequested[tag] = true
	}
	nextCursor = s.visitPageLocked(cursor, limit, func(listed *entry) {
		if isRequested[listed.tag] {
			ids = append(ids, listed.id)
		}
	})
	return ids, nextCursor
}
