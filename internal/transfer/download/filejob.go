package download

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// fileJob writes extents of one content to one local file.
type fileJob struct {
	transfer     *treeDownload
	node         exnode.ExNode
	localName    string
	avoidedSites []exnode.Site
	isUnlisted   bool      // as in [fetch.Range]
	dueAt        time.Time // likewise
	// partial is nil if the file is identical already.
	partial *destination.Partial

	// restartCount is the number of partial files that the download has lost to other downloads.
	restartCount int
	countedBytes atomic.Int64 // what planExtents has added to the progress
	// releaseSlot is nil until the job has one of the transfer's fileSlots.
	releaseSlot func()

	// references counts the planner and the unfinished pieces. After the last, a publisher calls onFinish.
	references atomic.Int64
	onFinish   func(*fileJob)

	missing missingSet
	mutex   sync.Mutex
	err     error // the first failure other than a missing extent
}

// newFileJob returns a job that the transfer waits for. The caller must release the planner's reference, as startPlanner does.
func (t *treeDownload) newFileJob(node exnode.ExNode, avoidedSites []exnode.Site, onFinish func(*fileJob)) *fileJob {
	job := &fileJob{transfer: t, node: node, localName: t.getLocalName(node.Path), avoidedSites: avoidedSites, onFinish: onFinish}
	if t.options.Follow { // it outlasts outages, and does not repeat a file that has failed
		job.dueAt = time.Now()
	}
	job.references.Store(1)
	t.jobs.Add(1)
	return job
}

func (j *fileJob) startPlanner(plan func() error) {
	j.transfer.planners.startTask(func() { j.releaseReference(plan()) })
}

// releaseReference drops one reference, recording its owner's error.
func (j *fileJob) releaseReference(err error) {
	j.mutex.Lock()
	j.err = cmp.Or(j.err, err)
	j.mutex.Unlock()
	if j.references.Add(-1) > 0 {
		return
	}
	j.transfer.publishers.startTask(func() {
		j.onFinish(j)
		if j.releaseSlot != nil {
			j.releaseSlot()
		}
		j.transfer.jobs.Done()
	})
}

// planFile queues whatever the destination lacks of a saved file. isUnused is as in [destination.Tree.ClaimName].
func (j *fileJob) planFile(ctx context.Context, isUnused bool) error {
	if !isUnused {
		if isIdentical, err := j.keepIfIdentical(ctx); isIdentical || err != nil {
			return err
		}
	}
	contentKey, err := computeContentKey(j.node)
	if err != nil {
		return fmt.Errorf("%q: %w", j.node.Path, err)
	}
	j.partial = j.transfer.tree.NewPartial(j.localName, contentKey, j.node.Mode)
	if j.partial.IsOneWrite = j.isOnePiece() && (isUnused || !j.partial.HasLeftovers()); !j.partial.IsOneWrite {
		j.releaseSlot = j.transfer.slots.large.acquire()
		err = j.partial.Resume()
	}
	if err != nil || j.node.Size == 0 {
		return err
	}
	return j.planExtents(ctx, j.node.CheckedExtents())
}

func (j *fileJob) isOnePiece() bool {
	for first, err := range j.node.CheckedExtents() {
		return err == nil && first.Length == j.node.Size && first.Length <= fetch.MaxRequestBytes
	}
	return true
}

// computeContentKey identifies the bytes of a saved file. The size and time tell apart
// equal content IDs of two clusters. A portable exNode has no ID, but includes its digests.
func computeContentKey(node exnode.ExNode) (string, error) {
	if node.Content != 0 {
		return fmt.Sprint(node.Content, node.Size, node.ModTime.UnixNano()), nil
	}
	hash := sha256.New()
	for extent, err := range node.CheckedExtents() {
		if err != nil {
			return "", err
		}
		hash.Write(extent.Digest[:])
	}
	return string(hash.Sum(nil)), nil
}

func (j *fileJob) keepIfIdentical(ctx context.Context) (bool, error) {
	var matchedBytes atomic.Int64
	isIdentical, err := j.transfer.tree.KeepIfIdentical(ctx, j.localName, j.node, func(length int64) {
		matchedBytes.Add(length)
		j.transfer.results.addLocalBytes(length)
	})
	if !isIdentical {
		j.transfer.results.addLocalBytes(-matchedBytes.Load())
	}
	return isIdentical, err
}

// planExtents queues the extents that the partial file does not hold. It goes
// on after a missing extent, so that the error names them all.
func (j *fileJob) planExtents(ctx context.Context, extents iter.Seq2[exnode.Extent, error]) error {
	var verifiers, probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	defer func() { _ = probes.Wait() }() // pieces record their own errors
	verifiers.SetLimit(runtime.GOMAXPROCS(0))
	for extent, err := range extents {
		if err != nil {
			err = fmt.Errorf("%q: %w", j.node.Path, err)
		}
		if err = cmp.Or(err, ctx.Err(), j.getError()); err != nil {
			return cmp.Or(verifiers.Wait(), err)
		}
		if !j.partial.MayReuse(extent) {
			j.queueExtent(extent, &probes)
			continue
		}
		verifiers.Go(func() error {
			if j.partial.ReuseExtent(extent) {
				j.countedBytes.Add(extent.Length)
				j.transfer.results.addLocalBytes(extent.Length)
			} else {
				j.queueExtent(extent, &probes)
			}
			return nil
		})
	}
	return verifiers.Wait()
}

// queueExtent may leave the work to probes, for which the caller must wait.
func (j *fileJob) queueExtent(extent exnode.Extent, probes *errgroup.Group) {
	if j.missing.byteCount.Load() < maxMissingBytes {
		j.queuePrefix(extent, extent.End())
		return
	}
	probes.Go(func() error {
		j.probeExtent(extent)
		return nil
	})
}

// queuePrefix queues extent up to endOffset in the file, unless it is found to be missing.
func (j *fileJob) queuePrefix(extent exnode.Extent, endOffset int64) {
	for start := extent.Offset; start < endOffset && !j.missing.hasExtent(j.node.Path, extent); start += fetch.SectionBytes {
		var pieces []*piece
		for offset := start; offset < min(start+fetch.SectionBytes, endOffset); offset += fetch.MaxRequestBytes {
			pieces = append(pieces, j.newPiece(extent, offset, min(offset+fetch.MaxRequestBytes, endOffset), j.finishPiece))
		}
		j.transfer.batcher.addSection(pieces...)
	}
}

// newPiece adds a reference, which finishPiece releases.
func (j *fileJob) newPiece(extent exnode.Extent, offset, endOffset int64, onFinish func(*fetch.Range)) *piece {
	j.references.Add(1)
	return &piece{
		Range:    fetch.Range{Content: j.node.Content, Extent: extent, Offset: offset, AvoidedSites: j.avoidedSites, IsUnlisted: j.isUnlisted, DueAt: j.dueAt},
		length:   endOffset - offset,
		onFinish: onFinish,
	}
}

func (j *fileJob) finishPiece(fetched *fetch.Range) {
	if fetched.Err != nil {
		j.releaseReference(j.missing.addFailure(j.node.Path, fetched))
		return
	}
	j.countedBytes.Add(int64(len(fetched.Buffer)))
	j.transfer.results.addTransferredBytes(int64(len(fetched.Buffer)))
	if j.partial.IsOneWrite {
		j.releaseSlot = j.transfer.slots.small.acquire()
	}
	j.releaseReference(j.partial.Write(fetched.Offset, fetched.Buffer))
}

func (j *fileJob) getError() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.err
}

// hasSucceeded is valid once the job has finished.
func (j *fileJob) hasSucceeded() bool { return j.err == nil && j.missing.byteCount.Load() == 0 }

// publishOrRestart finishes the job of a saved file. If another download has taken its partial file, a new job calls onResult.
func (j *fileJob) publishOrRestart(ctx context.Context, onResult func(error)) {
	const maxRestartCount = 8
	if j.partial != nil && j.hasSucceeded() {
		j.partial.BeforeReplace = func() error { return j.transfer.preserveUserFile(j.localName, j.node.Version) }
		j.partial.Extents = j.node.CheckedExtents()
		j.err = j.partial.Publish(j.node.Size, j.node.Attributes)
	}
	if !errors.Is(j.err, destination.ErrPartialLost) || j.restartCount == maxRestartCount {
		onResult(j.closeFile())
		return
	}
	next := j.transfer.newFileJob(j.node, j.avoidedSites, func(next *fileJob) { next.publishOrRestart(ctx, onResult) })
	next.partial, next.restartCount = j.partial.Restart(), j.restartCount+1
	j.transfer.results.addLocalBytes(-j.countedBytes.Load())
	// A publisher must not wait for a planner, which may be waiting for a publisher.
	go func() { next.releaseReference(next.planRestart(ctx)) }()
}

func (j *fileJob) planRestart(ctx context.Context) error {
	j.releaseSlot = j.transfer.slots.large.acquire()
	if isIdentical, err := j.keepIfIdentical(ctx); isIdentical || err != nil {
		j.partial.Close()
		j.partial = nil
		return err
	}
	return j.planExtents(ctx, j.node.CheckedExtents())
}

// closeFile returns the result of the job.
func (j *fileJob) closeFile() error {
	if j.partial != nil {
		defer j.partial.Close()
		switch {
		case j.hasSucceeded():
		case errors.Is(j.err, fetch.ErrContentReplaced) || j.transfer.discardsPartial(j.err):
			j.transfer.results.addError(j.partial.Remove())
		default:
			j.partial.KeepForRetry()
		}
	}
	if j.hasSucceeded() {

		j.transfer.results.addDeliveredFiles(1, j.node.Size)
	}
	return cmp.Or(j.err, j.missing.toError())
}
