package replicate

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// corruptExclusion is how long a depot takes no replica once it has returned wrong bytes of a new one. Nothing reads the
// last replica of a batch, so to use that depot only as a last resort would count replicas that are likely to be wrong.
const corruptExclusion = 10 * time.Minute

// The methods in this file require s.mutex.

func (s *Scheduler) isCorrupt(id exnode.DepotID) bool {
	corruptAt, exists := s.corruptAt[id]
	return exists && time.Since(corruptAt) < corruptExclusion
}

// recordCorruption takes a source of b whose bytes have failed their hashes. If it is a new replica, sealed or not, no open batch
// counts its depot any longer. An older one says little about the depot, so only its site stops counting.
func (s *Scheduler) recordCorruption(b *batch, source exnode.Replica) {
	isSource := func(replica Replica) bool { return replica.toSource() == source }
	switch {
	case s.isCorrupt(source.Depot.ID):
	case slices.ContainsFunc(b.hops, func(h *hop) bool { return slices.ContainsFunc(h.replicas, isSource) }),
		slices.ContainsFunc(b.extents, func(extent *Extent) bool { return slices.ContainsFunc(extent.Replicas, isSource) }):
		s.corruptAt[source.Depot.ID] = time.Now()
		for _, open := range s.batches {
			s.discardReplicasAt(open, source.Depot)
		}
	case !slices.ContainsFunc(b.extents[0].Replicas, func(replica Replica) bool { return replica.Depot.Site == source.Depot.Site }):
		for _, extent := range b.extents {
			extent.Sites = exnode.SubtractSites(extent.Sites, []exnode.Site{source.Depot.Site})
		}
	}
}

func (s *Scheduler) discardReplicasAt(b *batch, depot exnode.Depot) {
	for _, h := range b.hops {
		if h.target.ID == depot.ID {
			h.cancel()
		}
	}
	for _, extent := range b.extents {
		if index := slices.IndexFunc(extent.Replicas, func(replica Replica) bool { return replica.Depot.ID == depot.ID }); index >= 0 && !extent.hasEnded() {
			source := extent.Replicas[index].toSource()
			s.leases.discard(extent.Replicas[index : index+1])
			extent.Replicas = slices.Delete(extent.Replicas, index, index+1)
			extent.Sources = slices.DeleteFunc(slices.Clone(extent.Sources), func(other exnode.Replica) bool { return other == source })
			extent.Sites = exnode.SubtractSites(extent.Sites, []exnode.Site{depot.Site})
		}
	}
}
