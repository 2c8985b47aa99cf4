package depot

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func FuzzParseFillItems(f *testing.F) {
	key, id, hashes := make([]byte, exnode.KeySize), exnode.NewDepotID(), exnode.BlockHashes(nil).AppendBlocks([]byte("data"))
	digest := hashes.Digest()
	for _, item := range []*pb.FillRequest_Item{{BlockHashes: hashes}, {Sources: []*pb.FillRequest_Source{{ReadKey: key}}}} {
		item.WriteKey, item.Length, item.Digest = key, 4, digest[:]
		body, err := proto.Marshal(&pb.FillRequest{Items: []*pb.FillRequest_Item{item, item}, SourceDepots: []*pb.FillRequest_SourceDepot{{Id: id[:], Address: "127.0.0.1:1"}}})
		require.NoError(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		request := &pb.FillRequest{}
		if proto.Unmarshal(body, request) != nil {
			return
		}
		items, byteCount, _ := parseFillItems(request)
		require.LessOrEqual(t, byteCount, int64(wire.MaxFillBytes))
		for _, item := range items {
			require.NoError(t, wire.ValidateLength(item.Length))
			if len(item.Sources) == 0 {
				require.Len(t, item.Hashes, exnode.CountBlocks(item.Length)*exnode.HashSize)
				require.Equal(t, item.Digest, item.Hashes.Digest())
			}
		}
	})
}
