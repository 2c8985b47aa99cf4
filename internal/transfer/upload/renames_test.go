package upload

import (
	"context"
	"os"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// oneFileService lists one file, and is unavailable for StatBatch.
type oneFileService struct {
	pbconnect.FileServiceClient
	file *pb.File
}

func (s oneFileService) List(context.Context, *pb.ListRequest) (*pb.ListResponse, error) {
	return &pb.ListResponse{Root: s.file}, nil
}

func (oneFileService) StatBatch(context.Context, *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	return nil, connect.NewError(connect.CodeUnavailable, nil)
}

// newRenamePipeline has the local file "new" with the content "local". The remote file "old" has its fingerprint, and savedContent.
func newRenamePipeline(t *testing.T, savedContent string) *pipeline {
	source := t.TempDir()
	require.NoError(t, os.WriteFile(source+"/new", []byte("local"), 0o644))
	tree, err := localsource.OpenTree([]string{source}, nil, nil)
	require.NoError(t, err)
	entry, err := tree.Lookup("new")
	require.NoError(t, err)
	digest := exnode.BlockHashes(nil).AppendBlocks([]byte(savedContent)).Digest()
	service := oneFileService{file: &pb.File{
		Path: []byte("/run/old"), Size: entry.Size(), Extents: []*pb.Extent{{Length: entry.Size(), Digest: digest[:]}},
		Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, SourceFingerprint: entry.Fingerprint()},
	}}
	return &pipeline{put: &put{tree: tree}, operation: &operation{ctx: t.Context(), root: "/run", reader: listing.Reader{Files: service}}}
}

func TestOutageIsNoRejectionOfARename(t *testing.T) {
	err := newRenamePipeline(t, "local").repeatRename(localsource.Rename{OldPath: "old", NewPath: "new"}, false)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

func TestFileWithOtherDigestsIsNotRenamed(t *testing.T) {
	require.NoError(t, newRenamePipeline(t, "other").repeatRename(localsource.Rename{OldPath: "old", NewPath: "new"}, false))
}

func TestNewSessionDoesNotRecreateTheRootOfRemovedSources(t *testing.T) {
	p := &pipeline{put: &put{}, operation: &operation{ctx: t.Context()}}
	p.setRoot(exnode.File{Path: "/run"})
	require.NoError(t, p.checkEarlierSessions())
	p.removals.addFile(removedFile{relativePath: "out1"})
	require.Equal(t, connect.CodeAborted, connect.CodeOf(p.checkEarlierSessions()))
}
