package dashboard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func newExtent(index int64, sites ...exnode.Site) exnode.Extent {
	extent := exnode.Extent{Offset: index * 64, Length: 64}
	for _, site := range sites {
		extent.Replicas = append(extent.Replicas, exnode.Replica{Depot: exnode.Depot{Site: site}, State: exnode.StateVerified, LeaseRemaining: time.Hour})
	}
	return extent
}

func TestZoomingFindsOneLostExtentOfALargeFile(t *testing.T) {
	const extentCount, lostIndex = 450_000, 31_415
	extents := func(yield func(exnode.Extent, error) bool) {
		for index := range int64(extentCount) {
			extent := newExtent(index, "a")
			if index == lostIndex {
				extent.Replicas[0].State = exnode.StateCorrupt
			}
			if !yield(extent, nil) {
				return
			}
		}
	}
	selected := extentRange{0, extentCount - 1}
	for range 3 {
		m, err := buildExtentMap(extents, 0, selected, 1)
		require.NoError(t, err)
		require.LessOrEqual(t, len(m.Columns), maxColumnCount)
		columnIndex := slices.IndexFunc(m.Columns, func(column mapColumn) bool { return column.WorstHealth() == "lost" })
		require.Equal(t, exnode.StateCorrupt, m.Rows["a"][columnIndex].WorstState)
		selected = m.Columns[columnIndex].Extents
	}
	require.Equal(t, extentRange{lostIndex, lostIndex}, selected)
}

func generateExtents(random *rand.Rand) []exnode.Extent {
	extents := make([]exnode.Extent, 1+random.IntN(1000))
	for index := range extents {
		extents[index] = newExtent(int64(index), "site-0", exnode.Site(fmt.Sprint("site-", random.IntN(5))))
		if random.IntN(10) == 0 {
			extents[index].Replicas[1].State = statesBySeverity[random.IntN(len(statesBySeverity))]
		}
	}
	return extents
}

func TestColumnsPartitionTheRangeAndKeepTheWorstState(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		extents := generateExtents(random)
		last := random.Int64N(int64(len(extents)))
		m, err := buildExtentMap(exnode.IterateExtents(extents), 0, extentRange{random.Int64N(last + 1), last}, 2)
		require.NoError(t, err)
		nextIndex := m.First
		for columnIndex, column := range m.Columns {
			require.Equal(t, nextIndex, column.Extents.First)
			nextIndex = column.Extents.Last + 1
			require.Equal(t, column.Extents.Count(), m.Rows["site-0"][columnIndex].ExtentCount)
			var expectedCount int64
			for _, extent := range extents[column.Extents.First:nextIndex] {
				replica := extent.Replicas[1]
				if replica.State != exnode.StateVerified || replica.Depot.Site == "site-0" {
					expectedCount++
				}
				require.Contains(t, statesBySeverity[slices.Index(statesBySeverity, replica.State):], m.Rows[replica.Depot.Site][columnIndex].WorstState)
			}
			require.Equal(t, expectedCount, column.UnderReplicatedCount)
		}
		require.Equal(t, last+1, nextIndex)
	}
}

func TestIncompleteExNodeIsAnError(t *testing.T) {
	_, err := buildExtentMap(exnode.IterateExtents([]exnode.Extent{newExtent(0, "a")}), 0, extentRange{0, 1}, 1)
	require.ErrorContains(t, err, "expected at least 2")
}

func FuzzParseExtentRange(f *testing.F) {
	for _, text := range []string{"", "0-9", "3-3", "4-3", "0-10", "-1-2", "0--1", "5"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseExtentRange(text, 10); err == nil {
			require.IsNonDecreasing(t, []int64{0, parsed.First, parsed.Last, 9})
		}
	})
}

func TestLostRangesAreExactAndSayHowLongTheirDepotsHave(t *testing.T) {
	extents := []exnode.Extent{newExtent(0, "a"), newExtent(1, "b"), newExtent(2, "b"), newExtent(3, "b")}
	for index, lease := range map[int]time.Duration{1: time.Hour, 2: time.Minute} {
		extents[index].Replicas[0].State, extents[index].Replicas[0].LeaseRemaining = exnode.StateUnreachable, lease
	}
	extents[3].Replicas[0].State = exnode.StateCorrupt
	m, err := buildExtentMap(exnode.IterateExtents(extents), 0, extentRange{0, 3}, 1)
	require.NoError(t, err)
	require.Equal(t, []lostRange{
		{Offset: 64, Length: 128, Depots: []exnode.Depot{extents[1].Replicas[0].Depot}, TimeLeft: time.Minute},
		{Offset: 192, Length: 64},
	}, m.LostRanges)
	require.Contains(t, fakeCluster{paths: []string{"/file"}, extents: extents}.getPage(t, "files?path=/file", 200), "No replica is left")
}
