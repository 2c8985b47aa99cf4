package outputs

import (
	"cmp"
	"errors"
	"math"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// abortRowCount is what the end of one upload counts toward BatchLimit.
const abortRowCount = 8

// AbortUploads executes the command that ends the uploads at or below a path, and clears their marks there.
func (t *Transaction) AbortUploads(request *pb.AbortUploadsRequest) (*pb.AbortUploadsResponse, error) {
	path := string(request.GetPath())
	infos, err := t.ListUploads(t.Access, path)
	if err != nil {
		return nil, err
	}
	if len(infos) == 0 {
		return nil, core.Reject(connect.CodeNotFound, "there is no upload at or below %q", path)
	}
	entry, exists, err := t.Access.GetEntry(path)
	if err != nil {
		return nil, err
	}
	response, rowBudget := &pb.AbortUploadsResponse{}, math.MaxInt
	if request.GetIsBatched() {
		rowBudget = core.BatchLimit
	}
	closer := &runCloser{Transaction: t, closure: &pb.RunClosure{}}
	for _, info := range infos {
		isBelowPath := exnode.IsWithin(string(info.GetRoot()), path)
		if !exists && !isBelowPath {
			continue // it only may yet create path
		}
		if !t.Access.IsOwner(info.GetOwner()) && !request.GetIncludesOtherUsers() && !t.PredatesFormat(6) {
			continue
		}
		isAborted, err := t.AcceptOpenFile(entry, info)
		if err == nil && !isAborted {
			isAborted, err = closer.abortListedUpload(info, path, exists && entry.IsDirectory() && t.MayOverruleMarks(entry), &rowBudget)
		}
		if errors.Is(err, core.ErrStepFull) {
			isAborted, rowBudget = true, 0
		} else if err != nil {
			return nil, err
		}
		if isAborted {
			response.Uploads = append(response.Uploads, info)
		}
		if response.HasMore = rowBudget <= 0; response.HasMore {
			break
		}
	}
	if len(response.GetUploads()) == 0 {
		return nil, core.Reject(connect.CodePermissionDenied, "the upload of %q belongs to %s, and only that user or an admin can abort it, at that path", infos[0].GetRoot(), infos[0].GetOwner())
	}
	if closer.closure.GetIncompleteCount() > 0 {
		response.Closure = closer.closure
	}
	t.RecordChange(changelog.Change{Kind: changelog.UploadChanged, Path: path})
	return response, nil
}

// abortListedUpload reports whether the caller may act on the upload. The
// owner of the directory at path may clear the marks that others have left there.
func (c *runCloser) abortListedUpload(info *pb.UploadInfo, path string, ownsDirectory bool, rowBudget *int) (bool, error) {
	id, isOwn := core.UploadID(info.GetId()), c.Access.IsOwner(info.GetOwner())
	if !isOwn && (!ownsDirectory || info.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE) {
		return false, nil
	}
	if !isOwn {
		return c.clearListedMarks(id, path, false, rowBudget)
	}
	upload, isOpen, err := c.GetUpload(id)
	if err == nil && isOpen && (exnode.IsWithin(upload.Root, path) || !upload.Interrupted) {
		// An upload's pending files are those in flight, which its client bounds. They go with it.
		pending, _, scanErr := core.Collect(c.ScanPending(id, ""), core.BatchLimit)
		*rowBudget -= abortRowCount + len(pending)
		err = cmp.Or(scanErr, c.AbortUpload(upload))
	}
	if string(info.GetRoot()) == path { // the mark of a single file is on its parent
		mark, markErr := c.GetMark(id)
		err = cmp.Or(err, markErr)
		if len(mark.Record.GetFileName()) > 0 {
			path, _ = core.SplitPath(path)
		}
	}
	_, clearErr := c.clearListedMarks(id, path, true, rowBudget)
	return true, cmp.Or(err, clearErr)
}

// clearListedMarks clears an upload's marks at or below path, until rowBudget is used up. Unless the upload is the caller's own, it skips others' directories.
func (c *runCloser) clearListedMarks(upload core.UploadID, path string, isOwn bool, rowBudget *int) (hasCleared bool, err error) {
	for directory, err := range c.ScanMarkedDirectories(upload) {
		shouldClear := err == nil && directory.Path != "" && exnode.IsWithin(directory.Path, path)
		if shouldClear && !isOwn {
			var entry namespace.Entry
			entry, _, err = c.GetEntry(directory.Path)
			shouldClear = err == nil && c.MayOverruleMarks(entry)
		}
		if shouldClear {
			if err := c.abortRunAt(pending.MarkID{Upload: upload, Directory: directory.ID}, path); err != nil {
				return true, err
			}
			*rowBudget--
			hasCleared, err = true, c.ClearMark(directory.ID, upload)
		} else if err == nil && isOwn {
			err = c.ReviewMarks(directory.ID) // it may be marked only for a subdirectory's sake
		}
		if err != nil || shouldClear && *rowBudget <= 0 {
			return hasCleared, err
		}
	}
	return hasCleared, nil
}
