package upload

import (
	"context"
	"crypto/md5"
	"errors"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// sentVersion is the version of a local entry that the send stage has saved, or tried to.
type sentVersion struct {
	session.Saved
	// entry was current when the last attempt began. A file that grows may have been saved with more bytes.
	entry  *localsource.Entry
	source *sourceFile
}

func (p *pipeline) newSourceFile(t task) (*sourceFile, error) {
	attributes, err := readAttributes(t.Entry)
	return &sourceFile{path: p.getTaskPath(t), attributes: attributes, size: t.Size(), comparison: t.comparison, preservesOnlyCopy: true}, err
}

// findRemainder returns what must be sent of a task: what an interrupted upload has not registered, or else what follows its prefix.
func (p *pipeline) findRemainder(t task) resumedFile {
	if t.saved != nil {
		return resumedFile{entry: t.Entry}
	} else if resumed, isResumed := p.resumed[p.getTaskPath(t)]; isResumed {
		return resumed
	} else if t.piece != nil {
		return resumedFile{entry: t.Entry, missing: []byteRange{*t.piece}}
	}
	return resumedFile{entry: t.Entry, missing: []byteRange{{t.prefix.getLength(), t.Size()}}}
}

// reserveTasks adds tasks to progress, reports that, and passes the bytes that they will send to reserve. A failure takes the progress back.
func (p *pipeline) reserveTasks(tasks []task, progress Progress, reserve func(context.Context, int64) error) error {
	var reservedBytes int64
	for _, t := range tasks {
		if t.Mode().IsRegular() {
			unsentBytes := p.findRemainder(t).getUnsentBytes()
			progress.Add(Progress{TotalFiles: 1, TotalBytes: t.getSentSize(), Bytes: t.getSentSize() - unsentBytes})
			reservedBytes += p.scaleReservation(t.comparison, unsentBytes)
		}
	}
	p.addProgress(progress)
	p.warnOfTinyExtents(progress.TotalBytes - progress.Bytes)
	err := reserve(p.ctx, reservedBytes)
	if err != nil {
		p.addProgress(Progress{Files: -progress.Files, TotalFiles: -progress.TotalFiles, Bytes: -progress.Bytes, TotalBytes: -progress.TotalBytes})
	}
	return err
}

// sendTask is the send stage. It queues the extents of an entry, and commits it in the background. It then calls onDone,
// with the version that is saved or an error. The caller has passed the task to reserveTasks, and calls from one goroutine.
func (p *pipeline) sendTask(request task, onDone func(sentVersion, error)) {
	remainder := p.findRemainder(request)
	if remainder.content != 0 {
		// No other version may supply the rest, and the pending extents may overlap a prefix.
		request.Entry, request.prefix = remainder.entry, nil
		delete(p.resumed, p.getTaskPath(request))
	}
	source, err := p.newSourceFile(request)
	if err != nil {
		onDone(sentVersion{entry: request.Entry, source: source}, err)
		return
	}
	if source.declaration = request.declaration; source.attributes.Type == exnode.TypeFile && source.saved == nil {
		p.setExtents(source, remainder, request.requiresStableSource)
	}
	if request.piece != nil {
		p.startPiece(request, source, onDone)
		return
	}
	p.startFile(source, func(saved session.Saved, err error) {
		version, err := p.retrySend(request, sentVersion{Saved: saved, entry: request.Entry, source: source}, err)
		if sent := version.source; err == nil && sent.attributes.Type == exnode.TypeFile && sent.saved == nil {
			p.reportAction(Action{Kind: ActionSave, LocalPath: version.entry.Path, RemotePath: getFinalPath(sent.path), Size: sent.size})
		}
		onDone(version, err)
	})
}

// setExtents makes source send remainder.
func (p *pipeline) setExtents(source *sourceFile, remainder resumedFile, requiresStableSource bool) {
	entry := remainder.entry
	var inlineHash *inlineMD5
	source.data, source.skippedBytes = entry, entry.Size()-remainder.getUnsentBytes()
	source.isResumed = remainder.content != 0
	source.sent = &sentExtents{} // the first read may find a writer, and the times are then unreliable too
	if entry.Size() > maxSmallFileSize {
		source.reader = newSourceReader(entry, source.skippedBytes == 0, p.md5s)
		source.data = source.reader
	} else if entry.HasReliableTimes() {
		inlineHash = &inlineMD5{data: entry, sum: md5.New()}
		source.data = inlineHash
	}
	source.extents = withoutErrors(p.listRemainingExtents(source.data, remainder))
	source.checkSource = func() (err error) {
		if source.reader != nil {
			source.checksums = source.reader.finishChecksums()
		}
		if !entry.HasReliableTimes() {
			source.attributes.SourceFingerprint = entry.Fingerprint()
			err = p.proveUnchanged(source, entry, remainder.content)
		} else if inlineHash != nil {
			source.checksums, err = inlineHash.finishChecksums(entry.Size())
		}
		if err != nil {
			return err
		}
		return checkEntry(entry, requiresStableSource)
	}
}

func checkEntry(entry *localsource.Entry, requiresStableSource bool) error {
	if requiresStableSource && entry.HasWriter() {
		return localsource.ErrHasWriter
	}
	return entry.CheckUnchanged()
}

// retrySend takes the result of the first attempt at request, and makes others if they can do better.
func (p *pipeline) retrySend(request task, version sentVersion, err error) (sentVersion, error) {
	reusesPrefix := true
	for range maxSnapshotAttempts {
		if version.source.prefix != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition {
			reusesPrefix = false
		} else if request.requiresStableSource || !isSourceConflict(err) {
			break
		}
		version, err = p.saveSnapshot(request, version, reusesPrefix)
	}
	return version, err
}

// isSourceConflict reports whether err is due to another process's use of the source file.
func isSourceConflict(err error) bool {
	return errors.Is(err, localsource.ErrChanged) || errors.Is(err, replicate.ErrDataChanged) ||
		errors.Is(err, localsource.ErrLeased) || errors.Is(err, localsource.ErrHasWriter) || localsource.IsStale(err)
}
