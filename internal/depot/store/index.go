package store

import (
	"iter"

	"github.com/suvela/depotfs/exnode"
)

// slot is the position of an entry in the index. Journal records name entries
// by slot, so a run of thousands of them takes a few bytes.
type slot uint32

type locationKind uint8

const (
	notStored locationKind = iota // allocated only
	inOwnFile
	inSegment
)

// location says where an allocation's bytes are. Its block hashes follow them.
type location struct {
	number uint32 // of the file or segment
	offset uint32
	kind   locationKind
}

// entry is an allocation. It holds no pointer, so the garbage collector never scans the index.
type entry struct {
	id       exnode.AllocationID
	digest   exnode.Digest
	deadline leaseTime
	// recordNumber is Store.recordCount after the last change to the entry, or zero if that was in an earlier process.
	recordNumber uint64
	tag          uint64 // chosen by the creator; zero for none
	length       uint32 // zero marks a vacant slot
	location
	condition condition // not journaled
}

// getStoredSize returns the size of the bytes and their block hashes.
func (e *entry) getStoredSize() int64 {
	return int64(e.length) + int64(exnode.CountBlocks(int64(e.length))*exnode.HashSize)
}

// index is the table of allocations. It does no I/O and no locking.
type index struct {
	entries []entry
	slots   map[exnode.AllocationID]slot
	vacant  []slot // may also list slots that replay has since filled
}

func newIndex() *index { return &index{slots: make(map[exnode.AllocationID]slot)} }

// find returns nil if id is not listed. The pointer is valid until the next put.
func (x *index) find(id exnode.AllocationID) (slot, *entry) {
	position, isListed := x.slots[id]
	if !isListed {
		return 0, nil
	}
	return position, &x.entries[position]
}

// takeVacantSlot returns the slot for the next put of a new entry.
func (x *index) takeVacantSlot() slot {
	for len(x.vacant) > 0 {
		position := x.vacant[len(x.vacant)-1]
		x.vacant = x.vacant[:len(x.vacant)-1]
		if x.entries[position].length == 0 {
			return position
		}
	}
	return slot(len(x.entries))
}

// put stores an entry at position, displacing any other with that slot or ID.
func (x *index) put(position slot, value entry) {
	if previous, existing := x.find(value.id); existing != nil && previous != position {
		x.remove(previous)
	}
	for next := slot(len(x.entries)); next <= position; next++ {
		x.entries = append(x.entries, entry{})
		x.vacant = append(x.vacant, next)
	}
	if x.entries[position].id != value.id {
		x.remove(position)
	}
	x.entries[position], x.slots[value.id] = value, position
}

func (x *index) remove(position slot) {
	if removed := &x.entries[position]; removed.length > 0 {
		delete(x.slots, removed.id)
		*removed = entry{}
		x.vacant = append(x.vacant, position)
	}
}

// all yields the entries in slot order. The caller may remove the current one.
func (x *index) all() iter.Seq2[slot, *entry] {
	return func(yield func(slot, *entry) bool) {
		for position := range x.entries {
			if x.entries[position].length > 0 && !yield(slot(position), &x.entries[position]) {
				return
			}
		}
	}
}
