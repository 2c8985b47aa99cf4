package reconcile

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
	"github.com/suvela/depotfs/internal/manager/audit"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/testutil/simnet"
)

const shapedCapacity = 4 << 30

var targetSeed = flag.Uint64("target-seed", 0, "seed of the network and of the choice of targets in a shapedCluster")

// shapedCluster runs real depots, heartbeats and a reconciler on shaped links, in simulated time. Each depot is a host.
type shapedCluster struct {
	t            *testing.T
	ctx          context.Context
	workers      sync.WaitGroup
	authority    *identity.Authority
	network      *simnet.Network
	sites        map[exnode.Site]*simnet.Site
	depots       []*shapedDepot // at the depot's number minus one
	catalog      *catalogtest.Fixture
	manager      *simnet.Host
	reconciler   *Reconciler
	repairWindow time.Duration
}

type shapedDepot struct {
	exnode.Depot
	number     catalog.DepotNumber
	host       *simnet.Host
	server     *depot.Server
	fileSystem *disktest.FileSystem
	stop       context.CancelFunc
}

func runShapedCluster(t *testing.T, repairWindow time.Duration, run func(*shapedCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &shapedCluster{
			t: t, ctx: ctx, authority: identitytest.NewAuthority(t), network: simnet.New(ctx), sites: map[exnode.Site]*simnet.Site{},
			catalog: catalogtest.New(t), repairWindow: repairWindow,
		}
		defer time.Sleep(time.Hour) // the timers of closed connections end
		defer c.workers.Wait()
		defer cancel()
		settings := catalog.DefaultSettings
		settings.RepairWindow = repairWindow
		c.catalog.MustPropose(ctx, &pb.Command{Operation: &pb.Command_Configure{Configure: settings.Encode()}})
		c.startManager()
		run(c)
	})
}

func (c *shapedCluster) getSite(name exnode.Site) *simnet.Site {
	if c.sites[name] == nil {
		c.sites[name] = &simnet.Site{}
	}
	return c.sites[name]
}

func (c *shapedCluster) addHost(role identity.Role, site exnode.Site) (*simnet.Host, transport.Dialer) {
	host := c.network.AddHost(c.getSite(site))
	credentials := identitytest.Issue(c.t, c.authority, role, fmt.Sprintf("%s-%d", role, rand.Uint32()), site)
	return host, transport.Dialer{Credentials: credentials, Dial: host.Dial}
}

func (c *shapedCluster) startManager() {
	logger, revocations, table := slog.New(slog.DiscardHandler), &identity.Revocations{}, &LateRepairTable{}
	host, dialer := c.addHost(identity.RoleManager, "manager")
	depots := depotclient.New(dialer)
	resolver := &renewal.Resolver{Directory: directory.New(logger, revocations), Leases: lease.NewTable(), Depots: depots}
	c.manager, c.reconciler = host, New(Config{
		Catalog: c.catalog.Catalog, Resolver: resolver, Depots: depots, Logger: logger,
		Registerer: prometheus.NewRegistry(), LateRepair: table, Random: rand.New(rand.NewPCG(*targetSeed, 0)),
		Auditor:         audit.New(audit.Config{Catalog: c.catalog.Catalog, Resolver: resolver, Depots: depots, Logger: logger}),
		ListSilentSites: func() []exnode.Site { return nil },
	})
	mux := http.NewServeMux()
	mux.Handle(pbconnect.NewDirectoryServiceHandler(&directory.Service{
		Directory: resolver.Directory, ExchangeLinkLimits: table.ExchangeLinkLimits, Stopping: c.ctx.Done(),
		ListManagers: func() []string { return []string{host.Addr().String()} }, GetMinLease: func() time.Duration { return 0 },
	}))
	c.workers.Go(func() {
		_ = transport.Server{Credentials: dialer.Credentials, Revocations: revocations, Handler: mux}.Serve(c.ctx, host)
	})
	c.workers.Go(func() { resolver.Directory.Run(c.ctx) })
}

// addDepots starts count depots at site. Their --bwlimit is maxRate, unless that is zero.
func (c *shapedCluster) addDepots(site exnode.Site, count int, maxRate int64) (added []*shapedDepot) {
	for range count {
		logger, fileSystem := slog.New(slog.DiscardHandler), disktest.New()
		host, dialer := c.addHost(identity.RoleDepot, site)
		server, err := depot.Open(depot.Config{
			Directory: "depot", Capacity: shapedCapacity, MaxLease: 24 * time.Hour, MaxRate: maxRate, Dialer: dialer,
			Revocations: &identity.Revocations{}, Logger: logger, FileSystem: fileSystem,
		})
		require.NoError(c.t, err)
		ctx, stop := context.WithCancel(c.ctx)
		started := &shapedDepot{
			Depot:  exnode.Depot{ID: server.GetStatus().ID, Site: site, Address: host.Addr().String()},
			number: catalog.DepotNumber(len(c.depots) + 1), host: host, server: server, fileSystem: fileSystem, stop: stop,
		}
		c.depots, added = append(c.depots, started), append(added, started)
		c.catalog.RegisterDepots(started.Depot)
		sender := directory.Sender{
			Dialer: dialer, Secret: server.GetSecret(), Address: started.Address,
			Managers: []string{c.manager.Addr().String()}, Logger: logger,
			OnManagersChanged: func([]string) {}, Links: server,
			GetStatus: func() *pb.HeartbeatRequest {
				status := server.GetStatus()
				return &pb.HeartbeatRequest{
					CapacityBytes: status.CapacityBytes, UsedBytes: status.UsedBytes, FreeBytes: status.FreeBytes,
					MaxLeaseNanos: int64(status.MaxLease), ActiveTransfers: uint32(status.ActiveTransfers),
				}
			},
		}
		c.workers.Go(func() { sender.Run(ctx) })
		c.workers.Go(func() {
			defer server.Close()
			_ = server.Serve(ctx, host)
		})
	}
	return added
}

// slowDownSyncs makes each sync of a data file take duration. The journal's hold a mutex, which would stop the simulated time.
func (c *shapedCluster) slowDownSyncs(slow *shapedDepot, duration time.Duration) {
	slow.fileSystem.SetInterceptor(func(operation disktest.Operation, path string, call func() error) error {
		if operation == disktest.Sync && !strings.Contains(path, "journal") {
			_ = wait.Sleep(c.ctx, duration) // the test has ended
		}
		return call()
	})
}

func newRandomBytes(length int64) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	return data
}

// store puts data on target through the site's own network.
func (c *shapedCluster) store(target *shapedDepot, key exnode.ManageKey, data []byte) exnode.Digest {
	credentials := identitytest.Issue(c.t, c.authority, identity.RoleUser, "writer", target.Site)
	client := depotclient.New(transport.Dialer{Credentials: credentials, Dial: target.host.Dial})
	defer client.Close()
	item := depotclient.StoreItem{Key: key.WriteKey(), Length: int64(len(data)), Body: bytes.NewReader(data)}
	results, err := client.Store(c.ctx, depotclient.StoreRequest{Target: target.Depot, Items: []depotclient.StoreItem{item}})
	require.NoError(c.t, err)
	require.NoError(c.t, results[0].Err)
	return results[0].Digest
}

// saveFile saves a file with k = 3. Each extent has a replica on lost, and on one depot of each of the sources.
func (c *shapedCluster) saveFile(extentCount int, extentLength int64, lost *shapedDepot, sources ...[]*shapedDepot) {
	c.saveExtents(extentCount, extentLength, lost, func(index int) (chosen []*shapedDepot) {
		for _, depots := range sources {
			chosen = append(chosen, depots[index%len(depots)])
		}
		return chosen
	})
}

func (c *shapedCluster) saveExtents(extentCount int, extentLength int64, lost *shapedDepot, chooseSources func(index int) []*shapedDepot) {
	ctx, data := catalogtest.WithUser(c.ctx, "alice"), newRandomBytes(extentLength)
	token := c.catalog.MustOpenUpload(ctx, &pb.Policy{MinReplicas: 3})
	update := &pb.FileUpdate{Path: []byte("/file"), Commit: catalogtest.NewCommit(int64(extentCount) * extentLength)}
	for index := range extentCount {
		lostSeed := exnode.NewKeySeed() // nothing reads that replica
		extent := &pb.StoredExtent{Offset: int64(index) * extentLength, Length: extentLength}
		extent.Replicas = []*pb.StoredReplica{{DepotNumber: uint32(lost.number), KeySeed: lostSeed[:]}}
		for _, source := range chooseSources(index) {
			seed := exnode.NewKeySeed()
			digest := c.store(source, seed.DeriveManageKey(token.GetGeneration(), "/file", extent.Offset), data)
			extent.Digest = digest[:]
			extent.Replicas = append(extent.Replicas, &pb.StoredReplica{DepotNumber: uint32(source.number), KeySeed: seed[:]})
		}
		update.Extents = append(update.Extents, extent)
	}
	require.NotZero(c.t, c.catalog.SaveFiles(ctx, token, update)[0].GetVersion())
}

// saveAtThreeSites returns the depot to lose. The other two replicas of each extent are behind fast links.
func (c *shapedCluster) saveAtThreeSites(extentCount int, extentLength int64) (lost *shapedDepot) {
	lost = c.addDepots("lost", 1, 0)[0]
	c.saveFile(extentCount, extentLength, lost, c.addDepots("source-1", 1, 0), c.addDepots("source-2", 1, 0))
	return lost
}

// repairLoss stops lost, and returns the time until every extent is at k. onSecond, if set, is called meanwhile.
func (c *shapedCluster) repairLoss(lost *shapedDepot, onSecond func()) time.Duration {
	c.workers.Go(func() { c.reconciler.Run(c.ctx) })
	time.Sleep(5 * time.Second)
	lost.stop()
	for lostAt := time.Now(); ; {
		time.Sleep(time.Second)
		if onSecond != nil {
			onSecond()
		}
		view := c.catalog.OpenLocalView()
		survey, err := plan.SurveyDamage(c.ctx, view, c.reconciler.config.Resolver, plan.SurveyLimits{MaxExtents: math.MaxInt64, MaxFiles: 100})
		view.Close()
		require.NoError(c.t, err)
		duration := time.Since(lostAt)
		if survey.UnderReplicatedExtents == 0 && c.reconciler.config.Resolver.Directory.Get(lost.ID).IsOffline() {
			c.t.Logf("at k after %v", duration)
			return duration
		}
		require.Less(c.t, duration, 4*c.repairWindow, "%d extents are below k", survey.UnderReplicatedExtents)
	}
}

// sumReceivedBytes includes the bytes of copies that were cancelled.
func sumReceivedBytes(depots []*shapedDepot) (byteCount int64) {
	for _, target := range depots {
		byteCount += target.server.GetStatus().InboundBytes
	}
	return byteCount
}
