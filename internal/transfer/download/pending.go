package download

import (
	"context"
	"crypto/rand"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// pendingFile is a file that is downloaded while it is still being uploaded.
//
// An upload may replace an extent until it commits, so prefetching is only a
// cache: the saved exNode decides, and an extent is kept only if the same range
// with the same digest was written.
type pendingFile struct {
	transfer *treeDownload
	partial  *destination.Partial
	// claims are sorted and disjoint, so that no two prefetches write the same bytes.
	claims     []*claim
	prefetches sync.WaitGroup
}

type claim struct {
	offset, end int64
	digest      exnode.Digest
	isWritten   bool
}

func openPendingFile(t *treeDownload, remotePath string) (*pendingFile, error) {
	partial := t.tree.NewPartial(t.getLocalName(remotePath), rand.Text(), 0) // its bytes are not decided yet
	if err := partial.Resume(); err != nil {
		partial.Close()
		return nil, err
	}
	return &pendingFile{transfer: t, partial: partial}, nil
}

// findClaim returns the first claim that overlaps the extent, or else nil and the insertion index.
func (p *pendingFile) findClaim(extent exnode.Extent) (*claim, int) {
	index := sort.Search(len(p.claims), func(index int) bool { return p.claims[index].end > extent.Offset })
	if index < len(p.claims) && p.claims[index].offset < extent.End() {
		return p.claims[index], index
	}
	return nil, index
}

// startPrefetch ignores failures: startCompletion meets them again if they matter.
func (p *pendingFile) startPrefetch(ctx context.Context, entry listing.Entry, avoidedSites []exnode.Site) {
	var claims []*claim
	var extents []exnode.Extent
	for _, extent := range entry.FirstExtents {
		if existing, index := p.findClaim(extent); existing == nil {
			claim := &claim{offset: extent.Offset, end: extent.End(), digest: extent.Digest}
			p.claims = slices.Insert(p.claims, index, claim)
			claims, extents = append(claims, claim), append(extents, extent)
		}
	}
	p.prefetches.Add(1)
	job := p.transfer.newFileJob(exnode.ExNode{File: entry.File}, avoidedSites, func(job *fileJob) {
		for _, claim := range claims {
			claim.isWritten = job.hasSucceeded()
		}
		p.prefetches.Done()
	})
	job.partial = p.partial
	job.startPlanner(func() error { return job.planExtents(ctx, exnode.IterateExtents(extents)) })
}

// startCompletion fetches the rest of the saved file and publishes it. No prefetch may start afterwards.
func (p *pendingFile) startCompletion(ctx context.Context, node exnode.ExNode, avoidedSites []exnode.Site) *fileJob {
	job := p.transfer.newFileJob(node, avoidedSites, (*fileJob).publishFile)
	job.partial = p.partial
	// It takes no planner, because it mostly waits for the prefetches.
	go func() { job.releaseReference(job.planExtents(ctx, p.listUnwrittenExtents(node))) }()
	return job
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
	return found != nil && *found == claim{offset: extent.Offset, end: extent.End(), digest: extent.Digest, isWritten: true}
}
