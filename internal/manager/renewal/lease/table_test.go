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

// Managers with differently lagging catalogs apply, sweep, refresh and gossip in a random
// order. The model keeps the true deadline of each replica, whose key is its revision.
func TestBoundsNeverOverstateALease(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			tables := []*Table{NewTable(), NewTable(), NewTable()}
			applied := make([]int, len(tables))
			var deadlines, loggedDeadlines []time.Time // of the replica added by revision index+1
			drawDeadline := func() time.Time { return time.Now().Add(time.Duration(1+random.IntN(60)) * time.Second) }
			var finishRefresh func()
			for range 200 {
				time.Sleep(time.Duration(random.IntN(3)) * time.Second)
				index := random.IntN(len(tables))
				table, granted := tables[index], drawDeadline()
				switch random.IntN(8) {
				case 0:
					for range random.IntN(maxRangeCount) {
						deadlines = append(deadlines, drawDeadline())
						loggedDeadlines = append(loggedDeadlines, deadlines[len(deadlines)-1])
					}
				case 1, 2:
					for end := applied[index] + random.IntN(len(deadlines)-applied[index]+1); applied[index] < end; applied[index]++ {
						if revision := exnode.Version(applied[index] + 1); random.IntN(10) == 0 {
							table.ObserveAddition(testDepot, revision, time.Time{}, []exnode.ManageKey{{byte(revision), byte(revision >> 8)}})
						} else {
							table.ObserveAddition(testDepot, revision, loggedDeadlines[revision-1], nil)
						}
					}
				case 3:
					extendDeadlines(deadlines[:applied[index]], granted)
					table.RecordSweep(testDepot, Sweep{Revision: exnode.Version(applied[index]), StartedAt: time.Now(), Deadline: granted})
				case 4:
					peer := tables[random.IntN(len(tables))]
					for _, observation := range append(peer.ListObservations(0), peer.ListIndirectObservations()...) {
						if random.IntN(4) > 0 {
							table.MergeObservation(observation)
						}
					}
				case 5:
					applied[index] += random.IntN(len(deadlines)-applied[index]+1) * random.IntN(2)
					table.ObserveLoad(testDepot, exnode.Version(applied[index]))
				case 6:
					if keys, revision, isComplete := table.ListUnknownKeys(testDepot); isComplete && len(keys) > 0 {
						for _, key := range keys {
							extendDeadlines(deadlines[int(key[0])+int(key[1])<<8-1:][:1], granted)
						}
						finishRefresh = func() { table.RecordRefresh(testDepot, Sweep{Revision: revision, Deadline: granted}) }
					}
				case 7:
					if finishRefresh != nil {
						finishRefresh()
						finishRefresh = nil
					}
				}
				requireLowerBounds(t, table, deadlines[:applied[index]])
				require.LessOrEqual(t, len(table.findDepot(testDepot).additions), maxRangeCount)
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
