package catalog

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (t *transaction) removeTree(request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	root, err := t.access.RequireEntry(string(request.GetPath()))
	if connect.CodeOf(err) == connect.CodeNotFound && request.GetRecursive() {
		// An upload can hold space at a path that has no entry yet.
		if uploadCount, err := t.abandonUploads(string(request.GetPath())); err != nil || uploadCount > 0 {
			return &pb.RemoveResponse{}, err
		}
	}
	if err != nil {
		return nil, err
	}
	if t.isFormat1Command {
		return t.removeFormat1Batch(root, request)
	}
	response, err := t.access.PlanRemoval(root, request)
	fileMarks, marksErr := t.encodeFileMarks(root)
	if err := cmp.Or(err, marksErr, t.abortUploadsInto(root), t.recordRemoval(root, "")); err != nil {
		return nil, err
	}
	t.writeTombstone(root, "")
	if request.GetIfRecreatable() {
		t.reservePathTemporarily(root)
	}
	if request.GetPurge() {
		err = t.purgeEntry(root)
	} else {
		err = t.moveToTrash(root, false, fileMarks...)
	}
	if err == nil && request.GetRecursive() {
		_, err = t.abandonUploads(root.Path)
	}
	return response, err
}

// PlanRemoval returns the result of a request whose path has the entry root. It writes nothing.
func (a *Access) PlanRemoval(root Entry, request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	if err := a.reader.checkRemovalConditions(root, request); err != nil {
		return nil, err
	}
	if err := cmp.Or(a.Check(RightUnlink, root), a.checkDirectoryConditions(root, request)); err != nil {
		return nil, err
	}
	totals, err := a.reader.countTree(root)
	return &pb.RemoveResponse{Entries: totals.CountEntries(), Bytes: totals.Bytes}, cmp.Or(err, a.checkRemoveDescendants(root))
}

func (r *reader) checkRemovalConditions(root Entry, request *pb.RemoveRequest) error {
	if root.Path == rootPath {
		return reject(connect.CodeInvalidArgument, "the root directory cannot be removed")
	}
	if expected, actual := request.GetExpectedType(), root.Attributes.GetType(); expected != pb.FileType_FILE_TYPE_UNSPECIFIED && expected != actual {
		return reject(connect.CodeNotFound, "%q has type %s, expected %s", root.Path, actual, expected)
	}
	if version := exnode.Version(request.GetIfVersion()); version != 0 {
		if err := r.checkUnchangedSince(root.Path, &root, version); err != nil {
			return err
		}
	}
	totals, err := r.countTree(root)
	if err == nil && totals.CountEntries() > 1 && !request.GetRecursive() {
		return reject(connect.CodeFailedPrecondition, "directory %q is not empty, and the removal is not recursive", root.Path)
	}
	return err
}

// checkRemoveDescendants rejects the removal of a tree unless the caller could remove
// its entries one by one. It reads only the directories that hold someone else's entries.
func (a *Access) checkRemoveDescendants(root Entry) error {
	if !root.IsDirectory() || a.isAdmin {
		return nil
	}
	directory, err := a.reader.getDirectory(root.Directory)
	if err != nil || len(directory.summary.users) == 0 || root.Owner == a.user && !directory.summary.hasOtherOwner(a.user) {
		return err
	}
	if err := a.CheckRead(root); err != nil {
		return err
	}
	for child, err := range a.reader.scanChildren(root, "") {
		if err != nil {
			return err
		}
		if err := cmp.Or(a.Check(RightUnlink, child), a.checkRemoveDescendants(child)); err != nil {
			return err
		}
	}
	return nil
}
