package directory

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// The last lists of the two stopped managers omit the third, and must not count as a majority against it.
func TestSenderAcceptsAnnouncedManagerThatStoppedOnesOmitted(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	var listeners []net.Listener
	var addresses []string
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	startManager := func(ctx context.Context, index int, managers []string) *Directory {
		service := newService()
		service.ListManagers, service.Stopping = func() []string { return managers }, ctx.Done()
		_, handler := pbconnect.NewDirectoryServiceHandler(service)
		credentials := identitytest.Issue(t, authority, identity.RoleManager, "manager", "site-01")
		server := transport.Server{Credentials: credentials, Revocations: service.Directory.revocations, Handler: handler}
		workers.Go(func() { _ = server.Serve(ctx, listeners[index]) })
		return service.Directory
	}
	oldCtx, stopOldManagers := context.WithCancel(t.Context())
	defer stopOldManagers()
	startManager(oldCtx, 0, addresses[:2])
	startManager(oldCtx, 1, addresses[:2])
	replacement := startManager(t.Context(), 2, addresses[2:])

	announcements, replies := make(chan []string), make(chan struct{}, 1000)
	sender := Sender{
		Dialer: transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleDepot, "depot", "site-02")},
		Secret: testSecret, Address: "depot.example:7101", GetStatus: func() *pb.HeartbeatRequest { return &pb.HeartbeatRequest{MaxLeaseNanos: int64(time.Hour)} },
		Managers: addresses[:2], Announcements: announcements, Logger: testLogger,
		OnManagersChanged: func([]string) {}, OnRevocations: func([]string) {}, OnEpoch: func(uint64) { replies <- struct{}{} },
	}
	workers.Go(func() { sender.Run(t.Context()) })
	<-replies
	<-replies
	stopOldManagers()

	require.Eventually(t, func() bool {
		announcements <- addresses[2:]
		return replacement.Get(testID).Online
	}, time.Minute, 10*time.Millisecond)
}
