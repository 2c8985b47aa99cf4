package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

func (s session) setDirectoryMetadata(path, value string) error {
	attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Metadata: []*pb.MetadataEntry{{Key: "name", Value: value}}}
	request := &pb.MakeDirectoryRequest{Path: []byte(path), Attributes: attributes, ReplaceMetadata: true}
	_, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
	return err
}

func TestNewDirectoryMetadataAbortsAConditionalRemoval(t *testing.T) {
	s := startSession(t)
	removeIfUnchanged := func(version uint64) error {
		_, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/a"), IfVersion: version}}})
		return err
	}
	require.NoError(t, s.setDirectoryMetadata("/a", "first"))
	before := listEntries(t, s.GetView())[0]
	require.NoError(t, s.setDirectoryMetadata("/a", "second"))
	requireErrorCode(t, connect.CodePermissionDenied, s.switchUser("bob").setDirectoryMetadata("/a", "third"))
	requireErrorCode(t, connect.CodeInvalidArgument, s.setDirectoryMetadata("/", "root"))
	after := listEntries(t, s.GetView())[0]
	require.Equal(t, "second", pbconv.DecodeAttributes(after.Attributes).Metadata["name"])

	requireErrorCode(t, connect.CodeAborted, removeIfUnchanged(uint64(before.Revision)))
	require.NoError(t, removeIfUnchanged(uint64(after.Revision)))
}

func TestMakeDirectoryChecksTheRequiredDirectory(t *testing.T) {
	s := startSession(t)
	makeDirectory := func(path, requiredDirectory string) error {
		attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY}
		request := &pb.MakeDirectoryRequest{Path: []byte(path), Attributes: attributes, RequiredDirectory: []byte(requiredDirectory)}
		_, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
		return err
	}
	requireErrorCode(t, connect.CodeNotFound, makeDirectory("/a/b/c", "/a"))
	requireErrorCode(t, connect.CodeNotFound, makeDirectory("/a", "/a"))
	require.Empty(t, listEntries(t, s.GetView()))
	require.NoError(t, makeDirectory("/a", ""))
	require.NoError(t, makeDirectory("/a/b/c", "/a"))
}
