package client

import (
	"context"
	"errors"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// newReleaseCheck returns an interceptor that refuses managers of the first release. They ignore the fields that they do
// not know, so they would remove a file for good instead of keeping it in the trash, even in a dry run. probe has no interceptor.
func newReleaseCheck(probe pbconnect.FileServiceClient) connect.UnaryInterceptorFunc {
	var isSupported atomic.Bool
	checkRelease := func(ctx context.Context) error {
		if isSupported.Load() {
			return nil
		}
		// A manager that has this call refuses the empty path, without reading the catalog.
		switch _, err := probe.ListTrash(ctx, &pb.ListTrashRequest{}); connect.CodeOf(err) {
		case connect.CodeInvalidArgument:
			isSupported.Store(true)
			return nil
		case connect.CodeUnimplemented:
			return connect.NewError(connect.CodeUnimplemented, errors.New("the managers run an older release, without permissions or a trash; upgrade the managers before the clients"))
		default:
			return err
		}
	}
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if procedure := request.Spec().Procedure; procedure == pbconnect.FileServiceRemoveProcedure || procedure == pbconnect.FileServiceMoveProcedure {
				if err := checkRelease(ctx); err != nil {
					return nil, err
				}
			}
			// Any other first call destroys nothing, and its response usually saves the probe: only later releases name their leader.
			response, err := next(ctx, request)
			if err != nil {
				return nil, err
			}
			if response.Header().Get(transport.LeaderHeader) != "" {
				isSupported.Store(true)
			}
			return response, checkRelease(ctx)
		}
	}
}
