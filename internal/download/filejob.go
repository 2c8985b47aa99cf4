package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/download/destination"
	"github.com/suvela/depotfs/internal/download/fetch"
)

// fileJob writes extents of one content to one local file.
type fileJob struct {
	transfer     *transfer
	node         exnode.ExNode
	localName    string
	avoidedSites []exnode.Site
	// partial is nil if the file is identical already, or is a single piece.
	partial *destination.Partial

	// references counts the planner and the unfinished pieces. The last calls onFinish and closes done.
	references atomic.Int64
	onFinish   func(*fileJob)
	done       chan struct{}

	mutex   sync.Mutex
	err     error // the first failure other than a missing extent
	missing missingSet
}

// newFileJob returns a job that the transfer waits for. The caller must call startPlanner.
func (t *transfer) newFileJob(node exnode.ExNode, avoidedSites []exnode.Site, onFinish func(*fileJob)) *fileJob {
	job := &fileJob{
		transfer: t, node: node, localName: t.getLocalName(node.Path), avoidedSites: avoidedSites,
		onFinish: onFinish, done: make(chan struct{}), missing: missingSet{},
	}
	job.references.Store(1)
	t.jobs.Add(1)
	return job
}

func (j *fileJob) startPlanner(plan func() error) {
	j.transfer.planners.Go(func() error {
		j.releaseReference(plan())
		return nil
	})
}

// releaseReference drops one reference, recording the holder's error.
func (j *fileJob) releaseReference(err error) {
	j.mutex.Lock()
	j.err = cmp.Or(j.err, err)
	j.mutex.Unlock()
	if j.references.Add(-1) == 0 {
		j.onFinish(j)
		close(j.done)
		j.transfer.jobs.Done()
	}
}

// planFile queues whatever the destination lacks of a saved file.
func (j *fileJob) planFile(ctx context.Context) error {
	if isIdentical, err := j.keepIfIdentical(ctx); isIdentical || err != nil {
		return err
	}
	partial := j.transfer.tree.NewPartial(j.localName)
	if err := partial.Resume(); err != nil {
		return err
	}
	if partial.IsOpen() || j.node.ExtentCount > 1 || j.node.Size > fetch.MaxRequestBytes {
		j.partial = partial
	}
	if j.node.Size == 0 {
		return j.writeData(0, nil)
	}
	return j.planExtents(ctx, j.node.CheckedExtents())
}

func (j *fileJob) keepIfIdentical(ctx context.Context) (bool, error) {
	var matchedBytes atomic.Int64
	isIdentical, err := j.transfer.tree.KeepIfIdentical(ctx, j.localName, j.node, func(length int64) {
		matchedBytes.Add(length)
		j.transfer.tally.addLocalBytes(length)
	})
	if !isIdentical {
		j.transfer.tally.addLocalBytes(-matchedBytes.Load())
	}
	return isIdentical, err
}

// planExtents queues the extents that the partial file does not hold. It goes
// on after a missing extent, so that the error names them all.
func (j *fileJob) planExtents(ctx context.Context, extents iter.Seq2[exnode.Extent, error]) error {
	var verifiers errgroup.Group
	verifiers.SetLimit(runtime.GOMAXPROCS(0))
	for extent, err := range extents {
		if err != nil {
			err = fmt.Errorf("%q: %w", j.node.Path, err)
		}
		if err = cmp.Or(err, ctx.Err(), j.getError()); err != nil {
			return cmp.Or(verifiers.Wait(), err)
		}
		if j.partial == nil || !j.partial.MayContain(extent) {
			j.queueExtent(extent)
			continue
		}
		verifiers.Go(func() error {
			if j.partial.Contains(extent) {
				j.transfer.tally.addLocalBytes(extent.Length)
			} else {
				j.queueExtent(extent)
			}
			return nil
		})
	}
	return verifiers.Wait()
}

func (j *fileJob) queueExtent(extent exnode.Extent) {
	for offset := extent.Offset; offset < extent.End() && !j.isMissing(extent); offset += fetch.MaxRequestBytes {
		j.references.Add(1)
		j.transfer.batcher.addPiece(&piece{
			Range:    fetch.Range{Content: j.node.Content, Extent: extent, Offset: offset, AvoidedSites: j.avoidedSites},
			length:   min(fetch.MaxRequestBytes, extent.End()-offset),
			onFinish: j.finishPiece,
		})
	}
}

func (j *fileJob) finishPiece(fetched *fetch.Range) {
	switch {
	case fetched.Err == nil:
		j.releaseReference(j.writeData(fetched.Offset, fetched.Buffer))
	case errors.Is(fetched.Err, fetch.ErrMissing):
		j.mutex.Lock()
		j.missing[newMissingExtent(j.node.Path, fetched.Extent)] = fetched.Err
		j.mutex.Unlock()
		j.releaseReference(nil)
	default:
		j.releaseReference(fetched.Err)
	}
}

func (j *fileJob) writeData(offset int64, data []byte) error {
	j.transfer.tally.addTransferredBytes(int64(len(data)))
	if j.partial == nil {
		return j.transfer.tree.WriteFile(j.localName, data, j.node.Attributes)
	}
	return j.partial.Write(offset, data)
}

func (j *fileJob) getError() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.err
}

func (j *fileJob) isMissing(extent exnode.Extent) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.missing[newMissingExtent(j.node.Path, extent)] != nil
}

// hasSucceeded is valid once the job has finished.
func (j *fileJob) hasSucceeded() bool { return j.err == nil && len(j.missing) == 0 }

// publishFile is the onFinish of a saved file.
func (j *fileJob) publishFile() {
	if j.partial != nil {
		defer j.partial.Close()
		if j.hasSucceeded() {
			j.err = j.partial.Publish(j.node.Size, j.node.Attributes)
		} else if errors.Is(j.err, fetch.ErrSuperseded) {
			j.transfer.tally.addError(j.partial.Remove())
		}
	}
	switch {
	case j.err != nil:
		j.transfer.recordError(j.node.Path, j.err)
	case len(j.missing) > 0:
		j.transfer.tally.addMissing(j.missing)
	default:
		j.transfer.tally.addDeliveredFile(j.node.Size)
	}
}
