// Package nemesis plans faults from a seed, and injects them into a local cluster.
package nemesis

import (
	"fmt"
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
	StarveCores      Kind = "starve cores"
	StarveDisk       Kind = "starve disk"
	Lose             Kind = "lose"      // kill permanently
	Wipe             Kind = "wipe"      // restart with an empty disk
	RollBack         Kind = "roll back" // restart with the disk as it was when the fault began
	Corrupt          Kind = "corrupt"
	Purge            Kind = "purge"    // delete the data files of a running depot
	Truncate         Kind = "truncate" // halve the data files of a running depot
	Fill             Kind = "fill"
	Partition        Kind = "partition"         // cut the nodes' site off
	BlockInbound     Kind = "block inbound"     // other sites cannot reach the nodes' ports
	BlockOutbound    Kind = "block outbound"    // the nodes' site cannot reach other sites' ports
	BlockFromDepots  Kind = "block from depots" // other sites' depots cannot connect to the manager
	BlockToDepots    Kind = "block to depots"   // the manager cannot connect to other sites' depots
	StepClockBack    Kind = "step clock back"
	StepClockForward Kind = "step clock forward"
	DropLargePackets Kind = "drop large packets" // between the nodes' site and the others
	ExhaustInodes    Kind = "exhaust inodes"     // of the depots' disks
	StallSyncs       Kind = "stall syncs"
)

var (
	// stoppingKinds kill or pause a process. No other kind hides a node from the observer, which partitions spare.
	stoppingKinds = []Kind{Kill, Pause, Slow, Lose, Wipe, RollBack}
	// destructiveKinds destroy replicas, however short they are.
	destructiveKinds = []Kind{Lose, Wipe, RollBack, Corrupt, Purge, Truncate}
	// depotKinds do not apply to managers.
	depotKinds = []Kind{Corrupt, Corrupt, Purge, Purge, Truncate, Fill}

	networkKinds  = []Kind{Partition, BlockInbound, BlockOutbound}
	depotCutKinds = []Kind{BlockFromDepots, BlockToDepots}
	outageKinds   = slices.Concat([]Kind{Kill, Pause}, networkKinds)
	nodeKinds     = slices.Concat(outageKinds, []Kind{Slow, StarveDisk, Wipe, RollBack, StepClockBack, StepClockForward})
	managerKinds  = slices.Concat(nodeKinds, depotCutKinds)
	siteKinds     = slices.Concat(nodeKinds, depotKinds)
)

// PartialFailures maps each cut of a site to a fault under which its nodes still send heartbeats.
var PartialFailures = map[Kind]Kind{Partition: DropLargePackets, BlockInbound: ExhaustInodes, BlockOutbound: StallSyncs}

// Step is one fault.
type Step struct {
	Kind  Kind
	Nodes []localcluster.Node
	// Duration is the time until the fault is healed. It is zero for the lasting steps of a Round.
	Duration time.Duration
	// DamagedDepots are the depots among Nodes that may lose replicas.
	DamagedDepots []localcluster.Node
	// Recovery is the time without a fault that follows.
	Recovery time.Duration
}

func (s Step) String() string {
	names := make([]string, len(s.Nodes))
	for index, node := range s.Nodes {
		names[index] = node.Name
	}
	if s.Duration == 0 {
		return fmt.Sprintf("%s %v", s.Kind, names)
	}
	return fmt.Sprintf("%s %v for %v", s.Kind, names, s.Duration.Round(time.Millisecond))
}

// Track is a sequence of steps. The tracks of one phase run at once, on different nodes.
type Track []Step

// Round is the faults of k-1 sites within one repair window.
type Round struct {
	// ReplacedDepots were lost in earlier rounds. They start again with empty disks, before the faults.
	ReplacedDepots []localcluster.Node
	// Lasting steps begin with the tracks, and are healed only after the repair window. A Lose step is never healed.
	Lasting []Step
	Tracks  []Track
	// MayRefuse means that the sites without a fault may be too few or too full for an upload or an augment.
	MayRefuse bool
}

// HasBitRot reports whether the round damages replicas in a way that only a read of their bytes can find.
func (r Round) HasBitRot() bool {
	return slices.ContainsFunc(slices.Concat(r.Tracks...), func(step Step) bool { return step.Kind == Corrupt })
}

// HasLastingManagerFault reports whether a manager is faulty for the whole repair window.
func (r Round) HasLastingManagerFault() bool {
	return slices.ContainsFunc(r.Lasting, func(step Step) bool { return len(filterRole(step.Nodes, identity.RoleManager)) > 0 })
}

func filterRole(nodes []localcluster.Node, role identity.Role) []localcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node localcluster.Node) bool { return node.Role != role })
}

func listAddresses(nodes []localcluster.Node) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}
