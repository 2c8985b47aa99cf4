package node

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/version"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/depot/cache"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// peers is what a depot last learned from the managers. It is stored so that a restarted
// depot finds the current managers, and refuses revoked principals before it hears from one.
type peers struct {
	Version  int      `json:"version"`
	Managers []string `json:"managers"`
	Revoked  []string `json:"revoked"`
}

func newPeers(managers []managerclient.Manager) (known peers) {
	for _, manager := range managers {
		known.Managers = append(known.Managers, manager.Address)
	}
	return known
}

func (d Directory) loadPeers() (known peers, err error) {
	err = jsonfile.ReadVersioned(d.resolvePath(peersFile), formatVersion, &known)
	return known, err
}

func (d Directory) savePeers(known peers) error {
	known.Version = formatVersion
	return jsonfile.Write(d.resolvePath(peersFile), known)
}

func (n *runningNode) runDepot(ctx context.Context) error {
	known, err := n.directory.loadPeers()
	if err != nil {
		return err
	}
	revocations, registry := &identity.Revocations{}, prometheus.NewRegistry()
	revocations.Add(known.Revoked...)
	server, err := depot.Open(depot.Config{
		Directory: n.directory.resolveDataDirectory(n.config), Capacity: int64(n.config.Capacity), MaxLease: time.Duration(n.config.MaxLease),
		MaxRate: int64(n.config.MaxRate), Dialer: n.dialer, Revocations: revocations, Registerer: registry, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	defer server.Close()
	if err := n.updateDiskRecord(server.GetStatus().ID); err != nil {
		n.logger.Warn("cannot record which disk the depot uses", "error", err) // a depot must start on a full disk
	}
	server.Handle("GET /metrics", transport.RequireRole(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), identity.AllRoles...))
	managerList := &managerListService{
		directory: n.directory, dialer: n.dialer, announcements: make(chan []string), fence: server.GetEpochFence(),
	}
	pattern, handler := pbconnect.NewManagerListServiceHandler(managerList, transport.NewHandlerOptions(directory.MaxManagerListBytes))
	server.Handle(pattern, transport.RequireRole(handler, identity.RoleManager))

	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heartbeats, newEpochs := n.newHeartbeatSender(server, known, revocations, managerList.announcements), make(chan struct{}, 1)
	if epoch, err := n.directory.loadEpoch(); err == nil { // OnEpoch logs the error
		server.GetEpochFence().RestoreEpoch(epoch)
		_, _ = managerList.updatePromise(nil, epoch) // it loads the promise; the next request reports an error
	}
	heartbeats.OnLiveEpoch = server.GetEpochFence().SetLiveEpoch
	heartbeats.OnEpoch = func(epoch uint64) {
		isNew, err := n.directory.raiseEpoch(epoch)
		if err != nil {
			n.logger.Warn("cannot store the catalog's epoch", "error", err)
		}
		if isNew {
			wait.Notify(newEpochs)
		}
	}
	depotSets := make(chan *pb.DepotSet, 1) // a busy disk must not delay the heartbeats
	heartbeats.OnDepotSet = func(set *pb.DepotSet) {
		select {
		case queued := <-depotSets:
			if queued.GetRevision() > set.GetRevision() {
				set = queued
			}
		default:
		}
		depotSets <- set
	}
	sender.Go(func() {
		defer close(depotSets)
		heartbeats.Run(ctx)
	})
	sender.Go(func() {
		for set := range depotSets {
			if err := n.directory.updateDepotSet(set); err != nil {
				n.logger.Warn("cannot store the cluster's depot set", "error", err)
			}
		}
	})
	sender.Go(func() { n.repeatRetirements(ctx, newEpochs) })
	sender.Go(func() { logExcess(ctx, server, n.logger) })
	sender.Go(func() { server.RecordRates(ctx, func() []exnode.Depot { return n.listProbeTargets(ctx) }) })
	server.EnableRelay(ctx, func() (*pb.ListNodesResponse, error) {
		return callDirectory(ctx, n, pbconnect.DirectoryServiceClient.ListNodes, &pb.ListNodesRequest{})
	})
	return server.Serve(ctx, n.listener)
}

func callDirectory[Request, Response any](
	ctx context.Context, n *runningNode, call func(pbconnect.DirectoryServiceClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	const timeout = 5 * time.Second
	connection, err := n.directory.connectToManagers(n.config, client.DefaultTimeout)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(managerclient.NewService(connection.Managers, pbconnect.NewDirectoryServiceClient), ctx, request)
}

func (n *runningNode) newHeartbeatSender(server *depot.Server, known peers, revocations *identity.Revocations, announcements <-chan []string) directory.Sender {
	savePeers := func() {
		if err := n.directory.savePeers(known); err != nil {
			n.logger.Warn("cannot store the manager list and revocations", "error", err)
		}
	}
	return directory.Sender{
		Dialer: n.dialer, Secret: server.GetSecret(), Address: n.config.Address, Managers: known.Managers, Announcements: announcements, Logger: n.logger,
		Links: server,
		GetStatus: func() *pb.HeartbeatRequest {
			status := server.GetStatus()
			request := &pb.HeartbeatRequest{
				Version: version.Get(), MaxLeaseNanos: int64(status.MaxLease), AllocationCount: status.AllocationCount,
				CapacityBytes: status.CapacityBytes, UsedBytes: status.UsedBytes, FreeBytes: status.FreeBytes,
				DeficitBytes: status.DeficitBytes, ReclaimableBytes: status.ReclaimableBytes,
				FileSystemId: status.FileSystemID, FileSystemFreeBytes: status.FileSystemFreeBytes, HasStalledRead: status.HasStalledRead,
				ActiveTransfers: uint32(status.ActiveTransfers), LinkRate: status.LinkRate,
				Cache: n.advertiseCache(status.Cache), InboundBytes: status.InboundBytes, OutboundBytes: status.OutboundBytes,
				FencedEpoch: server.GetEpochFence().GetFencedEpoch(),
			}
			if status.Damage.Count > 0 {
				request.DamagedAllocations, request.LastDamageAgeNanos = status.Damage.Count, int64(time.Since(status.Damage.LastAt))
			}
			return request
		},
		OnManagersChanged: func(addresses []string) {
			known.Managers = addresses
			savePeers()
		},
		OnRevocations: func(names []string) {
			revocations.Add(names...)
			if revoked := revocations.List(); !slices.Equal(revoked, known.Revoked) {
				known.Revoked = revoked
				savePeers()
			}
		},
	}
}

// advertiseCache returns nil for a depot with a rate limit, since as a cache it would limit every reader at its site.
func (n *runningNode) advertiseCache(status cache.Status) *pb.CacheStatus {
	if n.config.MaxRate > 0 {
		return nil
	}
	return &pb.CacheStatus{SizeBytes: status.SizeBytes, HitBytes: status.HitBytes, MissBytes: status.MissBytes}
}

// listProbeTargets returns none if the managers do not answer. The depot then keeps those that it has.
func (n *runningNode) listProbeTargets(ctx context.Context) (targets []exnode.Depot) {
	if address, err := netip.ParseAddrPort(n.config.Address); err == nil && address.Addr().IsLoopback() {
		return nil // it has no link
	}
	response, _ := callDirectory(ctx, n, pbconnect.DirectoryServiceClient.ListProbeTargets, &pb.ListProbeTargetsRequest{Address: n.config.Address})
	for _, target := range response.GetTargets() {
		targets = append(targets, exnode.Depot{Site: exnode.Site(target.GetSite()), Address: target.GetAddress()})
	}
	return targets
}
