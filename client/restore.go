package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// maxConcurrentRestores lets the items of a tree share rounds of consensus.
const maxConcurrentRestores = 64

// RestoreOptions selects what [Client.Restore] brings back, and where.
type RestoreOptions struct {
	// Destination, if set, replaces the path that the entry had.
	Destination string
	// ID, if set, selects that item instead of the latest.
	ID TrashID
}

// Restore brings back the latest file or tree that was removed from, or overwritten at, remotePath, even from
// inside a removed tree. It recreates missing parents as they were, and fails with [ErrPrecondition] instead of overwriting.
//
// That is atomic, except for a tree that was removed file by file, as S3 clients do. It returns file
// by file. If some have been purged or cannot be restored, it restores the others and then fails. The tree
// is unfinished until all of it is back, by this call or by later ones.
func (c *Client) Restore(ctx context.Context, remotePath string, options RestoreOptions) (TreeSize, error) {
	root, rootErr := cleanPath(remotePath)
	destination, err := cleanPath(cmp.Or(options.Destination, remotePath))
	if err = cmp.Or(rootErr, err); err != nil {
		return TreeSize{}, classifyError(err)
	}
	restorer := treeRestorer{Client: c, root: root, destination: destination}
	if options.ID != 0 {
		err = restorer.restoreItem(ctx, root, options.ID)
	} else {
		err = restorer.restoreLastRemoval(ctx)
	}
	if err == nil && restorer.isMissingPart {
		err = fmt.Errorf("restored only a part of %q (%d entries): the rest of its removal has expired, was purged, was restored elsewhere, or belongs to other users", root, restorer.total.Entries)
	}
	return restorer.total, classifyError(err)
}

// treeRemoval is what the trash has of the last removal at a path.
type treeRemoval struct {
	parts          []TrashItem // in order of path; none if the latest item of the path itself is all of it
	interval       *pb.RemovalInterval
	otherItemCount int64
	// overwrittenCount is the number of overwritten items below the path.
	overwrittenCount int64
}

func (c *Client) findLastRemoval(ctx context.Context, root string, history *trashHistory) (treeRemoval, error) {
	var items []TrashItem
	var lastWhole TrashID
	var lastPart TrashItem
	var overwrittenCount int64
	for item, err := range c.listTrash(ctx, root, history) {
		switch history.lastRemovedRevision = max(history.lastRemovedRevision, item.removedRevision); {
		case err != nil:
			return treeRemoval{}, err
		case item.Path == root && !item.isEmptyDirectory():
			lastWhole = max(lastWhole, item.ID)
		case !item.WasOverwritten:
			if items = append(items, item); item.ID > lastPart.ID {
				lastPart = item
			}
		case item.Path != root && exnode.IsWithin(item.Path, root):
			overwrittenCount++
		}
	}
	whole := treeRemoval{otherItemCount: int64(len(items)), overwrittenCount: overwrittenCount}
	if lastPart.ID <= lastWhole {
		return whole, nil
	}
	if lastWhole != 0 && lastPart.begunRemoval == nil { // the parts are then a tree of their own only if nothing is left of it
		current, err := c.Stat(ctx, root)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return whole, err
		}
		isUnreadable := current.Tree.HasUncountedEntries || current.Type == exnode.TypeDirectory && current.Unreadable
		if current.Tree.Bytes+current.Size > 0 || isUnreadable {
			return whole, nil
		}
	}
	removal := selectLastRemoval(items, history.lastOmittedRevision)
	isAll := lastPart.begunRemoval == nil && history.lastOmittedRevision <= removal.interval.GetAfterRevision()
	if isAll && len(removal.parts) == 1 && removal.parts[0].Path == root {
		removal.parts = nil
	}
	return removal, nil
}

// selectLastRemoval selects the items that were removed after the last of them was saved. They all existed at that moment, so no two have
// the same path, and none belongs to an earlier tree at those paths. The items that a begun restore has taken count too.
func selectLastRemoval(items []TrashItem, lastOmittedRevision uint64) treeRemoval {
	interval := &pb.RemovalInterval{LastRevision: lastOmittedRevision}
	for _, item := range items {
		interval.AfterRevision = max(interval.GetAfterRevision(), item.savedRevision, item.begunRemoval.GetAfterRevision())
		interval.LastRevision = max(interval.GetLastRevision(), item.removedRevision, item.begunRemoval.GetLastRevision())
	}
	latest := map[string]TrashItem{}
	for _, item := range items {
		if item.removedRevision > interval.GetAfterRevision() && item.ID > latest[item.Path].ID {
			latest[item.Path] = item
		}
	}
	parts := slices.SortedFunc(maps.Values(latest), func(a, b TrashItem) int { return strings.Compare(a.Path, b.Path) })
	return treeRemoval{parts: parts, interval: interval, otherItemCount: int64(len(items) - len(latest))}
}

func (i TrashItem) isEmptyDirectory() bool {
	return i.Type == exnode.TypeDirectory && !i.Unreadable && i.Tree.Files+i.Tree.Directories == 0
}

// treeRestorer restores items that were at or below root to the same relative paths at destination.
type treeRestorer struct {
	*Client
	root, destination string
	uploadID          uint64          // whose marks the restored items get, if any
	tree              *pb.TreeRestore // that the items are parts of, if any

	mutex         sync.Mutex // guards the fields below
	total         TreeSize
	isMissingPart bool
}

// restoreLastRemoval also finishes the earlier restores whose destinations it completes.
func (r *treeRestorer) restoreLastRemoval(ctx context.Context) error {
	var history trashHistory
	removal, err := r.findLastRemoval(ctx, r.root, &history)
	if err != nil {
		return err
	}
	r.total.KeptItems = removal.otherItemCount
	isBegun := slices.ContainsFunc(removal.parts, func(part TrashItem) bool { return part.begunRemoval != nil })
	for _, open := range history.openRestores {
		// The repetition of a restore that was killed after its last item must not go on to an earlier removal.
		// An upload's ID is the revision at which it was opened.
		isRepeated := string(open.GetSource()) == r.root && string(open.GetDestination()) == r.destination
		if isRepeated && !isBegun && history.lastRemovedRevision < open.GetUploadId() {
			if isFinished, err := r.finishRestore(ctx, open); err != nil || isFinished {
				return err
			}
		}
	}
	if len(removal.parts) == 0 {
		if err = r.restoreItem(ctx, r.root, 0); connect.CodeOf(err) == connect.CodeNotFound && removal.overwrittenCount > 0 {
			err = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(`%q was not removed, but the trash has %d overwritten items below it; `+
				`"depotfs trash ls" lists them, and "depotfs trash restore FILE TO" brings back each`, r.root, removal.overwrittenCount))
		}
	} else {
		err = r.restoreTree(ctx, removal)
	}
	for _, open := range history.openRestores {
		if open.GetUploadId() != r.uploadID && !isInterruption(ctx, err) {
			_, finishErr := r.finishRestore(ctx, open)
			err = cmp.Or(err, finishErr)
		}
	}
	return err
}

func isInterruption(ctx context.Context, err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable || ctx.Err() != nil
}

// finishRestore reports whether the destination of a restore has all its parts, which ends its upload.
func (c *Client) finishRestore(ctx context.Context, open *pb.OpenRestore) (isFinished bool, _ error) {
	for request := (&pb.FinishRestoreRequest{UploadId: open.GetUploadId(), Source: open.GetSource()}); ; {
		request.RequestId = managerclient.NewRequestID()
		batch, err := c.files.FinishRestore(ctx, request)
		if request.Cursor = batch.GetNextCursor(); len(request.Cursor) == 0 {
			if connect.CodeOf(err) == connect.CodeNotFound { // it has restored nothing, or its record has expired
				return false, nil
			}
			return err == nil && !batch.GetIsMissingPart(), err
		}
	}
}

func (r *treeRestorer) restoreItem(ctx context.Context, formerPath string, id TrashID) error {
	relativePath := strings.TrimPrefix(formerPath, strings.TrimSuffix(r.root, "/"))
	response, err := r.files.RestoreTrash(ctx, &pb.RestoreTrashRequest{
		RequestId: managerclient.NewRequestID(), Path: []byte(formerPath), Id: uint64(id), UploadId: r.uploadID, Tree: r.tree,
		Destination: []byte(path.Join(r.destination, relativePath)), Depth: uint32(strings.Count(relativePath, "/")),
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isMissingPart = r.isMissingPart || response.GetIsIncomplete()
	r.total.Entries += response.GetEntries()
	r.total.Bytes += response.GetBytes()
	r.total.RestrictedEntries += response.GetRestrictedEntries()
	return err
}

// restoreTree restores the parts of removal under an upload, which keeps the tree unfinished until they are all back.
// A repeated call resumes that upload. Its selection keeps any other upload of the same root from completing it.
func (r *treeRestorer) restoreTree(ctx context.Context, removal treeRemoval) error {
	r.tree = &pb.TreeRestore{Source: []byte(r.root), Interval: removal.interval}
	interval := removal.interval
	source := sha256.Sum256(fmt.Appendf(nil, "restore %d %d %s", interval.GetAfterRevision(), interval.GetLastRevision(), r.root))
	opened, err := r.uploadService.OpenUpload(ctx, &pb.OpenUploadRequest{
		RequestId: managerclient.NewRequestID(), Root: []byte(r.destination), Source: source[:], Selection: source[:],
		Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true, Policy: &pb.Policy{MinReplicas: 1}, // it saves no file
	})
	if err != nil {
		return err
	}
	r.uploadID = opened.GetToken().GetId()
	if err = r.restoreParts(ctx, removal.parts); isInterruption(ctx, err) {
		return cmp.Or(err, ctx.Err())
	}
	isFinished, finishErr := r.finishRestore(ctx, &pb.OpenRestore{UploadId: r.uploadID, Source: r.tree.GetSource()})
	if isFinished || finishErr != nil {
		return cmp.Or(err, finishErr)
	}
	r.isMissingPart = opened.GetResumed() || r.total.Entries > 0 // otherwise it has not begun
	_, closeErr := r.uploadService.CloseUpload(ctx, &pb.CloseUploadRequest{Token: opened.GetToken(), KeepResumable: r.isMissingPart})
	return cmp.Or(err, closeErr)
}

// restoreParts takes items in order of path. It restores each directory before it starts on later items.
func (r *treeRestorer) restoreParts(ctx context.Context, parts []TrashItem) error {
	failures := make([]error, len(parts))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRestores)
	for index, part := range parts {
		done := make(chan struct{})
		group.Go(func() error {
			defer close(done)
			switch err := r.restoreItem(groupCtx, part.Path, part.ID); {
			case connect.CodeOf(err) == connect.CodeUnavailable:
				return err // the others would each wait for the timeout too
			case connect.CodeOf(err) != connect.CodeAlreadyExists || !part.isEmptyDirectory():
				failures[index] = err
			}
			return nil
		})
		if part.Type == exnode.TypeDirectory {
			<-done
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		return fmt.Errorf("restored only %d of the %d items of %q: %w",
			len(parts)-len(failures), len(parts), r.root, classifyError(failures[0]))
	}
	return nil
}
