package replicate

import (
	"time"

	"github.com/suvela/depotfs/exnode"
)

// The link layer's limit on streams can be too low to use many hosts, each of which is slower than the client's link.
// So a depot may have a few streams whatever that limit is, and the window bounds the number of depots.
const (
	localStreamsPerDepot, remoteStreamsPerDepot = 2, 1
	// A store of less than minExtraStoreBytes keeps to the limit, so that tiny extents share requests.
	minExtraStoreBytes = 256 << 10
	directRetention    = 5 * time.Second
)

// streamCounts has the requests in which the client is sending bytes.
type streamCounts struct {
	total, local int
	byDepot      map[exnode.DepotID]int // without zeros
}

// stream is the part of [link.Stream] that uploads use.
type stream interface {
	Advance(byteCount int64)
	Finish(hasSucceeded bool)
}

// unmeasuredStream stays within the writer's site while others leave it. The link layer can only model one kind of path.
type unmeasuredStream struct{}

func (unmeasuredStream) Advance(int64) {}
func (unmeasuredStream) Finish(bool)   {}

// The methods in this file require s.mutex.

// startStream counts a request in which the client sends byteCount bytes, until finishStream.
func (s *Scheduler) startStream(h *hop, byteCount int64) stream {
	if s.addStreams(h, 1); !h.isLocal && byteCount > maxDirectBytes {
		s.sentDirectlyAt = time.Now()
	}
	if s.flow.Charge(byteCount); h.isLocal && s.isSendingDirectly() {
		s.flow.RecordPulledBytes(h.target.Site, byteCount)
		return unmeasuredStream{}
	}
	return s.flow.StartStream(h.target.Depot, byteCount)
}

func (s *Scheduler) finishStream(h *hop) { s.addStreams(h, -1) }

func (s *Scheduler) addStreams(h *hop, count int) {
	counts, before := &s.streams, s.streams.byDepot[h.target.ID]
	if counts.total, counts.byDepot[h.target.ID] = counts.total+count, before+count; before+count == 0 {
		delete(counts.byDepot, h.target.ID)
	}
	if s.pushed.Record(time.Now(), 0, count); h.isLocal {
		counts.local += count
	}
}

// hasFreeStream reports whether the link layer allows a stream to another site. Those within the site do not use its link.
func (s *Scheduler) hasFreeStream() bool {
	return s.streams.total-s.streams.local < s.flow.GetLimit() && s.mayExceedLimit()
}

// isSendingDirectly reports whether the client has lately sent bulk data to other sites.
// The link layer's limit is then for those streams alone.
func (s *Scheduler) isSendingDirectly() bool { return time.Since(s.sentDirectlyAt) < directRetention }

// hasIdleStream reports whether the link layer allows another stream of the kind that it measures.
func (s *Scheduler) hasIdleStream() bool {
	return s.hasFreeStream() && (s.isSendingDirectly() || s.streams.total < s.flow.GetLimit())
}

func (s *Scheduler) mayExceedLimit() bool {
	return s.streams.total < s.flow.GetMaxStreams() && !s.flow.IsPaced()
}

// mayStartStream reports whether depot may have one more stream, within the limit or beyond it.
func (s *Scheduler) mayStartStream(depot exnode.Depot) bool {
	streamCount := s.streams.byDepot[depot.ID]
	if depot.Site == s.config.WriterSite {
		return streamCount < localStreamsPerDepot && s.mayExceedLimit() || !s.isSendingDirectly() && s.hasIdleStream()
	}
	return s.hasFreeStream() || streamCount < remoteStreamsPerDepot && s.mayExceedLimit()
}

// mayStore reports whether a store may start at the site that the last one was planned for. Only the writer's site gets extra streams.
func (s *Scheduler) mayStore(byteCount int64) bool {
	switch {
	case s.streams.total < s.flow.GetLimit():
		return s.mayExceedLimit()
	case byteCount < minExtraStoreBytes:
		return false
	case s.isPushingLocally && s.isWriterSiteKeepingUp(time.Now(), byteCount):
		pushLimit, _ := s.computePushLimit(time.Now(), byteCount, true)
		return float64(s.streams.local) < pushLimit && s.mayExceedLimit()
	default:
		return s.hasFreeStream()
	}
}
