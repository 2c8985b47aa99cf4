// Package nemesis plans faults from a seed, and injects them into a local cluster.
package nemesis

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

// Kind is a kind of fault.
type Kind string

// The kinds of fault.
const (
	Kill             Kind = "kill"
	Pause            Kind = "pause"
	Slow             Kind = "slow"
	Wipe             Kind = "wipe"      // restart with an empty disk
	RollBack         Kind = "roll back" // restart with the disk as it was when the fault began
	Corrupt          Kind = "corrupt"
	Fill             Kind = "fill"
	Partition        Kind = "partition"      // cut the nodes' site off
	BlockInbound     Kind = "block inbound"  // other sites cannot reach the nodes' ports
	BlockOutbound    Kind = "block outbound" // the nodes' site cannot reach other sites' ports
	StepClockBack    Kind = "step clock back"
	StepClockForward Kind = "step clock forward"
)

var (
	// stoppingKinds kill or pause a process. No other kind hides a node from the observer, which partitions spare.
	stoppingKinds = []Kind{Kill, Pause, Slow, Wipe, RollBack}

	outageKinds  = []Kind{Kill, Pause, Partition, BlockInbound, BlockOutbound}
	managerKinds = slices.Concat(outageKinds, []Kind{Slow, Wipe, RollBack, StepClockBack, StepClockForward})
	siteKinds    = slices.Concat(managerKinds, []Kind{Corrupt, Corrupt, Fill})
)

// Step is one fault, which is healed after Duration.
type Step struct {
	Kind     Kind
	Nodes    []localcluster.Node
	Duration time.Duration
	// IsDamaging means that the depots among Nodes may lose replicas.
	IsDamaging bool
	// Recovery is the time without a fault that follows.
	Recovery time.Duration
}

func (s Step) String() string {
	names := make([]string, len(s.Nodes))
	for index, node := range s.Nodes {
		names[index] = node.Name
	}
	return fmt.Sprintf("%s %v for %v", s.Kind, names, s.Duration.Round(time.Millisecond))
}

// Track is a sequence of steps. The tracks of one phase run at once, on different nodes.
type Track []Step

// Planner draws faults. Its output depends only on its fields.
type Planner struct {
	Random   *rand.Rand
	Sites    [][]localcluster.Node // the nodes of each site
	MaxLease time.Duration         // L
	// FailureCount is how many sites, or managers, fail at once: k-1.
	FailureCount int
}

// PlanSiteFaults returns faults for FailureCount sites, which last about a lease period.
// An outage is either short, and must cost no lease, or outlasts every lease.
func (p Planner) PlanSiteFaults() []Track {
	var tracks []Track
	for _, site := range chooseSome(p.Random, p.Sites, p.FailureCount) {
		if p.Random.IntN(4) == 0 {
			tracks = append(tracks, Track{{Kind: chooseOne(p.Random, outageKinds), Nodes: site, Duration: p.MaxLease * 5 / 4, IsDamaging: true}})
			continue
		}
		var track Track
		for range 3 {
			nodes := site
			if p.Random.IntN(2) == 0 {
				nodes = chooseSome(p.Random, filterRole(site, identity.RoleDepot), 1)
			}
			track = append(track, p.planShortStep(chooseOne(p.Random, siteKinds), nodes))
		}
		tracks = append(tracks, track)
	}
	return tracks
}

// PlanManagerFaults returns faults that touch no depot's data, and so must cost no lease.
func (p Planner) PlanManagerFaults() []Track {
	nodes := slices.Concat(p.Sites...)
	managers := filterRole(nodes, identity.RoleManager)
	switch p.Random.IntN(6) {
	case 0: // one manager renews alone, for longer than a lease
		kind := chooseOne(p.Random, []Kind{Kill, Pause})
		return []Track{{{Kind: kind, Nodes: chooseSome(p.Random, managers, len(managers)-1), Duration: p.MaxLease * 9 / 8, Recovery: p.MaxLease / 4}}}
	case 1: // the whole cluster restarts
		return []Track{{{Kind: Kill, Nodes: nodes, Recovery: p.MaxLease / 3}}}
	}
	var tracks []Track
	for _, manager := range chooseSome(p.Random, managers, p.FailureCount) {
		victim := []localcluster.Node{manager}
		tracks = append(tracks, Track{p.planShortStep(chooseOne(p.Random, managerKinds), victim), p.planShortStep(chooseOne(p.Random, managerKinds), victim)})
	}
	return tracks
}

// PlanDepotLoss returns a step that kills depotCount random depots.
func (p Planner) PlanDepotLoss(depotCount int, duration time.Duration) Step {
	depots := filterRole(slices.Concat(p.Sites...), identity.RoleDepot)
	return Step{Kind: Kill, Nodes: chooseSome(p.Random, depots, depotCount), Duration: duration}
}

func (p Planner) planShortStep(kind Kind, nodes []localcluster.Node) Step {
	if kind == Corrupt || kind == Fill {
		nodes = filterRole(nodes, identity.RoleDepot)
	}
	return Step{
		Kind: kind, Nodes: nodes,
		Duration:   p.MaxLease/20 + time.Duration(p.Random.Int64N(int64(p.MaxLease/5))),
		IsDamaging: kind == Wipe || kind == RollBack || kind == Corrupt,
		Recovery:   p.MaxLease / 8,
	}
}

func filterRole(nodes []localcluster.Node, role identity.Role) []localcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node localcluster.Node) bool { return node.Role != role })
}

func chooseOne[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func chooseSome[T any](random *rand.Rand, values []T, count int) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values[:count]
}
