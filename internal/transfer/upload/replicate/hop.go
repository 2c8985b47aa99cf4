package replicate

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// outcome is what a hop did for one extent.
type outcome struct {
	err       error // nil if the replica is sealed
	digest    exnode.Digest
	readBytes int64
	dataErr   error // from the extent's Data
	// sources are those of a pull, and sourceErrs is as in [depotclient.FillResult].
	sources    []exnode.Replica
	sourceErrs []error
}

// startHop starts the request of a hop that has its method and target. It requires s.mutex.
func (s *Scheduler) startHop(b *batch, h *hop, now time.Time) {
	h.extents, h.startedAt, h.progressedAt = slices.Clone(b.extents), now, now
	h.isLocal = h.method != methodPull && h.target.Site == s.config.WriterSite
	h.ctx, h.cancel = context.WithCancel(depotclient.WithQueueHandler(s.ctx, func() { s.recordQueued(b, h) }))
	for _, extent := range h.extents {
		seed := exnode.NewKeySeed()
		h.replicas = append(h.replicas, Replica{Depot: s.known[h.target.ID], Seed: seed, Key: seed.DeriveManageKey(s.config.Tag, extent.job.Path, extent.Offset)})
	}
	s.leases.startRefreshing(h.replicas)
	s.pool.StartTransfer(h.target.ID, b.byteCount)
	s.pool.RecordPlaced(h.target.ID, len(h.extents), b.byteCount)
	s.setUnreportedBytes(h, b.byteCount)
	s.startTrial(now, h)
	stallTimeout := s.computeStallTimeout(b)
	var run func() []outcome
	if h.method == methodStore {
		h.isDuplicate = b.byteCount <= maxDirectBytes && len(b.listSites()) > 0
		run = s.prepareStore(b, h, stallTimeout)
	} else {
		run = s.prepareFill(b, h, stallTimeout)
	}
	b.hops = append(b.hops, h)
	s.goroutines.Go(func() {
		outcomes := run()
		s.update(func() { s.finishHop(b, h, outcomes) })
	})
}

// computeStallTimeout can allow for a busy path, because a silent hop is replaced long before it. It requires s.mutex.
func (s *Scheduler) computeStallTimeout(b *batch) time.Duration {
	timeout := max(s.health.GetStallTimeout(), depotclient.DefaultStallTimeout)
	if s.isBacklogged() {
		timeout = max(timeout, s.computeAttemptTimeout())
	}
	return wait.ComputeBackoff(timeout, b.failureCount, link.MaxStallTimeout)
}

// prepareStore requires s.mutex, and returns a function that must run without it.
func (s *Scheduler) prepareStore(b *batch, h *hop, stallTimeout time.Duration) func() []outcome {
	stream, outcomes := s.startStream(h, b.byteCount), make([]outcome, len(h.extents))
	request := depotclient.StoreRequest{Target: h.target.Depot, Tag: s.config.Tag, StallTimeout: stallTimeout}
	request.Coordinator, request.OnLoad = h.target.Coordinator, func(load *pb.DepotLoad) { s.recordLoad(h, load) }
	request.IsLocal = h.isLocal
	request.OnProgress = func(progress *pb.DepotProgress) {
		stream.Advance(progress.ProcessedBytes)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		h.isInDiskQueue = progress.IsDiskQueue
		s.recordProgress(b, h, progress.ProcessedBytes)
	}
	bodies := newBodyReaders(h, outcomes)
	for index, extent := range h.extents {
		key := h.replicas[index].Key.WriteKey()
		request.Items = append(request.Items, depotclient.StoreItem{Key: key, Length: extent.Length, Body: &bodies[index], ExpectedDigest: extent.Digest})
	}
	return func() []outcome {
		// The call's error is that of h.ctx or of a body, and the results are complete even then.
		results, _ := s.config.Depots.Store(h.ctx, request)
		for index, result := range results {
			outcomes[index].err, outcomes[index].digest = result.Err, result.Digest
		}
		stream.Finish(outcomes[0].err == nil)
		return outcomes
	}
}

// prepareFill requires s.mutex, and returns a function that must run without it.
func (s *Scheduler) prepareFill(b *batch, h *hop, stallTimeout time.Duration) func() []outcome {
	request := depotclient.FillRequest{Target: h.target.Depot, Tag: s.config.Tag, IsLocal: h.isLocal, Coordinator: h.target.Coordinator}
	request.MaxQueuedBytes, request.MaxUnsealedBytes = h.target.MaxQueuedBytes, h.target.MaxUnsealedBytes
	request.StallTimeout, request.IsRelay = stallTimeout, len(b.listSites())+1 < s.countRequiredSites(b)
	if h.isLocal && request.IsRelay {
		request.WriterRate = int64(s.goodput.GetRate())
	} else if h.method == methodPull && h.upstream == nil {
		request.IdleTimeout = s.computeIdleTimeout(b, h)
		if b.hasData() { // a source that has begun to send is probably behind a full link
			request.StartedIdleTimeout = s.computeAttemptTimeout()
		}
	}
	request.OnLoad = func(load *pb.DepotLoad) { s.recordLoad(h, load) }
	request.OnProgress = func(receivedBytes int64) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		// The next tick acts on later reports, which are too many for a dispatch each.
		if s.recordProgress(b, h, receivedBytes); !h.isReadable {
			h.isReadable, b.refusedAt = true, time.Time{}
			s.answerTime = statistics.UpdateMovingAverage(s.answerTime, time.Since(h.startedAt))
			s.dispatch()
		}
	}
	if request.Items = s.listFillItems(b, h); len(request.Items[0].Sources) > 0 {
		h.source = request.Items[0].Sources[0].Depot
	}
	return func() []outcome {
		results, err := s.config.Depots.Fill(h.ctx, request)
		if err != nil {
			results = slices.Repeat([]depotclient.FillResult{{Err: err}}, len(request.Items))
		}
		outcomes := make([]outcome, len(results))
		for index, item := range request.Items {
			outcomes[index] = outcome{err: results[index].Err, digest: item.Digest, sources: item.Sources, sourceErrs: results[index].SourceErrs}
		}
		if h.method == methodWrite {
			s.waitForWrites(h, outcomes[0].err == nil)
			if outcomes[0].readBytes = h.writtenBytes; outcomes[0].err != nil {
				outcomes[0].err = cmp.Or(h.writeErr, outcomes[0].err)
			}
		}
		return outcomes
	}
}

func (s *Scheduler) listFillItems(b *batch, h *hop) []depotclient.FillItem {
	items, upstreamIndex := make([]depotclient.FillItem, len(h.extents)), 0
	for index, extent := range h.extents {
		items[index] = depotclient.FillItem{Key: h.replicas[index].Key.WriteKey(), Length: extent.Length, Digest: extent.Digest}
		switch {
		case h.method == methodWrite:
			items[index].Hashes = extent.hashes
		case h.upstream != nil:
			upstreamIndex += slices.Index(h.upstream.extents[upstreamIndex:], extent) // the batch may have lost extents since
			items[index].Sources = []exnode.Replica{h.upstream.replicas[upstreamIndex].toSource()}
		default:
			if items[index].Sources = s.listSources(b, extent); len(items[index].Sources) == 0 {
				items[index].Sources = extent.Sources
			}
			items[index].Sources = items[index].Sources[:min(len(items[index].Sources), wire.MaxSourceCount)] // a depot refuses more
		}
	}
	return items
}

// recordQueued takes a report that h waits for its turn at a depot, which counts as progress.
// A wait for bytes is one for the site's link, so later batches prefer other sites. A hop that waits for the disk can still be late.
func (s *Scheduler) recordQueued(b *batch, h *hop) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	h.progressedAt, h.stalledTime, b.idleTime, s.idleTime = now, 0, 0, 0
	if h.isInDiskQueue || h.method != methodStore && h.receivedBytes == b.byteCount {
		return
	}
	if now.Sub(h.queuedAt) > wire.QueueReportTimeout {
		for _, candidate := range s.known {
			if candidate.Site == h.target.Site && !h.isLocal {
				s.health.Avoid(candidate.ID, link.MinAvoidance)
			}
		}
	}
	h.queuedAt = now
}

// recordLoad takes a report of the depot of h, which includes h if it was admitted.
func (s *Scheduler) recordLoad(h *hop, load *pb.DepotLoad) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pool.RecordLoad(time.Now(), h.target.ID, load)
	s.setUnreportedBytes(h, 0)
}

// setUnreportedBytes requires s.mutex.
func (s *Scheduler) setUnreportedBytes(h *hop, byteCount int64) {
	s.pool.AddUnreportedBytes(h.target.ID, byteCount-h.unreportedBytes)
	h.unreportedBytes = byteCount
}

// recordProgress takes a report of the depot of h. It requires s.mutex.
func (s *Scheduler) recordProgress(b *batch, h *hop, receivedBytes int64) {
	h.answeredAt, receivedBytes = time.Now(), min(receivedBytes, b.byteCount)
	if receivedBytes <= h.receivedBytes {
		return
	}
	if h.method == methodPull {
		s.flow.RecordPulledBytes(h.target.Site, receivedBytes-h.receivedBytes)
	} else {
		s.pushed.Record(h.answeredAt, receivedBytes-h.receivedBytes, 0)
		s.trial.pushedBytes += receivedBytes - h.receivedBytes
	}
	if h.receivedBytes, h.progressedAt, h.stalledTime = receivedBytes, h.answeredAt, 0; receivedBytes == b.byteCount {
		s.recordCompletion(h)
	}
	if (!h.isLocal || s.countRequiredSites(b) == 1) && receivedBytes > b.sentBytes {
		// A replacement that is pulled from another site says nothing about the writer's link.
		if !b.hasData() || h.method != methodPull || h.isChained || h.source.Site == s.config.WriterSite {
			s.goodput.Record(h.answeredAt, receivedBytes-b.sentBytes, 0)
		}
		b.sentBytes, s.sentAt = receivedBytes, h.answeredAt
	}
	// The extents are as far as their replica with the kth most bytes.
	byReplica := slices.Repeat([]int64{b.byteCount}, len(b.extents[0].Sites))
	for _, other := range b.hops {
		byReplica = append(byReplica, other.receivedBytes)
	}
	byReplica = append(byReplica, make([]int64, s.config.Policy.MinReplicas)...)
	slices.Sort(byReplica)
	byReplica = byReplica[len(byReplica)-s.config.Policy.MinReplicas:]
	var storedBytes int64
	for _, byteCount := range byReplica {
		storedBytes += byteCount
	}
	if storedBytes > b.storedBytes {
		b.storedBytes, b.idleTime, s.idleTime = storedBytes, 0, 0
	}
	for _, extent := range b.extents {
		extent.reportProgress(extent.Length * byReplica[0] / b.byteCount)
	}
}
