package reachability

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// probeTimeout covers a new connection across the world, with one lost packet.
const probeTimeout = 2 * time.Second

// Prober counts the depots that one manager reaches. [Service] and its RPC client implement it.
type Prober = pbconnect.ReachabilityServiceClient

// NewRemoteProber returns the Prober of another manager.
func NewRemoteProber(client *http.Client, manager consensus.Member) Prober {
	return pbconnect.NewReachabilityServiceClient(client, "https://"+manager.Address, transport.WithoutCompression())
}

// Service probes depots from this manager. The caller must restrict it to managers.
type Service struct {
	Catalog *catalog.Catalog
	Depots  *depotclient.Client
}

func (s Service) getDepotTable() *catalog.DepotTable {
	view := s.Catalog.OpenLocalView()
	defer view.Close()
	return view.Depots()
}

// ListDepots returns the registered depots.
func (s Service) ListDepots() []catalog.Depot { return s.getDepotTable().List() }

// ProbeDepots counts the depots that answer within probeTimeout.
func (s Service) ProbeDepots(ctx context.Context, request *pb.ProbeDepotsRequest) (*pb.ProbeDepotsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	table, answers := s.getDepotTable(), make(chan exnode.Site, len(request.GetDepotNumbers()))
	var probes sync.WaitGroup
	for _, number := range request.GetDepotNumbers() {
		if depot, found := table.Get(catalog.DepotNumber(number)); found {
			probes.Go(func() {
				if _, err := s.Depots.GetStatus(ctx, depot.Depot); err == nil {
					answers <- depot.Site
				}
			})
		}
	}
	probes.Wait()
	depotCount, sites := len(answers), map[exnode.Site]bool{}
	for range depotCount {
		sites[<-answers] = true
	}
	return &pb.ProbeDepotsResponse{DepotCount: uint32(depotCount), SiteCount: uint32(len(sites))}, nil
}
