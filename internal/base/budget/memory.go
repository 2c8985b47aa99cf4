package budget

import "sync/atomic"

// shareFactor is how many times the free bytes one consumer may hold. A lone consumer thus gets four fifths of the capacity.
const shareFactor = 4

// Memory shares bytes by a dynamic threshold, as a network switch shares its packet buffer: a consumer may hold
// a multiple of what is free. Busy consumers converge to equal shares, and some memory stays free for a new one.
//
// Nothing blocks, so a stalled consumer cannot stop the others. A consumer that holds nothing charges its
// smallest useful buffer, whatever its allowance is. Memory is safe for concurrent use.
type Memory struct {
	minCapacity, maxCapacity int64
	demand, uploadDemand     atomic.Int64
	used                     atomic.Int64
}

// NewMemory returns a Memory of capacity bytes.
func NewMemory(capacity int64) *Memory { return &Memory{minCapacity: capacity, maxCapacity: capacity} }

// SetDemand raises the capacity to the byteCount that a long, fast path needs at present, as far as the host's memory allows.
func (m *Memory) SetDemand(byteCount int64) { m.demand.Store(byteCount) }

// SetUploadDemand is SetDemand for the other direction of the path.
func (m *Memory) SetUploadDemand(byteCount int64) { m.uploadDemand.Store(byteCount) }

// GetMaxCapacity returns the capacity that no demand exceeds.
func (m *Memory) GetMaxCapacity() int64 { return m.maxCapacity }

func (m *Memory) getCapacity() int64 {
	return min(max(m.demand.Load()+m.uploadDemand.Load(), m.minCapacity), m.maxCapacity)
}

// GetAllowance returns how many more bytes a consumer that has chargedBytes may charge.
func (m *Memory) GetAllowance(chargedBytes int64) int64 {
	freeBytes := m.getCapacity() - m.used.Load()
	return max(0, (shareFactor*freeBytes-chargedBytes)/(shareFactor+1))
}

// IsScarce reports whether more than half of the capacity is in use.
func (m *Memory) IsScarce() bool { return m.used.Load() > m.getCapacity()/2 }

// Charge records that byteCount bytes were allocated.
func (m *Memory) Charge(byteCount int64) { m.used.Add(byteCount) }

// Release undoes a Charge.
func (m *Memory) Release(byteCount int64) { m.used.Add(-byteCount) }
