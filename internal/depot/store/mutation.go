package store

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// Every change to the index is made here, with mutex held, together with its
// journal record and its effect on the counters.

// computeDeadline returns the end of a lease that starts now. Zero requests the maximum.
func (s *Store) computeDeadline(now leaseTime, requested time.Duration) leaseTime {
	if requested <= 0 || requested > s.config.MaxLease {
		requested = s.config.MaxLease
	}
	return now + leaseTime(requested)
}

// findLocked returns nil unless the allocation is listed and its lease has not ended.
func (s *Store) findLocked(id exnode.AllocationID, now leaseTime) (slot, *entry) {
	position, found := s.index.find(id)
	if found == nil || found.deadline <= now {
		return 0, nil
	}
	return position, found
}

// mergeLocked lists a new allocation, or combines it with the one that has its ID.
func (s *Store) mergeLocked(added entry, now leaseTime) error {
	position, existing := s.index.find(added.id)
	if existing != nil && existing.deadline <= now {
		s.expireLocked([]slot{position})
		existing = nil
	}
	switch {
	case existing == nil && (s.freed.Contains(added.id) || s.fencedTags.Contains(added.tag)):
		return depoterr.ErrAbsent
	case existing == nil && int64(added.length) > s.getFreeCapacityLocked():
		return depoterr.ErrNoSpace
	case existing == nil:
		position = s.index.takeVacantSlot()
	case existing.length != added.length,
		existing.kind != notStored && added.kind != notStored && existing.digest != added.digest:
		return depoterr.ErrConflict
	case added.kind == notStored:
		if existing.deadline < added.deadline {
			s.extendLocked([]slot{position}, added.deadline)
		}
		return nil
	default:
		// Bytes that were just verified replace equal ones, which may have been damaged since.
		added.deadline, added.tag = max(added.deadline, existing.deadline), existing.tag
		s.releaseSpaceLocked(existing)
	}
	s.putLocked(position, added)
	return nil
}

// putLocked fills a slot. The space of an entry that it replaces must have been released.
func (s *Store) putLocked(position slot, added entry) {
	s.recordCount++
	added.recordNumber = s.recordCount
	s.index.put(position, added)
	s.addUsageLocked(&added, 1)
	s.unwritten = appendPutRecord(s.unwritten, position, &added)
	if added.deadline < s.nextExpiry {
		s.nextExpiry = added.deadline
		wait.Notify(s.wakeMaintenance)
	}
}

// extendLocked sets the deadline of entries whose own is earlier. Slots may repeat.
func (s *Store) extendLocked(slots []slot, deadline leaseTime) {
	if len(slots) == 0 {
		return
	}
	s.recordCount++
	for _, position := range slots {
		s.index.entries[position].deadline, s.index.entries[position].recordNumber = deadline, s.recordCount
	}
	s.unwritten = appendExtendRecord(s.unwritten, deadline, slots)
}

// removeLocked delists entries. Slots may repeat.
func (s *Store) removeLocked(slots []slot) {
	if len(slots) == 0 {
		return
	}
	for _, position := range slots {
		s.releaseSpaceLocked(&s.index.entries[position])
		s.index.remove(position)
	}
	s.unwritten = appendRemoveRecord(s.unwritten, slots)
	s.recordCount++
}

func (s *Store) expireLocked(slots []slot) {
	for _, position := range slots {
		s.unloggedIDs = append(s.unloggedIDs, s.index.entries[position].id)
	}
	s.expiredCount += int64(len(slots))
	s.removeLocked(slots)
}

// releaseSpaceLocked returns an entry's capacity at once, and its disk space in the next maintenance pass.
func (s *Store) releaseSpaceLocked(released *entry) {
	s.addUsageLocked(released, -1)
	if released.kind == inOwnFile {
		s.garbage = append(s.garbage, s.directory.getDataPath(released))
		s.garbageBytes += released.getStoredSize()
	}
	wait.Notify(s.wakeMaintenance)
}

func (s *Store) addUsageLocked(value *entry, sign int64) {
	s.usedBytes += sign * int64(value.length)
	if value.kind == inSegment {
		s.segments.getOrCreate(value.number).liveBytes += sign * value.getStoredSize()
	}
}
