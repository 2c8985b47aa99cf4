package upload

import (
	"errors"
	"io"
	"iter"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

const (
	// Each append adds an extent. Once a file ends in maxShortExtents that are below shortExtentSize, they are sent again as one.
	maxShortExtents = 256
	shortExtentSize = 256 << 10
)

// savedPrefix is a saved file with which its source begins. The new version takes over its first length bytes.
type savedPrefix struct {
	remote listing.Entry
	length int64
}

// compareRemoteFile compares the file that is now at source.path, if any, with the data of entry. It sets
// source.replacedPolicy and source.replacedVersion, and returns the file as a prefix if its depots confirm it and data begins with it.
func (u *treeUpload) compareRemoteFile(source *sourceFile, entry *localsource.Entry, data io.ReaderAt) (*savedPrefix, error) {
	remote, err := u.reader.Stat(u.ctx, source.path, true)
	source.replacedVersion = remote.Version
	if connect.CodeOf(err) == connect.CodeNotFound || err == nil && remote.Type != exnode.TypeFile {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	source.replacedPolicy = &remote.Policy
	var shortCount, shortOffset int64 // of the last run of short extents
	err = errMismatch
	if remote.Size <= entry.Size() && !remote.Unreadable && !u.isOnlyCopyOfOtherFile(remote.File, entry) {
		err = checkDigests(u.ctx, data, observeExtents(u.reader.Extents(u.ctx, remote), func(extent exnode.Extent) {
			shortCount++
			if extent.Length >= shortExtentSize {
				shortCount, shortOffset = 0, extent.End()
			}
		}))
	}
	switch {
	case errors.Is(err, errMismatch):
		if err := u.checkSuccessor(remote.File, entry); err != nil {
			return nil, err
		}
		return nil, u.preserveOnlyCopy(source, remote.File)
	case connect.CodeOf(err) == connect.CodeNotFound:
		return nil, nil // another writer has just replaced it
	case err != nil:
		return nil, err
	}
	if unsaved, err := u.findUnsavedFiles(u.ctx, []exnode.File{remote.File}); err != nil || unsaved[remote.Content] {
		return nil, err
	}
	if shortCount >= maxShortExtents && u.options.ExtentSize == 0 && remote.Size < entry.Size() {
		return &savedPrefix{remote: remote, length: shortOffset}, nil
	}
	return &savedPrefix{remote: remote, length: remote.Size}, nil
}

func observeExtents(extents iter.Seq2[exnode.Extent, error], observe func(exnode.Extent)) iter.Seq2[exnode.Extent, error] {
	return func(yield func(exnode.Extent, error) bool) {
		for extent, err := range extents {
			observe(extent)
			if !yield(extent, err) {
				return
			}
		}
	}
}

// getLength returns zero for no prefix.
func (p *savedPrefix) getLength() int64 {
	if p == nil {
		return 0
	}
	return p.length
}

// applyPrefix makes source, whose attributes and size are set, keep what prefix has of it.
func (u *treeUpload) applyPrefix(source *sourceFile, prefix *savedPrefix) {
	if prefix != nil && prefix.remote.Size == source.size {
		source.saved, source.extents = new(u.options.newSavedEntry(prefix.remote.File, hasSameAttributes(source.attributes, prefix.remote.Attributes))), nil
	} else if prefix.getLength() > 0 {
		source.prefix = prefix
	}
	source.skippedBytes = max(source.skippedBytes, prefix.getLength())
}

// isPrefixRejected reports whether err may mean only that the catalog would not reuse the saved beginning of source.
func isPrefixRejected(source *sourceFile, err error) bool {
	return source.prefix != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition
}
