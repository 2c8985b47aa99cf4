package catalog

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// abortRowCount is what the end of one upload counts toward BatchLimit.
const abortRowCount = 8

// ListUploads describes the uploads whose root is at or below a path, or which have a mark
// there, in order of ID. It omits others' uploads to paths that the caller may not see.
func (a *Access) ListUploads(path string) ([]*pb.UploadInfo, error) {
	if err := ValidatePath(path); err != nil {
		return nil, err
	}
	marks, err := a.ListMarksAt(path)
	if err != nil {
		return nil, err
	}
	infos := map[UploadID]*pb.UploadInfo{}
	for _, mark := range marks {
		if infos[mark.Upload], err = a.reader.describeMark(mark); err != nil {
			return nil, err
		}
	}
	for upload, err := range a.reader.ScanUploads() {
		if err != nil {
			return nil, err
		}
		if !a.IsOwner(upload.Owner) && !a.maySearchFormerAncestors(upload) {
			delete(infos, upload.ID)
		} else if infos[upload.ID] != nil || exnode.IsWithin(upload.Root, path) {
			infos[upload.ID] = a.reader.describeUpload(upload)
		}
	}
	var visible []*pb.UploadInfo
	for _, id := range slices.Sorted(maps.Keys(infos)) {
		root, knownPath := string(infos[id].GetRoot()), path
		if a.reader.predatesFormat(3) {
			knownPath = root
		}
		if isVisible, err := a.MaySeePath(root, knownPath); err != nil {
			return nil, err
		} else if isVisible || a.IsOwner(infos[id].GetOwner()) {
			visible = append(visible, infos[id])
		}
	}
	return visible, nil
}

func (r *reader) describeUpload(upload Upload) *pb.UploadInfo {
	return &pb.UploadInfo{
		Id: uint64(upload.ID), Owner: upload.Owner, Root: []byte(upload.Root), State: upload.GetState(), WriterSite: string(upload.WriterSite),
		RemainingBytes: upload.RemainingBytes, AgeNanos: int64(r.time.Sub(upload.OpenedAt)), IdleNanos: int64(r.time.Sub(upload.LastHeartbeat)),
		RegisteredBytes: upload.RegisteredBytes, Progress: upload.Progress,
	}
}

// describeMark describes an upload from its marks. It finds the root only for one that has ended.
func (r *reader) describeMark(mark Mark) (*pb.UploadInfo, error) {
	info := &pb.UploadInfo{Id: uint64(mark.Upload), Owner: mark.Owner, State: mark.State, AgeNanos: int64(r.time.Sub(mark.OpenedAt))}
	if mark.State != pb.UploadState_UPLOAD_STATE_ENDED {
		return info, nil
	}
	root, rootID := "", DirectoryID(0)
	for directory, err := range r.scanMarkedDirectories(mark.Upload) {
		if err != nil {
			return nil, err
		}
		if directory.path != "" && (root == "" || cmp.Or(cmp.Compare(len(directory.path), len(root)), cmp.Compare(directory.path, root)) < 0) {
			root, rootID = directory.path, directory.id
		}
	}
	if name := string(mark.record.GetFileName()); name != "" {
		root = joinPath(root, name)
	}
	if info.Root = []byte(root); rootID == 0 || r.predatesFormat(4) || !r.predatesFormat(5) {
		return info, nil
	}
	rootMark, err := r.getFirstMark(mark.Upload, encodeMarkKey(mark.Upload, rootID))
	info.HasOpenRoot = !rootMark.record.GetIsClosed()
	return info, err
}

func (t *transaction) abortUploads(request *pb.AbortUploadsRequest) (*pb.AbortUploadsResponse, error) {
	path := string(request.GetPath())
	infos, err := t.access.ListUploads(path)
	if err != nil {
		return nil, err
	}
	if len(infos) == 0 {
		return nil, reject(connect.CodeNotFound, "there is no upload at or below %q", path)
	}
	entry, exists, err := t.access.GetEntry(path)
	if err != nil {
		return nil, err
	}
	response, rowBudget := &pb.AbortUploadsResponse{}, math.MaxInt
	if request.GetIsBatched() {
		rowBudget = BatchLimit
	}
	closer := &runCloser{transaction: t, closure: &pb.RunClosure{}}
	for _, info := range infos {
		isBelowPath := exnode.IsWithin(string(info.GetRoot()), path)
		if !exists && !isBelowPath {
			continue // it only may yet create path
		}
		isAborted, err := t.acceptOpenFile(entry, info)
		if err == nil && !isAborted {
			isAborted, err = closer.abortListedUpload(info, path, exists && entry.IsDirectory() && t.access.IsOwner(entry.Owner), &rowBudget)
		}
		if errors.Is(err, errStepFull) {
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
		return nil, reject(connect.CodePermissionDenied, "the upload of %q belongs to %s, and only that user or an admin can abort it, at that path", infos[0].GetRoot(), infos[0].GetOwner())
	}
	if closer.closure.GetIncompleteCount() > 0 {
		response.Closure = closer.closure
	}
	t.recordChange(Change{Kind: UploadChanged, Path: path})
	return response, nil
}

// abortListedUpload reports whether the caller may act on the upload. The
// owner of the directory at path may clear the marks that others have left there.
func (c *runCloser) abortListedUpload(info *pb.UploadInfo, path string, ownsDirectory bool, rowBudget *int) (bool, error) {
	id, isOwn := UploadID(info.GetId()), c.access.IsOwner(info.GetOwner())
	if !isOwn && (!ownsDirectory || info.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE) {
		return false, nil
	}
	if !isOwn {
		return c.clearListedMarks(id, path, false, rowBudget)
	}
	upload, isOpen, err := c.GetUpload(id)
	if err == nil && isOpen && (exnode.IsWithin(upload.Root, path) || !upload.Interrupted) {
		// An upload's pending files are those in flight, which its client bounds. They go with it.
		pending, _, scanErr := Collect(c.ScanPending(id, ""), BatchLimit)
		*rowBudget -= abortRowCount + len(pending)
		err = cmp.Or(scanErr, c.abortUpload(upload))
	}
	if string(info.GetRoot()) == path { // the mark of a single file is on its parent
		mark, markErr := c.getMark(id)
		err = cmp.Or(err, markErr)
		if len(mark.record.GetFileName()) > 0 {
			path, _ = splitPath(path)
		}
	}
	_, clearErr := c.clearListedMarks(id, path, true, rowBudget)
	return true, cmp.Or(err, clearErr)
}

// clearListedMarks clears an upload's marks at or below path, until rowBudget is used up. Unless the upload is the caller's own, it skips others' directories.
func (c *runCloser) clearListedMarks(upload UploadID, path string, isOwn bool, rowBudget *int) (hasCleared bool, err error) {
	for directory, err := range c.scanMarkedDirectories(upload) {
		shouldClear := err == nil && directory.path != "" && exnode.IsWithin(directory.path, path)
		if shouldClear && !isOwn {
			var entry Entry
			entry, _, err = c.GetEntry(directory.path)
			shouldClear = err == nil && c.access.IsOwner(entry.Owner)
		}
		if shouldClear {
			if err := c.abortRunAt(markID{upload, directory.id}, path); err != nil {
				return true, err
			}
			*rowBudget--
			hasCleared, err = true, c.clearMark(directory.id, upload)
		} else if err == nil && isOwn {
			err = c.reviewMarks(directory.id) // it may be marked only for a subdirectory's sake
		}
		if err != nil || shouldClear && *rowBudget <= 0 {
			return hasCleared, err
		}
	}
	return hasCleared, nil
}
