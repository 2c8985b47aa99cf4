// Package depot serves leased, write-once byte arrays from a local store. A
// depot knows nothing of files or of other replicas, and forgets an allocation
// when its lease ends. docs/depot-protocol.md specifies the protocol.
package depot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/depot/cache"
	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// maxRequestCount bounds the memory of the transfers in progress.
const maxRequestCount = 4096

// Config describes a depot.
type Config struct {
	Directory string
	Capacity  int64         // limit on the sum of the allocations' lengths
	MaxLease  time.Duration // L
	MaxRate   int64         // if positive, the bytes of data per second in each direction
	// Dialer holds the depot's credentials, for serving and for reaching other depots.
	Dialer      transport.Dialer
	Revocations *identity.Revocations
	Registerer  prometheus.Registerer // optional
	Logger      *slog.Logger          // defaults to slog.Default()
	FileSystem  disk.FileSystem       // defaults to disk.OS
}

// Server is one depot.
type Server struct {
	config    Config
	id        exnode.DepotID
	store     *store.Store
	diskQueue *diskqueue.Queue
	cache     *cache.Cache
	stopCache func()
	peers     *depotclient.Client
	traffic   trafficShaper
	load      loadTracker
	rates     rateHistory
	// The engines that read from other depots, for users, for copies that yield to users, and for urgent repair.
	fetcher, backgroundFetcher, urgentFetcher *fetch.Fetcher
	// compression decides for responses; peers decides for the requests that the depot sends.
	compression     compression.Policy
	metrics         metrics
	mux             *http.ServeMux
	stopLoadTracker func()
	epochFence      EpochFence
	// lifetime is held shared by each request, and exclusively from Close on.
	lifetime sync.RWMutex
}

// Open opens the depot's directory. An empty or missing one becomes a new depot with a new ID.
func Open(config Config) (*Server, error) {
	if err := config.Dialer.Credentials.CheckExpiry(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Dialer.Limit = transport.NewConnectionLimit(transport.GetDescriptorShare())
	s := &Server{config: config, peers: depotclient.New(config.Dialer), mux: http.NewServeMux()}
	s.diskQueue = diskqueue.New(cmp.Or(config.FileSystem, disk.OS))
	s.cache = s.newCache()
	allocations, err := store.Open(store.Config{
		Directory: config.Directory, Capacity: config.Capacity, MaxLease: config.MaxLease, Logger: config.Logger, FileSystem: config.FileSystem,
		Cache: s.cache, Queue: s.diskQueue,
	})
	if err != nil {
		return nil, err
	}
	if config.FileSystem == nil {
		s.diskQueue.WatchDevice(func() int64 { return platform.CountDeviceBytes(config.Directory) })
	}
	s.id, s.store = allocations.GetSecret().DepotID(), allocations
	s.stopCache = s.startCache()
	s.traffic.inbound, s.traffic.outbound = newBandwidthLimit(config.MaxRate), newBandwidthLimit(config.MaxRate)
	s.traffic.startedAt = time.Now()
	s.stopLoadTracker = s.startLoadTracker()
	s.registerMetrics()
	s.registerRoutes()
	return s, nil
}

func (s *Server) registerRoutes() {
	handleForMembers := func(pattern string, handler http.Handler) {
		s.mux.Handle(pattern, transport.RequireRole(handler, identity.AllRoles...))
	}
	handleForMembers(pbconnect.NewDepotServiceHandler(controlService{s}, transport.NewHandlerOptions(wire.MaxMessageSize)))
	handleForMembers("POST "+wire.StorePath, newHandler(s.serveStore))
	handleForMembers("OPTIONS "+wire.StorePath, http.HandlerFunc(advertiseCoding))
	handleForMembers("POST "+wire.WritePath, newHandler(s.serveWrite))
	handleForMembers("PUT "+allocationPath, newHandler(s.servePut))
	handleForMembers("POST "+wire.CachedLoadPath, newHandler(s.serveCachedLoad))
	trackerPath, tracker := pbconnect.NewTrackerServiceHandler(trackerService{fetch.NewTracker()}, transport.NewHandlerOptions(maxAnnounceSize))
	s.mux.Handle(trackerPath, transport.RequireRole(tracker, identity.RoleDepot))
	inventoryPath, inventory := pbconnect.NewInventoryServiceHandler(inventoryService{s}, transport.NewHandlerOptions(wire.MaxMessageSize))
	s.mux.Handle(inventoryPath, transport.RequireRole(inventory, identity.RoleManager))
	// A read key alone is enough to read.
	s.mux.Handle("POST "+wire.LoadPath, newHandler(s.serveLoad))
	s.mux.Handle("GET "+allocationPath, newHandler(s.serveGet))
	s.mux.Handle("GET /healthz", newHandler(s.serveHealth))
}

// serveHealth fails while the depot cannot confirm a lease. Anyone may call it, so only the log has the cause.
func (s *Server) serveHealth(http.ResponseWriter, *http.Request) error {
	if s.store.CheckHealth() != nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("the depot cannot write to its data directory; see its log"))
	}
	return nil
}

// Handle adds an endpoint, such as metrics, to those that Serve serves.
func (s *Server) Handle(pattern string, handler http.Handler) { s.mux.Handle(pattern, handler) }

// Serve answers requests until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := transport.Server{
		Credentials: s.config.Dialer.Credentials, Revocations: s.config.Revocations, Handler: newHandler(s.routeRequest),
		Limits: transport.Limits{
			RequestCount:        getRequestLimit(),
			BufferedBytesByPath: map[string]int64{wire.LoadPath: maxLoadRequestBytes, wire.CachedLoadPath: wire.MaxMessageSize},
		},
	}
	return server.Serve(ctx, listener)
}

func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) error {
	if expected, actual := request.Header.Get(wire.DepotIDHeader), s.id.String(); expected != "" && expected != actual {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("request is for depot %s, this is depot %s", expected, actual))
	}
	if err := s.epochFence.checkRequest(request, s.config.MaxLease); err != nil {
		return err
	}
	if !s.lifetime.TryRLock() {
		return connect.NewError(connect.CodeUnavailable, errors.New("depot is shutting down"))
	}
	defer s.lifetime.RUnlock()
	s.mux.ServeHTTP(writer, request)
	return nil
}

// GetSecret returns the secret with which heartbeats prove the depot's ID.
func (s *Server) GetSecret() exnode.DepotSecret { return s.store.GetSecret() }

// LocateAllocation returns the file and offset of an allocation's bytes, for fault injection.
func (s *Server) LocateAllocation(id exnode.AllocationID) (path string, offset int64, err error) {
	return s.store.Locate(id)
}

// Close waits for the requests that Serve cut off, and releases the directory. Call it once, after Serve returns.
func (s *Server) Close() {
	s.lifetime.Lock()
	s.stopCache()
	s.stopLoadTracker()
	s.peers.Close()
	s.store.Close()
}

// Status is a snapshot of a depot's space and load.
type Status struct {
	store.Usage
	ID              exnode.DepotID
	FileSystemID    uint64
	CapacityBytes   int64
	MaxLease        time.Duration
	ActiveTransfers int   // peak number of user transfers in the last few seconds
	LinkRate        int64 // peak bytes per second of the fills from other sites; zero if unknown
	InboundBytes    int64 // file bytes from other sites since the start
	OutboundBytes   int64
	Cache           cache.Status
}

// GetStatus returns the current status. It does not wait for a disk write.
func (s *Server) GetStatus() Status {
	return Status{
		Usage: s.store.GetUsage(), ID: s.id, FileSystemID: s.store.ReadFileSystemID(), CapacityBytes: s.config.Capacity,
		MaxLease: s.config.MaxLease, ActiveTransfers: s.traffic.getRecentUserCount(), LinkRate: s.load.getLoad().GetLinkRate(),
		InboundBytes: s.load.inboundBytes.Load(), OutboundBytes: s.load.outboundBytes.Load(), Cache: s.cache.GetStatus(),
	}
}

// countIfRemote adds the bytes of ended to total if the caller of request is at another site.
func (s *Server) countIfRemote(request *http.Request, ended *transfer, total *atomic.Int64) {
	if transport.GetPeer(request.Context()).Site != s.config.Dialer.Credentials.Identity.Site {
		total.Add(ended.processedBytes.Load())
	}
}

// newHandler adapts a function that either writes a response or returns an error.
func newHandler(serve func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := serve(writer, request); err != nil {
			transport.WriteError(writer, request, err)
		}
	})
}

func newInvalidArgumentError(err error) error {
	return connect.NewError(connect.CodeInvalidArgument, err)
}
