package upload

import (
	"context"
	"crypto/sha256"
	"errors"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

func newEntryKey(entry *localsource.Entry) entryKey {
	sum := sha256.Sum256(append(entry.Fingerprint(), entry.RelativePath...))
	return entryKey(sum[:])
}

// resumedFile is a file of which an interrupted upload registered some extents.
type resumedFile struct {
	entry   *localsource.Entry // the version that those extents match
	content exnode.ContentID
	missing []byteRange
	damaged []*replicate.Extent
}

func (f resumedFile) getUnsentBytes() int64 {
	byteCount := sumLengths(f.missing)
	for _, extent := range f.damaged {
		byteCount += extent.Length
	}
	return byteCount
}

// prepareComparison is the preparePageFunc of a local tree. A new file can be read only some time
// after its status, so the whole page is looked up first and waits once.
func (u *treeUpload) prepareComparison(page []listing.Entry) compareFunc {
	locals := make(map[string]*localsource.Entry, len(page))
	for _, remote := range page {
		locals[remote.Path], _ = u.lookupLocal(remote.Path) // the walk reports the error, unless the entry is only remote
	}
	return func(ctx context.Context, remote listing.Entry) (match, error) {
		local := locals[remote.Path]
		if local == nil {
			return match{}, errNoSource
		}
		isUpToDate, err := u.compareEntry(ctx, local, remote)
		return match{newEntryKey(local), isUpToDate}, err
	}
}

// compareEntry returns errMismatch if local must be sent.
func (u *treeUpload) compareEntry(ctx context.Context, local *localsource.Entry, remote listing.Entry) (isUpToDate bool, err error) {
	attributes, err := u.readAttributes(local)
	isFile := remote.Type == exnode.TypeFile
	if err != nil || attributes.Type != remote.Type || isFile && (local.Size() != remote.Size || u.isOnlyCopyOfOtherFile(remote.File, local)) {
		return false, errMismatch
	}
	hasSameFingerprint := !isFile || fingerprint.IsSame(attributes.SourceFingerprint, remote.SourceFingerprint)
	if isFile && (u.options.Checksum || !hasSameFingerprint || !local.HasReliableTimes() || !local.IsCurrent()) {
		if err = checkDigests(ctx, local, u.reader.Extents(ctx, remote)); err == nil && local.CheckUnchanged() != nil {
			err = errMismatch
		}
	}
	return hasSameAttributes(attributes, remote.Attributes), err
}

// resumePendingFiles sets u.resumed to the files of an interrupted upload whose registered extents all
// match the local data. It discards the other files.
func (u *treeUpload) resumePendingFiles() error {
	u.resumed = map[string]resumedFile{}
	return u.session.FilterPendingFiles(u.ctx, func(remotePath string, content exnode.ContentID) (bool, error) {
		file, err := u.comparePendingFile(remotePath, content)
		if errors.Is(err, errMismatch) {
			return false, nil
		}
		u.resumed[file.entry.RelativePath] = file
		return true, err
	})
}

func (u *treeUpload) comparePendingFile(remotePath string, content exnode.ContentID) (resumedFile, error) {
	local, err := u.lookupLocal(remotePath)
	if err != nil || !local.Mode().IsRegular() {
		return resumedFile{}, errMismatch
	}
	file := resumedFile{entry: local, content: content}
	if file.missing, err = findMissingRanges(u.ctx, local, local.Size(), u.listPendingExtents(content)); err != nil {
		return file, err
	}
	file.damaged, err = u.findDamagedExtents(content, local.Size()-sumLengths(file.missing))
	for _, extent := range file.damaged {
		extent.Data = local
	}
	return file, err
}

func (u *treeUpload) lookupLocal(remotePath string) (*localsource.Entry, error) {
	return u.tree.Lookup(strings.TrimPrefix(strings.TrimPrefix(remotePath, u.root), "/"))
}
