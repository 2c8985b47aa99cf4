package directory

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

type heartbeatFunc func(context.Context, *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error)

func (f heartbeatFunc) Heartbeat(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	return f(ctx, request)
}

func TestSenderReachesEveryManagerFromOneAddress(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	services := []*Service{newService(), newService()}
	var listeners []net.Listener
	var addresses []string
	for range services {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	var revocations identity.Revocations // as the sender learns them
	ctx, stopSender := context.WithCancel(t.Context())
	defer stopSender()
	handlers := []heartbeatFunc{services[0].Heartbeat, func(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
		if revocations.Contains("former-user") { // to the service, the sender stops between two heartbeats
			stopSender()
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return services[1].Heartbeat(ctx, request)
	}}
	for index, service := range services {
		service.ListManagers, service.Stopping = func() []string { return addresses }, t.Context().Done()
		_, handler := pbconnect.NewDirectoryServiceHandler(handlers[index])
		credentials := identitytest.Issue(t, authority, identity.RoleManager, "manager", "site-01")
		server := transport.Server{Credentials: credentials, Revocations: service.Directory.revocations, Handler: handler}
		workers.Go(func() { _ = server.Serve(t.Context(), listeners[index]) })
	}

	status := Status{CapacityBytes: 10, UsedBytes: 5, FreeBytes: 4, AllocationCount: 3, MaxLease: time.Hour, ActiveTransfers: 2}
	managerLists := make(chan []string, 1)
	sender := Sender{
		Dialer: transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleDepot, "depot", "site-02")},
		Secret: testSecret, Address: "depot.example:7101", GetStatus: func() *pb.HeartbeatRequest {
			return &pb.HeartbeatRequest{
				CapacityBytes: 10, UsedBytes: 5, FreeBytes: 4, AllocationCount: 3, MaxLeaseNanos: int64(time.Hour), ActiveTransfers: 2,
			}
		},
		Managers:          addresses[:1],
		OnManagersChanged: func(managers []string) { managerLists <- managers },
		OnRevocations:     func(names []string) { revocations.Add(names...) },
		Logger:            testLogger,
	}
	workers.Go(func() { sender.Run(ctx) })
	waitUntil := func(condition func() bool) { require.Eventually(t, condition, time.Minute, 10*time.Millisecond) }

	require.ElementsMatch(t, addresses, <-managerLists)
	directory := services[1].Directory
	waitUntil(func() bool { return directory.Get(testID).Online })
	require.Equal(t, exnode.Depot{ID: testID, Site: "site-02", Address: sender.Address}, directory.Get(testID).Depot)
	require.Equal(t, status, directory.Get(testID).Status)

	directory.revocations.Add("former-user")
	waitUntil(func() bool { return revocations.Contains("former-user") })
	waitUntil(func() bool { return directory.Get(testID).IsOffline() })
}

func TestHeartbeatCarriesTheAgeOfTheHighestEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := &senderSession{Sender: Sender{Secret: testSecret, Address: "depot.example:7101", GetStatus: func() *pb.HeartbeatRequest { return &pb.HeartbeatRequest{MaxLeaseNanos: int64(time.Hour)} }}}
		session.recordEpoch(1)
		time.Sleep(time.Minute)
		heardAt := time.Now()
		for _, epoch := range []uint64{2, 0, 2} {
			session.recordEpoch(epoch)
			time.Sleep(time.Minute)
		}

		beat, err := decodeHeartbeat(session.buildRequest(nil), identity.Identity{})
		require.NoError(t, err)
		require.EqualValues(t, 2, beat.status.Epoch)
		require.Zero(t, beat.status.EpochHeardAt.Sub(heardAt))
	})
}

func TestManagerIsDroppedOnlyWhenAMajorityOmitsIt(t *testing.T) {
	current := []string{"a", "b", "c"}
	for name, test := range map[string]struct {
		lists    map[string][]string
		expected []string
	}{
		"one lagging list": {map[string][]string{"a": {"a"}}, current},
		"empty lists":      {map[string][]string{"a": nil, "b": nil}, current},
		"added":            {map[string][]string{"a": {"a", "b", "c", "d"}}, []string{"a", "b", "c", "d"}},
		"removed":          {map[string][]string{"a": {"a", "b"}, "b": {"a", "b"}, "c": current}, []string{"a", "b"}},
	} {
		require.Equal(t, test.expected, mergeManagerLists(current, test.lists), name)
	}
}

func (heartbeatFunc) ListNodes(context.Context, *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	return &pb.ListNodesResponse{}, nil
}
