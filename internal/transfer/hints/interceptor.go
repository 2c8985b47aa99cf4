package hints

import (
	"context"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// ObserveCalls is a [connect.UnaryInterceptorFunc] for the clients of the managers' services. It prepares
// an upload when that is being opened, and records the depots that the managers name.
func (w *Warmer) ObserveCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if opening, isOpening := request.Any().(*pb.OpenUploadRequest); isOpening {
			w.PrepareUpload(opening.GetRemainingBytes())
		}
		response, err := next(ctx, request)
		if err != nil {
			return response, err
		}
		switch message := response.Any().(type) {
		case *pb.OpenUploadResponse:
			var online []*pb.Depot
			for _, info := range message.GetDepots() {
				if info.GetOnline() {
					online = append(online, info.GetDepot())
				}
			}
			w.RecordDepots(decodeDepots(online), true)
		case *pb.ListResponse:
			w.RecordDepots(decodeDepots(message.GetDepots()), false)
		}
		return response, nil
	}
}

func decodeDepots(messages []*pb.Depot) (depots []exnode.Depot) {
	for _, message := range messages {
		if depot, err := pbconv.DecodeDepot(message); err == nil {
			depots = append(depots, depot)
		}
	}
	return depots
}
