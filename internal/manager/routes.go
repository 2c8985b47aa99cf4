package manager

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/fileservice"
	"github.com/suvela/depotfs/internal/manager/groupservice"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/taskservice"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// maxBatchRequestBytes limits the requests that carry batches of files or extents.
	maxBatchRequestBytes = 16 << 20
	maxRequestBytes      = 64 << 10
)

// newHandler lists every endpoint of a manager with the roles that may call it.
func (m *manager) newHandler(config Config, stopping <-chan struct{}) http.Handler {
	mux := http.NewServeMux()
	mountForAnyone := func(pattern string, handler http.Handler) { mux.Handle(pattern, m.trackRequests(handler)) }
	mountFor := func(roles ...identity.Role) func(string, http.Handler) {
		return func(pattern string, handler http.Handler) {
			mountForAnyone(pattern, transport.RequireRole(handler, roles...))
		}
	}
	small, batched := transport.NewHandlerOptions(maxRequestBytes), transport.NewHandlerOptions(maxBatchRequestBytes)

	// A manager with a replaced catalog still reports its own status.
	guardCatalog := func(pattern string, handler http.Handler) (string, http.Handler) {
		return pattern, transport.RefuseIf(handler, func(request *http.Request) error {
			if request.URL.Path == pbconnect.GroupServiceGetGroupStatusProcedure {
				return nil
			}
			return m.checkNotReplaced()
		})
	}
	mountForUsers := func(pattern string, handler http.Handler) {
		mountFor(identity.RoleUser, identity.RoleAdmin)(pattern, transport.RefuseIf(handler, m.checkServable))
	}
	fileService := &fileservice.Service{Catalog: m.catalog, Resolver: m.resolver, Activity: m.activity, Stopping: stopping}
	mountForUsers(pbconnect.NewFileServiceHandler(followerCheck{fileService}, batched))
	for removedProcedure, use := range map[string]string{
		pbconnect.FileServiceName + "/ListChanges":             "get --follow",
		pbconnect.MaintenanceServiceName + "/ChangePolicy":     "augment and trim",
		pbconnect.MaintenanceServiceName + "/GetDrainProgress": "waiting for a drain",
	} {
		mux.HandleFunc("/"+removedProcedure, func(writer http.ResponseWriter, request *http.Request) {
			err := fmt.Errorf("this client is too old for %s; upgrade it to the managers' release", use)
			transport.WriteError(writer, request, connect.NewError(connect.CodeUnimplemented, err))
		})
	}
	mountForUsers(pbconnect.NewUploadServiceHandler(m.uploads, batched))
	mountForUsers(pbconnect.NewMaintenanceServiceHandler(m.maintenance, batched))
	mountForUsers(pbconnect.NewRuleServiceHandler(m.maintenance, small))
	mountForUsers(pbconnect.NewTaskServiceHandler(taskservice.Service{Catalog: m.catalog}, small))

	mountFor(identity.RoleDepot)(pbconnect.NewDirectoryServiceHandler(&directory.Service{
		Directory: m.resolver.Directory, ListManagers: m.listManagerAddresses, ListDepots: m.listDepots, GetMinLease: m.getMinLease, Stopping: stopping,
		GetRegisteredAddress: func(id exnode.DepotID) string {
			view := m.catalog.OpenLocalView()
			defer view.Close()
			depot, _ := view.Depots().GetByID(id)
			return depot.Address
		},
		GetEpoch: m.getEpoch, ExchangeLinkLimits: m.lateRepair.ExchangeLinkLimits,
		GetDepotSet: m.getAnnouncedDepotSet, OnHeartbeat: m.quorum.RecordHeartbeat,
	}, small))
	mountFor(identity.RoleManager)(pbconnect.NewDepotContactServiceHandler(m.quorum, small))
	mountFor(identity.RoleManager)(pbconnect.NewRepairServiceHandler(&m.lateRepair, small))
	mountFor(identity.RoleDepot)(guardCatalog(pbconnect.NewRetirementServiceHandler(m.maintenance, small)))
	mountFor(identity.RoleManager)(pbconnect.NewLeaseServiceHandler(renewal.NewLeaseService(m.leases), small))
	mountFor(identity.RoleManager)(pbconnect.NewReachabilityServiceHandler(m.prober, small))
	mountFor(identity.RoleManager)(m.node.Handler())

	// The methods of these two services narrow the roles further.
	mountFor(identity.AllRoles...)(guardCatalog(pbconnect.NewAccessServiceHandler(m.access, small)))
	mountFor(identity.RoleUser, identity.RoleAdmin, identity.RoleManager)(guardCatalog(pbconnect.NewGroupServiceHandler(groupservice.Service{
		Node: m.node, Store: m.store, Catalog: m.catalog, Activity: m.activity, Inventory: m.recoverer, DescribeHealth: m.describeHealth,
		RepeatRevocations: func(ctx context.Context) error { return m.repeatRevocations(ctx, config) },
	}, small)))

	mountFor(identity.AllRoles...)("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{}))
	mountFor(identity.RoleAdmin)("GET /debug/pprof/", http.HandlerFunc(pprof.Index))
	mountFor(identity.RoleAdmin)("GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	mountForAnyone(guardCatalog(pbconnect.NewEnrollmentServiceHandler(m.access, transport.NewHandlerOptions(transport.MaxAnonymousRPCBytes))))
	mountForAnyone("GET /readyz", http.HandlerFunc(m.serveReadiness))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	return mux
}

// followerCheck refuses the followers and subscriptions of releases that take .NAME.~incomplete~ for an output.
type followerCheck struct{ *fileservice.Service }

func (c followerCheck) PollChanges(ctx context.Context, request *pb.PollChangesRequest) (*pb.PollChangesResponse, error) {
	if request.GetWaitNanos() > 0 && !request.GetIncludeStaged() {
		// Their subscriptions retry after any other code.
		return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("this client is too old for get --follow and subscribe; upgrade it to the managers' release"))
	}
	return c.Service.PollChanges(ctx, request)
}

// trackRequests lets Run wait for the handlers before it closes the catalog,
// which closing the HTTP server does not do.
func (m *manager) trackRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !m.requests.TryRLock() {
			transport.WriteError(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("the manager is stopping")))
			return
		}
		defer m.requests.RUnlock()
		handler.ServeHTTP(writer, request)
	})
}

func (m *manager) listManagerAddresses() []string {
	var addresses []string
	for _, member := range m.node.Members() {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

func (m *manager) getMinLease() time.Duration {
	view := m.catalog.OpenLocalView()
	defer view.Close()
	if view.Revision() == 0 {
		return 0 // an empty catalog has only the default settings
	}
	return view.Settings().MinLease
}

// announceGroup names the managers and their leader in each response to a user or node of the cluster.
func (m *manager) announceGroup(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status, role := m.node.Status(), transport.GetPeer(request.Context()).Role
		for _, member := range status.Members {
			if role != "" && member.Name == status.Leader {
				writer.Header().Set(transport.LeaderHeader, member.Address)
			}
			if role != "" && !role.IsNode() { // a depot learns them from its heartbeats
				writer.Header().Add(transport.MemberHeader, member.Address+" "+string(member.Site))
			}
		}
		handler.ServeHTTP(writer, request)
	})
}
