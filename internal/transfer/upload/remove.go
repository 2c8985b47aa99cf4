package upload

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// maxConcurrentRemovals is enough for their waits to cost little. Each takes a goroutine.
const maxConcurrentRemovals = 1 << 14

var errNoLongerSaved = errors.New("its saved copy has been removed, replaced or damaged")

// selectRemovable returns those of all saved sources that may go at the end of the upload. After a partial one, the run goes on.
func (p *pipeline) selectRemovable(saved []*localsource.Entry) []*localsource.Entry {
	if !p.options.Partial {
		return saved
	}
	tracker := outputs.NewTracker(outputs.Options{MinAge: defaultMinAge, KeepCount: defaultKeepLast})
	if p.watch != nil {
		tracker = p.watch.outputs
	} else {
		for _, entry := range saved {
			tracker.RecordChange(outputs.Change{RelativePath: entry.RelativePath, Time: entry.ModTime(), IsNew: true, IsInherited: true})
		}
	}
	removable := slices.Sorted(slices.Values(tracker.ListRemovable()))
	return slices.DeleteFunc(saved, func(entry *localsource.Entry) bool {
		_, isRemovable := slices.BinarySearch(removable, tracker.FindOutput(entry.RelativePath))
		return !isRemovable
	})
}

// startRemover starts the remove stage, which takes saved sources of finished outputs. onKept is told of each that stays.
func (p *pipeline) startRemover(onKept func(*localsource.Entry, error)) {
	p.remover.maxBatchSize = maxConcurrentRemovals
	p.remover.processBatch = func(entries []*localsource.Entry) {
		if err := p.removeSources(entries, onKept); err != nil {
			p.cancel(err)
		}
	}
}

// removeSources relies on nothing that an earlier stage has found. It reads each entry's status and bytes again,
// compares them with the catalog and the depots again, and gets a receipt for the content that has matched.
func (p *pipeline) removeSources(entries []*localsource.Entry, onKept func(*localsource.Entry, error)) error {
	var removals sync.WaitGroup
	defer removals.Wait()
	compared := make(chan struct{})
	defer close(compared)
	for t, err := range p.compareEntries(p.listRemovalCandidates(entries, onKept), rereadAllBytes) {
		if err != nil {
			return err
		}
		removals.Go(func() {
			if t.IsHardLinked() { // its removal changes the ctime, which would fail the comparison of another link
				<-compared
			}
			if err := p.removeSource(t); err != nil && !localsource.IsAbsent(err) && p.session.Err() == nil {
				onKept(t.Entry, err)
			}
		})
	}
	return nil
}

// listRemovalCandidates yields the current version of each of entries that may go, and has the compare stage hash it.
func (p *pipeline) listRemovalCandidates(entries []*localsource.Entry, onKept func(*localsource.Entry, error)) iter.Seq[*localsource.Entry] {
	hasRunSucceeded := p.hasRunSucceeded()
	return func(yield func(*localsource.Entry) bool) {
		for _, saved := range entries {
			switch entry, err := p.tree.Lookup(saved.RelativePath); {
			case localsource.IsAbsent(err), p.watch != nil && p.watch.untilFile.isEntry(saved):
			case err != nil:
				onKept(saved, err)
			case entry.GetIdentity() != saved.GetIdentity():
				onKept(saved, localsource.ErrChanged)
			case p.passesRemovalRules(entry, hasRunSucceeded):
				if p.removals.candidatePaths.Store(entry.RelativePath, nil); !yield(entry) {
					return
				}
			}
		}
	}
}

func (p *pipeline) removeSource(t task) error {
	isFile := t.Mode().IsRegular()
	switch {
	case isFile && t.HasWriter():
		return localsource.ErrHasWriter
	case t.saved == nil && isFile && t.CheckUnchanged() != nil:
		return localsource.ErrChanged
	case t.saved == nil:
		return errNoLongerSaved
	}
	attributes, err := readAttributes(t.Entry)
	if err != nil {
		return err
	}
	remotePath, marked := p.getRemotePath(t.RelativePath), attributes
	marked.SourceFingerprint = fingerprint.MarkForRemoval(t.Fingerprint())
	if err := p.session.RequestReceipt(p.ctx, remotePath, t.saved.Content, marked); connect.CodeOf(err) == connect.CodeAborted {
		return errNoLongerSaved
	} else if err != nil {
		return err
	}
	if err := p.unlinkSource(t); err != nil {
		if !t.saved.isOnlyCopy && (errors.Is(err, localsource.ErrHasWriter) || errors.Is(err, errRunFailed)) {
			// The source stays, so its next version may replace this one. If the request fails, both are kept.
			_ = p.session.RequestReceipt(p.ctx, remotePath, t.saved.Content, attributes)
		}
		return err
	}
	if isFile {
		p.removals.addFile(removedFile{relativePath: t.RelativePath, content: t.saved.Content, size: t.Size(), isExpiring: !t.saved.isPermanent})
	}
	p.removals.candidatePaths.Delete(t.RelativePath)
	p.reportEntry(ActionRemove, t.Entry, t.Size())
	return nil
}

func (p *pipeline) unlinkSource(t task) error {
	if err := p.checkRunStatus(); err != nil {
		return err
	}
	return t.Remove(func(data io.ReaderAt) error {
		saved := exnode.File{Attributes: exnode.Attributes{Type: exnode.TypeFile}, Content: t.saved.Content, Size: t.Size()}
		return p.rereadFile(t.Path, data, p.reader.Extents(p.ctx, listing.Entry{File: saved}))
	})
}

// recordKeptSource takes the reason why a source stays at the end of the upload.
func (p *pass) recordKeptSource(entry *localsource.Entry, err error) {
	switch {
	case errors.Is(err, errRunFailed):
	case errors.Is(err, localsource.ErrHasWriter), errors.Is(err, localsource.ErrLeased):
		p.sendNotice(fmt.Sprintf("kept %s: it is still open for writing", entry.Path))
	case errors.Is(err, localsource.ErrChanged):
		p.sendNotice(fmt.Sprintf("kept %s: it is not the version that was saved", entry.Path))
	case errors.Is(err, errNoLongerSaved) && p.mayRepeat:
		p.hasLostCopy.Store(true)
	case errors.Is(err, errNoLongerSaved):
		p.recordError(fmt.Errorf("kept %s: %w", entry.Path, err))
	default:
		p.removals.addError(fmt.Errorf("%s is saved, but cannot be removed: %w", entry.Path, err))
	}
}
