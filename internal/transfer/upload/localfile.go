package upload

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// readAttributes returns attributes with no Type for an entry that cannot be saved, such as a socket.
func readAttributes(entry *localsource.Entry) (attributes exnode.Attributes, err error) {
	attributes = exnode.Attributes{Mode: entry.Mode().Perm(), ModTime: entry.ModTime()}
	switch entry.Mode().Type() {
	case 0:
		attributes.Type, attributes.SourceFingerprint = exnode.TypeFile, entry.Fingerprint()
	case fs.ModeDir:
		attributes.Type = exnode.TypeDirectory
	case fs.ModeSymlink:
		attributes.Type = exnode.TypeSymlink
		attributes.LinkTarget, err = os.Readlink(entry.Path)
	}
	return attributes, err
}

func (u *treeUpload) getRemotePath(entry *localsource.Entry) string {
	return path.Join(u.root, entry.RelativePath)
}

// newSourceFile returns what must be done to save this version of an entry.
func (u *treeUpload) newSourceFile(entry *localsource.Entry) (*sourceFile, error) {
	attributes, err := readAttributes(entry)
	source := &sourceFile{path: u.getRemotePath(entry), attributes: attributes}
	if attributes.Type == exnode.TypeFile {
		source.size = entry.Size()
	}
	if u.applyDestination(source, newEntryKey(entry)); err != nil || attributes.Type != exnode.TypeFile || source.saved != nil {
		return source, err
	}
	resumed := u.getResumedFile(entry)
	extentSize := u.options.chooseExtentSize(entry.Size(), u.session.GetDepotFreeBytes())
	var sent []*replicate.Extent // only if the file's times do not show a change
	source.data, source.skippedBytes = entry, entry.Size()-resumed.getUnsentBytes()
	source.extents = func(yield func(*replicate.Extent, error) bool) {
		for extent := range concatenateExtents(resumed.damaged, listLocalExtents(entry, resumed.missing, extentSize)) {
			if !entry.HasReliableTimes() {
				sent = append(sent, extent)
			}
			if !yield(extent, nil) {
				return
			}
		}
	}
	source.checkSource = func() error {
		if !entry.HasReliableTimes() {
			if err := u.rereadFile(entry, sent, resumed.content); err != nil {
				return err
			}
		}
		return entry.CheckUnchanged()
	}
	return source, nil
}

// getResumedFile returns which parts of a regular file the cluster does not have.
func (u *treeUpload) getResumedFile(entry *localsource.Entry) resumedFile {
	if file, isResumed := u.resumed[entry.RelativePath]; isResumed && file.entry == entry {
		return file
	}
	return resumedFile{missing: []byteRange{{0, entry.Size()}}}
}

// rereadFile returns ErrChanged unless entry still has the bytes of sent, and of the pending content resumed if
// that is set. Every byte has then been read twice with the same result, so the file held them all between the reads.
func (u *treeUpload) rereadFile(entry *localsource.Entry, sent []*replicate.Extent, resumed exnode.ContentID) error {
	err := checkDigests(u.ctx, entry, listDigests(sent))
	if err == nil && resumed != 0 {
		err = checkDigests(u.ctx, entry, u.listPendingExtents(resumed))
	}
	if errors.Is(err, errMismatch) {
		return fmt.Errorf("%s: %w", entry.Path, localsource.ErrChanged)
	}
	return err
}

// saveEntry queues the extents of an entry, and commits it in the background. It then calls onDone, with the version
// that is saved or an error. A file that has changed since its status was read is saved as it is now.
func (u *treeUpload) saveEntry(entry *localsource.Entry, onDone func(savedVersion, error)) {
	if file, isResumed := u.resumed[entry.RelativePath]; isResumed {
		entry = file.entry // no other version may supply the rest
	}
	source, err := u.newSourceFile(entry)
	if err != nil || source.attributes.Type == "" {
		if err == nil {
			u.sendNotice(fmt.Sprintf("skipped %s: not a regular file, directory or symbolic link", entry.Path))
		}
		onDone(savedVersion{entry: entry, source: source}, err)
		return
	}
	u.startFile(source, func(saved session.Saved, err error) {
		version := savedVersion{entry: entry, source: source, Saved: saved}
		for attempt := 0; attempt < maxSnapshotAttempts && isSourceConflict(err); attempt++ {
			version, err = u.saveSnapshot(version)
		}
		onDone(version, err)
	})
}

// savedVersion is the version of a local entry that an attempt has saved, or tried to.
type savedVersion struct {
	session.Saved
	// entry was current when the attempt began. A file that grows may have been saved with more bytes.
	entry  *localsource.Entry
	source *sourceFile
}

// isSourceConflict reports whether err is due to another process's use of the source file.
func isSourceConflict(err error) bool {
	return errors.Is(err, localsource.ErrChanged) || errors.Is(err, replicate.ErrDataChanged) || errors.Is(err, localsource.ErrLeased)
}
