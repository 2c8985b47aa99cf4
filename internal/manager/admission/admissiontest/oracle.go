// Package admissiontest is an oracle for tests of admission and repair. It
// decides by maximum flow, and shares no code with the admission rule.
package admissiontest

// CanPlace reports whether extents of equal size fit on sites that hold
// capacities extents each. Extent i needs replicaCounts[i] distinct sites, or
// all of them if there are fewer.
func CanPlace(capacities []int64, replicaCounts []int) bool {
	flow := network{free: append([]int64(nil), capacities...), holds: make([][]bool, len(replicaCounts))}
	for extent := range flow.holds {
		flow.holds[extent] = make([]bool, len(capacities))
	}
	for extent, replicaCount := range replicaCounts {
		for range min(replicaCount, len(capacities)) {
			if !flow.findAugmentingPath(extent, make([]bool, len(capacities))) {
				return false
			}
		}
	}
	return true
}

// ListSurvivors returns the capacities whose index is not a set bit of lostSet.
func ListSurvivors(capacities []int64, lostSet uint) (survivors []int64) {
	for index, capacity := range capacities {
		if lostSet&(1<<index) == 0 {
			survivors = append(survivors, capacity)
		}
	}
	return survivors
}

// network is the residual graph of a flow from extents to sites.
type network struct {
	free  []int64  // by site
	holds [][]bool // by extent and site
}

// findAugmentingPath adds one replica of extent by a depth-first search, as in the Ford-Fulkerson method.
func (n *network) findAugmentingPath(extent int, isVisited []bool) bool {
	for site := range n.free {
		if n.holds[extent][site] || isVisited[site] {
			continue
		}
		isVisited[site] = true
		if n.takeSlot(site, isVisited) {
			n.holds[extent][site] = true
			return true
		}
	}
	return false
}

func (n *network) takeSlot(site int, isVisited []bool) bool {
	if n.free[site] > 0 {
		n.free[site]--
		return true
	}
	for other := range n.holds {
		if n.holds[other][site] && n.findAugmentingPath(other, isVisited) {
			n.holds[other][site] = false
			return true
		}
	}
	return false
}
