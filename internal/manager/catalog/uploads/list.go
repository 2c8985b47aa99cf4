package uploads

import (
	"cmp"
	"maps"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ListUploads describes the uploads whose root is at or below a path, or which have a mark
// there, in order of ID. It omits others' uploads to paths that the caller may not see.
func (r *Reader) ListUploads(access *namespace.Access, path string) ([]*pb.UploadInfo, error) {
	if err := core.ValidatePath(path); err != nil {
		return nil, err
	}
	marks, err := access.ListMarksAt(path)
	if err != nil {
		return nil, err
	}
	infos := map[core.UploadID]*pb.UploadInfo{}
	for _, mark := range marks {
		if infos[mark.Upload], err = r.describeMark(mark); err != nil {
			return nil, err
		}
	}
	for upload := range r.ScanUploads() {
		if !access.IsOwner(upload.Owner) && !access.MaySearchFormerAncestors(upload) {
			delete(infos, upload.ID)
		} else if infos[upload.ID] != nil || exnode.IsWithin(upload.Root, path) {
			infos[upload.ID] = r.describeUpload(upload)
		}
	}
	var visible []*pb.UploadInfo
	for _, id := range slices.Sorted(maps.Keys(infos)) {
		root, knownPath := string(infos[id].GetRoot()), path
		if r.PredatesFormat(3) {
			knownPath = root
		}
		if isVisible, err := access.MaySeePath(root, knownPath); err != nil {
			return nil, err
		} else if isVisible || access.IsOwner(infos[id].GetOwner()) {
			visible = append(visible, infos[id])
		}
	}
	return visible, nil
}

func (r *Reader) describeUpload(upload pending.Upload) *pb.UploadInfo {
	return &pb.UploadInfo{
		Id: uint64(upload.ID), Owner: upload.Owner, Root: []byte(upload.Root), State: upload.GetState(), WriterSite: string(upload.WriterSite),
		RemainingBytes: upload.RemainingBytes, AgeNanos: int64(r.Time().Sub(upload.OpenedAt)), IdleNanos: int64(r.Time().Sub(upload.LastHeartbeat)),
		RegisteredBytes: upload.RegisteredBytes, Progress: upload.Progress,
	}
}

// describeMark describes an upload from its marks. It finds the root only for one that has ended.
func (r *Reader) describeMark(mark pending.Mark) (*pb.UploadInfo, error) {
	info := &pb.UploadInfo{Id: uint64(mark.Upload), Owner: mark.Owner, State: mark.State, AgeNanos: int64(r.Time().Sub(mark.OpenedAt))}
	if mark.State != pb.UploadState_UPLOAD_STATE_ENDED {
		return info, nil
	}
	root, rootID := "", core.DirectoryID(0)
	for directory, err := range r.ScanMarkedDirectories(mark.Upload) {
		if err != nil {
			return nil, err
		}
		if directory.Path != "" && (root == "" || cmp.Or(cmp.Compare(len(directory.Path), len(root)), cmp.Compare(directory.Path, root)) < 0) {
			root, rootID = directory.Path, directory.ID
		}
	}
	if name := string(mark.Record.GetFileName()); name != "" {
		root = core.JoinPath(root, name)
	}
	if info.Root = []byte(root); rootID == 0 || r.PredatesFormat(4) || !r.PredatesFormat(5) {
		return info, nil
	}
	rootMark, err := r.GetFirstMark(mark.Upload, pending.EncodeMarkKey(mark.Upload, rootID))
	info.HasOpenRoot = !rootMark.Record.GetIsClosed()
	return info, err
}

// MayOwnerWriteRoot reports whether an upload's owner may write to the deeper of its root and treePath, which must
// lie one within the other, or to the nearest directory above if that does not exist.
func (r *Reader) MayOwnerWriteRoot(upload pending.Upload, treePath string) (bool, error) {
	access, err := r.NewUserAccess(upload.Owner)
	if err != nil {
		return false, err
	}
	for path := max(upload.Root, treePath); ; path, _ = core.SplitPath(path) {
		entry, found, err := access.GetEntry(path)
		if err != nil || found {
			return found && (access.MayWrite(entry) || !entry.IsDirectory() && access.Permits(namespace.RightUnlink, entry)), core.IgnoreRefusal(err)
		}
	}
}

// TruncateHiddenRoots shortens the root of each ended upload to the part that the caller, who knows
// knownPath, may see. Its marks follow their tree when another user moves it into a private directory.
func (r *Reader) TruncateHiddenRoots(access *namespace.Access, uploads []*pb.UploadInfo, knownPath string) error {
	for _, upload := range uploads {
		for upload.GetState() == pb.UploadState_UPLOAD_STATE_ENDED && len(upload.GetRoot()) > len(core.RootPath) {
			if isVisible, err := access.MaySeePath(string(upload.GetRoot()), knownPath); err != nil {
				return err
			} else if isVisible {
				break
			}
			parentPath, _ := core.SplitPath(string(upload.GetRoot()))
			upload.Root = []byte(parentPath)
		}
	}
	return nil
}

// RedactUploadSizes clears the sizes of other users' uploads, unless the caller may list all that they have saved so far.
func (*Reader) RedactUploadSizes(access *namespace.Access, uploads []*pb.UploadInfo) error {
	for _, upload := range uploads {
		if access.IsOwner(upload.GetOwner()) {
			continue
		} else if isListable, err := access.MayListTree(string(upload.GetRoot())); err != nil {
			return err
		} else if !isListable {
			upload.RemainingBytes, upload.RegisteredBytes, upload.Progress = 0, 0, nil
		}
	}
	return nil
}
