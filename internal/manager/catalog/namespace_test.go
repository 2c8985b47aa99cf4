package catalog_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func (s session) saveEmptyFiles(pathFormat string, fileCount int) {
	updates := make([]*pb.FileUpdate, fileCount)
	for index := range updates {
		updates[index] = catalogtest.NewFile(fmt.Sprintf(pathFormat, index), 0)
	}
	s.SaveFiles(s.ctx, s.token, updates...)
}

func TestOnlyOwnerOrAdminChangesAFile(t *testing.T) {
	alice := startSession(t)
	alice.mustSaveFile(catalogtest.NewFile("/run/alice", 1))
	bob := alice.switchUser("bob")
	bob.mustSaveFile(catalogtest.NewFile("/run/bob", 1))

	bob.requireRejected(connect.CodePermissionDenied, catalogtest.NewFile("/run/alice", 1))
	requireErrorCode(t, connect.CodePermissionDenied, bob.removeTree("/run/alice"))
	requireErrorCode(t, connect.CodePermissionDenied, bob.moveTree("/run/alice", "/moved"))
	requireErrorCode(t, connect.CodePermissionDenied, bob.moveTree("/run/bob", "/run/alice"))
	requireErrorCode(t, connect.CodePermissionDenied, alice.removeTree("/run"))
	_, err := bob.Propose(bob.ctx, alice.NewSaveCommand(alice.ctx, alice.token, catalogtest.NewFile("/other", 1)))
	requireErrorCode(t, connect.CodePermissionDenied, err)

	bob.mustSaveFile(&pb.FileUpdate{Path: []byte("/run"), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o700}}})
	directory := listEntries(t, alice.GetView())[0]
	require.Equal(t, "alice", directory.Owner)
	require.EqualValues(t, 0o1777, directory.Attributes.GetMode())
	require.Equal(t, []string{"/run/", "/run/alice", "/run/bob"}, alice.listSortKeys())

	admin := alice
	admin.ctx = transport.WithPeer(t.Context(), identity.Identity{Role: identity.RoleAdmin, Name: "root"})
	require.NoError(t, admin.moveTree("/run", "/archive"))
	require.Equal(t, "alice", listEntries(t, alice.GetView())[0].Owner)
	require.NoError(t, admin.removeTree("/archive"))
	require.Empty(t, alice.listSortKeys())
}

func TestRejectedNamespaceChangesHaveNoEffect(t *testing.T) {
	s := startSession(t)
	for _, path := range []string{"/a/1", "/a/2", "/a/b/3", "/c/1", "/file"} {
		s.mustSaveFile(catalogtest.NewFile(path, 1))
	}
	before := s.listSortKeys()

	s.requireRejected(connect.CodeFailedPrecondition, catalogtest.NewFile("/a", 1))
	s.requireRejected(connect.CodeFailedPrecondition, catalogtest.NewFile("/file/x/y", 1))
	requireErrorCode(t, connect.CodeInvalidArgument, s.removeTree("/"))
	requireErrorCode(t, connect.CodeNotFound, s.removeTree("/fil"))
	_, err := s.remove(&pb.RemoveRequest{Path: []byte("/a")})
	requireErrorCode(t, connect.CodeFailedPrecondition, err)
	_, err = s.remove(&pb.RemoveRequest{Path: []byte("/file"), ExpectedType: pb.FileType_FILE_TYPE_DIRECTORY})
	requireErrorCode(t, connect.CodeNotFound, err)
	requireErrorCode(t, connect.CodeInvalidArgument, s.moveTree("/a", "/a/b/c"))
	requireErrorCode(t, connect.CodeInvalidArgument, s.moveTree("/a/b", "/a"))
	requireErrorCode(t, connect.CodeInvalidArgument, s.moveTree("/file", "/file"))
	requireErrorCode(t, connect.CodeInvalidArgument, s.moveTree("/a", strings.Repeat("/d", 2047)))
	requireErrorCode(t, connect.CodeFailedPrecondition, s.moveTree("/a", "/c"))
	requireErrorCode(t, connect.CodeFailedPrecondition, s.moveTree("/a", "/file"))
	requireErrorCode(t, connect.CodeFailedPrecondition, s.moveTree("/file", "/a"))
	require.Equal(t, before, s.listSortKeys())
}

func TestDuplicateOfRejectedCommandStaysRejected(t *testing.T) {
	s := startSession(t)
	removal := &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/file")}}}
	_, err := s.Propose(s.ctx, removal)
	requireErrorCode(t, connect.CodeNotFound, err)
	s.mustSaveFile(catalogtest.NewFile("/file", 1))

	_, err = s.Propose(s.ctx, removal)
	requireErrorCode(t, connect.CodeNotFound, err)
	require.Equal(t, []string{"/file"}, s.listSortKeys())
}
