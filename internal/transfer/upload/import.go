package upload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// treeImport is the state of one Import.
type treeImport struct {
	*operation
	portable    *exnode.Portable
	modes       localsource.DirectoryModes
	comparisons map[string]comparison      // by remote path
	resumed     map[string]resumedCopy     // by remote path
	remotes     map[string]remoteStatus    // by remote path; only for the entries that may be outputs
	outputs     map[string]*importedOutput // by final path
}

// Import is Copy for the file or tree in a portable exNode. Like Put, it copies only what the
// destination lacks, and continues an interrupted Import.
func (e *Engine) Import(ctx context.Context, portable *exnode.Portable, destination Destination, options Options) (Result, error) {
	var name string // the contents of a tree go to the destination, however that is spelled
	if !portable.IsTree {
		name = path.Base(portable.Root)
	}
	root, err := e.resolveRoot(ctx, destination, name, portable.IsTree, options)
	if err != nil {
		return Result{}, err
	}
	source := sha256.Sum256([]byte(portable.Root))
	u := &treeImport{operation: e.newOperation(ctx, options), portable: portable, comparisons: map[string]comparison{}}
	u.remotes = map[string]remoteStatus{}
	defer u.cancel(nil)
	u.setRoot(root)
	if err := u.openSession(session.Options{Source: source[:], Kind: getUploadKind(portable.IsTree), GetClosedBits: u.getClosedBits}); err != nil {
		return Result{}, err
	}
	return u.run(u.saveTree)
}

// saveTree has the stages of a pipeline. A portable exNode can only be read in order, so each reads all of it.
func (u *treeImport) saveTree() error {
	if !u.isRootNew {
		if err := u.compareExported(func(string) bool { return true }); err != nil {
			return err
		}
	}
	if u.portable.IsTree {
		if err := u.planOutputs(); err != nil {
			return err
		}
	}
	if err := u.resumePendingFiles(); err != nil {
		return err
	}
	d, err := u.reserveAndCollectDeclarations()
	if err != nil {
		return err
	}
	waitForDeclarations := u.startDeclarations(d)
	if err := u.checkComparedDirectories(d); err != nil {
		return err
	}
	err = u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		if source := u.newSourceFile(remotePath, node); node.Type != exnode.TypeDirectory {
			source.declaration = d.last
			u.startFile(source, func(saved session.Saved, err error) { u.recordEntry(source, saved, err) })
		}
		return nil
	})
	if err != nil {
		return err
	}
	u.expectCompletion()
	if err := waitForDeclarations(u.recordEntry); err != nil {
		return err
	}
	return u.sealOutputs()
}

func (u *treeImport) reserveAndCollectDeclarations() (*declarations, error) {
	progress := Progress{TotalFiles: u.portable.FileCount, TotalBytes: u.portable.ByteCount}
	reservedBytes, d := int64(0), newDeclarations(map[string]bool{})
	var unfinished exnode.UnfinishedError
	isUnfinished := map[string]bool{} // by the relative path of a directory
	// An export does not say what is missing. No source has a file of this name, so only the import of a later export confirms it.
	restName := fmt.Sprintf("./export-%x", sha256.Sum256([]byte(u.portable.Root)))
	err := u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
		source, relativePath := u.newSourceFile(remotePath, node), u.getRelativePath(getFinalPath(remotePath))
		progress.Bytes += source.skippedBytes
		reservedBytes += u.scaleReservation(source.comparison, source.size-source.skippedBytes)
		if node.Type == exnode.TypeDirectory {
			u.modes.SetDirectory(relativePath, node.Mode)
		}
		if staged, isStaged := exnode.ParseStagedPath(remotePath); isStaged {
			d.addStaged(u.getRelativePath(staged.OutputPath), source)
			if staged.FinalPath == staged.OutputPath && u.remotes[staged.OutputPath].entryCount == 0 {
				d.addFile(relativePath, false) // so that only its publication finishes the tree
			}
			return nil
		} else if node.Type != exnode.TypeDirectory {
			d.addFile(relativePath, source.saved != nil)
			d.declareFileState(relativePath, isUnfinished[localsource.GetParent(relativePath)])
			if u.options.Partial {
				return nil
			}
			return listing.WrapUnfinished(exnode.UnfinishedError{Path: node.Path, Marks: node.Tree.Unfinished}) // the copy of a lone file could have no mark
		}
		if d.addDirectory(relativePath, source, true); len(node.Tree.Unfinished) > 0 && !u.options.Partial {
			unfinished.AddDirectory(node.File)
			isUnfinished[relativePath] = true
			directory := d.addWork(relativePath)
			directory.Names = append(directory.Names, restName)
		} else if source.isMarked {
			directory := d.getDirectory(relativePath)
			directory.ConfirmedNames = append(directory.ConfirmedNames, restName)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := listing.WrapUnfinished(unfinished); err != nil {
		u.recordError(fmt.Errorf("the export has only a part of its tree: %w", err))
	}
	u.addProgress(progress)
	return d, u.session.Reserve(u.ctx, reservedBytes)
}

// declareFileState keeps the files of a directory that lacks unknown names from being read in place, until a later import has them all.
// A program would otherwise read them, and take the other names for absent.
func (d *declarations) declareFileState(relativePath string, isUnfinished bool) {
	parentPath, openName := localsource.GetParent(relativePath), "./"+path.Base(relativePath)+"/"
	if isUnfinished {
		parent := d.addWork(parentPath)
		parent.Names = append(parent.Names, openName)
	} else if d.marked[parentPath] {
		parent := d.getDirectory(parentPath)
		parent.ConfirmedNames = append(parent.ConfirmedNames, openName)
	}
}

func (u *treeImport) getClosedBits(remotePath string) fs.FileMode {
	return u.modes.GetClosedBits(u.getRelativePath(getFinalPath(remotePath)))
}

// newUncomparedFile may be called while compareExported writes u.comparisons.
func (u *treeImport) newUncomparedFile(remotePath string, node exnode.ExNode) *sourceFile {
	source := newCopiedFile(node, remotePath, u.resumed[remotePath])
	source.attributes.SourceFingerprint = u.options.CopyRecords[node.Path]
	return source
}

func (u *treeImport) newSourceFile(remotePath string, node exnode.ExNode) *sourceFile {
	source := u.newUncomparedFile(remotePath, node)
	if source.comparison = u.comparisons[remotePath]; source.saved != nil {
		source.extents, source.skippedBytes = nil, source.size
	}
	return source
}

func (u *treeImport) visitExNodes(visit func(remotePath string, node exnode.ExNode) error) error {
	for node, err := range u.portable.ExNodes() {
		if err = cmp.Or(err, u.session.Err()); err == nil {
			err = visit(u.findStagedPath(path.Join(u.root, strings.TrimPrefix(node.Path, u.portable.Root))), node)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// exportedEntry is an entry of the portable exNode, with its extents reduced to a digest.
type exportedEntry struct {
	*sourceFile
	contentKey contentKey
	isOutput   bool
	remote     remoteStatus
}

// compareExported adds the selected paths to u.comparisons and u.remotes.
func (u *treeImport) compareExported(isSelected func(remotePath string) bool) error {
	var readErr error
	entries := func(yield func(exportedEntry) bool) {
		readErr = u.visitExNodes(func(remotePath string, node exnode.ExNode) error {
			if !isSelected(remotePath) {
				return nil
			}
			key, err := computeContentKey(node.Type, node.Extents)
			entry := exportedEntry{sourceFile: u.newUncomparedFile(remotePath, node), contentKey: key, isOutput: node.OutputPath != ""}
			if err == nil && !yield(entry) {
				return context.Canceled
			}
			return err
		})
	}
	for entry, err := range mapPages(u.ctx, entries, func(entry exportedEntry) int64 { return entry.size }, u.comparePage) {
		if err != nil {
			return err
		} else if entry.comparison != (comparison{}) {
			u.comparisons[entry.path] = entry.comparison
		}
		u.recordRemote(entry)
	}
	return readErr
}

func (u *treeImport) comparePage(ctx context.Context, page []exportedEntry) ([]exportedEntry, error) {
	var paths []string
	for _, entry := range page {
		paths = append(paths, entry.path)
	}
	remotes, err := u.statPaths(ctx, paths, true)
	if err != nil {
		return nil, err
	}
	comparisons := make([]comparison, len(page))
	for index, remote := range remotes {
		page[index].remote = newRemoteStatus(&remote)
		if comparisons[index] = newMismatch(&remote.File); remote.Type != page[index].attributes.Type || remote.Unreadable {
			continue
		}
		key, err := computeContentKey(remote.Type, u.reader.Extents(ctx, remote))
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return nil, err
		} else if attributes := page[index].attributes; key == page[index].contentKey {
			comparisons[index] = u.options.newMatch(attributes, &remote.File)
			comparisons[index].saved.needsCommit = !comparisons[index].isUnchanged() || !maps.Equal(attributes.Metadata, remote.Metadata)
		}
	}
	err = u.confirmWithDepots(ctx, comparisons, remotes, rereadReplicas)
	for index, entry := range page {
		entry.comparison = comparisons[index]
	}
	return page, err
}

// contentKey is equal for two entries of one type whose extents have the same lengths and digests.
type contentKey [sha256.Size]byte

func computeContentKey(fileType exnode.FileType, extents iter.Seq2[exnode.Extent, error]) (contentKey, error) {
	hash := sha256.New()
	_, _ = fmt.Fprintf(hash, "%s\x00", fileType)
	for extent, err := range extents {
		if err != nil {
			return contentKey{}, err
		}
		_, _ = fmt.Fprintf(hash, "%d\x00%s", extent.Length, extent.Digest[:])
	}
	return contentKey(hash.Sum(nil)), nil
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
		damaged, err := u.findDamagedExtents(pending[remotePath])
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
