package upload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/listing"
	"github.com/suvela/depotfs/internal/upload/localsource"
)

func newEntryKey(entry *localsource.Entry) entryKey {
	sum := sha256.Sum256(append(entry.Fingerprint(), entry.RelativePath...))
	return entryKey(sum[:])
}

// resumedFile is a file of which an interrupted upload registered some extents.
type resumedFile struct {
	entry   *localsource.Entry // the version that those extents match
	missing []byteRange
}

// compareEntry is the compareFunc of a local tree.
func (u *treeUpload) compareEntry(ctx context.Context, remote listing.Entry) (key entryKey, hasSameAttributes bool, err error) {
	local, err := u.lookupLocal(remote.Path)
	if err != nil {
		return key, false, errMismatch // the walk reports the error, unless the entry is only remote
	}
	attributes, err := readAttributes(local)
	switch {
	case err != nil || attributes.Type != remote.Type || remote.Type == exnode.TypeFile && local.Size() != remote.Size:
		return key, false, errMismatch
	case remote.Type == exnode.TypeFile && !bytes.Equal(attributes.SourceFingerprint, remote.SourceFingerprint):
		_, err = findMissingRanges(ctx, local, local.Size(), u.reader.Extents(ctx, remote))
		return newEntryKey(local), false, err
	default:
		return newEntryKey(local), attributes.Mode == remote.Mode && attributes.ModTime.Equal(remote.ModTime) && attributes.LinkTarget == remote.LinkTarget, nil
	}
}

// resumePendingFiles keeps the files of an interrupted upload whose registered extents all match
// the local data, and returns the ranges that each still lacks. It discards the other files.
func (u *treeUpload) resumePendingFiles() (map[string]resumedFile, error) {
	resumed := map[string]resumedFile{}
	return resumed, u.session.FilterPendingFiles(u.ctx, func(remotePath string, content exnode.ContentID) (bool, error) {
		file, err := u.comparePendingFile(remotePath, content)
		if errors.Is(err, errMismatch) {
			return false, nil
		}
		resumed[file.entry.RelativePath] = file
		return true, err
	})
}

func (u *treeUpload) comparePendingFile(remotePath string, content exnode.ContentID) (resumedFile, error) {
	local, err := u.lookupLocal(remotePath)
	if err != nil || !local.Mode().IsRegular() {
		return resumedFile{}, errMismatch
	}
	missing, err := findMissingRanges(u.ctx, local, local.Size(), u.listPendingExtents(content))
	return resumedFile{entry: local, missing: missing}, err
}

func (u *treeUpload) lookupLocal(remotePath string) (*localsource.Entry, error) {
	return u.tree.Lookup(strings.TrimPrefix(strings.TrimPrefix(remotePath, u.root), "/"))
}
