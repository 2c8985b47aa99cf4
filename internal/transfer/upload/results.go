package upload

import (
	"cmp"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

func (o *operation) getOutcome() session.Outcome {
	o.resultMutex.Lock()
	defer o.resultMutex.Unlock()
	switch {
	case o.isRootRejected:
		return session.Dropped
	case o.session.Err() != nil || o.errorCount > 0 || len(o.missing) > 0:
		return session.Incomplete
	default:
		return session.Completed
	}
}

// recordFile records how the saving of an entry ended.
func (o *operation) recordFile(source *sourceFile, saved session.Saved, err error) outcome {
	if err != nil {
		o.recordFileError(source.path, err)
		return outcomeIncomplete
	}
	if source.saved == nil && source.attributes.IsPrivate() {
		o.resultMutex.Lock()
		o.privateCount, o.privatePath = o.privateCount+1, cmp.Or(o.privatePath, source.path)
		o.resultMutex.Unlock()
	}
	if source.attributes.Type == exnode.TypeFile {
		o.addProgress(Progress{Files: 1})
		o.countFile(source, saved)
	}
	if source.saved != nil && !source.saved.needsCommit {
		return outcomeUnchanged
	}
	return outcomeSaved
}

func (o *operation) countFile(source *sourceFile, saved session.Saved) {
	o.resultMutex.Lock()
	defer o.resultMutex.Unlock()
	o.result.addFile(source, o.options)
	if source.path == o.root {
		o.result.Version, o.result.Content = saved.Version, saved.Content
	}
}

func (r *Result) addFile(source *sourceFile, options Options) {
	r.Files++
	r.Bytes += source.size
	if options.Retention > 0 && !source.isPermanent() {
		r.ExpiringFiles++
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
	o.errorCount++
	if o.errorCount <= maxReportedErrors {
		o.errs = append(o.errs, err)
	}
}

// isWriteConflict reports whether a commit failed because the path belongs to another writer's version.
func isWriteConflict(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeAborted || code == connect.CodePermissionDenied
}
