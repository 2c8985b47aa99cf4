package reachability

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// probeTimeout covers a new connection across the world, with one lost packet.
const probeTimeout = 2 * time.Second

// computePeerTimeout returns the time allowed for another manager's probes, given the measured delay.
func computePeerTimeout(delay time.Duration) time.Duration {
	return 2*probeTimeout + intervalDelayFactor*delay
}

// Prober counts the depots that one manager reaches. [Service] and [Peer] implement it.
type Prober interface {
	ProbeDepots(context.Context, *pb.ProbeDepotsRequest) (*pb.ProbeDepotsResponse, error)
}

// Peer is the Service of another manager.
type Peer = pbconnect.ReachabilityServiceClient

// NewPeer returns the client of another manager's Service.
func NewPeer(client *http.Client, manager consensus.Member) Peer {
	return pbconnect.NewReachabilityServiceClient(client, "https://"+manager.Address, transport.WithoutCompression())
}

// Service tells other managers what this one reaches. The caller must restrict it to managers.
type Service struct {
	Catalog        *catalog.Catalog
	Depots         *depotclient.Client
	Directory      *directory.Directory
	GetGroupStatus func() consensus.Status
	// SilentSites, if set, receives the result of every probe.
	SilentSites *SilentSites
}

func (s Service) getDepotTable() *catalog.DepotTable {
	view := s.Catalog.OpenLocalView()
	defer view.Close()
	return view.Depots()
}

// ListDepots returns the registered depots.
func (s Service) ListDepots() []catalog.Depot { return s.getDepotTable().List() }

// ProbeDepots lists the depots that answer within probeTimeout, and those whose heartbeats also arrive.
func (s Service) ProbeDepots(ctx context.Context, request *pb.ProbeDepotsRequest) (*pb.ProbeDepotsResponse, error) {
	ctx, cancel := s.Directory.WithTimeout(ctx, probeTimeout)
	defer cancel()
	table, answers := s.getDepotTable(), make(chan probeAnswer, len(request.GetDepotNumbers()))
	var probes sync.WaitGroup
	isSilent := map[exnode.Site]bool{}
	for _, number := range request.GetDepotNumbers() {
		if depot, found := table.Get(catalog.DepotNumber(number)); found {
			if s.Directory.Get(depot.ID).Online {
				isSilent[depot.Site] = true
			}
			probes.Go(func() {
				// Without a quorum, only the directory knows a depot's new address.
				depot.Address = cmp.Or(s.Directory.Get(depot.ID).Address, depot.Address)
				if answer, err := s.probeDepot(ctx, depot, request.GetDialsPort()); err == nil {
					answers <- answer
				}
			})
		}
	}
	probes.Wait()
	close(answers)
	response, sites := &pb.ProbeDepotsResponse{ManagerSiteCount: uint32(s.GetGroupStatus().CountSites(isConnected))}, map[exnode.Site]bool{}
	for depot := range answers {
		isSilent[depot.Site] = false
		response.AnsweredDepotNumbers = append(response.AnsweredDepotNumbers, uint32(depot.Number))
		if depot.isPortFiltered {
			response.FilteredDepotNumbers = append(response.FilteredDepotNumbers, uint32(depot.Number))
		}
		if s.Directory.IsHeard(depot.ID) {
			response.ConnectedDepotNumbers = append(response.ConnectedDepotNumbers, uint32(depot.Number))
			sites[depot.Site] = true
		}
	}
	response.SiteCount = uint32(len(sites))
	if s.SilentSites != nil && !errors.Is(context.Cause(ctx), context.Canceled) {
		s.SilentSites.recordProbes(isSilent)
	}
	return response, nil
}

type probeAnswer struct {
	catalog.Depot
	isPortFiltered bool
}

// probeDepot dials during the request, so that each has all the time of ctx.
func (s Service) probeDepot(ctx context.Context, depot catalog.Depot, dialsPort bool) (probeAnswer, error) {
	isBlocked := make(chan bool, 1)
	go func() { isBlocked <- dialsPort && s.Depots.IsPortBlocked(ctx, depot.Depot) }()
	status, err := s.Depots.GetStatus(ctx, depot.Depot)
	return probeAnswer{Depot: depot, isPortFiltered: status.GetIsAcceptingConnections() && <-isBlocked}, err
}

func isConnected(member consensus.MemberStatus) bool { return member.Connected }

// RelayHeartbeats returns the recent heartbeats that the depots sent to this manager.
func (s Service) RelayHeartbeats(_ context.Context, request *pb.RelayHeartbeatsRequest) (*pb.RelayHeartbeatsResponse, error) {
	response := &pb.RelayHeartbeatsResponse{}
	for _, id := range s.Directory.ListUnreadable() {
		response.UnreadableDepotIds = append(response.UnreadableDepotIds, id[:])
	}
	for _, encodedID := range request.GetDepotIds() {
		id, err := exnode.ParseBytes[exnode.DepotID](encodedID)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("depot_ids: %w", err))
		}
		if relayed := s.Directory.EncodeRelay(id); relayed != nil {
			response.Heartbeats = append(response.Heartbeats, relayed)
		}
	}
	return response, nil
}

// SilentSites is the set of sites whose online depots did not answer this manager's last probe.
// It shows a partition seconds before the directory does. The zero value is empty, and it is safe for concurrent use.
type SilentSites struct {
	mutex sync.Mutex
	sites map[exnode.Site]bool
}

func (s *SilentSites) recordProbes(isSilent map[exnode.Site]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sites == nil {
		s.sites = map[exnode.Site]bool{}
	}
	maps.Copy(s.sites, isSilent)
	maps.DeleteFunc(s.sites, func(_ exnode.Site, isSilent bool) bool { return !isSilent })
}

// List returns the sites in order.
func (s *SilentSites) List() []exnode.Site {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.sites))
}
