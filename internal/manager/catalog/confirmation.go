package catalog

import (
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// confirmation is the decoded form of a [pb.Confirmation].
type confirmation struct {
	planRevision    Revision
	commandRevision Revision
	contents        map[exnode.ContentID]bool
	leases          map[DepotNumber]time.Duration
	failed          map[allocation]bool
	depots          *DepotTable
	minLease        time.Duration
	// refused holds the replicas that the command names on draining depots, and that were not listed.
	refused map[ExtentID][]Replica
}

type allocation struct {
	depot DepotNumber
	key   exnode.ManageKey
}

// decodeConfirmation ages the leases by the catalog time that the command
// spent in transit, so a long-delayed commit cannot list expired replicas.
func (t *transaction) decodeConfirmation(message *pb.Confirmation) (*confirmation, error) {
	t.confirmation = message
	c := &confirmation{
		planRevision: Revision(message.GetRevision()), commandRevision: t.revision, depots: t.depots, minLease: t.settings.MinLease,
		contents: map[exnode.ContentID]bool{}, leases: map[DepotNumber]time.Duration{}, failed: map[allocation]bool{}, refused: map[ExtentID][]Replica{},
	}
	for _, id := range message.GetContents() {
		c.contents[exnode.ContentID(id)] = true
	}
	age := max(0, t.time.Sub(Time(message.GetTime())))
	for _, depot := range message.GetDepots() {
		number := DepotNumber(depot.GetNumber())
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

// getState returns what the confirmation shows about a replica of a content.
func (c *confirmation) getState(content exnode.ContentID, replica Replica) exnode.ReplicaState {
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

// unlimitedLease is the least lease of no replicas.
const unlimitedLease time.Duration = math.MaxInt64

// healthCheck applies the health rule to the extents of one file.
type healthCheck struct {
	*confirmation
	minReplicas int
	deficient   []*pb.Extent
	leastLease  time.Duration    // over the counted replicas
	replicas    []exnode.Replica // reused between extents
}

func (c *confirmation) newHealthCheck(policy exnode.Policy) *healthCheck {
	return &healthCheck{confirmation: c, minReplicas: policy.MinReplicas, leastLease: unlimitedLease}
}

func (h *healthCheck) addExtent(extent Extent) {
	h.replicas = slices.Grow(h.replicas[:0], len(extent.Replicas))
	for _, stored := range extent.Replicas {
		depot, _ := h.depots.Get(stored.Depot)
		replica := exnode.Replica{Depot: depot.Depot, State: h.getState(extent.Content, stored)}
		if replica.State == exnode.StateVerified {
			replica.LeaseRemaining = h.leases[stored.Depot]
		}
		if replica.LeaseRemaining >= h.minLease {
			h.leastLease = min(h.leastLease, replica.LeaseRemaining)
		}
		h.replicas = append(h.replicas, replica)
	}
	if exnode.AssessHealth(h.replicas, h.minLease).Satisfies(h.minReplicas) || len(h.deficient) == maxDeficientExtents {
		return
	}
	// A client avoids the depot of an unreachable replica, even if its list of depots predates the drain.
	for _, refused := range h.refused[extent.ExtentID] {
		extent.Replicas, h.replicas = append(slices.Clip(extent.Replicas), refused), append(h.replicas, exnode.Replica{State: exnode.StateUnreachable})
	}
	for index, stored := range extent.Replicas {
		h.replicas[index].ReadKey = stored.Key.ReadKey()
	}
	h.deficient = append(h.deficient, EncodeExtent(extent, h.replicas))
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
