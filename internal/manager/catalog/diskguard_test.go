package catalog_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestLowDiskSpaceRefusesOnlyNewGrowth(t *testing.T) {
	f, ctx := catalogtest.New(t), catalogtest.WithUser(t.Context(), "mira")
	var spaceErr error
	f.GuardDiskSpace(func() error { return spaceErr })
	newMakeDirectory := func(path string) *pb.Command {
		return &pb.Command{RequestId: []byte(path), Operation: &pb.Command_MakeDirectory{MakeDirectory: &pb.MakeDirectoryRequest{
			Path: []byte(path), Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY},
		}}}
	}
	f.MustPropose(ctx, newMakeDirectory("/first"))

	spaceErr = errors.New("too little disk space is left at manager-01")
	_, err := f.Propose(ctx, newMakeDirectory("/second"))
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	require.ErrorContains(t, err, "manager-01")
	require.True(t, f.MustPropose(ctx, newMakeDirectory("/first")).GetReplayed())
	f.MustPropose(ctx, &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/first"), Recursive: true}}})

	spaceErr = nil
	f.MustPropose(ctx, newMakeDirectory("/second"))
}
