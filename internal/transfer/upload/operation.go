package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

const (
	maxFilesInFlight  = 8192
	maxReportedErrors = 20
)

// sourceFile is one entry to save.
type sourceFile struct {
	path       string
	attributes exnode.Attributes
	size       int64
	// keptContent, if set, is the saved content that only gets new attributes.
	keptContent exnode.ContentID
	// extents, if set, yields what the catalog does not list yet, in order of offset.
	extents     iter.Seq2[*replicate.Extent, error]
	data        io.ReaderAt
	checkSource func() error
}

// operation saves many files in one session. A file that fails does not stop the others, unless
// they would fail for the same reason.
type operation struct {
	reporter
	root        string
	reader      listing.Reader
	rereadBytes int64
	session     *session.Session
	ctx         context.Context
	cancel      context.CancelCauseFunc
	commits     errgroup.Group

	resultMutex    sync.Mutex
	result         Result
	errs           []error
	errorCount     int
	isRootRejected bool // the only file lost to another writer, so there is nothing to resume or wait for
	missing        []exnode.MissingExtent
}

// runOperation opens a session, lets saveFiles queue its files, and waits for them.
func (e *Engine) runOperation(ctx context.Context, upload session.Options, options Options, saveFiles func(*operation) error) (Result, error) {
	o := &operation{reporter: reporter{options: options}, root: upload.Root, reader: e.reader, rereadBytes: e.RereadBytes}
	o.ctx, o.cancel = context.WithCancelCause(ctx)
	defer o.cancel(nil)
	o.commits.SetLimit(maxFilesInFlight)
	upload.Policy, upload.OnWait = options.getPolicy(), o.reportWait
	var err error
	if o.session, err = session.Open(o.ctx, e.cluster, upload); err != nil {
		return Result{}, err
	}
	if err := saveFiles(o); err != nil {
		o.cancel(err)
	}
	_ = o.commits.Wait() // the commits record their own errors
	fatalErr := o.session.Err()
	o.session.Close(o.getOutcome())

	o.result.TransferredBytes, o.result.RepeatedBytes = o.session.GetSentBytes()
	if omittedCount := o.errorCount - len(o.errs); omittedCount > 0 {
		o.errs = append(o.errs, fmt.Errorf("%d more entries were not saved", omittedCount))
	}
	if len(o.missing) > 0 {
		slices.SortFunc(o.missing, exnode.MissingExtent.Compare)
		o.errs = append(o.errs, &exnode.MissingExtentsError{Extents: o.missing})
	}
	return o.result, errors.Join(append([]error{fatalErr}, o.errs...)...)
}

func (o *operation) getOutcome() session.Outcome {
	switch {
	case o.isRootRejected:
		return session.Dropped
	case o.session.Err() != nil || o.errorCount > 0 || len(o.missing) > 0:
		return session.Incomplete
	default:
		return session.Completed
	}
}

// saveFile queues a file's extents, and commits it in the background. Calls come from one
// goroutine, so files are sent one after another and each is saved as early as possible.
func (o *operation) saveFile(source sourceFile) {
	file := o.session.NewFile(o.ctx, source.path, source.data)
	if source.extents != nil {
		if err := o.addExtents(file, source.extents); err != nil {
			file.Abort()
			o.recordFileError(source.path, err)
			return
		}
	}
	o.commits.Go(func() error {
		commit := o.options.newCommit(source.attributes, source.size)
		commit.KeepContentId = uint64(source.keptContent)
		if saved, err := file.Commit(commit, source.checkSource); err != nil {
			o.recordFileError(source.path, err)
		} else {
			o.recordSaved(source, saved)
		}
		return nil
	})
}

func (o *operation) addExtents(file *session.File, extents iter.Seq2[*replicate.Extent, error]) error {
	batch, byteCount := session.Batch{OnRegistered: o.addBytes}, int64(0)
	for extent, err := range extents {
		if err != nil {
			return err
		}
		if len(batch.Extents) == replicate.MaxBatchExtents || byteCount > 0 && byteCount+extent.Length > replicate.MaxBatchBytes {
			if err := file.Add(batch); err != nil {
				return err
			}
			batch.Extents, byteCount = nil, 0
		}
		batch.Extents, byteCount = append(batch.Extents, extent), byteCount+extent.Length
	}
	return file.AddLast(batch)
}

func (o *operation) recordSaved(source sourceFile, saved session.Saved) {
	if source.attributes.Type != exnode.TypeFile {
		return
	}
	o.addProgress(Progress{Files: 1})
	o.resultMutex.Lock()
	defer o.resultMutex.Unlock()
	o.result.Files++
	o.result.Bytes += source.size
	if source.path == o.root {
		o.result.Version, o.result.Content = saved.Version, saved.Content
	}
}

// recordFileError records why a file was not saved.
func (o *operation) recordFileError(path string, err error) {
	missing, isMissing := errors.AsType[*replicate.NoSourceError](err)
	if !isMissing {
		o.recordError(fmt.Errorf("saving %s: %w", path, err))
	}
	o.resultMutex.Lock()
	defer o.resultMutex.Unlock()
	if isMissing {
		o.missing = append(o.missing, missing.Extents...)
	}
	if path == o.root && isWriteConflict(err) {
		o.isRootRejected = true
	}
}

func (o *operation) recordError(err error) {
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		o.cancel(err)
	}
	if o.session.Err() != nil {
		return // that error explains this one
	}
	o.resultMutex.Lock()
	defer o.resultMutex.Unlock()
	if o.errorCount++; o.errorCount <= maxReportedErrors {
		o.errs = append(o.errs, err)
	}
}

// isWriteConflict reports whether a commit failed because the path belongs to another writer's version.
func isWriteConflict(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeAborted || code == connect.CodePermissionDenied
}
