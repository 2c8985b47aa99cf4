package download

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/hashpipe"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const (
	// maxChecksumReads is how many files are read at once. Small files need that many to hide the round trips.
	maxChecksumReads = 64
	// Digests are stored in batches of up to maxStoredChecksums, and an interruption loses about storeInterval of work.
	maxStoredChecksums = 1024
	storeInterval      = 2 * time.Second
)

// ChecksumOptions configures [Engine.Checksum].
type ChecksumOptions struct {
	// NeedsSHA256 asks for both digests. Otherwise a stored MD5 suffices.
	NeedsSHA256 bool
	// Partial accepts a tree that an upload has not finished.
	Partial bool
	// OnFile is called for each regular file, in the order of the listing. An error ends the call.
	OnFile func(exnode.File) error
}

// ChecksumResult counts the regular files that have their digests.
type ChecksumResult struct {
	Files, ComputedFiles int64
	// UnstoredFiles are those of ComputedFiles that the caller may not write, or that were replaced meanwhile.
	UnstoredFiles int64
}

// checksumJob is one file on its way to OnFile.
type checksumJob struct {
	file exnode.File
	done chan struct{} // nil if the digests were stored already
	err  error
}

// checksumRun is one call of Checksum. One goroutine lists, and another delivers the jobs in order.
type checksumRun struct {
	engine  *Engine
	options ChecksumOptions
	jobs    chan *checksumJob
	readers sync.WaitGroup
	results *resultCollector

	result   ChecksumResult
	unstored []*pb.SetChecksumsRequest_Item
	storedAt time.Time
}

// Checksum finds the whole-file digests of the file or tree at the canonical root. It reads the files that
// have none stored, and stores theirs. A file that fails does not stop the others.
func (e *Engine) Checksum(ctx context.Context, root string, options ChecksumOptions) (ChecksumResult, error) {
	readCtx, stopReads := context.WithCancel(fetch.StartOperation(ctx))
	run := &checksumRun{engine: e, options: options, jobs: make(chan *checksumJob, maxChecksumReads), results: newResultCollector(nil, nil), storedAt: time.Now()}
	var listErr error
	run.readers.Go(func() {
		defer close(run.jobs)
		listErr = run.queueTree(readCtx, root)
	})
	err := run.deliverJobs(ctx)
	stopReads()
	run.readers.Wait()
	if err = cmp.Or(ctx.Err(), err, run.storeChecksums(ctx)); err != nil {
		return run.result, err
	}
	return run.result, errors.Join(listErr, run.results.toError())
}

func (r *checksumRun) queueTree(ctx context.Context, root string) error {
	var unfinished exnode.UnfinishedError
	options := listing.Options{Recursive: true, IncludeRoot: true, IncludeExtents: true, Prefetch: true, FailOnMove: true, ResolveSymlinks: true}
	options.OnUnfinished = func(directory exnode.File) {
		if !r.options.Partial {
			unfinished.AddDirectory(directory)
		}
	}
	for entry, err := range r.engine.catalog.List(ctx, root, options) {
		if err != nil {
			return err
		}
		options.OnUnfinished(entry.File)
		switch {
		case entry.Unreadable:
			r.results.addError(listing.NewUnreadableError(entry.File))
		case entry.Type == exnode.TypeFile || entry.Type == exnode.TypeSymlink && entry.Path == root:
			select {
			case r.jobs <- r.startJob(ctx, entry):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return listing.WrapUnfinished(unfinished)
}

func (r *checksumRun) startJob(ctx context.Context, entry listing.Entry) *checksumJob {
	job := &checksumJob{file: entry.File}
	if entry.Checksums.MD5 != "" && (entry.Checksums.SHA256 != "" || !r.options.NeedsSHA256) {
		return job
	}
	job.done = make(chan struct{})
	r.readers.Go(func() {
		defer close(job.done)
		job.file.Checksums, job.err = r.engine.computeChecksums(ctx, entry)
	})
	return job
}

func (r *checksumRun) deliverJobs(ctx context.Context) error {
	for job := range r.jobs {
		if err := r.waitForJob(ctx, job); err != nil {
			return err
		}
		if job.err != nil {
			r.results.addError(job.err)
			continue
		}
		r.result.Files++
		if job.done != nil {
			r.result.ComputedFiles++
			r.unstored = append(r.unstored, &pb.SetChecksumsRequest_Item{ContentId: uint64(job.file.Content), Checksums: pbconv.EncodeChecksums(job.file.Checksums)})
		}
		if err := r.options.OnFile(job.file); err != nil {
			return err
		}
	}
	return nil
}

// waitForJob stores the earlier digests when they are due, also while a large file is still being read.
func (r *checksumRun) waitForJob(ctx context.Context, job *checksumJob) error {
	if job.done == nil {
		return nil
	}
	if len(r.unstored) < maxStoredChecksums {
		select {
		case <-job.done:
			return nil
		case <-time.After(storeInterval - time.Since(r.storedAt)):
		}
	}
	err := r.storeChecksums(ctx)
	if err == nil {
		<-job.done
	}
	return err
}

func (r *checksumRun) storeChecksums(ctx context.Context) error {
	items := r.unstored
	r.unstored, r.storedAt = nil, time.Now()
	if len(items) == 0 {
		return nil
	}
	response, err := r.engine.catalog.Files.SetChecksums(ctx, &pb.SetChecksumsRequest{RequestId: managerclient.NewRequestID(), Items: items})
	if err != nil {
		return fmt.Errorf("storing checksums: %w", err)
	}
	r.result.UnstoredFiles += int64(len(items)) - response.GetStoredItems()
	return nil
}

// computeChecksums computes both digests, since reading the file costs more than either.
func (e *Engine) computeChecksums(ctx context.Context, entry listing.Entry) (exnode.Checksums, error) {
	reader, err := e.NewReader(entry)
	if err != nil {
		return exnode.Checksums{}, err
	}
	sums := &hashpipe.Writer{Hashes: []hash.Hash{md5.New(), sha256.New()}}
	if _, err := reader.WriteRange(ctx, sums, 0, entry.Size); err != nil {
		return exnode.Checksums{}, err
	}
	sums.Flush()
	return pbconv.DecodeChecksums(&pb.Checksums{Md5: sums.Hashes[0].Sum(nil), Sha256: sums.Hashes[1].Sum(nil)}), nil
}
