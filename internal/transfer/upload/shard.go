package upload

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// Every shard of a Put walks and declares the whole source, and sends only its share. The last to end makes one more pass,
// over everything. That pass publishes, removes and finishes as the only pass of an undivided Put does, on the same proof.

const (
	// The owner of an output looks for the shares of the other shards after this fraction of the time that it has waited.
	shardPollDivisor                           = 8
	minShardPollInterval, maxShardPollInterval = 100 * time.Millisecond, 10 * time.Second
)

func (o Options) validateShard() error {
	if err := o.Shard.Validate(); err != nil {
		return newInvalidArgumentError("%w", err)
	} else if o.Shard.IsDivided() && (o.PartCount > 0 || o.Partial || o.DryRun || o.IfVersion != nil) {
		return newInvalidArgumentError("shard %v takes no part, partial run, dry run or version condition", o.Shard)
	}
	return nil
}

// isSharded reports whether the Put has other shards. p.share says whether the current pass leaves anything to them.
func (p *pipeline) isSharded() bool { return p.options.Shard.IsDivided() }

// listSavedShares returns the uploads at the root that have saved their shares, if the last shard is to remove the sources.
// It may be doing so now, so such a shard does not walk again: it would declare names whose sources are about to vanish.
func (p *pipeline) listSavedShares() (ids []exnode.UploadID, _ error) {
	if !p.isSharded() || !p.options.RemoveSource || p.watch != nil {
		return nil, nil
	}
	listed, err := p.cluster.Uploads.ListUploads(p.ctx, &pb.ListUploadsRequest{Path: []byte(p.root)})
	for _, upload := range listed.GetUploads() {
		if upload.GetShard().GetHasSavedShare() {
			ids = append(ids, exnode.UploadID(upload.GetId()))
		}
	}
	return ids, err
}

// isShardRemoved reports whether a shard lacks its sources because their transfer is complete, and has removed them. A mistyped
// path looks the same, so the destination must have each source under its own name, finished and as only copies.
func (e *Engine) isShardRemoved(ctx context.Context, localPaths []string, destination Destination, options Options) bool {
	if !options.Shard.IsDivided() || !options.RemoveSource {
		return false
	}
	for _, localPath := range localPaths {
		_, statErr := os.Lstat(localPath)
		remotePath, name := destination.Path, path.Base(localPath)
		if destination.IsDirectory || len(localPaths) > 1 || path.Base(remotePath) != name {
			remotePath = path.Join(remotePath, name)
		}
		if _, err := os.Stat(path.Dir(path.Clean(localPath))); err != nil || !localsource.IsAbsent(statErr) || !e.hasOnlyCopies(ctx, remotePath) {
			return false
		}
	}
	return true
}

// hasOnlyCopies reports whether remotePath is finished, has regular files, and the source of each of them has been removed.
func (e *Engine) hasOnlyCopies(ctx context.Context, remotePath string) (hasFile bool) {
	for remote, err := range e.reader.List(ctx, remotePath, listing.Options{Recursive: true, IncludeRoot: true}) {
		isFile := remote.Type == exnode.TypeFile
		if err != nil || len(remote.Tree.Unfinished) > 0 || isFile && !fingerprint.IsMarkedForRemoval(remote.SourceFingerprint) {
			return false
		}
		hasFile = hasFile || isFile
	}
	return hasFile
}

// saveShare is saveTree for a shard.
func (p *pipeline) saveShare() (err error) {
	if !p.skipsShare {
		err = p.runPasses()
	}
	totals := p.totals
	p.share, p.wasUnfinished = shard.Shard{}, p.tree.IsDirectory()
	for err == nil && p.getOutcome() == session.Completed && !p.hasEndedShard() {
		if err = p.endShard(false); err == nil && !p.hasEndedShard() {
			err = p.runLastPasses()
		}
	}
	if _, endErr := p.readEnd(); endErr != nil && !p.hasFinishedRun {
		p.recordError(endErr)
	}
	totals.Version, totals.Content = cmp.Or(p.totals.Version, totals.Version), cmp.Or(p.totals.Content, totals.Content)
	if p.totals = totals; p.shardStatus.GetState() == pb.ShardState_SHARD_STATE_SHARE_SAVED {
		p.totals.AwaitsShards = true
		p.reportShare()
	}
	if err != nil {
		return err
	}
	return p.checkRemovedFiles()
}

func (p *pipeline) hasEndedShard() bool {
	state := p.shardStatus.GetState()
	return state == pb.ShardState_SHARD_STATE_SHARE_SAVED || state == pb.ShardState_SHARD_STATE_COMPLETED
}

// runLastPasses calls endShard if it finds the destination whole.
func (p *pipeline) runLastPasses() error {
	for status := p.shardStatus; ; status = p.shardStatus {
		if p.options.RemoveSource && p.watch == nil && len(status.GetUnsavedIndexes()) > 0 {
			return nil // a late shard would find its source gone
		} else if err := p.runPasses(); err != nil || p.shardStatus == status || p.hasEndedShard() {
			return err
		}
	}
}

// endShard passes on the result of the last comparison of the whole source, if there has been one.
func (p *pipeline) endShard(isWhole bool) error {
	status, closure, err := p.session.EndShare(p.ctx, &pb.ShardEnd{ComparedRevision: p.shardStatus.GetRevision(), IsWhole: isWhole})
	p.reportClosure(closure)
	p.shardStatus, p.hasFinishedRun = status, status.GetState() == pb.ShardState_SHARD_STATE_COMPLETED
	return p.explainContest(err)
}

func (p *pipeline) reportShare() {
	if end, _ := p.readEnd(); end != runFailed {
		p.sendNotice(fmt.Sprintf("shard %v has saved its share; %s is complete only once the other shards have saved theirs: %v",
			p.options.Shard, p.root, p.shardStatus.GetUnsavedIndexes()))
	}
}

// awaitsShards follows planTree. Unless every shard has saved its share, the last one leaves what is missing to the others.
func (p *pass) awaitsShards() bool {
	return len(p.shardStatus.GetUnsavedIndexes()) > 0 && slices.ContainsFunc(p.tasks, lacksContent)
}

// recordLateChange takes a file that has been sent. If the last shard had to, only another walk can prove that the tree has one
// version. Appends do not count, because the log of a batch job gets this very command's messages. A watch relies on its outputs.
func (p *pass) recordLateChange(version sentVersion) {
	switch source := version.source; {
	case p.shardStatus == nil || p.watch != nil || p.followsLostCopy || source.hasContent() || source.prefix != nil:
	case !p.mayRepeat:
		p.recordError(fmt.Errorf("%s stays unfinished: %s: %w", p.root, version.entry.Path, localsource.ErrChanged))
	case !p.needsRepeat.Swap(true):
		p.sendNotice("the source has changed or another shard is late, so this one sends the rest, such as " + version.entry.Path)
	}
}

// findPiece reports false if the current pass has no share of t. A shard checks all of a source that it is to remove.
func (p *pipeline) findPiece(t task) (shard.Piece, bool) {
	if !p.share.IsDivided() || t.IsDir() || p.removals.isCandidate(t.RelativePath) {
		return shard.Piece{End: t.Size(), Count: 1}, true
	}
	return p.share.FindPiece(getFinalPath(p.getTaskPath(t)), t.Size())
}

func (p *pipeline) hasShare(t task) bool {
	_, found := p.findPiece(t)
	return found
}

// ownsOutput reports whether this shard publishes o and removes its source during a watch.
func (p *pipeline) ownsOutput(o *output) bool { return p.share.Owns(p.getPublishedPath(o)) }

// assignShare takes a compared task that needs a commit. It reports whether this shard sends any of it, and sets t.piece if only a part.
func (p *pipeline) assignShare(t *task) (isSent bool) {
	piece, found := p.findPiece(*t)
	// All shards of a file must agree on this, so it does not depend on the length of their own piece.
	isUndivided := !found || piece.Count == 1 || t.hasContent() || t.prefix != nil && t.Size()-t.prefix.length <= t.Size()/int64(piece.Count)
	if !isUndivided {
		t.piece, t.prefix = &byteRange{piece.Start, piece.End}, nil
	}
	return found && (!isUndivided || piece.Index == 0)
}

// getSentSize returns the length of the task's piece, or else of its file.
func (t task) getSentSize() int64 {
	if t.piece != nil {
		return t.piece.end - t.piece.start
	}
	return t.Size()
}

// getShardPollDelay returns the wait before the owner of o looks again for the shares of the other shards.
func (o *output) getShardPollDelay() time.Duration {
	if o.awaitedSince.IsZero() {
		o.awaitedSince = time.Now()
	}
	return min(max(time.Since(o.awaitedSince)/shardPollDivisor, minShardPollInterval), maxShardPollInterval)
}
