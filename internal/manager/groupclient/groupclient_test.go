package groupclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

func TestReadyFollowerStandsInForAnUnreachableLeader(t *testing.T) {
	mux, probeCount := http.NewServeMux(), &atomic.Int64{}
	const procedure = pbconnect.GroupServiceGetGroupStatusProcedure
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(context.Context, *pb.GetGroupStatusRequest) (*pb.GetGroupStatusResponse, error) {
		return &pb.GetGroupStatusResponse{Name: "follower", Leader: "leader"}, nil
	}))
	mux.HandleFunc("/readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if probeCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	server := httptest.NewTLSServer(mux)
	defer server.Close()

	reply, err := Client{HTTP: server.Client(), Addresses: []string{server.Listener.Addr().String()}, Timeout: time.Minute}.WaitForLeader(t.Context())
	require.NoError(t, err)
	require.Equal(t, "follower", reply.Status.GetName())
	require.GreaterOrEqual(t, probeCount.Load(), int64(2))
}
