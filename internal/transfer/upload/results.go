package upload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// results is what an operation has saved, and what it has failed to.
type results struct {
	totals         Result
	stricter       entryCount // those that keep a stricter mode than their sources have
	errs           []error    // the first ones
	errorCount     int
	isRootRejected bool // the only file lost to another writer, so there is nothing to resume or wait for
	missing        []exnode.MissingExtent
}

// entryCount counts the entries of one notice.
type entryCount struct {
	count     int
	firstPath string
}

func (c *entryCount) addEntry(remotePath string) {
	c.count, c.firstPath = c.count+1, cmp.Or(c.firstPath, remotePath)
}

func (r *results) getError() error {
	errs := r.errs
	if omittedCount := r.errorCount - len(errs); omittedCount > 0 {
		errs = append(errs, fmt.Errorf("%d more entries were not saved", omittedCount))
	}
	if len(r.missing) > 0 {
		slices.SortFunc(r.missing, exnode.MissingExtent.Compare)
		errs = append(errs, &exnode.MissingExtentsError{Extents: r.missing})
	}
	return errors.Join(errs...)
}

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

// resetResults starts the count and the progress anew, for a pass that will find every entry again. No entry may be in progress.
func (o *operation) resetResults(totals Result) {
	o.progressMutex.Lock()
	defer o.progressMutex.Unlock()
	o.results, o.progress = results{totals: totals}, Progress{}
}

// recordFile records how the saving of an entry ended.
func (o *operation) recordFile(source *sourceFile, saved session.Saved, err error) {
	if err != nil {
		o.recordFileError(source.path, err)
		return
	}
	if source.attributes.Type == exnode.TypeFile {
		o.addProgress(Progress{Files: 1})
	}
	o.countEntry(source, saved)
}

func (o *operation) countEntry(source *sourceFile, saved session.Saved) {
	o.resultMutex.Lock()
	defer o.resultMutex.Unlock()
	if saved.HasStricterMode {
		o.stricter.addEntry(getFinalPath(source.path))
	} else if source.saved == nil && source.attributes.IsPrivate() {
		o.private.addEntry(getFinalPath(source.path))
	}
	if source.attributes.Type == exnode.TypeFile {
		o.totals.countFile(1, source.size, o.options.Retention > 0 && !source.isPermanent())
		if saved.HasLostExpiry {
			o.totals.FilesMadePermanent++
		}
		if source.saved != nil && source.saved.isUnchecked {
			o.totals.UncheckedFiles++
		}
		if source.path == o.root {
			o.totals.Version, o.totals.Content = saved.Version, saved.Content
		}
	}
}

// countFile adds a file if sign is 1, and subtracts it if sign is -1.
func (r *Result) countFile(sign, size int64, isExpiring bool) {
	r.Files += sign
	r.Bytes += sign * size
	if isExpiring {
		r.ExpiringFiles += sign
	}
}

func (o *operation) reportModes() {
	if o.private.count > 0 {
		o.sendNotice(fmt.Sprintf("other users cannot read %d of the saved entries, such as %s; to allow that, run: depotfs chmod -R a+rX %q", o.private.count, o.private.firstPath, o.root))
	}
	if o.stricter.count > 0 {
		o.sendNotice(fmt.Sprintf("%d of the entries, such as %s, keep a stricter mode than their sources have; only \"depotfs chmod\" opens what is closed", o.stricter.count, o.stricter.firstPath))
	}
}

// recordFileError records why a file was not saved.
func (o *operation) recordFileError(path string, err error) {
	missing, isMissing := errors.AsType[*replicate.NoSourceError](err)
	if !isMissing {
		o.recordError(fmt.Errorf("saving %s: %w", getFinalPath(path), err))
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
	if o.errorCount <= maxReportedErrors || errorkind.HasNewKind(err, o.errs) {
		o.errs = append(o.errs, err)
	}
}

// isWriteConflict reports whether a commit failed because the path belongs to another writer's version.
func isWriteConflict(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeAborted || code == connect.CodePermissionDenied
}
