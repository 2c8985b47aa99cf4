package download

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"iter"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// Every shard of a download lists the whole source, creates all directories, and fetches its share. It then records the version that
// it has listed in the destination. The last one downloads the whole source again if the versions differ, or a divided file is not there.

// shardState belongs to the goroutine that adds entries.
type shardState struct {
	// share is Options.Shard, until the last shard downloads everything.
	share    shard.Shard
	shardLog *destination.ShardLog // nil until the destination is open
	// listingHash covers the entries so far, and dividedFiles has those that are cut into pieces, without their extents.
	listingHash  hash.Hash
	dividedFiles []exnode.File
	rootNode     *exnode.ExNode
	// lastLinkRevision is the latest at which a listed directory got its path.
	lastLinkRevision exnode.Version
	// firstShardRevision is the earliest that a shard has listed. It is zero unless this download is completing their work.
	firstShardRevision exnode.Version
}

// getLinkRevision returns the revision at which a directory from catalog.newExNode got its path, unless a listed ancestor has a later one.
func (t *treeDownload) getLinkRevision(directory exnode.File) exnode.Version {
	if directory.Path == t.remoteRoot {
		return t.listedRoot.LinkRevision
	}
	return directory.Version
}

// isNewerThanShards reports whether a shard may have listed a predecessor of a directory.
func (t *treeDownload) isNewerThanShards(directory exnode.File) bool {
	if t.firstShardRevision == 0 || t.getLinkRevision(directory) <= t.firstShardRevision {
		return false
	}
	// An ordinary directory has had a predecessor only if that was an output, or something has left the tree.
	hasLabel := t.tree.GetOutputLabel(t.getLocalName(directory.Path)) != ""
	return directory.OutputPath != "" || hasLabel || max(t.listedRoot.LinkRevision, t.listedRoot.LastRemoval) > t.firstShardRevision
}

// runShare is runTransfer for a download that may be a shard.
func (e *Engine) runShare(ctx context.Context, remoteRoot, localPath string, options Options,
	addEntries func(context.Context, *treeDownload) error,
) (Result, error) {
	err := options.Shard.Validate()
	if err == nil && options.Shard.IsDivided() && (options.Follow || options.OnDryRun != nil) {
		err = fmt.Errorf("shard %v cannot follow an upload or make a dry run; a subscription divides outputs as they arrive", options.Shard)
	}
	if err != nil {
		return Result{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return e.runTransfer(ctx, remoteRoot, localPath, options, func(ctx context.Context, t *treeDownload) error {
		return t.addShare(ctx, addEntries)
	})
}

// openShardLog follows the opening of the destination.
func (t *treeDownload) openShardLog() {
	if t.tree != nil && t.options.OnDryRun == nil && t.owner == "" {
		t.shardLog = t.tree.OpenShardLog(fmt.Sprintf("%q %q %q %q", t.remoteRoot, t.rootName, t.options.Include, t.options.Exclude), t.share)
		if !t.share.IsDivided() {
			t.firstShardRevision = t.shardLog.GetFirstRevision()
		}
	}
}

// addShare calls addEntries, and again if this is the last shard and the destination may not be whole.
func (t *treeDownload) addShare(ctx context.Context, addEntries func(context.Context, *treeDownload) error) error {
	t.share, t.listingHash = t.options.Shard, sha256.New()
	if err := addEntries(ctx, t); err != nil || t.shardLog == nil {
		return err
	} else if t.jobs.Wait(); t.results.toError() != nil || ctx.Err() != nil {
		return nil // the caller reports it
	}
	if t.share.IsDivided() {
		absentIndexes, hasOtherVersion, err := t.shardLog.RecordShare(fmt.Sprintf("%.16x", t.listingHash.Sum(nil)))
		if err != nil {
			return err
		} else if len(absentIndexes) > 0 {
			t.results.update(func() { t.results.result.AwaitsShards = true })
			t.results.reportNotice(fmt.Sprintf("Shard %v has its share; %s is complete only once the other shards have theirs: %v",
				t.share, t.localPath, absentIndexes))
			return nil
		} else if err := t.completeShards(ctx, hasOtherVersion, addEntries); err != nil || t.results.toError() != nil || ctx.Err() != nil {
			return err
		}
	}
	t.shardLog.Remove()
	return nil
}

// completeShards is the work of the last shard.
func (t *treeDownload) completeShards(ctx context.Context, isStale bool, addEntries func(context.Context, *treeDownload) error) error {
	var dividedNames []string
	for _, file := range t.dividedFiles {
		_, isEqual := t.tree.CompareState(t.getLocalName(file.Path), file)
		isStale, dividedNames = isStale || !isEqual, append(dividedNames, t.getLocalName(file.Path))
	}
	if t.rootNode != nil { // the shard that has created the root may have begun after this one
		t.results.addError(t.tree.DeclareDirectory(t.rootName, t.rootNode.Attributes))
	}
	if t.firstShardRevision = t.shardLog.GetFirstRevision(); !isStale && (t.firstShardRevision == 0 || t.lastLinkRevision <= t.firstShardRevision) {
		return nil
	}
	t.results.reportNotice("The shards have not delivered one whole version, so this one compares and completes all of it")
	share := t.results.result
	t.share = shard.Shard{}
	t.results.update(func() { t.results.progress = Progress{} })
	err := addEntries(ctx, t)
	if t.jobs.Wait(); err == nil && t.results.toError() == nil && ctx.Err() == nil {
		t.tree.RemovePieces(dividedNames)
	}
	t.results.update(func() { t.results.result.Files, t.results.result.Bytes = share.Files, share.Bytes })
	return err
}

// writeShare takes a selected entry. It reports false if the caller is to write all of it.
func (t *treeDownload) writeShare(ctx context.Context, node exnode.ExNode, onResult func(error)) (isHandled bool) {
	if !t.share.IsDivided() {
		return false
	}
	name := t.getLocalName(node.Path)
	contentKey, err := node.LinkTarget, error(nil)
	if node.Type == exnode.TypeFile {
		contentKey, err = computeContentKey(node)
	} else if node.Path == t.remoteRoot {
		t.rootNode = &node
	}
	if node.Type == exnode.TypeDirectory {
		t.lastLinkRevision = max(t.lastLinkRevision, t.getLinkRevision(node.File))
	}
	fmt.Fprintf(t.listingHash, "%q %q %v\n", name, contentKey, node.Mode)
	_, isPresent := t.tree.CompareState(name, node.File)
	if err == nil && !isPresent && node.Type != exnode.TypeDirectory {
		err = t.shardLog.Create(t.rootName, max(t.listedRoot.LinkRevision, t.listedRoot.Tree.Version))
	}
	piece, hasShare := t.share.FindPiece(node.Path, node.Size)
	switch {
	case err != nil:
		onResult(fmt.Errorf("%q: %w", node.Path, err))
	case node.Type == exnode.TypeDirectory || hasShare && piece.Count == 1:
		return false
	case hasShare:
		t.startPiece(ctx, node, contentKey, piece, isPresent, onResult)
	default:
		_, err = t.tree.ClaimName(name) // two names that the destination takes for one may be of two shards
		onResult(err)
	}
	if t.share.CountPieces(node.Size) > 1 {
		t.dividedFiles = append(t.dividedFiles, node.File)
	}
	return true
}

// listPieceExtents yields the extents whose middle is in piece. Only a whole extent has a digest by which to resume it.
func listPieceExtents(node exnode.ExNode, piece shard.Piece) iter.Seq2[exnode.Extent, error] {
	return func(yield func(exnode.Extent, error) bool) {
		for extent, err := range node.CheckedExtents() {
			middle := extent.Offset + extent.Length/2
			if err == nil && middle >= piece.End || (err != nil || middle >= piece.Start) && !yield(extent, err) {
				return
			}
		}
	}
}

// startPiece is startFile for one piece. isPresent means that the destination has a file with the size and time of node.
func (t *treeDownload) startPiece(
	ctx context.Context, node exnode.ExNode, contentKey string, piece shard.Piece, isPresent bool, onResult func(error),
) {
	var shared *destination.SharedPartial
	var isDamaged bool
	job := t.newFileJob(node, nil, func(job *fileJob) {
		if isDamaged {
			job.publishOrRestart(ctx, onResult)
			return
		} else if shared != nil {
			if job.hasSucceeded() {
				job.err = shared.FinishPiece(node.Attributes)
			}
			shared.Close()
		}
		if errors.Is(job.err, destination.ErrPartialLost) { // the file is whole, or else the last shard downloads it
			job.err = nil
		}
		if job.hasSucceeded() {
			t.results.addDeliveredFiles(1, piece.GetLength())
		}
		onResult(errors.Join(job.err, job.missing.toError()))
	})
	job.startPlanner(func() error {
		compared := node.CheckedExtents()
		if isPresent {
			compared = listPieceExtents(node, piece)
		}
		isIdentical, err := t.tree.KeepIfExtentsMatch(ctx, job.localName, node.File, compared, func(int64) {})
		switch {
		case err != nil:
			return err
		case isIdentical:
			t.results.addLocalBytes(piece.GetLength())
			return nil
		case isPresent: // the other shards may find their pieces intact
			isDamaged = true
			return job.planFile(ctx, false)
		}
		job.releaseSlot = t.slots.large.acquire()
		opened, err := t.tree.OpenSharedPartial(job.localName, contentKey, node.Mode, node.Size, piece)
		if err != nil {
			return err
		}
		shared, job.partial = opened, opened.Partial
		return job.planExtents(ctx, listPieceExtents(node, piece))
	})
}
