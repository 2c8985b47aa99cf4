package lease

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

var testDepot = exnode.DepotID{1}

// leaseModel keeps the true deadline of each replica, whose key is its revision.
type leaseModel struct {
	random                     *rand.Rand
	managers                   []*modelManager
	deadlines, loggedDeadlines []time.Time // of the replica added by revision index+1
}

type modelManager struct {
	*Table
	applied exnode.Version
	refresh *Sweep // in flight
}

func (m *leaseModel) drawDeadline() time.Time {
	return time.Now().Add(time.Duration(1+m.random.IntN(60)) * time.Second)
}

func (m *leaseModel) drawRevision(first exnode.Version) exnode.Version {
	return first + exnode.Version(m.random.IntN(len(m.deadlines)-int(first)+1))
}

func (m *leaseModel) saveReplicas(*modelManager) {
	for range m.random.IntN(maxRangeCount) {
		deadline := m.drawDeadline()
		m.deadlines, m.loggedDeadlines = append(m.deadlines, deadline), append(m.loggedDeadlines, deadline)
	}
}

func (m *leaseModel) applyLog(manager *modelManager) {
	for end := m.drawRevision(manager.applied); manager.applied < end; manager.applied++ {
		if revision := manager.applied + 1; m.random.IntN(10) == 0 {
			manager.ObserveAddition(testDepot, revision, time.Time{}, []exnode.ManageKey{{byte(revision), byte(revision >> 8)}})
		} else {
			manager.ObserveAddition(testDepot, revision, m.loggedDeadlines[revision-1], nil)
		}
	}
}

func (m *leaseModel) sweepDepot(manager *modelManager) {
	granted := m.drawDeadline()
	extendDeadlines(m.deadlines[:manager.applied], granted)
	manager.RecordSweep(testDepot, Sweep{Revision: manager.applied, StartedAt: time.Now(), Deadline: granted})
}

// pollPeer loses some observations.
func (m *leaseModel) pollPeer(manager *modelManager) {
	peer := m.managers[m.random.IntN(len(m.managers))]
	for _, observation := range append(peer.ListObservations(0), peer.ListIndirectObservations()...) {
		if m.random.IntN(4) > 0 {
			manager.MergeObservation(observation)
		}
	}
}

func (m *leaseModel) loadSnapshot(manager *modelManager) {
	if m.random.IntN(2) == 0 {
		manager.applied = m.drawRevision(manager.applied)
	}
	manager.ObserveLoad(testDepot, manager.applied)
}

// advanceRefresh starts a refresh of the unknown leases, or records the one in flight.
func (m *leaseModel) advanceRefresh(manager *modelManager) {
	if manager.refresh != nil {
		manager.RecordRefresh(testDepot, *manager.refresh)
		manager.refresh = nil
	} else if keys, revision, isComplete := manager.ListUnknownKeys(testDepot); isComplete && len(keys) > 0 {
		manager.refresh = &Sweep{Revision: revision, Deadline: m.drawDeadline()}
		for _, key := range keys {
			extendDeadlines(m.deadlines[int(key[0])+int(key[1])<<8-1:][:1], manager.refresh.Deadline)
		}
	}
}

// Managers with differently lagging catalogs apply, sweep, refresh and gossip in a random order.
func TestBoundsNeverOverstateALease(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			m := &leaseModel{random: rand.New(rand.NewPCG(seed, 0))}
			m.managers = []*modelManager{{Table: NewTable()}, {Table: NewTable()}, {Table: NewTable()}}
			steps := []func(*modelManager){
				m.saveReplicas, m.applyLog, m.applyLog, m.sweepDepot, m.pollPeer, m.loadSnapshot, m.advanceRefresh, m.advanceRefresh,
			}
			for range 200 {
				time.Sleep(time.Duration(m.random.IntN(3)) * time.Second)
				manager := m.managers[m.random.IntN(len(m.managers))]
				steps[m.random.IntN(len(steps))](manager)
				requireLowerBounds(t, manager.Table, m.deadlines[:manager.applied])
				require.LessOrEqual(t, len(manager.findDepot(testDepot).additions), maxRangeCount)
			}
		})
	}
}

func extendDeadlines(deadlines []time.Time, granted time.Time) {
	for index, deadline := range deadlines {
		if granted.After(deadline) {
			deadlines[index] = granted
		}
	}
}

func requireLowerBounds(t *testing.T, table *Table, deadlines []time.Time) {
	coverage := table.GetCoverage(testDepot)
	for index, deadline := range deadlines {
		status := table.GetStatus(testDepot, Replica{Added: exnode.Version(index + 1), ListedAt: math.MaxUint64})
		require.False(t, status.Deadline.After(deadline), "status of revision %d", index+1)
		if coverage.UnknownSince.IsZero() {
			require.True(t, status.IsKnown(), "revision %d", index+1)
			require.False(t, coverage.EarliestDeadline.IsZero() || coverage.EarliestDeadline.After(deadline), "coverage of revision %d", index+1)
		}
	}
}

func TestSweepReplacesEarlierObservations(t *testing.T) {
	table, now := NewTable(), time.Now()
	absent := exnode.NewManageKey()
	for revision := exnode.Version(1); revision <= 3; revision++ {
		table.ObserveAddition(testDepot, revision, now.Add(time.Minute), nil)
	}
	table.RecordSweep(testDepot, Sweep{Revision: 2, StartedAt: now, Deadline: now.Add(time.Hour), Absent: []exnode.ManageKey{absent}})

	require.Equal(t, Status{Deadline: now.Add(time.Hour)}, table.GetStatus(testDepot, Replica{Added: 2, ListedAt: 3}))
	require.Equal(t, Status{Absent: true}, table.GetStatus(testDepot, Replica{Key: absent, Added: 2, ListedAt: 3}))
	require.Equal(t, Coverage{EarliestDeadline: now.Add(time.Minute), SweptAt: now}, table.GetCoverage(testDepot))
	require.Len(t, table.ListObservations(0), 1)
	require.Empty(t, table.ListObservations(1))
}

func TestBoundOnAdditionsDoesNotCoverEarlierRevisions(t *testing.T) {
	table, deadline := NewTable(), time.Now().Add(time.Hour)
	table.ObserveLoad(testDepot, 1)
	for revision := exnode.Version(2); revision <= 3; revision++ {
		table.ObserveAddition(testDepot, revision, time.Time{}, make([]exnode.ManageKey, 1))
	}
	bound := Sweep{Revision: 3, Deadline: deadline}
	table.MergeObservation(Observation{Depot: testDepot, AfterRevision: new(exnode.Version(2)), Sweep: bound})

	for added, expected := range map[exnode.Version]time.Time{1: {}, 2: {}, 3: deadline} {
		require.Equal(t, expected, table.GetStatus(testDepot, Replica{Added: added, ListedAt: 3}).Deadline, "revision %d", added)
	}
}

func TestTooManyUnknownLeasesNeedASweep(t *testing.T) {
	table := NewTable()
	table.ObserveAddition(testDepot, 1, time.Time{}, make([]exnode.ManageKey, maxUnknownKeyCount))
	require.True(t, table.GetCoverage(testDepot).HasUnknownKeys)
	table.ObserveAddition(testDepot, 2, time.Time{}, make([]exnode.ManageKey, 1))
	require.False(t, table.GetCoverage(testDepot).HasUnknownKeys)
}

func TestNewEpochMakesLeasesUnknown(t *testing.T) {
	const newEpochRevision = 1 << 60
	table, previous := NewTable(), NewTable()
	sweep := Sweep{Revision: 9, StartedAt: time.Now(), Deadline: time.Now().Add(time.Hour)}
	table.RecordSweep(testDepot, sweep)
	previous.RecordSweep(testDepot, sweep)

	table.ObserveLoad(testDepot, 5)
	table.ObserveRevision(newEpochRevision)
	table.MergeObservation(previous.ListObservations(0)[0])
	table.RecordSweep(testDepot, sweep)

	require.False(t, table.GetStatus(testDepot, Replica{Added: 5, ListedAt: newEpochRevision}).IsKnown())
	require.NotZero(t, table.GetCoverage(testDepot).UnknownSince)
}
