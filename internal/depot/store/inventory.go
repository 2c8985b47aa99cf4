package store

import "github.com/suvela/depotfs/exnode"

// List calls visit, which must not use the store, for the stored allocations
// among up to limit entries from cursor on. It returns the next cursor, or zero
// at the end. An allocation that exists throughout a listing appears once.
func (s *Store) List(cursor uint32, limit int, visit func(id exnode.AllocationID, digest exnode.Digest, length int64)) uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.clock.getTime()
	entries := s.index.entries[min(int(cursor), len(s.index.entries)):]
	for _, listed := range entries[:min(limit, len(entries))] {
		if listed.kind != notStored && listed.deadline > now {
			visit(listed.id, listed.digest, int64(listed.length))
		}
	}
	if len(entries) <= limit {
		return 0
	}
	return cursor + uint32(limit)
}

// RefreshAll extends every unexpired lease to the maximum.
func (s *Store) RefreshAll() error {
	var extended []slot
	s.mutex.Lock()
	now := s.clock.getTime()
	deadline := s.computeDeadline(now, 0)
	for position, listed := range s.index.all() {
		if listed.deadline > now && listed.deadline < deadline {
			extended = append(extended, position)
		}
	}
	s.extendLocked(extended, deadline)
	s.mutex.Unlock()
	return s.syncJournal()
}
