package upload

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// savedVersion is the version of a local entry that an attempt has saved, or tried to.
type savedVersion struct {
	session.Saved
	// entry was current when the attempt began. A file that grows may have been saved with more bytes.
	entry  *localsource.Entry
	source *sourceFile
}

// saveRequest is one entry to save.
type saveRequest struct {
	entry *localsource.Entry
	// isRepeated means that this upload has saved the path before, or tried to.
	isRepeated bool
	// requiresStableSource makes the request fail if the file changes or has a writer. Otherwise it is then saved as it is.
	requiresStableSource bool
}

// readAttributes returns attributes with no Type for an entry that cannot be saved, such as a socket.
func (u *treeUpload) readAttributes(entry *localsource.Entry) (attributes exnode.Attributes, err error) {
	attributes = exnode.Attributes{Mode: entry.Mode().Perm(), ModTime: entry.ModTime()}
	switch entry.Mode().Type() {
	case 0:
		attributes.Type, attributes.SourceFingerprint = exnode.TypeFile, entry.Fingerprint()
		if u.isRemovable(entry) && !entry.HasWriter() {
			attributes.SourceFingerprint = fingerprint.MarkForRemoval(attributes.SourceFingerprint)
		}
	case fs.ModeDir:
		attributes.Type = exnode.TypeDirectory
	case fs.ModeSymlink:
		attributes.Type = exnode.TypeSymlink
		attributes.LinkTarget, err = os.Readlink(entry.Path)
	}
	return attributes, err
}

func hasSameAttributes(local, remote exnode.Attributes) bool {
	return local.Mode == remote.Mode && local.ModTime.Equal(remote.ModTime) && local.LinkTarget == remote.LinkTarget &&
		(local.Type != exnode.TypeFile || fingerprint.IsSame(local.SourceFingerprint, remote.SourceFingerprint) &&
			fingerprint.IsMarkedForRemoval(local.SourceFingerprint) == fingerprint.IsMarkedForRemoval(remote.SourceFingerprint))
}

func (u *treeUpload) getRemotePath(entry *localsource.Entry) string {
	return path.Join(u.root, entry.RelativePath)
}

// saveEntry queues the extents of an entry, and commits it in the background. It then calls onDone, with the version
// that is saved or an error. The caller has reserved the entry's bytes, and calls from one goroutine.
func (u *treeUpload) saveEntry(request saveRequest, onDone func(savedVersion, error)) {
	entry := request.entry
	resumed, isResumed := u.resumed[entry.RelativePath]
	delete(u.resumed, entry.RelativePath)
	if isResumed {
		entry = resumed.entry // no other version may supply the rest
	} else {
		resumed.missing = []byteRange{{0, entry.Size()}}
	}
	attributes, err := u.readAttributes(entry)
	source := &sourceFile{path: u.getRemotePath(entry), attributes: attributes, preservesOnlyCopy: entry.Mode().IsRegular()}
	if err != nil || attributes.Type == "" {
		if err == nil {
			u.sendNotice(fmt.Sprintf("skipped %s: not a regular file, directory or symbolic link", entry.Path))
		}
		onDone(savedVersion{entry: entry, source: source}, err)
		return
	}
	if !request.isRepeated {
		u.applyDestination(source, newEntryKey(entry))
	}
	finish := func(saved session.Saved, err error) {
		onDone(u.retryEntry(request, savedVersion{entry: entry, source: source, Saved: saved}, err))
	}
	if attributes.Type == exnode.TypeFile {
		source.size = entry.Size()
	}
	replaced := u.destination.replaced[source.path]
	switch {
	case attributes.Type == exnode.TypeSymlink && (request.isRepeated || u.destination.files.contains(source.path)):
		if err := u.preserveOnlyCopyAt(source); err != nil {
			finish(session.Saved{}, err)
		} else {
			u.startFile(source, finish)
		}
	case attributes.Type != exnode.TypeFile || source.saved != nil:
		u.startFile(source, finish)
	case request.isRepeated || u.destination.files.contains(source.path) || replaced.size > 0 && replaced.size < source.size:
		u.hasDeferredFile = true
		u.commits.Go(func() error {
			finish(u.saveOverRemoteFile(source, entry, resumed, request.requiresStableSource))
			return nil
		})
	default:
		u.setExtents(source, entry, resumed, request.requiresStableSource)
		u.startFile(source, finish)
	}
}

// saveOverRemoteFile saves a file that may equal or extend the one at its remote path.
func (u *treeUpload) saveOverRemoteFile(source *sourceFile, entry *localsource.Entry, resumed resumedFile, requiresStableSource bool) (session.Saved, error) {
	prefix, err := u.compareRemoteFile(source, entry, entry)
	if err != nil {
		return session.Saved{}, err
	}
	if resumed.content != 0 {
		prefix = nil // the pending extents may overlap it
	} else {
		resumed.missing = []byteRange{{prefix.getLength(), entry.Size()}}
	}
	u.setExtents(source, entry, resumed, requiresStableSource)
	u.applyPrefix(source, prefix)
	u.addBytes(prefix.getLength())
	u.session.ReleaseReservation(prefix.getLength())
	return u.queueFile(source)()
}

// setExtents makes source send the parts of entry that resumed lacks.
func (u *treeUpload) setExtents(source *sourceFile, entry *localsource.Entry, resumed resumedFile, requiresStableSource bool) {
	var sent []*replicate.Extent // only if the file's times do not show a change
	var inlineHash *inlineMD5
	source.data, source.skippedBytes = entry, entry.Size()-resumed.getUnsentBytes()
	if entry.HasReliableTimes() && entry.Size() <= maxSmallFileSize {
		inlineHash = &inlineMD5{data: entry, sum: md5.New()}
		source.data = inlineHash
	}
	source.extents = func(yield func(*replicate.Extent, error) bool) {
		for extent := range concatenateExtents(resumed.damaged, u.listLocalExtents(source.data, entry.Size(), resumed.missing)) {
			if !entry.HasReliableTimes() {
				sent = append(sent, extent)
			}
			if !yield(extent, nil) {
				return
			}
		}
	}
	source.hasTrailingMD5 = entry.HasReliableTimes() && inlineHash == nil
	source.checkSource = func() (err error) {
		if inlineHash != nil {
			source.checksums, err = inlineHash.finishChecksums(u.ctx, entry.Size())
		} else if !entry.HasReliableTimes() {
			source.checksums, err = u.rereadAndHash(source, entry, sent, resumed.content)
		}
		if err != nil {
			return err
		}
		return checkEntry(entry, requiresStableSource)
	}
}

// rereadAndHash is rereadFile for all extents of source: those that were sent, those of its prefix, and those
// of resumedContent unless that is zero. It returns the MD5 of the same bytes.
func (u *treeUpload) rereadAndHash(source *sourceFile, entry *localsource.Entry, sent []*replicate.Extent, resumedContent exnode.ContentID) (*pb.Checksums, error) {
	lists := []iter.Seq2[exnode.Extent, error]{listDigests(sent)}
	if source.prefix != nil {
		lists = append(lists, u.reader.Extents(u.ctx, source.prefix.remote))
	}
	if resumedContent != 0 {
		lists = append(lists, u.listPendingExtents(resumedContent))
	}
	if len(lists) == 1 && entry.Size() <= maxSmallFileSize {
		checksums, err := rereadSmallFile(u.ctx, entry, entry.Size(), sent)
		return checksums, explainMismatch(entry.Path, err)
	}
	checksums, err := computeMD5(u.ctx, entry, entry.Size()) // between two reads that must agree
	if err != nil {
		return nil, err
	}
	return checksums, u.rereadFile(entry.Path, entry, lists...)
}

func checkEntry(entry *localsource.Entry, requiresStableSource bool) error {
	if requiresStableSource && entry.HasWriter() {
		return localsource.ErrHasWriter
	}
	return entry.CheckUnchanged()
}

// rereadFile returns ErrChanged unless data still has the bytes of all extents in lists. Every byte
// has then been read twice with the same result, so the file held them all between the reads.
func (u *treeUpload) rereadFile(localPath string, data io.ReaderAt, lists ...iter.Seq2[exnode.Extent, error]) error {
	for _, extents := range lists {
		if err := checkDigests(u.ctx, data, extents); err != nil {
			return explainMismatch(localPath, err)
		}
	}
	return nil
}

// explainMismatch converts an errMismatch of a second read to ErrChanged.
func explainMismatch(localPath string, err error) error {
	if errors.Is(err, errMismatch) {
		return fmt.Errorf("%s: %w", localPath, localsource.ErrChanged)
	}
	return err
}

// retryEntry takes the result of the first attempt at request, and makes others if they can do better.
func (u *treeUpload) retryEntry(request saveRequest, version savedVersion, err error) (savedVersion, error) {
	reusesPrefix := true
	for range maxSnapshotAttempts {
		if isPrefixRejected(version.source, err) {
			reusesPrefix = false
		} else if !u.isReplacementRejected(version.source, err) && (request.requiresStableSource || !isSourceConflict(err)) {
			break
		}
		version, err = u.saveSnapshot(request, version, reusesPrefix)
	}
	return version, err
}

// isSourceConflict reports whether err is due to another process's use of the source file.
func isSourceConflict(err error) bool {
	return errors.Is(err, localsource.ErrChanged) || errors.Is(err, replicate.ErrDataChanged) ||
		errors.Is(err, localsource.ErrLeased) || errors.Is(err, localsource.ErrHasWriter)
}

func newAction(kind string, entry *localsource.Entry, remotePath string) Action {
	return Action{Kind: kind, LocalPath: entry.Path, RemotePath: remotePath, Size: entry.Size()}
}
