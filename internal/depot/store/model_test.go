package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// storeModel predicts a store's answers from a map of deadlines.
type storeModel struct {
	*testStore
	choices     *rand.Rand
	allocations []testAllocation // every one ever offered
	deadlines   map[exnode.AllocationID]time.Time
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			m := &storeModel{testStore: newTestStore(t, t.TempDir(), 3<<20), choices: rand.New(rand.NewPCG(seed, 0)), deadlines: make(map[exnode.AllocationID]time.Time)}
			restart := func() { m.restart(m.advanceTime) }
			operations := []func(){m.storeRandom, m.storeRandom, m.refreshRandom, m.refreshRandom, m.freeRandom, m.advanceTime, restart}
			m.storeRandom()
			for range 150 {
				operations[m.choices.IntN(len(operations))]()
				m.checkState()
			}
			time.Sleep(testMaxLease)
			require.Less(t, m.measureDiskUse(), int64(300<<10))
			require.Zero(t, m.GetUsage().UsedBytes)
		})
	}
}

func (m *storeModel) isLive(id exnode.AllocationID) bool { return m.deadlines[id].After(time.Now()) }

func (m *storeModel) sumLiveBytes() (total int64) {
	for _, allocation := range m.allocations {
		if m.isLive(allocation.id) {
			total += int64(len(allocation.data))
		}
	}
	return total
}

func (m *storeModel) chooseLease() time.Duration {
	return time.Duration(1+m.choices.IntN(70)) * time.Minute
}

// chooseRecent may choose an allocation twice, or one that is gone.
func (m *storeModel) chooseRecent() (chosen []testAllocation) {
	recent := m.allocations[max(0, len(m.allocations)-60):]
	for range 1 + m.choices.IntN(12) {
		chosen = append(chosen, recent[m.choices.IntN(len(recent))])
	}
	return chosen
}

func (m *storeModel) advanceTime() { time.Sleep(time.Duration(m.choices.IntN(8)) * time.Minute) }

func (m *storeModel) storeRandom() {
	var added []testAllocation
	for range 1 + m.choices.IntN(16) {
		added = append(added, m.generateAllocations(1, 1+m.choices.IntN(2*maxSmallLength>>m.choices.IntN(8)))...)
	}
	lease, freeBytes := m.chooseLease(), m.config.Capacity-m.sumLiveBytes()
	results, deadline := m.buildBatch(added...).Commit(lease)
	require.Equal(m.t, min(lease, testMaxLease), time.Until(deadline))
	for index, allocation := range added {
		if length := int64(len(allocation.data)); length > freeBytes {
			require.ErrorIs(m.t, results[index], depoterr.ErrNoSpace)
		} else {
			require.NoError(m.t, results[index])
			m.deadlines[allocation.id], freeBytes = deadline, freeBytes-length
		}
	}
	m.allocations = append(m.allocations, added...)
}

func (m *storeModel) refreshRandom() {
	ids := collectIDs(m.chooseRecent())
	exceptions := make([]error, len(ids))
	deadline, err := m.Refresh(ids, m.chooseLease(), func(index int, err error) { exceptions[index] = err })
	require.NoError(m.t, err)
	for index, id := range ids {
		require.Equal(m.t, m.isLive(id), exceptions[index] == nil)
		if m.isLive(id) && deadline.After(m.deadlines[id]) {
			m.deadlines[id] = deadline
		}
	}
}

func (m *storeModel) freeRandom() {
	ids := collectIDs(m.chooseRecent())
	require.NoError(m.t, m.Free(ids))
	for _, id := range ids {
		delete(m.deadlines, id)
	}
}

func (m *storeModel) checkState() {
	// These reads race with compaction and deletion.
	for _, allocation := range m.chooseRecent() {
		if m.isLive(allocation.id) {
			m.requireReadable(allocation)
		} else {
			m.requireReadError(depoterr.ErrAbsent, allocation)
		}
	}
	probed, err := m.Probe(collectIDs(m.allocations))
	require.NoError(m.t, err)
	for index, allocation := range m.allocations {
		if isLive := m.isLive(allocation.id); isLive != (probed[index].Err == nil) || isLive && !probed[index].Deadline.Equal(m.deadlines[allocation.id]) {
			m.t.Fatalf("allocation %d is %+v, expected deadline %v", index, probed[index], m.deadlines[allocation.id])
		}
	}
	synctest.Wait()
	require.Equal(m.t, m.sumLiveBytes(), m.GetUsage().UsedBytes)
}
