package depot_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestRelayConnectsOnlyMembersAndOnlyToNodes(t *testing.T) {
	openListener := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	listener, unlisted := openListener(), openListener().Addr().String()
	authority, revocations := identitytest.NewAuthority(t), &identity.Revocations{}
	revocations.Add("revoked")
	var isPortTaken atomic.Bool
	foreignConfig := &tls.Config{Certificates: []tls.Certificate{*identitytest.Issue(t, identitytest.NewAuthority(t), identity.RoleDepot, "node", "there").Certificate()}}
	startNode := func(issuer *identity.Authority, role identity.Role) string {
		node := httptest.NewUnstartedServer(http.NotFoundHandler())
		node.TLS = &tls.Config{Certificates: []tls.Certificate{*identitytest.Issue(t, issuer, role, "node", "there").Certificate()}}
		node.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return map[bool]*tls.Config{true: foreignConfig}[isPortTaken.Load()], nil
		}
		node.StartTLS()
		t.Cleanup(node.Close)
		return node.Listener.Addr().String()
	}
	manager, peer := startNode(authority, identity.RoleManager), startNode(authority, identity.RoleDepot)
	plainServer := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(plainServer.Close)
	plainService, foreignNode := plainServer.Listener.Addr().String(), startNode(identitytest.NewAuthority(t), identity.RoleDepot)
	server, err := depot.Open(depot.Config{
		Directory: t.TempDir(), Capacity: 1 << 20, MaxLease: time.Hour, Revocations: revocations,
		Dialer: transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleDepot, "relay", "here")},
	})
	require.NoError(t, err)
	defer server.Close()
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server.EnableRelay(ctx, func() (*pb.ListNodesResponse, error) {
		return &pb.ListNodesResponse{Nodes: []*pb.ListNodesResponse_Node{{Address: manager, IsManager: true}, {Address: peer}, {Address: plainService}, {Address: foreignNode}}}, nil
	})
	serving.Go(func() { _ = server.Serve(ctx, listener) })

	issueTicket := func(issuer *identity.Authority, site exnode.Site, validity time.Duration) string {
		ticket, err := issuer.IssueRelayTicket(site, validity)
		require.NoError(t, err)
		return ticket
	}
	member, anonymous := identitytest.Issue(t, authority, identity.RoleUser, "ana", "here"), identity.NewAnonymousCredentials(authority.Certificate)
	requestTunnel := func(credentials *identity.Credentials, ticket, address string) int {
		response, err := transport.Dialer{Credentials: credentials}.NewTransport(identity.RoleDepot).RoundTrip(&http.Request{
			Method: http.MethodConnect, URL: &url.URL{Scheme: "https", Host: listener.Addr().String(), Path: transport.RelayPath},
			Host: address, Header: http.Header{transport.RelayTicketHeader: {ticket}}, Close: true,
		})
		require.NoError(t, err, address)
		t.Cleanup(func() { _ = response.Body.Close() }) // server.Close must return while tunnels are open
		return response.StatusCode
	}
	for name, test := range map[string]struct {
		credentials     *identity.Credentials
		ticket, address string
		expectedStatus  int
	}{
		"member to a manager":        {member, "", manager, http.StatusOK},
		"member to a depot":          {member, "", peer, http.StatusOK},
		"member to another address":  {member, "", unlisted, http.StatusForbidden},
		"listed plain service":       {member, "", plainService, http.StatusServiceUnavailable},
		"listed foreign node":        {member, "", foreignNode, http.StatusServiceUnavailable},
		"revoked member":             {identitytest.Issue(t, authority, identity.RoleUser, "revoked", "here"), "", manager, http.StatusUnauthorized},
		"no ticket":                  {anonymous, "", manager, http.StatusUnauthorized},
		"ticket to a manager":        {anonymous, issueTicket(authority, "here", time.Hour), manager, http.StatusOK},
		"ticket to a depot":          {anonymous, issueTicket(authority, "here", time.Hour), peer, http.StatusForbidden},
		"expired ticket":             {anonymous, issueTicket(authority, "here", -time.Minute), manager, http.StatusUnauthorized},
		"ticket with a later expiry": {anonymous, "1" + issueTicket(authority, "here", time.Hour), manager, http.StatusUnauthorized},
		"ticket of another site":     {anonymous, issueTicket(authority, "there", time.Hour), manager, http.StatusUnauthorized},
		"ticket of another cluster":  {anonymous, issueTicket(identitytest.NewAuthority(t), "here", time.Hour), manager, http.StatusUnauthorized},
	} {
		require.Equal(t, test.expectedStatus, requestTunnel(test.credentials, test.ticket, test.address), name)
	}

	require.Equal(t, http.StatusOK, requestTunnel(member, "", peer))
	isPortTaken.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, requestTunnel(member, "", peer), "another service has taken the port of a verified node")
}
