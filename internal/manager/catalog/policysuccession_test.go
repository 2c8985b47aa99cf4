package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestMovedFileInheritsThePolicyOfTheReplacedOne(t *testing.T) {
	s := startSession(t)
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{PinnedSites: []string{"site-02"}})
	s.saveFileWithMode("/restart/data", 0o644)
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{MinReplicas: 2})
	saved := s.saveFileWithMode("/next/data", 0o644)
	require.NoError(t, s.moveTree("/next/data", "/restart/data"))
	content, err := s.GetView().RequireContent(exnode.ContentID(saved.GetContentId()))
	require.NoError(t, err)
	require.Equal(t, 3, content.Policy.MinReplicas)
	require.Equal(t, []exnode.Site{"site-02"}, content.Policy.PinnedSites)
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: &pb.ReassessExtentsCommand{}}})
	checkInvariants(t, s.GetView())
}

func TestMoveChargesInheritedReplicasToItsCaller(t *testing.T) {
	s := startSession(t)
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{PinnedSites: []string{"site-01", "site-02", "site-03", "site-04"}})
	s.saveFileWithMode("/shared/pinned", 0o644)
	s.mustSetMode("/shared", 0o777, "")
	s.switchUser("bob").saveFileWithMode("/shared/data", 0o666)
	require.NoError(t, s.moveTree("/shared/data", "/shared/pinned"))
	require.Equal(t, []int64{catalogtest.ExtentLength, catalogtest.ExtentLength}, []int64{s.getUsage("alice"), s.getUsage("bob")})
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: &pb.ReassessExtentsCommand{}}})
}

func TestMoveInheritsNoExclusionThatLeavesTooFewSites(t *testing.T) {
	s := startSession(t)
	s.saveFileWithMode("/file", 0o644)
	require.NoError(t, s.requestPolicy(&pb.PolicyChange{Trim: true, Sites: []string{"site-04", "site-05"}}))
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{MinReplicas: 4})
	saved := s.mustSaveFile(newCommitUpdate("/next", 1, catalogtest.NewExtent(0, 1, 2, 3, 4)), func(c *pb.Confirmation) { c.ManagerSites = 4 })
	require.NoError(t, s.moveTree("/next", "/file"))
	content, err := s.GetView().RequireContent(exnode.ContentID(saved.GetContentId()))
	require.NoError(t, err)
	require.Equal(t, []exnode.Site{"site-04"}, content.Policy.ExcludedSites)
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: &pb.ReassessExtentsCommand{}}})
}
