package replication

import (
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Confirmation is the decoded form of a [pb.Confirmation].
type Confirmation struct {
	planRevision    core.Revision
	commandRevision core.Revision
	contents        map[exnode.ContentID]bool
	leases          map[core.DepotNumber]time.Duration
	failed          map[allocation]bool
	depots          *DepotTable
	minLease        time.Duration
	// refused holds the replicas that the command names on draining depots, and that were not listed.
	refused map[core.ExtentID][]Replica
}

type allocation struct {
	depot core.DepotNumber
	key   exnode.ManageKey
}

// DecodeConfirmation ages the leases by the catalog time that the command
// spent in transit, so a long-delayed commit cannot list expired replicas.
func (t *Transaction) DecodeConfirmation(message *pb.Confirmation) (*Confirmation, error) {
	t.Confirmation = message
	c := &Confirmation{
		planRevision: core.Revision(message.GetRevision()), commandRevision: t.Revision(), depots: t.depots, minLease: t.Settings().MinLease,
		contents: map[exnode.ContentID]bool{}, leases: map[core.DepotNumber]time.Duration{}, failed: map[allocation]bool{}, refused: map[core.ExtentID][]Replica{},
	}
	for _, id := range message.GetContents() {
		c.contents[exnode.ContentID(id)] = true
	}
	age := max(0, t.Time().Sub(core.Time(message.GetTime())))
	for _, depot := range message.GetDepots() {
		number := core.DepotNumber(depot.GetNumber())
		c.leases[number] = max(0, time.Duration(depot.GetLeaseNanos())-age)
		for _, encoded := range depot.GetFailedKeys() {
			manageKey, err := exnode.ParseBytes[exnode.ManageKey](encoded)
			if err != nil {
				return nil, err
			}
			c.failed[allocation{number, manageKey}] = true
		}
	}
	return c, nil
}

// GetState returns what the confirmation shows about a replica of a content.
func (c *Confirmation) GetState(content exnode.ContentID, replica Replica) exnode.ReplicaState {
	_, answered := c.leases[replica.Depot]
	planned := replica.Added == c.commandRevision || replica.Added <= c.planRevision && c.contents[content]
	switch {
	case replica.State == exnode.StateCorrupt || replica.State == exnode.StateAbsent:
		return replica.State
	case !planned:
		return exnode.StateUnknown
	case !answered:
		return exnode.StateUnreachable
	case c.failed[allocation{replica.Depot, replica.Key}]:
		return exnode.StateAbsent
	default:
		return exnode.StateVerified
	}
}

// maxDeficientExtents bounds the result for one file.
const maxDeficientExtents = 4096

// UnlimitedLease is the least lease of no replicas.
const UnlimitedLease time.Duration = math.MaxInt64

// HealthCheck applies the health rule to the extents of one file.
type HealthCheck struct {
	*Confirmation
	MinReplicas int
	Deficient   []*pb.Extent
	LeastLease  time.Duration    // over the counted replicas
	replicas    []exnode.Replica // reused between extents
}

// NewHealthCheck returns a check against the k of policy.
func (c *Confirmation) NewHealthCheck(policy exnode.Policy) *HealthCheck {
	return &HealthCheck{Confirmation: c, MinReplicas: policy.MinReplicas, LeastLease: UnlimitedLease}
}

// AddExtent checks one extent, and lists it if it is deficient.
func (h *HealthCheck) AddExtent(extent Extent) {
	h.replicas = slices.Grow(h.replicas[:0], len(extent.Replicas))
	for _, stored := range extent.Replicas {
		depot, _ := h.depots.Get(stored.Depot)
		replica := exnode.Replica{Depot: depot.Depot, State: h.GetState(extent.Content, stored)}
		if replica.State == exnode.StateVerified {
			replica.LeaseRemaining = h.leases[stored.Depot]
		}
		if replica.LeaseRemaining >= h.minLease {
			h.LeastLease = min(h.LeastLease, replica.LeaseRemaining)
		}
		h.replicas = append(h.replicas, replica)
	}
	if exnode.AssessHealth(h.replicas, h.minLease).Satisfies(h.MinReplicas) || len(h.Deficient) == maxDeficientExtents {
		return
	}
	// A client avoids the depot of an unreachable replica, even if its list of depots predates the drain.
	for _, refused := range h.refused[extent.ExtentID] {
		extent.Replicas, h.replicas = append(slices.Clip(extent.Replicas), refused), append(h.replicas, exnode.Replica{State: exnode.StateUnreachable})
	}
	for index, stored := range extent.Replicas {
		h.replicas[index].ReadKey = stored.Key.ReadKey()
	}
	h.Deficient = append(h.Deficient, EncodeExtent(extent, h.replicas))
}

// EncodeExtent converts an extent to the message for clients, which has no
// manage keys. resolved describes extent.Replicas, in the same order.
func EncodeExtent(extent Extent, resolved []exnode.Replica) *pb.Extent {
	message := &pb.Extent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest[:], Replicas: make([]*pb.Replica, len(resolved))}
	for index, replica := range resolved {
		message.Replicas[index] = &pb.Replica{
			DepotNumber:         uint32(extent.Replicas[index].Depot),
			ReadKey:             slices.Clone(resolved[index].ReadKey[:]),
			State:               pbconv.EncodeReplicaState(replica.State),
			LeaseRemainingNanos: int64(replica.LeaseRemaining),
		}
	}
	return message
}

// CheckManagerSites refuses a file whose exNode would be stored at fewer sites
// than its data. The state machine decides, not the handler, so that the retry
// of a command that took effect is never refused.
func CheckManagerSites(liveSites uint32, policy exnode.Policy) error {
	if int(liveSites) < policy.MinReplicas {
		return core.Reject(connect.CodeResourceExhausted, "too few sites: %d replicas need managers at as many sites, but only %d have a live manager", policy.MinReplicas, liveSites)
	}
	return nil
}
