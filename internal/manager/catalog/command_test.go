package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

func TestFieldOfALaterReleaseIsNeverIgnored(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1)
	fixture, ctx := catalogtest.New(t), catalogtest.WithUser(t.Context(), "alice")
	request := &pb.MakeDirectoryRequest{Path: []byte("/directory"), Attributes: pbconv.EncodeAttributes(exnode.Attributes{Type: exnode.TypeDirectory})}
	command := &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: request}}
	for _, message := range []proto.Message{command, request, request.GetAttributes()} {
		message.ProtoReflect().SetUnknown(unknownField)
		_, err := fixture.Propose(ctx, command)
		require.Equal(t, connect.CodeUnimplemented, connect.CodeOf(err), "from a newer client")

		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		_, err = fixture.Log.Propose(ctx, encoded)
		require.ErrorContains(t, err, "upgrade the manager", "from a newer manager")
		require.Zero(t, fixture.Store.AppliedIndex())
		message.ProtoReflect().SetUnknown(nil)
	}
	require.True(t, fixture.MustPropose(ctx, command).GetMakeDirectory().GetCreated())
}
