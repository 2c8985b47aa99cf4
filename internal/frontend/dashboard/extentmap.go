package dashboard

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// maxColumnCount keeps each column several pixels wide, so that one damaged extent is visible and clickable.
const maxColumnCount = 128

// maxLostRanges bounds the size of a page.
const maxLostRanges = 200

// statesBySeverity orders the replica states from best to worst.
var statesBySeverity = []exnode.ReplicaState{
	exnode.StateVerified, exnode.StateUnknown, exnode.StateUnreachable, exnode.StateAbsent, exnode.StateCorrupt,
}

// extentRange is an inclusive range of extent indexes.
type extentRange struct{ First, Last int64 }

// Count returns the number of extents in the range.
func (r extentRange) Count() int64 { return r.Last - r.First + 1 }

func (r extentRange) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// extentMap is a grid with extents across and sites down. Its size does not
// grow with the file: a column aggregates consecutive extents by their worst state.
type extentMap struct {
	extentRange
	damageCounts
	Columns []mapColumn
	Rows    map[exnode.Site][]mapCell // one cell per column
	// MinLeaseRemaining is over the verified replicas, or zero if there is none.
	MinLeaseRemaining time.Duration
	// Replicas is set if the range is a single extent.
	Replicas []replicaRow
	// LostRanges are the first maxLostRanges, and HasMoreLostRanges says that zooming in shows others.
	LostRanges        []lostRange
	HasMoreLostRanges bool
}

// lostRange is consecutive extents that have no readable replica, and whose unreachable replicas are on the same depots.
type lostRange struct {
	Offset, Length int64
	// Depots are unreachable. Each would make the range readable by returning within TimeLeft, before its leases end.
	Depots []exnode.Depot
	// TimeLeft is zero if no replica is known to have a lease left. Depots have then probably dropped theirs.
	TimeLeft time.Duration
}

func (m *extentMap) addLostExtent(extent exnode.Extent) {
	lost := lostRange{Offset: extent.Offset, Length: extent.Length}
	var lapsed []exnode.Depot
	for _, replica := range extent.Replicas {
		switch {
		case replica.State != exnode.StateUnreachable && replica.State != exnode.StateUnknown:
		case replica.LeaseRemaining == 0:
			lapsed = append(lapsed, replica.Depot)
		default:
			lost.Depots, lost.TimeLeft = append(lost.Depots, replica.Depot), selectShorterLease(lost.TimeLeft, replica.LeaseRemaining)
		}
	}
	if lost.TimeLeft == 0 {
		lost.Depots = lapsed
	}
	slices.SortFunc(lost.Depots, func(a, b exnode.Depot) int { return cmp.Compare(a.Address, b.Address) })
	if count := len(m.LostRanges); count > 0 {
		last := &m.LostRanges[count-1]
		if last.Offset+last.Length == lost.Offset && slices.Equal(last.Depots, lost.Depots) && (last.TimeLeft == 0) == (lost.TimeLeft == 0) {
			last.Length, last.TimeLeft = last.Length+lost.Length, selectShorterLease(last.TimeLeft, lost.TimeLeft)
			return
		}
	}
	if m.HasMoreLostRanges = len(m.LostRanges) == maxLostRanges; !m.HasMoreLostRanges {
		m.LostRanges = append(m.LostRanges, lost)
	}
}

type damageCounts struct {
	UnderReplicatedCount int64 // lost extents included
	LostCount            int64
}

func (d *damageCounts) addHealth(health exnode.Health, minReplicas int) {
	if !health.Satisfies(minReplicas) {
		d.UnderReplicatedCount++
	}
	if health.IsLost() {
		d.LostCount++
	}
}

// WorstHealth names the health of the worst extent, as a label and a CSS class.
func (d damageCounts) WorstHealth() string {
	switch {
	case d.LostCount > 0:
		return "lost"
	case d.UnderReplicatedCount > 0:
		return "under-replicated"
	default:
		return "healthy"
	}
}

type mapColumn struct {
	damageCounts
	Extents        extentRange
	Offset, Length int64
}

// mapCell aggregates one site's replicas of one column's extents.
type mapCell struct {
	ExtentCount     int64               // with a replica at the site
	WorstState      exnode.ReplicaState // empty if ExtentCount is zero
	lastExtentIndex int64
}

// replicaRow is an [exnode.Replica] without its read key.
type replicaRow struct {
	Depot          exnode.Depot
	Allocation     exnode.AllocationID
	State          exnode.ReplicaState
	LeaseRemaining time.Duration
}

// buildExtentMap aggregates the selected extents, and reads none after them. The sequence starts at extent startIndex.
func buildExtentMap(extents iter.Seq2[exnode.Extent, error], startIndex int64, selected extentRange, minReplicas int) (*extentMap, error) {
	m := &extentMap{
		extentRange: selected,
		Columns:     make([]mapColumn, min(selected.Count(), maxColumnCount)),
		Rows:        map[exnode.Site][]mapCell{},
	}
	index := startIndex
	for extent, err := range extents {
		if err != nil {
			return nil, err
		}
		if index >= selected.First {
			m.addExtent(index, extent, minReplicas)
		}
		if index == selected.Last {
			return m, nil
		}
		index++
	}
	return nil, fmt.Errorf("the exNode has %d extents, expected at least %d", index, selected.Last+1)
}

func (m *extentMap) addExtent(index int64, extent exnode.Extent, minReplicas int) {
	columnIndex := (index - m.First) * int64(len(m.Columns)) / m.Count()
	column := &m.Columns[columnIndex]
	if column.Length == 0 {
		column.Extents.First, column.Offset = index, extent.Offset
	}
	column.Extents.Last = index
	column.Length += extent.Length

	health := exnode.AssessHealth(extent.Replicas, 0)
	column.addHealth(health, minReplicas)
	m.addHealth(health, minReplicas)
	if health.IsLost() {
		m.addLostExtent(extent)
	}
	for _, replica := range extent.Replicas {
		m.addReplica(index, columnIndex, replica)
	}
}

func (m *extentMap) addReplica(extentIndex, columnIndex int64, replica exnode.Replica) {
	site := replica.Depot.Site
	if m.Rows[site] == nil {
		m.Rows[site] = make([]mapCell, len(m.Columns))
	}
	cell := &m.Rows[site][columnIndex]
	if cell.ExtentCount == 0 || cell.lastExtentIndex != extentIndex {
		cell.ExtentCount++
		cell.lastExtentIndex = extentIndex
	}
	if slices.Index(statesBySeverity, replica.State) > slices.Index(statesBySeverity, cell.WorstState) {
		cell.WorstState = replica.State
	}
	if replica.State == exnode.StateVerified {
		m.MinLeaseRemaining = selectShorterLease(m.MinLeaseRemaining, replica.LeaseRemaining)
	}
	if m.Count() == 1 {
		m.Replicas = append(m.Replicas, replicaRow{replica.Depot, replica.ReadKey.AllocationID(), replica.State, replica.LeaseRemaining})
	}
}
