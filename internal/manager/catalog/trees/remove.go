package trees

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// RemoveTree executes the command that moves a file or a tree to the trash, or purges it.
func (t *Transaction) RemoveTree(request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	root, err := t.Access.RequireEntry(string(request.GetPath()))
	if connect.CodeOf(err) == connect.CodeNotFound && request.GetRecursive() {
		// An upload can hold space at a path that has no entry yet.
		if uploadCount, err := t.AbandonUploads(string(request.GetPath())); err != nil || uploadCount > 0 {
			return &pb.RemoveResponse{}, err
		}
	}
	if err != nil {
		return nil, err
	}
	if t.IsFormat1Command {
		return t.removeFormat1Batch(root, request)
	}
	response, err := t.PlanRemoval(t.Access, root, request)
	fileMarks, marksErr := t.EncodeFileMarks(root)
	if err := cmp.Or(err, marksErr, t.AbortUploadsInto(root), t.RecordRemoval(root, "")); err != nil {
		return nil, err
	}
	t.WriteTombstone(root, "")
	if request.GetIfRecreatable() {
		t.ReservePathTemporarily(root)
	}
	if request.GetPurge() {
		err = t.PurgeEntry(root)
	} else {
		err = t.MoveToTrash(root, false, fileMarks...)
	}
	if err == nil && request.GetRecursive() {
		_, err = t.AbandonUploads(root.Path)
	}
	return response, err
}

// PlanRemoval returns the result of a request whose path has the entry root. It writes nothing.
func (r *Reader) PlanRemoval(access *namespace.Access, root namespace.Entry, request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	if err := r.checkRemovalConditions(root, request); err != nil {
		return nil, err
	}
	if err := cmp.Or(access.Check(namespace.RightUnlink, root), r.checkDirectoryConditions(access, root, request)); err != nil {
		return nil, err
	}
	totals, err := r.CountTree(root)
	return &pb.RemoveResponse{Entries: totals.CountEntries(), Bytes: totals.Bytes}, cmp.Or(err, access.CheckRemoveDescendants(root))
}

func (r *Reader) checkRemovalConditions(root namespace.Entry, request *pb.RemoveRequest) error {
	if root.Path == core.RootPath {
		return core.Reject(connect.CodeInvalidArgument, "the root directory cannot be removed")
	}
	if expected, actual := request.GetExpectedType(), root.Attributes.GetType(); expected != pb.FileType_FILE_TYPE_UNSPECIFIED && expected != actual {
		return core.Reject(connect.CodeNotFound, "%q has type %s, expected %s", root.Path, actual, expected)
	}
	if version := exnode.Version(request.GetIfVersion()); version != 0 {
		if err := r.CheckUnchangedSince(root.Path, &root, version); err != nil {
			return err
		}
	}
	totals, err := r.CountTree(root)
	if err == nil && totals.CountEntries() > 1 && !request.GetRecursive() {
		return core.Reject(connect.CodeFailedPrecondition, "directory %q is not empty, and the removal is not recursive", root.Path)
	}
	return err
}

// checkDirectoryConditions evaluates if_finished and if_recreatable, which no command before format 4 sets.
func (r *Reader) checkDirectoryConditions(access *namespace.Access, root namespace.Entry, request *pb.RemoveRequest) error {
	switch {
	case !root.IsDirectory():
	case request.GetIfRecreatable() && !r.isRecreatable(access, root):
		return core.Reject(connect.CodeFailedPrecondition, "directory %q has owner %s and mode %04o, which a new one might not get", root.Path, root.Owner, root.Attributes.GetMode())
	case request.GetIfFinished():
		return r.checkFinished(root)
	}
	return nil
}

// isRecreatable reports whether a directory has the mode of a missing parent, or is the caller's and not shared with a group. If it
// has not its parent's group, nobody else may be able to create it: findRecreatedDirectory restores a public directory only for its owner.
func (r *Reader) isRecreatable(access *namespace.Access, directory namespace.Entry) bool {
	if directory.Group != directory.Above.Group && (directory.Owner != access.User || !r.isOnlyWriter(access, *directory.Above)) {
		return false
	}
	mode := directory.Attributes.GetMode()
	return mode == namespace.SharedDirectoryMode || directory.Owner == access.User && (directory.Group == "" || mode&0o020 == 0)
}

func (r *Reader) isOnlyWriter(access *namespace.Access, directory namespace.Entry) bool {
	mode := directory.Attributes.GetMode()
	return directory.Owner == access.User && mode&0o002 == 0 && (directory.Group == "" || mode&0o020 == 0)
}

// checkFinished rejects a directory whose removal would delete a mark or abort an upload.
func (r *Reader) checkFinished(directory namespace.Entry) error {
	tree, err := r.GetTree(directory)
	if err != nil {
		return err
	}
	if marks, err := r.ListMarks(tree); err != nil {
		return err
	} else if len(marks) > 0 {
		return core.Reject(connect.CodeFailedPrecondition, "upload %d has not finished directory %q", marks[0].Upload, directory.Path)
	}
	for upload := range r.ScanUploadsWithin(directory.Path) {
		if upload.IsTree() {
			return core.Reject(connect.CodeFailedPrecondition, "upload %d is saving into directory %q", upload.ID, directory.Path)
		}
	}
	return nil
}
