package transport_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestConnectionsBeyondLimitWait(t *testing.T) {
	credentials := identitytest.Issue(t, identitytest.NewAuthority(t), identity.RoleDepot, "depot", "site-01")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.Server{Credentials: credentials, Revocations: new(identity.Revocations), Handler: http.NotFoundHandler(), MaxConnections: 1}
	go func() { _ = server.Serve(t.Context(), listener) }()
	sendRequest := func(timeout time.Duration) error {
		client := transport.Dialer{Credentials: credentials}.NewClient(identity.RoleDepot)
		client.Timeout = timeout
		defer client.CloseIdleConnections()
		response, err := client.Get("https://" + listener.Addr().String())
		if err != nil {
			return err
		}
		return response.Body.Close()
	}

	first, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.ErrorIs(t, sendRequest(300*time.Millisecond), context.DeadlineExceeded)
	require.NoError(t, first.Close())
	require.NoError(t, sendRequest(time.Minute))
}
