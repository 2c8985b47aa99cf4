package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestPurgeEndsAfterAMoveHasRestrictedAMode(t *testing.T) {
	newDirectory := func(path string, mode uint32) *pb.Command {
		attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: mode}
		return &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: &pb.MakeDirectoryRequest{Path: []byte(path), Attributes: attributes}}}
	}
	for _, format := range []uint32{3, 4} {
		fixture := catalogtest.New(t)
		for index, command := range []*pb.Command{
			newDirectory("/private", 0o700),
			newDirectory("/private/result", 0o064),
			{Operation: &pb.Command_Move{Move: &pb.MoveRequest{Source: []byte("/private/result"), Destination: []byte("/result")}}},
			{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/private"), Purge: true}}},
			{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}},
		} {
			command.Format, command.RequestId, command.Caller = format, fmt.Append(nil, index), &pb.Caller{Name: "alice"}
			encoded, err := proto.Marshal(command)
			require.NoError(t, err)
			result, err := fixture.Log.Propose(t.Context(), encoded)
			require.NoError(t, err)
			require.Empty(t, result.Value.(*pb.CommandResult).GetErrorMessage())
		}
		hasEntries, err := fixture.GetView().HasPurgedEntries()
		require.NoError(t, err)
		require.False(t, hasEntries, "format %d", format)
		require.Equal(t, format == 3, fixture.GetView().CheckDirectories() != nil, "only a move of format 3 leaves a charge behind")
	}
}
