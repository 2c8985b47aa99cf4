package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// firstReleaseFiles is a file service that has no trash.
type firstReleaseFiles struct {
	pbconnect.UnimplementedFileServiceHandler
	hasRemoved bool
}

func (*firstReleaseFiles) Stat(context.Context, *pb.StatRequest) (*pb.StatResponse, error) {
	return &pb.StatResponse{}, nil
}

func (f *firstReleaseFiles) Remove(context.Context, *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	f.hasRemoved = true
	return &pb.RemoveResponse{}, nil
}

func TestManagersWithoutATrashAreRefused(t *testing.T) {
	manager, mux := &firstReleaseFiles{}, http.NewServeMux()
	mux.Handle(pbconnect.NewFileServiceHandler(manager))
	server := httptest.NewServer(mux)
	defer server.Close()
	check := newReleaseCheck(pbconnect.NewFileServiceClient(server.Client(), server.URL))
	files := pbconnect.NewFileServiceClient(server.Client(), server.URL, connect.WithInterceptors(check))

	_, err := files.Remove(t.Context(), &pb.RemoveRequest{Path: []byte("/run"), DryRun: true})
	require.ErrorContains(t, err, "upgrade the managers")
	require.False(t, manager.hasRemoved)
	_, err = files.Stat(t.Context(), &pb.StatRequest{Path: []byte("/run")})
	require.ErrorContains(t, err, "upgrade the managers")
}
