package upload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// treeImport is the state of one Import.
type treeImport struct {
	*operation
	portable    *exnode.Portable
	copyRecords map[string][]byte
	entries     []*importedEntry // in the order of the exNodes, which are too large to keep
}

type importedEntry struct {
	path string // at which it is saved
	size int64
	comparison
	remote                remoteStatus
	isDirectory, isOutput bool
	isNewOutput           bool // it is staged as an output whose path is unused
	// isMarked means that it was unfinished at its export, and isSkipped that it would therefore replace a whole output by a part.
	isMarked, isSkipped bool
	hasFailed           bool
	// unsent, if not nil, has the extents that an interrupted import has not registered, or that need more replicas.
	unsent []*replicate.Extent
}

// Import is Copy for the file or tree in a portable exNode. Like Put, it copies only what the
// destination lacks, and continues an interrupted Import. copyRecords has, by exported
// path, the results of fingerprint.RecordCopy to save, since a portable exNode has no content IDs.
func (e *Engine) Import(
	ctx context.Context, portable *exnode.Portable, destination Destination, options Options, copyRecords map[string][]byte,
) (Result, error) {
	var name string // the contents of a tree go to the destination, however that is spelled
	if !portable.IsTree {
		name = path.Base(portable.Root)
	}
	root, err := e.resolveRoot(ctx, destination, name, portable.IsTree, options)
	if err != nil {
		return Result{}, err
	}
	source := sha256.Sum256([]byte(portable.Root))
	u := &treeImport{operation: e.newOperation(ctx, options), portable: portable, copyRecords: copyRecords}
	u.modes = &localsource.DirectoryModes{}
	return u.runOnce(root, session.Options{Source: source[:], Kind: getUploadKind(portable.IsTree)}, u.saveTree)
}

// saveTree has the stages of a pipeline.
func (u *treeImport) saveTree() error {
	for node, err := range u.portable.ExNodes() {
		if err != nil {
			return err
		}
		u.entries = append(u.entries, &importedEntry{
			path: path.Join(u.root, strings.TrimPrefix(node.Path, u.portable.Root)), size: node.Size,
			isDirectory: node.Type == exnode.TypeDirectory, isOutput: node.OutputPath != "", isMarked: len(node.Tree.Unfinished) > 0,
		})
	}
	if !u.isRootNew {
		if err := u.compareEntries(func(string) bool { return true }); err != nil {
			return err
		}
	}
	outputs, err := u.planOutputs()
	if err != nil {
		return err
	} else if err := u.resumePendingFiles(); err != nil {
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
	for e := range u.listEntries(&err) {
		if source := u.newSourceFile(e); !e.isDirectory {
			source.declaration = d.last
			u.startFile(source, func(saved session.Saved, err error) {
				e.hasFailed = err != nil
				u.recordFile(source, saved, err)
			})
		}
	}
	if err != nil {
		return err
	}
	u.expectCompletion()
	hasFailed := map[string]bool{} // by the path of a directory
	if err := waitForDeclarations(func(source *sourceFile, saved session.Saved, err error) {
		hasFailed[source.path] = err != nil
		u.recordFile(source, saved, err)
	}); err != nil {
		return err
	}
	_ = u.commits.Wait() // the commits record their own errors
	return updateEach(outputs, func(output []*importedEntry) error {
		if !slices.ContainsFunc(output, func(e *importedEntry) bool { return e.hasFailed || hasFailed[e.path] }) {
			u.sealOutput(output)
		}
		return nil
	})
}

// exportedEntry is an entry with its exNode.
type exportedEntry struct {
	*importedEntry
	node exnode.ExNode
}

// listEntries reads the portable exNode again. It sets *readErr if it ends early.
func (u *treeImport) listEntries(readErr *error) iter.Seq[exportedEntry] {
	return func(yield func(exportedEntry) bool) {
		rest := u.entries
		for node, err := range u.portable.ExNodes() {
			if *readErr = cmp.Or(err, u.session.Err()); *readErr != nil || len(rest) == 0 || !rest[0].isSkipped && !yield(exportedEntry{rest[0], node}) {
				return
			}
			rest = rest[1:]
		}
	}
}

func (u *treeImport) newSourceFile(e exportedEntry) *sourceFile {
	source := newCopiedFile(e.node, e.path)
	source.comparison, source.attributes.SourceFingerprint = e.comparison, u.copyRecords[e.node.Path]
	if e.saved != nil {
		source.extents, source.skippedBytes = nil, source.size
	} else if e.unsent != nil {
		source.extents, source.skippedBytes = withoutErrors(slices.Values(e.unsent)), source.size-sumLengths(e.unsent)
	}
	return source
}

func (u *treeImport) reserveAndCollectDeclarations() (_ *declarations, err error) {
	progress := Progress{TotalFiles: u.portable.FileCount, TotalBytes: u.portable.ByteCount}
	reservedBytes, d := int64(0), newDeclarations(map[string]bool{})
	var unfinished exnode.UnfinishedError
	isUnfinished := map[string]bool{} // by the relative path of a directory
	// An export does not say what is missing. No source has a file of this name, so only the import of a later export confirms it.
	restName := fmt.Sprintf("./export-%x", sha256.Sum256([]byte(u.portable.Root)))
	for e := range u.listEntries(&err) {
		source, relativePath := u.newSourceFile(e), u.getRelativePath(getFinalPath(e.path))
		progress.Bytes += source.skippedBytes
		reservedBytes += u.scaleReservation(source.comparison, source.size-source.skippedBytes)
		if e.isDirectory {
			u.modes.SetDirectory(relativePath, e.node.Mode)
		}
		hasMarks := len(e.node.Tree.Unfinished) > 0 && !u.options.Partial
		switch staged, isStaged := exnode.ParseStagedPath(e.path); {
		case isStaged:
			if d.addStaged(u.getRelativePath(staged.OutputPath), source); e.isNewOutput {
				d.addFile(relativePath, source.size, e.node.ModTime, false) // so that only its publication finishes the tree
			}
		case e.isDirectory:
			if d.addDirectory(relativePath, source, true); hasMarks {
				unfinished.AddDirectory(e.node.File)
				isUnfinished[relativePath] = true
			}
			d.addName(relativePath, restName, !hasMarks)
		case hasMarks: // the copy of a lone file could have no mark
			return nil, listing.WrapUnfinished(exnode.UnfinishedError{Path: e.node.Path, Marks: e.node.Tree.Unfinished})
		default:
			d.addFile(relativePath, source.size, e.node.ModTime, source.hasContent())
			// A program would read the files of a directory that lacks unknown names in place, and take those names for absent.
			parentPath := localsource.GetParent(relativePath)
			d.addName(parentPath, "./"+path.Base(relativePath)+"/", !isUnfinished[parentPath])
		}
	}
	if err != nil {
		return nil, err
	} else if err := listing.WrapUnfinished(unfinished); err != nil {
		u.recordError(fmt.Errorf("the export has only a part of its tree: %w", err))
	}
	u.addProgress(progress)
	return d, u.session.Reserve(u.ctx, reservedBytes)
}

func (u *treeImport) compareEntries(isSelected func(remotePath string) bool) error {
	var readErr error
	selected := func(yield func(exportedEntry) bool) {
		u.listEntries(&readErr)(func(e exportedEntry) bool { return !isSelected(e.path) || yield(e) })
	}
	_, err := collectItems(mapPages(u.ctx, selected, func(e exportedEntry) int64 { return e.size }, u.comparePage))
	return cmp.Or(err, readErr)
}

// comparePage updates the entries of page, and so has no results.
func (u *treeImport) comparePage(ctx context.Context, page []exportedEntry) ([]struct{}, error) {
	remotes, err := u.reader.StatPaths(ctx, mapItems(page, func(e exportedEntry) string { return e.path }), true)
	if err != nil {
		return nil, err
	}
	for index, remote := range remotes {
		e := page[index]
		if e.comparison, e.remote = newMismatch(&remote.File), newRemoteStatus(&remote); remote.Type != e.node.Type || remote.Unreadable ||
			remote.LinkTarget != e.node.LinkTarget {
			continue
		}
		exportedKey, exportedErr := computeContentKey(e.node.Extents)
		key, err := computeContentKey(u.reader.Extents(ctx, remote))
		if err = cmp.Or(exportedErr, err); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return nil, err
		} else if attributes := u.newSourceFile(e).attributes; key == exportedKey {
			e.comparison = u.options.newMatch(attributes, &remote.File)
			e.saved.needsCommit = e.saved.needsCommit || !maps.Equal(attributes.Metadata, remote.Metadata)
		}
	}
	return nil, u.confirmWithDepots(ctx, remotes, rereadReplicas, func(index int) *comparison { return &page[index].comparison })
}

// computeContentKey returns the same key for two lists of extents that have the same lengths and digests.
func computeContentKey(extents iter.Seq2[exnode.Extent, error]) (string, error) {
	hash := sha256.New()
	for extent, err := range extents {
		if err != nil {
			return "", err
		}
		_, _ = fmt.Fprintf(hash, "%d\x00%s", extent.Length, extent.Digest[:])
	}
	return string(hash.Sum(nil)), nil
}

// planOutputs follows the comparison with the final paths, and returns the entries of each output that it has given staged paths.
// An import replaces a published output as a whole. An exported output replaces whatever has its path, except an ordinary destination itself.
func (u *treeImport) planOutputs() (outputs [][]*importedEntry, _ error) {
	for rest := u.entries; len(rest) > 0 && u.portable.IsTree; {
		root, outputPath, count := rest[0], rest[0].path, 1
		isOutput := root.remote.outputPath == outputPath || root.isOutput && (root.remote.entryCount == 0 || outputPath != u.root)
		for isOutput && count < len(rest) && exnode.IsWithin(rest[count].path, outputPath) {
			count++
		}
		output, isChanged := rest[:count], func(e *importedEntry) bool { return !e.hasContent() }
		if rest = rest[count:]; root.remote.outputPath == outputPath && !u.options.Partial &&
			slices.ContainsFunc(output, func(e *importedEntry) bool { return e.isMarked }) {
			for _, e := range output {
				e.isSkipped = true
			}
			u.recordError(connect.NewError(connect.CodeAborted, fmt.Errorf("%s is a published output, and stays, because its exported version is unfinished", outputPath)))
		} else if isOutput && (root.remote.entryCount != int64(count) || slices.ContainsFunc(output, isChanged)) {
			outputs, root.isNewOutput = append(outputs, output), root.remote.entryCount == 0
			for _, e := range output {
				e.path = u.session.GetStagedPath(outputPath) + e.path[len(outputPath):]
			}
		}
	}
	if len(outputs) == 0 {
		return nil, nil
	} else if err := u.compareEntries(exnode.IsStagedPath); err != nil {
		return nil, err
	}
	return outputs, updateEach(outputs, u.discardStaleOutput)
}

// discardStaleOutput deletes what an interrupted import has staged, if that has an entry which the export lacks.
func (u *treeImport) discardStaleOutput(output []*importedEntry) error {
	present := selectItems(output, func(e *importedEntry) bool { return e.remote.entryCount != 0 && e.remote.isDirectory == e.isDirectory })
	if output[0].remote.entryCount == int64(len(present)) {
		return nil
	}
	for _, e := range output {
		e.comparison = comparison{}
	}
	return u.session.DiscardStaged(u.ctx, output[0].path)
}

func (u *treeImport) sealOutput(output []*importedEntry) {
	outputPath, part := getFinalPath(output[0].path), &pb.Seal{EntryCount: int64(len(output))}
	for _, e := range output {
		part.ByteCount += e.size
	}
	if output[0].isOutput {
		part.Declaration = pb.WholeDeclaration_WHOLE_DECLARATION_ATOMIC
	}
	if _, err := u.session.Seal(u.ctx, outputPath, part, nil); err != nil {
		u.recordError(fmt.Errorf("publishing %s: %w", outputPath, err))
	}
}

// resumePendingFiles continues the files of an interrupted import whose registered extents all match the exported ones.
// It discards the other files.
func (u *treeImport) resumePendingFiles() error {
	pending := map[string]exnode.ContentID{}
	err := u.session.FilterPendingFiles(u.ctx, func(remotePath string, content exnode.ContentID) (bool, error) {
		pending[remotePath] = content
		return true, nil
	})
	if err != nil || len(pending) == 0 {
		return err
	}
	for e := range u.listEntries(&err) {
		if content := pending[e.path]; content != 0 && e.saved == nil && e.node.Type == exnode.TypeFile {
			if e.unsent, err = u.listUnsentExtents(e, content); err != nil {
				return err
			} else if e.unsent != nil {
				delete(pending, e.path)
			}
		}
	}
	if err != nil {
		return err
	}
	return updateEach(slices.Collect(maps.Keys(pending)), func(remotePath string) error {
		return u.session.DiscardPendingFile(u.ctx, remotePath)
	})
}

// listUnsentExtents returns nil unless e has every extent that is registered for content.
func (u *treeImport) listUnsentExtents(e exportedEntry, content exnode.ContentID) ([]*replicate.Extent, error) {
	exported, exportedErr := collectItems(newCopiedFile(e.node, e.path).extents)
	damaged, err := u.findDamagedExtents(content)
	if err = cmp.Or(exportedErr, err); err != nil {
		return nil, err
	}
	findExported := func(offset int64) (int, bool) {
		return slices.BinarySearchFunc(exported, offset, func(e *replicate.Extent, offset int64) int { return cmp.Compare(e.Offset, offset) })
	}
	isIntact := map[int64]bool{} // by offset
	for extent, err := range u.listPendingExtents(content) {
		if index, found := findExported(extent.Offset); err != nil || !found || exported[index].Digest != extent.Digest {
			return nil, err
		}
		isIntact[extent.Offset] = true
	}
	for _, extent := range damaged {
		if index, found := findExported(extent.Offset); found {
			exported[index].Sites, exported[index].Sources = extent.Sites, append(extent.Sources, exported[index].Sources...)
			isIntact[extent.Offset] = false
		}
	}
	return slices.DeleteFunc(exported, func(extent *replicate.Extent) bool { return isIntact[extent.Offset] }), nil
}
