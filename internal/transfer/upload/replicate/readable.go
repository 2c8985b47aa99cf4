package replicate

import (
	"slices"
	"time"
)

const (
	// An extent that is shorter than minAnnouncedLength, or is stored within minAnnouncedAge, is not worth a request of its own.
	minAnnouncedLength = 1 << 20
	minAnnouncedAge    = 2 * tickInterval
	// Followers' requests would look late until 1/announcedShareDivisor of an extent has left the writer's site.
	announcedShareDivisor = 4
)

// reportReadableExtents calls Job.OnReadable once for each extent whose depots have all admitted it. One of them
// must have all of its bytes, so that no follower waits for a client that is paused. It requires s.mutex.
func (s *Scheduler) reportReadableExtents(now time.Time) {
	for _, b := range s.batches {
		filling := slices.DeleteFunc(slices.Clone(b.hops), func(h *hop) bool { return !h.isCounted() || !h.isReadable })
		sealedCount := len(b.extents[0].Sites)
		hasCompleteReplica := sealedCount > 0 || slices.ContainsFunc(filling, func(h *hop) bool { return h.receivedBytes == b.byteCount })
		if len(filling) == 0 || sealedCount+len(filling) < s.countRequiredSites(b) || !hasCompleteReplica ||
			announcedShareDivisor*b.sentBytes < b.byteCount || now.Sub(filling[0].startedAt) < minAnnouncedAge {
			continue
		}
		for _, extent := range b.extents {
			if extent.isAnnounced || extent.hasEnded() || extent.Length < minAnnouncedLength || extent.job.OnReadable == nil {
				continue
			}
			readable := &Extent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest, Replicas: slices.Clone(extent.Replicas)}
			for _, h := range filling {
				readable.Replicas = append(readable.Replicas, h.replicas[slices.Index(h.extents, extent)])
			}
			extent.isAnnounced = true
			extent.job.OnReadable(readable)
		}
	}
}
