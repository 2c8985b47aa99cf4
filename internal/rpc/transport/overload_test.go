package transport_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// limitedServer is a depot that blocks each request whose path ends in "block" until its caller leaves.
type limitedServer struct {
	t         *testing.T
	authority *identity.Authority
	address   string
	heldCount atomic.Int64
}

func startLimitedServer(t *testing.T, limits transport.Limits) *limitedServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &limitedServer{t: t, authority: identitytest.NewAuthority(t), address: listener.Addr().String()}
	server := transport.Server{
		Credentials: identitytest.Issue(t, s.authority, identity.RoleDepot, "depot", "site-01"), Revocations: new(identity.Revocations), Limits: limits,
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if _, err := io.Copy(io.Discard, request.Body); err == nil && strings.HasSuffix(request.URL.Path, "block") {
				s.heldCount.Add(1)
				<-request.Context().Done()
			}
		}),
	}
	go func() { _ = server.Serve(t.Context(), listener) }()
	return s
}

// sendRequest uses a new connection, which it leaves open, and returns the body of the reply.
func (s *limitedServer) sendRequest(ctx context.Context, role identity.Role, name, path, body string) (string, error) {
	client := transport.Dialer{Credentials: identitytest.Issue(s.t, s.authority, role, name, "site-01")}.NewClient(identity.RoleDepot)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+s.address+path, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	return string(reply), err
}

func (s *limitedServer) requireServed(role identity.Role, name, path, body string) {
	s.t.Helper()
	reply, err := s.sendRequest(s.t.Context(), role, name, path, body)
	require.NoError(s.t, err)
	require.Empty(s.t, reply)
}

// blockRequests returns once count more requests of a user are in progress.
func (s *limitedServer) blockRequests(ctx context.Context, name string, count int, path, body string) {
	for range count {
		expectedCount := s.heldCount.Load() + 1
		go func() { _, _ = s.sendRequest(ctx, identity.RoleUser, name, path, body) }()
		require.Eventually(s.t, func() bool { return s.heldCount.Load() == expectedCount }, time.Minute, time.Millisecond)
	}
}

func TestIdleAndSilentConnectionsGiveWay(t *testing.T) {
	t.Parallel()
	s := startLimitedServer(t, transport.Limits{ConnectionCount: 8})
	silent := make([]net.Conn, 10)
	for index := range silent {
		var err error
		silent[index], err = net.Dial("tcp", s.address)
		require.NoError(t, err)
		defer silent[index].Close()
	}
	for index := range 30 {
		s.requireServed(identity.RoleUser, fmt.Sprint("user-", index%3), "/", "")
	}
	for _, conn := range silent {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(10*time.Second)))
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestUserWithEveryConnectionBusyDelaysNobodyElse(t *testing.T) {
	t.Parallel()
	s := startLimitedServer(t, transport.Limits{ConnectionCount: 8})
	s.blockRequests(t.Context(), "greedy", 7, "/block", "")
	reply, err := s.sendRequest(t.Context(), identity.RoleUser, "greedy", "/", "")
	require.NoError(t, err)
	require.Contains(t, reply, "the depot is overloaded, and has no connection left for greedy")

	s.blockRequests(t.Context(), "other", 3, "/block", "")
	for range 7 { // managers' connections stay open, and displace every client's
		s.requireServed(identity.RoleManager, "manager", "/", "")
	}
}

func TestUserGetsOnlyAShareOfRequestsAndMemory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		limits    transport.Limits
		bodyBytes int
	}{"requests": {transport.Limits{RequestCount: 8}, 0}, "memory": {transport.Limits{}, 16 << 20}} {
		t.Run(name, func(t *testing.T) {
			const path = "/depotfs.v1.Service/"
			s, body := startLimitedServer(t, test.limits), strings.Repeat("x", test.bodyBytes)
			blockCtx, release := context.WithCancel(t.Context())
			defer release()
			s.blockRequests(blockCtx, "greedy", 4, path+"block", body)
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			_, err := s.sendRequest(ctx, identity.RoleUser, "greedy", path, body)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			s.requireServed(identity.RoleUser, "other", path, body)
			s.requireServed(identity.RoleManager, "manager", path, body)
			release()
			s.requireServed(identity.RoleUser, "greedy", path, body)
		})
	}
}

func TestMultiplexedRequestsShareOneConnectionThatOutlivesTheirTimeouts(t *testing.T) {
	t.Parallel()
	s := startLimitedServer(t, transport.Limits{})
	dialer := transport.Dialer{Credentials: identitytest.Issue(t, s.authority, identity.RoleManager, "manager", "site-01")}
	client := transport.NewClient(dialer.NewMultiplexedTransport(identity.RoleDepot))
	const roundCount, requestCount = 2, 300
	addresses := make([]string, roundCount*requestCount)
	for round := range roundCount {
		ctx, cancel := context.WithCancel(t.Context())
		var requests sync.WaitGroup
		for index := range requestCount {
			trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { addresses[round*requestCount+index] = info.Conn.LocalAddr().String() }}
			request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodGet, "https://"+s.address+"/block", nil)
			require.NoError(t, err)
			requests.Go(func() { _, _ = client.Do(request) }) //nolint:bodyclose // there is no response
		}
		require.Eventually(t, func() bool { return s.heldCount.Load() == int64(round+1)*requestCount }, time.Minute, time.Millisecond)
		cancel()
		requests.Wait()
	}
	require.Len(t, slices.Compact(addresses), 1)
}
