package client

import (
	"bytes"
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
// is unfinished until all of it is back.
func (c *Client) Restore(ctx context.Context, remotePath string, options RestoreOptions) (TreeSize, error) {
	root, rootErr := cleanPath(remotePath)
	destination, err := cleanPath(cmp.Or(options.Destination, remotePath))
	var removal treeRemoval
	if err = cmp.Or(rootErr, err); err == nil && options.ID == 0 {
		removal, err = c.findLastRemoval(ctx, root, destination)
	}
	restorer := treeRestorer{Client: c, root: root, destination: destination, total: TreeSize{KeptItems: removal.otherItemCount}}
	if err == nil && len(removal.parts) == 0 {
		err = restorer.restoreItem(ctx, root, options.ID)
	} else if err == nil {
		err = restorer.restoreTree(ctx, removal)
	}
	if err == nil && (removal.isIncomplete || restorer.hasLostPart) {
		err = fmt.Errorf("restored only a part of %q (%d entries): the rest of its removal has expired, was purged, was restored elsewhere, or belongs to other users", root, restorer.total.Entries)
	}
	return restorer.total, classifyError(err)
}

// treeRemoval is what the trash has of the last removal at a path.
type treeRemoval struct {
	parts          []TrashItem // in order of path; none if the latest item of the path itself is all of it
	otherItemCount int64
	isIncomplete   bool
}

func (c *Client) findLastRemoval(ctx context.Context, root, destination string) (treeRemoval, error) {
	var items []TrashItem
	var lastWhole, lastPart TrashID
	omitted := map[string]uint64{}
	for item, err := range c.listTrash(ctx, root, omitted) {
		switch {
		case err != nil:
			return treeRemoval{}, err
		case item.Path == root && !item.isEmptyDirectory():
			lastWhole = max(lastWhole, item.ID)
		case !item.WasOverwritten:
			items, lastPart = append(items, item), max(lastPart, item.ID)
		}
	}
	whole := treeRemoval{otherItemCount: int64(len(items))}
	if lastPart <= lastWhole {
		return whole, nil
	}
	if lastWhole != 0 { // the parts are then a tree of their own only if nothing is left of it, or their restore has begun
		current, err := c.Stat(ctx, root)
		mayHaveData := current.Tree.Bytes+current.Size > 0 || current.Tree.HasUncountedEntries || current.Type == exnode.TypeDirectory && current.Unreadable
		if err != nil && !errors.Is(err, ErrNotFound) {
			return whole, err
		} else if mayHaveData {
			if hasBegun, err := c.hasOpenRestore(ctx, root, destination); !hasBegun {
				return whole, err
			}
		}
	}
	removal := selectLastRemoval(items, omitted)
	if len(removal.parts) == 1 && removal.parts[0].Path == root {
		removal.parts = nil
	}
	isSplit, err := c.hasRestoredPartElsewhere(ctx, removal.parts, root, destination)
	removal.isIncomplete = removal.isIncomplete || isSplit
	return removal, err
}

// hasRestoredPartElsewhere reports whether an interrupted restore has taken other items of the removal of parts,
// and its unfinished tree is not where a restore of root to destination would put them.
func (c *Client) hasRestoredPartElsewhere(ctx context.Context, parts []TrashItem, root, destination string) (bool, error) {
	uploadIDs := map[uint64]bool{}
	for _, part := range parts {
		for _, id := range part.restoreUploadIDs {
			uploadIDs[id] = true
		}
	}
	// The parents of root and destination have the same mapping as long as the last elements are equal.
	for source, target := root, destination; len(uploadIDs) > 0; source, target = path.Dir(source), path.Dir(target) {
		response, err := c.uploadService.ListUploads(ctx, &pb.ListUploadsRequest{Path: []byte(target)})
		if err != nil {
			return false, err
		}
		for _, info := range response.GetUploads() {
			uploadRoot := string(info.GetRoot())
			expectedSource := hashRestoreSource(path.Join(source, strings.TrimPrefix(uploadRoot, target)))
			if uploadRoot == destination || exnode.IsWithin(uploadRoot, target) && bytes.Equal(info.GetSource(), expectedSource) {
				delete(uploadIDs, info.GetId())
			}
		}
		if target == "/" || path.Base(source) != path.Base(target) {
			break
		}
	}
	return len(uploadIDs) > 0, nil
}

// hashRestoreSource returns the source of the upload under which the parts of root are restored.
func hashRestoreSource(root string) []byte {
	source := sha256.Sum256([]byte("restore\x00" + root))
	return source[:]
}

// hasOpenRestore reports whether restoreTree would resume an upload of the caller.
func (c *Client) hasOpenRestore(ctx context.Context, root, destination string) (bool, error) {
	response, err := c.uploadService.ListUploads(ctx, &pb.ListUploadsRequest{Path: []byte(destination)})
	return slices.ContainsFunc(response.GetUploads(), func(info *pb.UploadInfo) bool {
		return string(info.GetRoot()) == destination && bytes.Equal(info.GetSource(), hashRestoreSource(root))
	}), err
}

// selectLastRemoval selects the items that were removed after the last of them was saved. They all existed at that moment,
// so no two have the same path, and none belongs to an earlier tree at those paths. omitted is as in listTrash.
func selectLastRemoval(items []TrashItem, omitted map[string]uint64) (removal treeRemoval) {
	var lastSaved uint64
	for _, item := range items {
		lastSaved = max(lastSaved, item.savedRevision)
	}
	latest := map[string]TrashItem{}
	for _, item := range items {
		if item.removedRevision > lastSaved && item.ID > latest[item.Path].ID {
			latest[item.Path] = item
		}
	}
	for _, revision := range omitted {
		removal.isIncomplete = removal.isIncomplete || revision > lastSaved
	}
	removal.parts = slices.SortedFunc(maps.Values(latest), func(a, b TrashItem) int { return strings.Compare(a.Path, b.Path) })
	removal.otherItemCount = int64(len(items) - len(latest))
	return removal
}

func (i TrashItem) isEmptyDirectory() bool {
	return i.Type == exnode.TypeDirectory && !i.Unreadable && i.Tree.Files+i.Tree.Directories == 0
}

// treeRestorer restores items that were at or below root to the same relative paths at destination.
type treeRestorer struct {
	*Client
	root, destination string
	uploadID          uint64  // whose marks the restored items get, if any
	lastID            TrashID // of the part that is restored last, if any

	mutex       sync.Mutex // guards the fields below
	total       TreeSize
	hasLostPart bool // of a restored tree, which expired or was purged in the trash
}

func (r *treeRestorer) restoreItem(ctx context.Context, formerPath string, id TrashID) error {
	relativePath := strings.TrimPrefix(formerPath, strings.TrimSuffix(r.root, "/"))
	response, err := r.files.RestoreTrash(ctx, &pb.RestoreTrashRequest{
		RequestId: managerclient.NewRequestID(), Path: []byte(formerPath), Id: uint64(id), UploadId: r.uploadID, LastId: uint64(r.lastID),
		Destination: []byte(path.Join(r.destination, relativePath)), Depth: uint32(strings.Count(relativePath, "/")),
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasLostPart = r.hasLostPart || response.GetIsIncomplete()
	r.total.Entries += response.GetEntries()
	r.total.Bytes += response.GetBytes()
	r.total.RestrictedEntries += response.GetRestrictedEntries()
	return err
}

// restoreTree restores the parts of removal under an upload, which keeps the tree unfinished until they are all back.
// A repeated call resumes that upload. Its selection keeps it from finishing what another upload has left open.
func (r *treeRestorer) restoreTree(ctx context.Context, removal treeRemoval) error {
	source := hashRestoreSource(r.root)
	opened, err := r.uploadService.OpenUpload(ctx, &pb.OpenUploadRequest{
		RequestId: managerclient.NewRequestID(), Root: []byte(r.destination), Source: source, Selection: source,
		Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true, Policy: &pb.Policy{MinReplicas: 1}, // it saves no file
	})
	if err != nil {
		return err
	}
	r.uploadID = opened.GetToken().GetId()
	isWhole, err := r.restoreParts(ctx, removal.parts)
	if connect.CodeOf(err) == connect.CodeUnavailable || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	isWhole = isWhole && !removal.isIncomplete && !r.hasLostPart
	_, closeErr := r.uploadService.CloseUpload(ctx, &pb.CloseUploadRequest{
		Token: opened.GetToken(), Completed: isWhole, KeepResumable: !isWhole && (opened.GetResumed() || r.total.Entries > 0),
	})
	return cmp.Or(err, closeErr)
}

// findNewestPart returns the index of an item that was saved last, or -1 if other parts lie below that.
func findNewestPart(parts []TrashItem) (newest int) {
	for index, part := range parts {
		if part.savedRevision >= parts[newest].savedRevision {
			newest = index
		}
	}
	if slices.ContainsFunc(parts[newest+1:], func(part TrashItem) bool { return exnode.IsWithin(part.Path, parts[newest].Path) }) {
		return -1
	}
	return newest
}

// restoreParts takes items in order of path. It restores each directory before it starts on later items.
// The newest item comes last: while that is in the trash, selectLastRemoval gives a repeated call the rest of the same removal.
// isWhole means that each path has an entry now, if only a newer one.
func (r *treeRestorer) restoreParts(ctx context.Context, parts []TrashItem) (isWhole bool, _ error) {
	failures, newest := make([]error, len(parts)), findNewestPart(parts)
	if r.lastID = parts[len(parts)-1].ID; newest >= 0 {
		r.lastID = parts[newest].ID
	}
	restorePart := func(ctx context.Context, index int) error {
		switch err := r.restoreItem(ctx, parts[index].Path, parts[index].ID); {
		case connect.CodeOf(err) == connect.CodeUnavailable:
			return err // the others would each wait for the timeout too
		case connect.CodeOf(err) != connect.CodeAlreadyExists || !parts[index].isEmptyDirectory():
			failures[index] = err
		}
		return nil
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRestores)
	for index, part := range parts {
		if index == newest {
			continue
		}
		done := make(chan struct{})
		group.Go(func() error {
			defer close(done)
			return restorePart(groupCtx, index)
		})
		if part.Type == exnode.TypeDirectory {
			<-done
		}
	}
	if err := group.Wait(); err != nil {
		return false, err
	}
	if refused := slices.IndexFunc(failures, func(err error) bool { return connect.CodeOf(err) == connect.CodeResourceExhausted }); newest >= 0 && refused >= 0 {
		failures[newest] = failures[refused]
	} else if newest >= 0 {
		if err := restorePart(ctx, newest); err != nil {
			return false, err
		}
	}
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		isWhole = !slices.ContainsFunc(failures, func(err error) bool { return connect.CodeOf(err) != connect.CodeAlreadyExists })
		return isWhole, fmt.Errorf("restored only %d of the %d items of %q: %w", len(parts)-len(failures), len(parts), r.root, classifyError(failures[0]))
	}
	return true, nil
}
