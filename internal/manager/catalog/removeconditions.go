package catalog

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// checkDirectoryConditions evaluates if_finished and if_recreatable, which no command before format 4 sets.
func (a *Access) checkDirectoryConditions(root Entry, request *pb.RemoveRequest) error {
	switch {
	case !root.IsDirectory():
	case request.GetIfRecreatable() && !a.isRecreatable(root):
		return reject(connect.CodeFailedPrecondition, "directory %q has owner %s and mode %04o, which a new one might not get", root.Path, root.Owner, root.Attributes.GetMode())
	case request.GetIfFinished():
		return a.reader.checkFinished(root)
	}
	return nil
}

// isRecreatable reports whether a directory has the mode of a missing parent, or is the caller's and not shared with a group. If it
// has not its parent's group, nobody else may be able to create it: findRecreatedDirectory restores a public directory only for its owner.
func (a *Access) isRecreatable(directory Entry) bool {
	if directory.Group != directory.above.Group && (directory.Owner != a.user || !a.isOnlyWriter(*directory.above)) {
		return false
	}
	mode := directory.Attributes.GetMode()
	return mode == sharedDirectoryMode || directory.Owner == a.user && (directory.Group == "" || mode&0o020 == 0)
}

func (a *Access) isOnlyWriter(directory Entry) bool {
	mode := directory.Attributes.GetMode()
	return directory.Owner == a.user && mode&0o002 == 0 && (directory.Group == "" || mode&0o020 == 0)
}

// checkFinished rejects a directory whose removal would delete a mark or abort an upload.
func (r *reader) checkFinished(directory Entry) error {
	tree, err := r.GetTree(directory)
	if err != nil {
		return err
	}
	if marks, err := r.ListMarks(tree); err != nil {
		return err
	} else if len(marks) > 0 {
		return reject(connect.CodeFailedPrecondition, "upload %d has not finished directory %q", marks[0].Upload, directory.Path)
	}
	for upload, err := range r.scanUploadsWithin(directory.Path) {
		if err != nil {
			return err
		} else if upload.isTree() {
			return reject(connect.CodeFailedPrecondition, "upload %d is saving into directory %q", upload.ID, directory.Path)
		}
	}
	return nil
}
