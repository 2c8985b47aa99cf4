// Package manager assembles a manager process from the services in its sub-packages. It also
// registers depots, restores backups, and restarts the process after a storage fault.
package manager

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/accessservice"
	"github.com/suvela/depotfs/internal/manager/audit"
	"github.com/suvela/depotfs/internal/manager/clustermetrics"
	"github.com/suvela/depotfs/internal/manager/collector"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/depotquorum"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/manager/inventory"
	"github.com/suvela/depotfs/internal/manager/maintenanceservice"
	"github.com/suvela/depotfs/internal/manager/reachability"
	"github.com/suvela/depotfs/internal/manager/reconcile"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/taskservice"
	"github.com/suvela/depotfs/internal/manager/uploadservice"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/rpc/validity"
)

// surveyTimeout is how long one manager waits for the status of another.
const surveyTimeout = 2 * time.Second

// Config describes one manager.
type Config struct {
	// Listener and Authority are needed only by Run.
	Listener  net.Listener
	Authority *identity.Authority
	// Address is where the other nodes and the clients reach this manager.
	Address string
	// Dialer holds the manager's credentials, which give its name and site.
	Dialer        transport.Dialer
	DataDirectory string
	// MembershipPath is a file outside DataDirectory; see [consensus.Config].
	MembershipPath string
	// SaveAdminLogin receives an admin whom the catalog knows, whenever a restore or recovery may have ended the operator's logins.
	SaveAdminLogin func(admin identity.Identity) error

	fault  failstop.Fault
	logger *slog.Logger // of the consensus node; nil selects slog.Default()
}

// manager is the set of running components.
type manager struct {
	*storage
	registry *prometheus.Registry
	// Renewal has connections of its own, so that it never waits for those that clients keep busy.
	depots, renewalDepots *depotclient.Client
	resolver              *renewal.Resolver
	renewer               *renewal.Renewer
	auditor               *audit.Auditor
	lateRepair            reconcile.LateRepairTable
	reconciler            *reconcile.Reconciler
	recoverer             inventory.Recoverer
	prober                reachability.Service
	watcher               *reachability.Watcher
	referrer              *reachability.Referrer
	access                *accessservice.Service
	maintenance           *maintenanceservice.Service
	uploads               *uploadservice.Service
	// surveyManagers asks every manager, this one included, for its own view.
	surveyManagers func(context.Context) []survey.Reply
	quorum         *depotquorum.Guard
	depotsEpoch    atomic.Uint64 // see runEpochCheck
	// activationWait says what the staged restore or recovery waits for.
	activationWait atomic.Pointer[string]
	// requests is read-locked by each request that may use the catalog.
	requests sync.RWMutex
}

// Run serves until ctx ends or a component fails. If the storage fails, it replaces the program; see storagefault.go.
// It returns [ErrActivated] if it must be called again.
func Run(ctx context.Context, config Config) error {
	config.fault = failstop.GetFault()
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	stored, err := openStorage(config, registry)
	if err != nil {
		config.handleFault(err)
		return err
	}
	m := newManager(config, stored, registry)
	defer m.depots.Close()
	defer m.renewalDepots.Close()
	err = m.runComponents(ctx, config)
	config.handleFault(err)
	m.requests.Lock() // never unlocked: no request may open a view from here on
	if activated, isActivated := errors.AsType[*activation](err); isActivated {
		if err := errors.Join(activated.startEpoch(config, m.storage), m.store.Close()); err != nil {
			return err
		}
		return ErrActivated
	}
	return errors.Join(err, m.store.Close())
}

func newManager(config Config, stored *storage, registry *prometheus.Registry) *manager {
	logger, name := slog.Default(), config.Dialer.Credentials.Identity.Name
	limitedDialer := config.Dialer
	limitedDialer.Limit = transport.NewConnectionLimit(transport.GetDescriptorShare())
	m := &manager{storage: stored, registry: registry, depots: depotclient.NewMultiplexed(limitedDialer), renewalDepots: depotclient.New(config.Dialer)}
	m.depots.GetEpoch = m.getEpoch
	listPeers := func() []consensus.Member {
		return slices.DeleteFunc(slices.Clone(m.node.Members()), func(member consensus.Member) bool { return member.Name == name })
	}
	revocations := &identity.Revocations{}
	m.quorum = &depotquorum.Guard{OpenView: m.catalog.OpenLocalView, Revocations: revocations, GetEpoch: m.getEpoch}
	m.depots.CheckFree = m.quorum.Wait
	m.catalog.GuardAgainstReplacement(m.quorum.Wait)
	m.resolver = &renewal.Resolver{
		Directory: directory.New(logger, revocations),
		Leases:    m.leases,
		Depots:    m.depots,
		Gossip: renewal.NewGossip(renewal.GossipConfig{
			Leases: m.leases, Catalog: m.catalog, ListPeers: listPeers, Client: config.Dialer.NewClient(identity.RoleManager), Logger: logger,
		}),
	}
	m.renewer = renewal.New(renewal.Config{
		Name: name, ListPeers: listPeers, Catalog: m.catalog, ReadLogTail: m.node.UnappliedEntries,
		Resolver: m.resolver, Depots: m.renewalDepots, Logger: logger, Registerer: registry,
		SweepsPath: filepath.Join(config.DataDirectory, "sweeps.json"),
	})
	m.auditor = audit.New(audit.Config{
		Catalog: m.catalog, Resolver: m.resolver, Depots: m.depots, Logger: logger, Registerer: registry,
		IsRepairing: func() bool { return m.reconciler.IsRepairing() },
	})
	m.recoverer = inventory.Recoverer{Catalog: m.catalog, Depots: m.depots, Logger: logger, Adoptions: &reconcile.AdoptionTable{}}
	m.prober = reachability.Service{
		Catalog: m.catalog, Depots: m.depots, Directory: m.resolver.Directory, GetGroupStatus: m.node.Status, SilentSites: &reachability.SilentSites{},
	}
	peerClient := config.Dialer.NewClient(identity.RoleManager)
	m.watcher = &reachability.Watcher{
		Directory: m.resolver.Directory, ListDepots: m.prober.ListDepots, LocalProber: m.prober, GetGroupStatus: m.node.Status, Logger: logger,
		ListPeers: func() (peers []reachability.Peer) {
			for _, member := range listPeers() {
				peers = append(peers, reachability.NewPeer(peerClient, member))
			}
			return peers
		},
	}
	m.surveyManagers = func(ctx context.Context) []survey.Reply {
		return survey.QueryManagers(ctx, peerClient, m.listManagerAddresses(), surveyTimeout)
	}
	m.referrer = &reachability.Referrer{ListBlockedSites: m.watcher.ListBlockedSites, SurveyManagers: m.surveyManagers, GetGroupStatus: m.node.Status}
	m.access = &accessservice.Service{
		Catalog: m.catalog, Group: m.node, Authority: config.Authority, Revocations: revocations, Logger: logger,
		ChooseRelays: func() []*pb.Depot { return directory.ChooseRelays(m.listDepots()) },
	}
	m.uploads = uploadservice.New(uploadservice.Config{Catalog: m.catalog, Resolver: m.resolver, Depots: m.depots, Registerer: registry})
	m.reconciler = reconcile.New(reconcile.Config{
		Catalog: m.catalog, Resolver: m.resolver, Auditor: m.auditor, Depots: m.depots, Logger: logger, Registerer: registry,
		ListSilentSites: m.prober.SilentSites.List, Adoptions: m.recoverer.Adoptions, LateRepair: &m.lateRepair,
	})
	m.maintenance = maintenanceservice.New(maintenanceservice.Config{
		Catalog: m.catalog, Resolver: m.resolver, Auditor: m.auditor, SweepDepot: m.renewer.SweepNow, ReplaceReplicas: m.reconciler.ReplaceReplicas,
		GetProjectedMiss: func(ctx context.Context) *pb.GetProjectedMissResponse { return m.queryProjectedMiss(ctx, peerClient) },
	})
	return m
}

func (m *manager) listDepots() []*pb.DepotInfo {
	view := m.catalog.OpenLocalView()
	defer view.Close()
	return m.resolver.ListDepots(view)
}

// runComponents returns once every component has stopped. The first failure stops the others.
func (m *manager) runComponents(ctx context.Context, config Config) error {
	logger := slog.Default()
	peerClient := config.Dialer.NewClient(identity.RoleManager)
	monitor := reachability.Monitor{
		Group: m.node, ListDepots: m.prober.ListDepots, LocalProber: m.prober, Logger: logger,
		GetProber: func(peer consensus.Member) reachability.Prober { return reachability.NewPeer(peerClient, peer) },
	}
	metrics := clustermetrics.New(clustermetrics.Config{GetStatus: m.maintenance.GetStatus, ListDepots: m.listDepots, Logger: logger})
	m.registry.MustRegister(metrics)
	m.registerHealthMetrics()
	group, ctx := errgroup.WithContext(ctx)
	// The server outlives the consensus node, which needs it to transfer leadership.
	serverCtx, stopServer := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServer()
	nodeCtx, stopNode := context.WithCancel(serverCtx)
	defer stopNode()
	group.Go(func() error {
		defer stopNode() // the last reads need the log
		m.activity.RunFlush(ctx, m.catalog)
		return nil
	})
	group.Go(func() error {
		defer stopServer()
		return m.node.Run(nodeCtx)
	})
	group.Go(func() error {
		m.access.LoadRevocations()
		handler := validity.GuardRequests(m.announceGroup(m.newHandler(config, ctx.Done())))
		server := transport.Server{Credentials: config.Dialer.Credentials, Revocations: m.access.Revocations, Handler: handler}
		return server.Serve(serverCtx, config.Listener)
	})
	if m.staged != nil && config.fault.Kind == "" {
		group.Go(func() error { return m.waitForActivation(ctx, config) })
	}
	for _, runLoop := range []func(context.Context){
		func(context.Context) { m.activity.RunLog(serverCtx, logger) },
		m.access.Run,
		m.access.RunMemberEnrollment,
		m.resolver.Directory.Run,
		m.resolver.Gossip.Run,
		m.renewer.Run,
		m.runDepotRegistration,
		m.runOldDepotSearch,
		m.newAnnouncer(config).Run,
		m.catalog.RunClock,
		m.catalog.RunPacer,
		collector.New(m.catalog, m.depots, logger).Run,
		m.auditor.Run,
		m.maintenance.Run,
		m.uploads.Run,
		m.reconciler.Run,
		(&taskservice.Runner{Catalog: m.catalog, Resolver: m.resolver, Logger: logger, Reconciler: m.reconciler}).Run,
		monitor.Run,
		m.watcher.Run,
		m.referrer.Run,
		m.disk.Run,
		func(ctx context.Context) {
			m.store.RunCompaction(ctx, func() bool { return m.disk.GetUsage().GetState() == pb.DiskState_DISK_STATE_FILLED_BY_CATALOG })
		},
		func(ctx context.Context) { m.recoverStorage(ctx, config) },
		func(ctx context.Context) { m.runDigestComparison(ctx, config) },
		func(ctx context.Context) { m.runFileCheck(ctx, config) },
		func(ctx context.Context) { m.runRevocationCheck(ctx, config) },
		m.runEpochCheck,
		func(ctx context.Context) { m.quorum.Run(ctx, peerClient, m.listManagerAddresses) },
		m.runRowVerification,
		m.recoverer.Run,
		metrics.Run,
	} {
		group.Go(func() error {
			runLoop(ctx)
			return nil
		})
	}
	return group.Wait()
}
