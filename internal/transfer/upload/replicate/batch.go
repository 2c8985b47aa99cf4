package replicate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
)

// Limits of one batch. A longer extent is a batch by itself.
const (
	MaxBatchBytes   = 4 << 20
	MaxBatchExtents = 1024
)

// batch is extents that go to the same depots. The scheduler's mutex guards it and its hops.
type batch struct {
	extents   []*Extent // they have the same Sites, and either all or none have Data
	byteCount int64
	// isRanged means that the one extent is longer than a request. It then needs hashes before it is sent.
	isRanged, isHashing bool
	hops                []*hop // in progress, oldest first
	// sentBytes is the most that has reached one depot beyond the writer's site.
	sentBytes int64
	// storedBytes is the highest sum so far of the bytes that its first k replicas have received.
	storedBytes int64

	refusedAt, nextOfferAt time.Time
	blockedErr             error // why no hop can be started; the next tick tries again
	lastErr                error
	// Counts of the hops that failed, of those that were late, and of the pulls that failed.
	failureCount, lateCount, failedPullCount int
	// suspectSources are the depots from which a pull was late.
	suspectSources []exnode.DepotID
	// isDeferred means that it gets only its first replica, until older batches have crossed the writer's link.
	isDeferred bool
	// idleTime is the time without any moving byte since storedBytes last rose.
	idleTime time.Duration
	// ignoresQueues means that its remaining offers have no MaxQueuedBytes.
	ignoresQueues bool
}

type method int

const (
	methodStore method = iota // the client sends the batch in one request
	methodWrite               // the client sends ranges of the one extent
	methodPull                // the depot reads from other depots
)

// hop is the transfer of a batch to one depot. Each has new keys, so that a delayed
// request of an earlier one cannot affect its allocations.
type hop struct {
	target    placement.Target
	method    method
	isLocal   bool         // it does not cross the writer's link
	upstream  *hop         // the hop in progress whose allocations it pulls from, if any
	isChained bool         // it started with an upstream
	source    exnode.Depot // the first that it pulls from, if any
	extents   []*Extent
	replicas  []Replica // one for each of extents
	ctx       context.Context
	cancel    context.CancelFunc

	startedAt, answeredAt, progressedAt time.Time
	queuedAt                            time.Time // see recordQueued
	completedAt                         time.Time // when it had received all its bytes
	unreportedBytes                     int64     // see [placement.Pool.AddUnreportedBytes]
	receivedBytes                       int64
	stalledTime                         time.Duration     // since progressedAt, without the waits for the client, the upstream or the disk
	samples                             [2]progressSample // the older one first
	// These fields are for stragglers.go.
	recentRate     float64
	tickBytes      int64 // receivedBytes at the last tick
	sourceAheadAt  time.Time
	stragglingTime time.Duration
	// isReadable means that the depot has admitted the fill, so that its allocations can be written and pulled from.
	isReadable bool
	// isLate means that another hop replaces it, unless it finishes first.
	isLate bool
	// isInDiskQueue is from the last report of a store.
	isInDiskQueue bool
	// isDuplicate means that it repeats a batch of up to maxDirectBytes, which is not reported as sent again.
	isDuplicate bool

	// These fields are for methodWrite.
	unsent                            []byteRange
	writing                           []*rangeWrite
	writes                            sync.WaitGroup
	writeTime                         time.Duration // a moving average over those that succeeded
	writeFailureCount, lateWriteCount int
	writtenBytes                      int64
	writeErr                          error
	// activeReadCount counts the reads of the source that have not returned, as during a recall from tape. It needs no mutex.
	activeReadCount atomic.Int32
}

type progressSample struct {
	takenAt       time.Time
	receivedBytes int64
}

// byteRange is the offsets in [start, end) of an extent.
type byteRange struct{ start, end int64 }

// isCounted reports whether the hop is expected to yield a replica.
func (h *hop) isCounted() bool { return !h.isLate && h.ctx.Err() == nil }

func (h *hop) hasLateUpstream() bool {
	return h.upstream != nil && (h.upstream.isLate || h.upstream.hasLateUpstream())
}

// isWaitingForStream reports whether the client itself holds the hop back.
func (h *hop) isWaitingForStream() bool {
	return h.isReadable && len(h.unsent) > 0 && len(h.writing) == 0
}

// isPushing reports whether the client has yet to send the first replica of a ranged batch.
func (b *batch) isPushing() bool {
	isUnsent := func(h *hop) bool {
		return h.method == methodWrite && h.isCounted() && (len(h.unsent) > 0 || len(h.writing) > 0)
	}
	return b.isRanged && b.hasData() && (len(b.hops) == 0 && len(b.extents[0].Sites) == 0 || slices.ContainsFunc(b.hops, isUnsent))
}

func (b *batch) hasData() bool { return b.extents[0].Data != nil }

// needsWriterLink reports whether b has a place to go, and has yet to leave the writer's site.
func (b *batch) needsWriterLink() bool {
	return b.hasData() && b.sentBytes < b.byteCount && b.blockedErr == nil
}

// listSites returns the sites that have a replica or are expected to get one.
func (b *batch) listSites() []exnode.Site {
	sites := slices.Clone(b.extents[0].Sites)
	for _, h := range b.hops {
		if h.isCounted() {
			sites = append(sites, h.target.Site)
		}
	}
	return sites
}

// findLastHop returns the newest hop that is counted, depends on no late one and has a depot that isSlow rejects, or nil.
func (b *batch) findLastHop(isSlow func(exnode.Depot) bool) *hop {
	for _, h := range slices.Backward(b.hops) {
		if h.isCounted() && !h.hasLateUpstream() && (!h.isReadable || !isSlow(h.target.Depot)) {
			return h
		}
	}
	return nil
}

func (b *batch) cancelHops() {
	for _, h := range b.hops {
		h.cancel()
	}
}

// deferHops cancels the hops that cross the writer's link. It forgets their failures, which a full link explains.
func (b *batch) deferHops() {
	for _, h := range b.hops {
		if !h.isLocal {
			h.cancel()
		}
	}
	b.failedPullCount, b.suspectSources = 0, nil
}

// cancelDownstream cancels the hops that depend on upstream.
func (b *batch) cancelDownstream(upstream *hop) {
	for _, h := range b.hops {
		if h.upstream == upstream {
			h.cancel()
			b.cancelDownstream(h)
		}
	}
}

// removeEndedExtents drops the extents that are missing, and those of failed jobs. It leaves at least one.
func (b *batch) removeEndedExtents() {
	if slices.ContainsFunc(b.extents, func(extent *Extent) bool { return !extent.hasEnded() }) {
		b.extents = slices.DeleteFunc(b.extents, (*Extent).hasEnded)
	}
}

// hasLiveExtent reports whether some extent has not ended. If so, the first has not.
func (b *batch) hasLiveExtent() bool {
	if b.extents[0].hasEnded() {
		b.removeEndedExtents()
	}
	return !b.extents[0].hasEnded()
}

// measureBatch returns the size of the longest prefix of extents that can share requests of maxBytes. It has at least one extent.
func measureBatch(extents []*Extent, maxBytes int64) (extentCount int, byteCount int64) {
	first := extents[0]
	for _, extent := range extents[:min(MaxBatchExtents, len(extents))] {
		isAlike := slices.Equal(extent.Sites, first.Sites) && (extent.Data == nil) == (first.Data == nil) && (len(extent.Sources) == 0) == (len(first.Sources) == 0)
		isAlike = isAlike && slices.Equal(extent.job.PreferredSites, first.job.PreferredSites)
		if extentCount > 0 && (byteCount+extent.Length > maxBytes || !isAlike || extent.hasEnded()) {
			break
		}
		extentCount, byteCount = extentCount+1, byteCount+extent.Length
	}
	return extentCount, byteCount
}

// hasPartlyFailed reports whether the sources delivered some of the live extents, but not all.
func (b *batch) hasPartlyFailed() bool {
	hasExtent := func(hasFailed bool) bool {
		return slices.ContainsFunc(b.extents, func(extent *Extent) bool { return extent.hasFailedPull == hasFailed && !extent.hasEnded() })
	}
	return b.failedPullCount > 0 && hasExtent(true) && hasExtent(false)
}

// newPart returns a batch of some of the extents of b, which has no hop.
func (b *batch) newPart(extents []*Extent) *batch {
	part := &batch{extents: slices.Clone(extents), lastErr: b.lastErr, failedPullCount: b.failedPullCount, idleTime: b.idleTime, isDeferred: b.isDeferred}
	for _, extent := range extents {
		part.byteCount += extent.Length
	}
	return part
}
