package store

import (
	"errors"
	"syscall"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// damageRetention is the time without new damage after which a store stops reporting the old.
const damageRetention = 7 * 24 * time.Hour

// condition is what a store has learned about an allocation's bytes since it started.
// A bad one lasts until the allocation passes a verification or is stored again.
type condition uint8

const (
	noKnownDamage condition = iota
	unreadable              // the last read failed, which says nothing about the bytes
	corrupt                 // the bytes are missing, truncated or wrong
)

// Damage summarises the allocations that were recently found corrupt or unreadable.
type Damage struct {
	Count  int64
	LastAt time.Time
}

func (d Damage) getRecent() Damage {
	if time.Since(d.LastAt) > damageRetention {
		return Damage{}
	}
	return d
}

// classifyReadError returns what a failure to read an allocation says about it.
func classifyReadError(err error) condition {
	switch {
	case errors.Is(err, depoterr.ErrCorrupt):
		return corrupt
	case isResourceShortage(err):
		return noKnownDamage
	default:
		return unreadable
	}
}

// isResourceShortage reports whether err means that the process is short of descriptors or memory.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// findUnmovedLocked returns the entry of which seen is a copy, or nil if its bytes were freed or replaced since.
func (s *Store) findUnmovedLocked(seen *entry) *entry {
	if _, current := s.index.find(seen.id); current != nil && current.location == seen.location {
		return current
	}
	return nil
}

// recordReadError notes a failure to read the bytes of seen. It reports whether they are still the allocation's.
func (s *Store) recordReadError(seen *entry, err error) (isCurrent bool) {
	found := classifyReadError(err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.findUnmovedLocked(seen)
	if current == nil || found <= current.condition {
		return current != nil
	}
	if current.condition == noKnownDamage {
		s.damage = Damage{Count: s.damage.getRecent().Count + 1, LastAt: time.Now()}
	}
	current.condition = found
	s.requestFileScan() // files are seldom lost one at a time
	return true
}

// ReportUnreadable sets [depoterr.ErrIO] in each of allocations, which describe ids, whose last read has failed.
func (s *Store) ReportUnreadable(ids []exnode.AllocationID, allocations []Allocation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, id := range ids {
		if _, found := s.index.find(id); found != nil && found.condition == unreadable && allocations[index].Err == nil {
			allocations[index].Err = depoterr.ErrIO
		}
	}
}

// recordVerification notes that the bytes of seen matched their digest.
func (s *Store) recordVerification(seen *entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.findUnmovedLocked(seen); current != nil {
		current.condition = noKnownDamage
	}
}
