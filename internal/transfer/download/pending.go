package download

import (
	"context"
	"crypto/rand"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// pendingFile is a file that is downloaded while it is still being uploaded.
//
// An upload may replace an extent until it commits, so prefetching is only a
// cache: the saved exNode decides, and an extent is kept only if the same range
// with the same digest was written.
type pendingFile struct {
	releaseSlot func() // nil while the file is suspended
	usedAt      time.Time
	partial     *destination.Partial
	// claims are sorted and disjoint, so that no two prefetches write the same bytes.
	claims       []*claim
	prefetches   sync.WaitGroup
	hasLostWrite atomic.Bool
}

type claim struct {
	offset, end int64
	digest      exnode.Digest
	isWritten   bool
	// hasFailed lets another prefetch take over.
	hasFailed atomic.Bool
}

func (c *claim) hasRange(extent exnode.Extent) bool {
	return c.offset == extent.Offset && c.end == extent.End()
}

// maxPrefetchedFiles bounds the memory of the staged files that wait for their publication, each as an output of its own.
const maxPrefetchedFiles = 1 << 16

// openPendingFile returns nil if the file cannot be prefetched.
func (t *treeDownload) openPendingFile(remotePath string) *pendingFile {
	p := t.pending[remotePath]
	if p != nil && p.releaseSlot != nil {
		return p
	}
	if p == nil && len(t.pending) == maxPrefetchedFiles || !t.freePendingSlot() {
		return nil
	}
	if p == nil {
		p = &pendingFile{partial: t.tree.NewPartial(t.getLocalName(remotePath), rand.Text(), 0)} // its bytes are not decided yet
		if p.partial.Resume() != nil {
			p.partial.Close()
			return nil
		}
	}
	p.releaseSlot, t.pending[remotePath] = t.slots.pending.acquire(), p
	return p
}

// freePendingSlot reports whether a slot is free. If necessary, it waits for the oldest staged file and suspends that.
func (t *treeDownload) freePendingSlot() bool {
	for len(t.slots.pending) == cap(t.slots.pending) && len(t.stagedPaths) > 0 {
		if p := t.pending[t.stagedPaths[0]]; p != nil && p.releaseSlot != nil {
			p.prefetches.Wait()
			p.partial.Suspend()
			p.releaseSlot()
			p.releaseSlot = nil
		}
		t.stagedPaths = t.stagedPaths[1:]
	}
	return len(t.slots.pending) < cap(t.slots.pending)
}

// closePendingFile releases a file that has not been saved.
func (t *treeDownload) closePendingFile(remotePath string, keepsPartial bool) {
	p := t.pending[remotePath]
	delete(t.pending, remotePath)
	p.prefetches.Wait()
	if !keepsPartial {
		t.results.addError(p.partial.Remove())
	}
	if p.partial.Close(); p.releaseSlot != nil {
		p.releaseSlot()
	}
}

// findClaim returns the first claim that overlaps the extent, or else nil and the insertion index.
func (p *pendingFile) findClaim(extent exnode.Extent) (*claim, int) {
	index := sort.Search(len(p.claims), func(index int) bool { return p.claims[index].end > extent.Offset })
	if index < len(p.claims) && p.claims[index].offset < extent.End() {
		return p.claims[index], index
	}
	return nil, index
}

// prefetchExtents fetches the extents of a pending or staged file. It ignores failures: startCompletion meets them again if they matter.
func (t *treeDownload) prefetchExtents(ctx context.Context, offer changefeed.Offer, avoidedSites []exnode.Site) {
	p := t.openPendingFile(offer.Path)
	if p == nil {
		return
	}
	if p.usedAt = time.Now(); !offer.IsPending {
		t.stagedPaths = append(t.stagedPaths[max(0, len(t.stagedPaths)-maxPrefetchedFiles):], offer.Path)
	}
	startPrefetch := func(extents []exnode.Extent, isUnlisted bool) {
		extents, claims := p.claimExtents(extents)
		p.prefetches.Add(1)
		job := t.newFileJob(exnode.ExNode{File: offer.File}, avoidedSites, func(job *fileJob) {
			for _, claim := range claims {
				claim.isWritten = job.hasSucceeded()
				claim.hasFailed.Store(!claim.isWritten)
			}
			if !offer.IsPending && p.partial.Sync() != nil {
				p.hasLostWrite.Store(true)
			}
			p.prefetches.Done()
		})
		job.partial, job.isUnlisted = p.partial, isUnlisted
		job.startPlanner(func() error { return job.planExtents(ctx, exnode.IterateExtents(extents)) })
	}
	var listed []exnode.Extent
	for _, extent := range offer.FirstExtents {
		// An announced extent has a job of its own, so that its failure is known by the time of its registration.
		if offer.IsPending && !slices.ContainsFunc(extent.Replicas, func(r exnode.Replica) bool { return r.State == exnode.StateVerified }) {
			startPrefetch([]exnode.Extent{extent}, true)
		} else {
			listed = append(listed, extent)
		}
	}
	startPrefetch(listed, false)
}

// claimExtents returns the extents whose bytes no other prefetch has written or is writing, and their claims.
func (p *pendingFile) claimExtents(extents []exnode.Extent) (claimed []exnode.Extent, claims []*claim) {
	for _, extent := range extents {
		added := &claim{offset: extent.Offset, end: extent.End(), digest: extent.Digest}
		switch existing, index := p.findClaim(extent); {
		case existing == nil:
			p.claims = slices.Insert(p.claims, index, added)
		case existing.hasFailed.Load() && existing.hasRange(extent):
			p.claims[index] = added
		default:
			continue
		}
		claimed, claims = append(claimed, extent), append(claims, added)
	}
	return claimed, claims
}

// startCompletion fetches the rest of the saved file and publishes it. No prefetch may start afterwards.
func (p *pendingFile) startCompletion(ctx context.Context, job *fileJob) {
	job.partial, job.releaseSlot = p.partial, p.releaseSlot
	// It takes no planner, because it mostly waits for the prefetches.
	go func() {
		if job.releaseSlot == nil {
			job.releaseSlot = job.transfer.slots.large.acquire()
		}
		job.releaseReference(job.planExtents(ctx, p.listUnwrittenExtents(job.node)))
	}()
}

// listUnwrittenExtents yields the extents that no prefetch has claimed first, so that the link does not idle while the prefetches end.
func (p *pendingFile) listUnwrittenExtents(node exnode.ExNode) iter.Seq2[exnode.Extent, error] {
	return func(yield func(exnode.Extent, error) bool) {
		defer p.prefetches.Wait() // even after an error, the file is closed only once they have ended
		var claimed []exnode.Extent
		for extent, err := range node.CheckedExtents() {
			if existing, _ := p.findClaim(extent); existing != nil && err == nil {
				claimed = append(claimed, extent)
			} else if !yield(extent, err) {
				return
			}
		}
		p.prefetches.Wait()
		for _, extent := range claimed {
			if !p.isWritten(extent) && !yield(extent, nil) {
				return
			}
		}
	}
}

func (p *pendingFile) isWritten(extent exnode.Extent) bool {
	found, _ := p.findClaim(extent)
	return found != nil && found.hasRange(extent) && found.digest == extent.Digest && found.isWritten && !p.hasLostWrite.Load()
}
