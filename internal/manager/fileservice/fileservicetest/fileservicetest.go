// Package fileservicetest connects clients to a real file service inside the test process.
package fileservicetest

import (
	"context"
	"errors"
	"log/slog"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/fileservice"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Client is a FileServiceClient that reads as one user. Mutations go straight to the service, and take the user from their context.
type Client struct {
	*fileservice.Service
	user string
	// OnMessage is called with each request of a read, and with its response. Its error fails the call.
	OnMessage func(proto.Message) error
}

// NewClient returns a user's client of a service on c.
func NewClient(c *catalog.Catalog, user string) *Client {
	resolver := &renewal.Resolver{Directory: directory.New(slog.Default(), &identity.Revocations{}), Leases: lease.NewTable()}
	return &Client{Service: &fileservice.Service{Catalog: c, Resolver: resolver}, user: user, OnMessage: func(proto.Message) error { return nil }}
}

func callService[Q, R proto.Message](ctx context.Context, c *Client, handle func(context.Context, Q) (R, error), request Q) (none R, err error) {
	if err := errors.Join(ctx.Err(), c.OnMessage(request)); err != nil {
		return none, err
	}
	response, err := handle(catalogtest.WithUser(ctx, c.user), request)
	if err = errors.Join(err, c.OnMessage(response)); err != nil {
		return none, err
	}
	return response, nil
}

// Stat implements FileServiceClient.
func (c *Client) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	return callService(ctx, c, c.Service.Stat, request)
}

// StatBatch implements FileServiceClient.
func (c *Client) StatBatch(ctx context.Context, request *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	return callService(ctx, c, c.Service.StatBatch, request)
}

// List implements FileServiceClient.
func (c *Client) List(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	return callService(ctx, c, c.Service.List, request)
}

// StreamList fails, so a listing continues with List.
func (*Client) StreamList(context.Context, *pb.ListRequest) (*connect.ServerStreamForClient[pb.ListResponse], error) {
	return nil, errors.ErrUnsupported
}

// PollChanges implements FileServiceClient.
func (c *Client) PollChanges(ctx context.Context, request *pb.PollChangesRequest) (*pb.PollChangesResponse, error) {
	return callService(ctx, c, c.Service.PollChanges, request)
}

// Revalidate implements FileServiceClient.
func (c *Client) Revalidate(ctx context.Context, request *pb.RevalidateRequest) (*pb.RevalidateResponse, error) {
	return callService(ctx, c, c.Service.Revalidate, request)
}

// ListPending implements FileServiceClient.
func (c *Client) ListPending(ctx context.Context, request *pb.ListPendingRequest) (*pb.ListPendingResponse, error) {
	return callService(ctx, c, c.Service.ListPending, request)
}

// ListStagedTrees implements FileServiceClient.
func (c *Client) ListStagedTrees(ctx context.Context, request *pb.ListStagedTreesRequest) (*pb.ListStagedTreesResponse, error) {
	return callService(ctx, c, c.Service.ListStagedTrees, request)
}
