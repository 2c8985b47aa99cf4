package upload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// treeImport is the state of one Import.
type treeImport struct {
	*operation
	portable *exnode.Portable
	saved    map[entryKey]savedEntry // what the destination already has
	// resumed has the digests that an interrupted import has registered, by remote path and offset.
	resumed map[string]map[int64]exnode.Digest
	// skippedBytes is the length of all that is in saved and resumed.
	skippedBytes int64
}

// Import is Copy for the file or tree in a portable exNode. Like Put, it copies only what the
// destination lacks, and continues an interrupted Import.
func (e *Engine) Import(ctx context.Context, portable *exnode.Portable, destination Destination, options Options) (Result, error) {
	root, exists, err := e.resolveRoot(ctx, destination, path.Base(portable.Root), portable.IsTree, options)
	if err != nil {
		return Result{}, err
	}
	source := sha256.Sum256([]byte(portable.Root))
	return e.runOperation(ctx, session.Options{Root: root, Source: source[:]}, options, func(o *operation) error {
		return (&treeImport{operation: o, portable: portable}).saveTree(exists)
	})
}

func (u *treeImport) saveTree(destinationExists bool) error {
	if destinationExists {
		if err := u.compareDestination(); err != nil {
			return err
		}
	}
	if err := u.resumePendingFiles(); err != nil {
		return err
	}
	u.addProgress(Progress{TotalFiles: u.portable.FileCount, TotalBytes: u.portable.ByteCount, Bytes: u.skippedBytes})
	if err := u.session.Reserve(u.ctx, u.portable.ByteCount-u.skippedBytes); err != nil {
		return err
	}
	return u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		source := newCopiedFile(node, remotePath, u.resumed[remotePath])
		if saved, isSaved := u.findSavedEntry(remotePath, node); isSaved {
			u.keepSavedEntry(source, saved)
		} else {
			u.saveFile(source)
		}
		return nil
	})
}

func (u *treeImport) visitExNodes(visit func(remotePath string, node exnode.ExNode) error) error {
	for node, err := range u.portable.ExNodes() {
		if err = cmp.Or(err, u.session.Err()); err == nil {
			err = visit(path.Join(u.root, strings.TrimPrefix(node.Path, u.portable.Root)), node)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *treeImport) findSavedEntry(remotePath string, node exnode.ExNode) (saved savedEntry, isSaved bool) {
	if len(u.saved) == 0 {
		return savedEntry{}, false
	}
	key, err := computeContentKey(remotePath, node.Type, node.Extents)
	saved, isSaved = u.saved[key]
	return saved, isSaved && err == nil // copying the file will report the error
}

// compareDestination sets u.saved. A portable exNode can only be read in order, so it is indexed first.
func (u *treeImport) compareDestination() error {
	type exportedEntry struct {
		attributesKey entryKey
		size          int64
	}
	exported := map[entryKey]exportedEntry{}
	err := u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		key, err := computeContentKey(remotePath, node.Type, node.Extents)
		exported[key] = exportedEntry{computeAttributesKey(node.Attributes), node.Size}
		return err
	})
	if err != nil {
		return err
	}
	compare := func(ctx context.Context, remote listing.Entry) (entryKey, bool, error) {
		key, err := computeContentKey(remote.Path, remote.Type, u.reader.Extents(ctx, remote))
		entry, isExported := exported[key]
		if err != nil || !isExported {
			return key, false, cmp.Or(err, errMismatch)
		}
		return key, entry.attributesKey == computeAttributesKey(remote.Attributes), nil
	}
	u.saved, err = u.findSavedEntries(func([]listing.Entry) compareFunc { return compare })
	for key := range u.saved {
		u.skippedBytes += exported[key].size
	}
	return err
}

func computeContentKey(remotePath string, fileType exnode.FileType, extents iter.Seq2[exnode.Extent, error]) (entryKey, error) {
	hash := sha256.New()
	_, _ = fmt.Fprintf(hash, "%s\x00%s\x00", remotePath, fileType)
	for extent, err := range extents {
		if err != nil {
			return entryKey{}, err
		}
		_, _ = fmt.Fprintf(hash, "%d\x00%s", extent.Length, extent.Digest[:])
	}
	return entryKey(hash.Sum(nil)), nil
}

func computeAttributesKey(a exnode.Attributes) entryKey {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %q %q", a.Mode, a.ModTime.Unix(), a.ModTime.Nanosecond(), a.LinkTarget, a.Metadata))
	return entryKey(sum[:])
}

// resumePendingFiles sets u.resumed to the files of an interrupted import whose registered extents
// all match the exported ones. It discards the other files.
func (u *treeImport) resumePendingFiles() error {
	pending := map[string]exnode.ContentID{}
	err := u.session.FilterPendingFiles(u.ctx, func(remotePath string, content exnode.ContentID) (bool, error) {
		pending[remotePath] = content
		return true, nil
	})
	if err != nil || len(pending) == 0 {
		return err
	}
	u.resumed = map[string]map[int64]exnode.Digest{}
	err = u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		if pending[remotePath] == 0 {
			return nil
		} else if _, isSaved := u.findSavedEntry(remotePath, node); isSaved {
			return nil
		}
		digests, byteCount, err := matchRegisteredExtents(u.listPendingExtents(pending[remotePath]), node.Extents)
		if errors.Is(err, errMismatch) {
			return nil
		}
		u.resumed[remotePath], u.skippedBytes = digests, u.skippedBytes+byteCount
		return err
	})
	if err != nil {
		return err
	}
	return u.session.FilterPendingFiles(u.ctx, func(remotePath string, _ exnode.ContentID) (bool, error) {
		return u.resumed[remotePath] != nil, nil
	})
}

// matchRegisteredExtents returns the digests of registered by offset, and their total length. It
// returns errMismatch unless exported has each of them.
func matchRegisteredExtents(registered, exported iter.Seq2[exnode.Extent, error]) (digests map[int64]exnode.Digest, byteCount int64, err error) {
	digests = map[int64]exnode.Digest{}
	for extent, err := range registered {
		if err != nil {
			return nil, 0, err
		}
		digests[extent.Offset] = extent.Digest
	}
	matchCount := 0
	for extent, err := range exported {
		if err != nil {
			return nil, 0, err
		}
		if digest, isRegistered := digests[extent.Offset]; isRegistered && digest == extent.Digest {
			matchCount, byteCount = matchCount+1, byteCount+extent.Length
		}
	}
	if matchCount < len(digests) {
		return nil, 0, errMismatch
	}
	return digests, byteCount, nil
}
