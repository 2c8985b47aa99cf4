package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// Service receives heartbeats. The caller must restrict it to depots.
type Service struct {
	Directory *Directory
	// ListManagers returns the address of every manager.
	ListManagers func() []string
	// GetEpoch, if set, returns the epoch of the catalog.
	GetEpoch func() uint64
	// GetDepotSet, if set, returns the set that depots store for a restore or recovery.
	GetDepotSet func() *pb.DepotSet
	// OnHeartbeat, if set, receives each accepted heartbeat. Its result is called before the reply.
	OnHeartbeat func(identity.Identity, *pb.HeartbeatRequest) (onReply func())
	// ListDepots returns the depots in the catalog.
	ListDepots func() []*pb.DepotInfo
	// GetRegisteredAddress, if set, returns the address of a depot in the catalog, or "".
	GetRegisteredAddress func(exnode.DepotID) string
	// GetMinLease returns the lease that an upload needs (T).
	GetMinLease func() time.Duration
	// ExchangeLinkLimits, if set, takes the links that a depot uses, and returns its limits with the given validity.
	ExchangeLinkLimits func(exnode.DepotID, []*pb.SiteLink, time.Duration) []*pb.LinkLimit
	// Stopping is closed when the manager stops, which ends the delays of the replies.
	Stopping <-chan struct{}

	watches sync.Map // exnode.DepotID to the function that stops its latest watchConnection
}

var _ pbconnect.DirectoryServiceHandler = (*Service)(nil)

// Heartbeat records a depot's status, and delays the reply until the next
// heartbeat is due. A killed depot closes the connection, so it is noticed at
// once however long the interval is.
func (s *Service) Heartbeat(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	beat, err := decodeHeartbeat(request, transport.GetPeer(ctx))
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.checkFirstAddress(beat.depot); err != nil {
		return nil, err
	}
	cluster := s.describeCluster(request)
	beat.direct, beat.isReplyDelayed = request, bytes.Equal(cluster.GetDigest(), request.GetClusterDigest())
	recorded, err := s.Directory.recordHeartbeat(beat)
	if err != nil {
		return nil, connect.NewError(connect.CodeAlreadyExists, err)
	}
	s.watchConnection(ctx, beat.depot.ID, recorded)
	if s.OnHeartbeat != nil {
		defer s.OnHeartbeat(transport.GetPeer(ctx), request)()
	}
	response := &pb.HeartbeatResponse{Problem: s.Directory.Get(beat.depot.ID).DescribeProblem(s.GetMinLease())}
	if !beat.isReplyDelayed {
		response.Cluster = cluster
		return response, nil
	}
	select {
	case <-time.After(recorded.replyDelay):
		if s.ExchangeLinkLimits != nil {
			validity := 2*s.Directory.GetHeartbeatInterval() + heartbeatGracePeriod
			response.LinkLimits = s.ExchangeLinkLimits(beat.depot.ID, request.GetUsedLinks(), validity)
		}
		return response, nil
	case <-s.Stopping:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the manager is stopping"))
	case <-ctx.Done():
		s.Directory.recordDisconnect(beat.depot.ID, recorded)
		return nil, ctx.Err()
	}
}

// checkFirstAddress gives the registered address one silence timeout after this manager's start, so that a copy of the depot cannot win by being first.
func (s *Service) checkFirstAddress(depot exnode.Depot) error {
	if entry := s.Directory.Get(depot.ID); entry.Address != "" || entry.IsOffline() || s.GetRegisteredAddress == nil {
		return nil
	}
	if registered := s.GetRegisteredAddress(depot.ID); registered != "" && registered != depot.Address {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the manager has just started, and depot %s may still be online at %s", depot.ID, registered))
	}
	return nil
}

// watchConnection notices a depot that exits after the reply to a heartbeat and before its next one.
func (s *Service) watchConnection(ctx context.Context, depot exnode.DepotID, recorded receipt) {
	stop := new(func() bool)
	*stop = context.AfterFunc(transport.GetConnectionContext(ctx), func() {
		s.watches.CompareAndDelete(depot, stop)
		select {
		case <-s.Stopping:
		default:
			s.Directory.recordDisconnect(depot, recorded)
		}
	})
	if stopPrevious, found := s.watches.Swap(depot, stop); found {
		(*stopPrevious.(*func() bool))()
	}
}

// computeReplyDelay returns the time, at most interval, until a depot's next heartbeat
// is due. Waking a process costs more than a heartbeat, so the depots are due in a few
// groups, and at the same instant at all managers whose clocks agree.
func computeReplyDelay(depot exnode.DepotID, interval time.Duration, now time.Time) time.Duration {
	const groupCount = 8
	phase := interval / groupCount * time.Duration(depot[0]%groupCount)
	return now.Add(-phase).Truncate(interval).Add(phase + interval).Sub(now)
}

func decodeHeartbeat(request *pb.HeartbeatRequest, peer identity.Identity) (heartbeat, error) {
	secret, err := exnode.ParseBytes[exnode.DepotSecret](request.GetDepotSecret())
	if err != nil {
		return heartbeat{}, fmt.Errorf("depot_secret: %w", err)
	}
	if _, _, err := net.SplitHostPort(request.GetAddress()); err != nil {
		return heartbeat{}, fmt.Errorf("address: %w", err)
	}
	status := Status{
		CapacityBytes:   request.GetCapacityBytes(),
		UsedBytes:       request.GetUsedBytes(),
		FreeBytes:       request.GetFreeBytes(),
		AllocationCount: request.GetAllocationCount(),
		MaxLease:        time.Duration(request.GetMaxLeaseNanos()),
		ActiveTransfers: int(request.GetActiveTransfers()),
		LinkRate:        request.GetLinkRate(),
		Version:         request.GetVersion(),
		Cache:           request.GetCache(),
		InboundBytes:    request.GetInboundBytes(),
		OutboundBytes:   request.GetOutboundBytes(),
		DeficitBytes:    max(0, request.GetDeficitBytes()),
		HasStalledRead:  request.GetHasStalledRead(),
		IsMostlyStopped: request.GetIsMostlyStopped(),

		ReclaimableBytes: max(0, request.GetReclaimableBytes()),
		FileSystemID:     request.GetFileSystemId(), FileSystemFreeBytes: request.GetFileSystemFreeBytes(),
	}
	if count := request.GetDamagedAllocations(); count > 0 {
		status.DamagedAllocations, status.LastDamageAt = count, time.Now().Add(-time.Duration(request.GetLastDamageAgeNanos()))
	}
	if status.Epoch = request.GetEpoch(); status.Epoch > 0 {
		status.EpochHeardAt = time.Now().Add(-max(0, time.Duration(request.GetEpochAgeNanos())))
	}
	if status.MaxLease <= 0 || status.FreeBytes < 0 || status.FreeBytes > status.CapacityBytes {
		return heartbeat{}, fmt.Errorf("invalid status %+v: expected MaxLease > 0 and 0 <= FreeBytes <= CapacityBytes", status)
	}
	return heartbeat{
		depot:       exnode.Depot{ID: secret.DepotID(), Site: peer.Site, Address: request.GetAddress()},
		nodeName:    peer.Name,
		status:      status,
		incarnation: request.GetIncarnation(),
		uptime:      max(0, time.Duration(request.GetUptimeNanos())),
	}, nil
}
