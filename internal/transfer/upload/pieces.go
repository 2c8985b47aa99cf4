package upload

import (
	"bytes"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// A shard registers its piece of a large file as a pending file. The shard whose piece completes one version of the
// source gets the extents of the others, and commits the file as if it had resumed it.

// sentPiece is a pending file that waits for the pieces of the other shards.
type sentPiece struct {
	content       exnode.ContentID
	sourceVersion []byte
}

// hasSentPiece reports whether this session has sent its piece of this version of t.
func (p *pipeline) hasSentPiece(t task) bool {
	value, _ := p.sentPieces.Load(p.getTaskPath(t))
	sent, _ := value.(sentPiece)
	return bytes.Equal(sent.sourceVersion, t.EncodeSharedVersion())
}

// resumePiece precedes the reservation of t. It resumes or discards what this session has sent of an earlier version, which
// may have the same bytes. A pending file with extents outside the piece has been joined, so t then stands for the whole file.
func (p *pipeline) resumePiece(t *task) error {
	remotePath := p.getTaskPath(*t)
	if value, isSent := p.sentPieces.LoadAndDelete(remotePath); isSent {
		sent, _ := value.(sentPiece)
		if isKept, err := p.resumePendingFile(remotePath, sent.content); err != nil {
			return err
		} else if !isKept {
			return p.session.DiscardPendingFile(p.ctx, remotePath)
		}
	}
	resumed, isResumed := p.resumed[remotePath]
	if !isResumed || t.piece == nil {
		return nil
	}
	var inside []byteRange
	var outsideBytes int64
	for _, r := range resumed.missing {
		clipped := byteRange{max(r.start, t.piece.start), min(r.end, t.piece.end)}
		if outsideBytes += r.end - r.start - max(0, clipped.end-clipped.start); clipped.start < clipped.end {
			inside = append(inside, clipped)
		}
	}
	switch {
	case !slices.Equal(resumed.entry.EncodeSharedVersion(), t.EncodeSharedVersion()):
		delete(p.resumed, remotePath)
		return p.session.DiscardPendingFile(p.ctx, remotePath)
	case outsideBytes == t.Size()-t.getSentSize():
		resumed.missing = inside
		p.resumed[remotePath] = resumed
	default:
		t.piece = nil
	}
	return nil
}

// resumePendingFile adds a pending file to p.resumed if its extents all match the local data.
func (p *pipeline) resumePendingFile(remotePath string, content exnode.ContentID) (isKept bool, _ error) {
	file, err := p.comparePendingFile(remotePath, content)
	if errors.Is(err, errMismatch) || connect.CodeOf(err) == connect.CodeNotFound { // another shard may have taken it over
		return false, nil
	}
	p.resumed[remotePath] = file
	return true, err
}

// startPiece is startFile for a source that setExtents has given the remainder of a piece. The source then counts as a file of that length.
func (p *pipeline) startPiece(request task, source *sourceFile, onDone func(sentVersion, error)) {
	source.joinPiece = func(file *session.File) (session.Saved, error) { return p.joinPiece(request, file) }
	source.reader.md5.giveUp()
	source.size, source.skippedBytes = request.getSentSize(), source.skippedBytes-(request.Size()-request.getSentSize())
	p.startFile(source, func(saved session.Saved, err error) {
		onDone(sentVersion{Saved: saved, entry: request.Entry, source: source}, err)
	})
}

// joinPiece commits the whole file if pending is its last piece. Otherwise its result is zero.
func (p *pipeline) joinPiece(request task, pending *session.File) (session.Saved, error) {
	entry, remotePath := request.Entry, p.getTaskPath(request)
	registered, result, err := pending.JoinPiece(func() (*pb.Piece, error) {
		piece := &pb.Piece{SourceVersion: entry.EncodeSharedVersion(), FileSize: entry.Size(), NeedsReread: !entry.HasReliableTimes()}
		return piece, checkEntry(entry, request.requiresStableSource)
	})
	if err != nil {
		return session.Saved{}, err
	} else if !result.GetIsJoined() {
		p.sentPieces.Store(remotePath, sentPiece{registered.Content, entry.EncodeSharedVersion()})
		return session.Saved{}, nil
	}
	source, _ := p.newSourceFile(request) // only a symbolic link can fail
	source.declaration, source.data, source.skippedBytes = request.declaration, entry, entry.Size()
	source.checkSource = func() error {
		if result.GetNeedsReread() {
			file := entry.NewReader()
			defer file.Close()
			if err := p.rereadFile(entry.Path, file, p.listPendingExtents(registered.Content)); err != nil {
				return err
			}
		}
		source.attributes.SourceFingerprint = entry.Fingerprint()
		return checkEntry(entry, request.requiresStableSource)
	}
	saved, err := p.queueFile(source)()
	if err == nil {
		p.reportAction(Action{Kind: ActionSave, LocalPath: entry.Path, RemotePath: getFinalPath(remotePath), Size: entry.Size()})
	}
	return saved, err
}
