package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// Allocation describes one allocation. Err is nil or matches an error of package depoterr.
type Allocation struct {
	Err      error
	Length   int64
	Digest   exnode.Digest
	Deadline time.Time
}

// AllocateItem asks for 1 to exnode.MaxExtentSize bytes.
type AllocateItem struct {
	ID     exnode.AllocationID
	Length int64
}

// Allocate reserves capacity for bytes that will be stored later. As in every
// operation, a lease of zero or above the maximum means the maximum.
func (s *Store) Allocate(items []AllocateItem, lease time.Duration) []Allocation {
	allocations := make([]Allocation, len(items))
	err := s.addEntries(len(items), func() {
		now := s.clock.getTime()
		deadline := s.computeDeadline(now, lease)
		for index, item := range items {
			allocations[index].Err = s.mergeLocked(entry{id: item.ID, length: uint32(item.Length), deadline: deadline}, now)
			if allocations[index].Err == nil {
				allocations[index] = Allocation{Length: item.Length, Deadline: s.clock.toTime(deadline)}
			}
		}
	})
	if err != nil {
		return slices.Repeat([]Allocation{{Err: classifyWriteError(err)}}, len(items))
	}
	return allocations
}

// Refresh extends leases, and returns a deadline that all allocations but the
// absent ones reach. It reports the absent, incomplete and corrupt ones to
// onException, which must not use the store.
func (s *Store) Refresh(ids []exnode.AllocationID, lease time.Duration, onException func(index int, err error)) (time.Time, error) {
	extended := make([]slot, 0, len(ids))
	s.mutex.Lock()
	now := s.clock.getTime()
	deadline := s.computeDeadline(now, lease)
	for index, id := range ids {
		position, found := s.findLocked(id, now)
		if err := checkStored(found); err != nil {
			onException(index, err)
		}
		if found != nil && found.deadline < deadline {
			extended = append(extended, position)
		}
	}
	s.extendLocked(extended, deadline)
	s.mutex.Unlock()
	s.newFileChecker(time.Now().Add(refreshCheckTimeout)).checkIDs(ids, func(index int) { onException(index, depoterr.ErrCorrupt) })
	return s.clock.toTime(deadline), s.syncJournal()
}

// Probe describes allocations, and returns once what it reports is durable. It does not wait for changes to other allocations,
// which a slow disk may always have. An allocation is corrupt if its file is missing or truncated, or failed its last verification.
func (s *Store) Probe(ids []exnode.AllocationID) ([]Allocation, error) {
	allocations, requiredCount := s.describeAllocations(ids)
	s.newFileChecker(time.Time{}).checkIDs(ids, func(index int) {
		allocations[index].Err = cmp.Or(allocations[index].Err, depoterr.ErrCorrupt)
	})
	return allocations, s.syncRecords(requiredCount)
}

// Describe is Probe from the index alone, without the promise of durability. It works on a disk that refuses writes.
func (s *Store) Describe(ids []exnode.AllocationID) []Allocation {
	allocations, _ := s.describeAllocations(ids)
	return allocations
}

// describeAllocations also returns the number of journal records on which its answer depends.
func (s *Store) describeAllocations(ids []exnode.AllocationID) (allocations []Allocation, requiredCount uint64) {
	allocations = make([]Allocation, len(ids))
	s.mutex.Lock()
	now := s.clock.getTime()
	for index, id := range ids {
		_, found := s.findLocked(id, now)
		if found != nil {
			allocations[index] = Allocation{Length: int64(found.length), Digest: found.digest, Deadline: s.clock.toTime(found.deadline)}
			requiredCount = max(requiredCount, found.recordNumber)
		} else {
			requiredCount = s.recordCount
		}
		allocations[index].Err = checkStored(found)
	}
	s.mutex.Unlock()
	return allocations, requiredCount
}

// Free removes allocations, and ignores absent ones.
func (s *Store) Free(ids []exnode.AllocationID) error {
	removed := make([]slot, 0, len(ids))
	s.mutex.Lock()
	now := s.clock.getTime()
	for _, id := range ids {
		if position, found := s.findLocked(id, now); found != nil {
			removed = append(removed, position)
		}
	}
	for _, id := range ids[max(0, len(ids)-freedIDCount):] {
		s.freed.Add(id, struct{}{})
	}
	s.removeLocked(removed)
	s.mutex.Unlock()
	return s.syncJournal()
}

func checkStored(found *entry) error {
	switch {
	case found == nil:
		return depoterr.ErrAbsent
	case found.kind == notStored:
		return depoterr.ErrIncomplete
	default:
		return nil
	}
}
