package fileservice

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestExtentsInTheTrashNeedAKnownDigestAndTheRightToRead(t *testing.T) {
	f, file := newFixture(t), catalogtest.NewFile("/run/chk", 3)
	contentID, known := f.saveFile(file).GetContentId(), file.GetExtents()[1]
	f.saveFile(catalogtest.NewFile("/run/chk", 1))
	listExtents := func(user string, digest []byte) (extentCount int) {
		response, err := f.service.ListExtents(catalogtest.WithUser(t.Context(), user), &pb.ListExtentsRequest{
			ContentId: contentID, KnownOffset: known.GetOffset(), KnownDigest: digest, SkipLeaseWait: true,
		})
		if err != nil {
			require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
		}
		return len(response.GetExtents())
	}
	require.Equal(t, 3, listExtents("bob", known.GetDigest()))
	require.Zero(t, listExtents("alice", nil))
	require.Zero(t, listExtents("alice", make([]byte, len(known.GetDigest()))))

	f.MustPropose(f.ctx, &pb.Command{Operation: &pb.Command_ChangeAccess{ChangeAccess: &pb.ChangeAccessRequest{
		Path: []byte("/run"), ModeChanges: []*pb.ModeChange{{ClearBits: 0o077}},
	}}})
	require.Zero(t, listExtents("bob", known.GetDigest()))
	require.Equal(t, 3, listExtents("alice", known.GetDigest()))

	f.MustPropose(f.ctx, &pb.Command{Operation: &pb.Command_EmptyTrash{EmptyTrash: &pb.EmptyTrashRequest{Path: []byte("/run")}}})
	require.Zero(t, listExtents("alice", known.GetDigest()))
}
