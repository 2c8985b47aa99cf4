package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	stubSiteCount, stubDepotsPerSite = 10, 10
	stubCapacityBytes                = 1 << 40
)

// stubDepots stand in for the depots of the seeded files, whose allocations would take 130 MB of memory for each million.
// They store nothing, renew every key, and have no free space, so that the files of a scenario go to the real depots.
type stubDepots struct {
	maxLease                 time.Duration
	renewedCount, freedCount atomic.Int64

	// mutex guards the record of the sampled keys, which are those that start with a zero byte.
	mutex      sync.Mutex
	renewedAt  map[exnode.ManageKey]time.Time
	longestGap time.Duration // between two renewals of one key
}

// deriveStubSecret gives the depot with index the same ID in every run, so that a seeded cluster can be reused.
func deriveStubSecret(index int) exnode.DepotSecret {
	hash := sha256.Sum256(fmt.Append(nil, "stub depot ", index))
	return exnode.DepotSecret(hash[:exnode.KeySize])
}

// startStubDepots serves until ctx ends, on loopback addresses that are the same in every run of a cluster.
func (b *benchmark) startStubDepots(ctx context.Context) error {
	manager := b.cluster.Managers()[0]
	authority, err := manager.Directory.LoadAuthority()
	if err != nil {
		return err
	}
	b.stubs = &stubDepots{maxLease: b.maxLease, renewedAt: map[exnode.ManageKey]time.Time{}}
	for index := range stubSiteCount * stubDepotsPerSite {
		site := exnode.Site(fmt.Sprint("stub-site-", index/stubDepotsPerSite))
		subject := identity.Identity{Role: identity.RoleDepot, Name: fmt.Sprint("stub-depot-", index), Site: site}
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(1 + index)}), netip.MustParseAddrPort(manager.Address).Port())
		bundle, err := authority.IssueCredentials(subject, []string{address.Addr().String()}, 24*time.Hour)
		if err != nil {
			return err
		}
		credentials, err := identity.ParseCredentials(bundle)
		if err != nil {
			return err
		}
		if err := b.stubs.startDepot(ctx, credentials, deriveStubSecret(index), address.String(), manager.Address); err != nil {
			return err
		}
	}
	return nil
}

func (s *stubDepots) startDepot(
	ctx context.Context, credentials *identity.Credentials, secret exnode.DepotSecret, address, manager string,
) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	mux, service := http.NewServeMux(), stubService{depots: s, id: secret.DepotID()}
	mux.Handle(pbconnect.NewDepotServiceHandler(service, transport.NewHandlerOptions(wire.MaxMessageSize)))
	server := transport.Server{Credentials: credentials, Revocations: &identity.Revocations{}, Handler: mux}
	go func() { _ = server.Serve(ctx, listener) }() // a failure shows as missing renewals
	sender := directory.Sender{
		Dialer: transport.Dialer{Credentials: credentials}, Secret: secret, Address: address, Managers: []string{manager},
		OnManagersChanged: func([]string) {}, OnRevocations: func([]string) {}, Logger: slog.New(slog.DiscardHandler),
		GetStatus: func() *pb.HeartbeatRequest {
			return &pb.HeartbeatRequest{CapacityBytes: stubCapacityBytes, MaxLeaseNanos: int64(s.maxLease), FileSystemId: 1}
		},
	}
	go sender.Run(ctx)
	return nil
}

func (s *stubDepots) recordRenewals(manageKeys []byte) {
	s.renewedCount.Add(int64(len(manageKeys) / exnode.KeySize))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for key := range slices.Chunk(manageKeys, exnode.KeySize) {
		if key[0] != 0 {
			continue
		}
		if previous, found := s.renewedAt[exnode.ManageKey(key)]; found {
			s.longestGap = max(s.longestGap, now.Sub(previous))
		}
		s.renewedAt[exnode.ManageKey(key)] = now
	}
}

// summarizeSample returns the number of sampled keys that have been renewed, and the longest time that one has gone without.
func (s *stubDepots) summarizeSample() (keyCount int, longestGap time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	longestGap = s.longestGap
	for _, renewedAt := range s.renewedAt {
		longestGap = max(longestGap, time.Since(renewedAt))
	}
	return len(s.renewedAt), longestGap
}

// stubService is one depot. It does not implement Verify, so the seeded files are not audited.
type stubService struct {
	pbconnect.UnimplementedDepotServiceHandler
	depots *stubDepots
	id     exnode.DepotID
}

func (s stubService) Refresh(_ context.Context, request *pb.RefreshRequest) (*pb.RefreshResponse, error) {
	s.depots.recordRenewals(request.GetManageKeys())
	return &pb.RefreshResponse{LeaseNanos: int64(s.depots.maxLease)}, nil
}

func (s stubService) Free(_ context.Context, request *pb.FreeRequest) (*pb.FreeResponse, error) {
	s.depots.freedCount.Add(int64(len(request.GetManageKeys()) / exnode.KeySize))
	return &pb.FreeResponse{}, nil
}

func (s stubService) GetDepotStatus(context.Context, *pb.GetDepotStatusRequest) (*pb.GetDepotStatusResponse, error) {
	return &pb.GetDepotStatusResponse{
		Id: s.id[:], CapacityBytes: stubCapacityBytes, MaxLeaseNanos: int64(s.depots.maxLease), IsAcceptingConnections: true,
	}, nil
}
