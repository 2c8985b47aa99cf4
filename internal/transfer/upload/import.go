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
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// treeImport is the state of one Import.
type treeImport struct {
	*operation
	portable *exnode.Portable
	resumed  map[string]resumedCopy // by remote path
}

// Import is Copy for the file or tree in a portable exNode. Like Put, it copies only what the
// destination lacks, and continues an interrupted Import.
func (e *Engine) Import(ctx context.Context, portable *exnode.Portable, destination Destination, options Options) (Result, error) {
	var name string // the contents of a tree go to the destination, however that is spelled
	if !portable.IsTree {
		name = path.Base(portable.Root)
	}
	root, exists, err := e.resolveRoot(ctx, destination, name, portable.IsTree, options)
	if err != nil {
		return Result{}, err
	}
	source := sha256.Sum256([]byte(portable.Root))
	u := &treeImport{operation: e.newOperation(ctx, root, options), portable: portable}
	defer u.cancel(nil)
	return u.run(e.cluster, session.Options{Source: source[:], Kind: getUploadKind(portable.IsTree)}, func() error { return u.saveTree(exists) })
}

func (u *treeImport) saveTree(destinationExists bool) error {
	if destinationExists {
		if err := u.compareExported(); err != nil {
			return err
		}
	}
	if err := u.resumePendingFiles(); err != nil {
		return err
	}
	progress := Progress{TotalFiles: u.portable.FileCount, TotalBytes: u.portable.ByteCount}
	reservedBytes, unfinished := int64(0), map[string]bool{}
	err := u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		source := u.newSourceFile(remotePath, node)
		if source.saved != nil {
			progress.Bytes += source.size
			return nil
		}
		progress.Bytes += source.skippedBytes
		reservedBytes += u.scaleReservation(remotePath, source.size-source.skippedBytes)
		u.destination.addAncestors(unfinished, remotePath)
		return nil
	})
	if err != nil {
		return err
	}
	u.addProgress(progress)
	if err := u.session.Reserve(u.ctx, reservedBytes); err != nil {
		return err
	}
	u.markUnfinished(unfinished)
	var unfinishedSource exnode.UnfinishedError
	err = u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		u.saveFile(u.newSourceFile(remotePath, node))
		if len(node.Tree.Unfinished) > 0 && !u.options.Partial {
			unfinishedSource.AddDirectory(node.File)
			u.directories.recordWalkError()
		}
		return nil
	})
	if err == nil {
		if err := listing.WrapUnfinished(unfinishedSource); err != nil {
			u.recordError(fmt.Errorf("the export has only a part of its tree: %w", err))
		}
		u.directories.advanceWalk("", false)
		u.expectCompletion()
	}
	return err
}

func (u *treeImport) newSourceFile(remotePath string, node exnode.ExNode) *sourceFile {
	source := newCopiedFile(node, remotePath, u.resumed[remotePath])
	if len(u.destination.saved)+len(u.destination.replaced) > 0 {
		if key, err := computeContentKey(remotePath, node.Type, node.Extents); err == nil { // copying the file will report the error
			u.applyDestination(source, key)
		}
	}
	return source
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

// compareExported sets u.destination. A portable exNode can only be read in order, so it is indexed first.
func (u *treeImport) compareExported() error {
	attributesKeys := map[entryKey]entryKey{} // by content key
	err := u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		key, err := computeContentKey(remotePath, node.Type, node.Extents)
		attributesKeys[key] = computeAttributesKey(node.Attributes)
		return err
	})
	if err != nil {
		return err
	}
	compare := func(ctx context.Context, remote listing.Entry) (match, error) {
		key, err := computeContentKey(remote.Path, remote.Type, u.reader.Extents(ctx, remote))
		attributesKey, isExported := attributesKeys[key]
		if err != nil || !isExported {
			return match{}, cmp.Or(err, errMismatch)
		}
		return match{key, attributesKey == computeAttributesKey(remote.Attributes)}, nil
	}
	return u.compareDestination(nil, func([]listing.Entry) compareFunc { return compare })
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
	u.resumed = map[string]resumedCopy{}
	err = u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		if pending[remotePath] == 0 || u.newSourceFile(remotePath, node).saved != nil {
			return nil
		}
		digests, byteCount, err := matchRegisteredExtents(u.listPendingExtents(pending[remotePath]), node.Extents)
		if errors.Is(err, errMismatch) {
			return nil
		} else if err != nil {
			return err
		}
		damaged, err := u.findDamagedExtents(pending[remotePath], byteCount)
		resumed := resumedCopy{digests: digests, damaged: map[int64]*replicate.Extent{}, intactBytes: byteCount}
		for _, extent := range damaged {
			resumed.damaged[extent.Offset], resumed.intactBytes = extent, resumed.intactBytes-extent.Length
		}
		u.resumed[remotePath] = resumed
		return err
	})
	if err != nil {
		return err
	}
	return u.session.FilterPendingFiles(u.ctx, func(remotePath string, _ exnode.ContentID) (bool, error) {
		return u.resumed[remotePath].digests != nil, nil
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
