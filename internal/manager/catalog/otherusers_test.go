package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestPinLastsUntilEveryUserHasWithdrawnIt(t *testing.T) {
	owner := startSession(t)
	contentID := exnode.ContentID(owner.mustSaveFile(catalogtest.NewFile("/file", 1)).GetContentId())
	readers := []session{owner.switchUser("bob"), owner.switchUser("carol")}
	for _, reader := range readers {
		require.NoError(t, reader.requestPolicy(&pb.PolicyChange{Sites: []string{"site-04"}}))
	}
	for index, reader := range readers {
		require.NoError(t, reader.requestPolicy(&pb.PolicyChange{Trim: true}))
		content, err := owner.GetView().RequireContent(contentID)
		require.NoError(t, err)
		require.Len(t, content.Policy.PinnedSites, 1-index)
		require.Zero(t, owner.getUsage("bob"))
		checkInvariants(t, owner.GetView())
	}
}

func TestOverwriteDropsAnAdditionThatExceedsItsUsersQuota(t *testing.T) {
	owner := startSession(t)
	owner.mustSaveFile(catalogtest.NewFile("/file", 1))
	owner.addGroup("team", "bob")
	owner.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: &pb.SetQuotaRequest{Name: "bob", QuotaBytes: 2 * catalogtest.ExtentLength}}})
	require.NoError(t, owner.switchUser("bob").requestPolicy(&pb.PolicyChange{Replicas: 4}))
	for _, step := range []struct{ extentCount, expectedCharge int }{{2, 2}, {3, 0}} {
		owner.mustSaveFile(catalogtest.NewFile("/file", step.extentCount))
		require.EqualValues(t, step.expectedCharge*catalogtest.ExtentLength, owner.getUsage("bob"))
		require.EqualValues(t, step.extentCount*catalogtest.ExtentLength, owner.getUsage("alice"))
		checkInvariants(t, owner.GetView())
	}
}

func TestFirstUserCannotCloseTheMultipartDirectories(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/.s3-multipart/uploads/1", 0))
	for _, path := range []string{"/.s3-multipart", "/.s3-multipart/uploads"} {
		requireErrorCode(t, connect.CodePermissionDenied, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(path), ModeChanges: newModeAssignment(0o755)}))
	}
}

func TestUploadHasNoRightsBelowAPrivateDirectory(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/private/embargoed/run/file", 0))
	s.mustSetMode("/private", 0o700, "")
	view := s.GetView()
	for _, test := range []struct {
		owner, root string
		expected    bool
	}{{"bob", "/private/new", false}, {"bob", "/private", false}, {"bob", "/new/run", true}, {"alice", "/private/new", true}} {
		mayWrite, err := view.MayOwnerWriteRoot(catalog.Upload{Owner: test.owner, Root: test.root}, "/")
		require.NoError(t, err)
		require.Equal(t, test.expected, mayWrite, test)
	}
	ended := &pb.UploadInfo{Root: []byte("/private/embargoed/run"), State: pb.UploadState_UPLOAD_STATE_ENDED}
	require.NoError(t, view.TruncateHiddenRoots(view.NewAccess(&pb.Caller{Name: "bob"}), []*pb.UploadInfo{ended}, "/"))
	require.Equal(t, "/private", string(ended.GetRoot()))
}
