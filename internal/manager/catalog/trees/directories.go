package trees

import (
	"cmp"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// MakeDirectory executes the command that creates a directory with its parents, or replaces its metadata.
func (t *Transaction) MakeDirectory(request *pb.MakeDirectoryRequest) (*pb.MakeDirectoryResponse, error) {
	path, entry := string(request.GetPath()), namespace.Entry{Attributes: request.GetAttributes()}
	if err := cmp.Or(core.ValidatePath(path), namespace.ValidateAttributes(entry.Attributes)); err != nil {
		return nil, err
	}
	if !entry.IsDirectory() {
		return nil, core.Reject(connect.CodeInvalidArgument, "attributes of directory %q have type %s", path, entry.Attributes.GetType())
	}
	if err := t.CheckRequiredDirectory(string(request.GetRequiredDirectory())); err != nil {
		return nil, err
	}
	destination, err := t.FindCommitTarget(path, pb.FileType_FILE_TYPE_DIRECTORY)
	switch {
	case err != nil:
		return nil, err
	case destination.Existing == nil:
		_, err = t.PutEntry(destination, entry)
		return &pb.MakeDirectoryResponse{Created: true}, err
	case request.GetReplaceMetadata():
		err = t.replaceDirectoryMetadata(*destination.Existing, entry.Attributes.GetMetadata())
	}
	return &pb.MakeDirectoryResponse{}, err
}

func (t *Transaction) replaceDirectoryMetadata(directory namespace.Entry, metadata []*pb.MetadataEntry) error {
	if directory.Path == core.RootPath {
		return core.Reject(connect.CodeInvalidArgument, "the root directory has no metadata")
	}
	if !t.MayModify(directory.Owner) {
		return t.Access.Refuse(directory, "change the metadata of")
	}
	updated := directory
	updated.Attributes = proto.CloneOf(directory.Attributes)
	updated.Attributes.Metadata = metadata
	t.UpdateEntry(directory, updated)
	return nil
}
