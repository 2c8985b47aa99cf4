// Package uploadservice turns allocations that a client has stored into saved
// files. It takes a client's word for nothing: each replica is confirmed with
// its depot, and the catalog applies the health rule to those confirmations.
package uploadservice

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// Config holds the parameters of a Service. All but Registerer are required.
type Config struct {
	Catalog    *catalog.Catalog
	Resolver   *renewal.Resolver
	Depots     *depotclient.Client
	Registerer prometheus.Registerer
}

// Service implements UploadService. The caller must restrict it to users and admins.
type Service struct {
	catalog  *catalog.Catalog
	resolver *renewal.Resolver
	depots   *depotclient.Client

	depotLists        *depotListCache
	heartbeats        *heartbeatQueue
	probes, refreshes batcher[exnode.ManageKey, depotclient.Allocation]
	livenessChecks    batcher[struct{}, struct{}]

	savedFiles       prometheus.Counter
	deficientExtents prometheus.Counter
}

var _ pbconnect.UploadServiceHandler = (*Service)(nil)

// New returns a Service. The caller must call Run.
func New(config Config) *Service {
	metrics := promauto.With(config.Registerer)
	s := &Service{
		catalog: config.Catalog, resolver: config.Resolver, depots: config.Depots,
		depotLists: newDepotListCache(config.Catalog, config.Resolver), heartbeats: newHeartbeatQueue(config.Catalog),
		savedFiles: metrics.NewCounter(prometheus.CounterOpts{
			Name: "depotfs_upload_saved_files_total", Help: "Entries committed through this manager.",
		}),
		deficientExtents: metrics.NewCounter(prometheus.CounterOpts{
			Name: "depotfs_upload_deficient_extents_total", Help: "Extents returned to a client for lack of confirmed replicas.",
		}),
	}
	s.probes.sendBatch, s.refreshes.sendBatch, s.livenessChecks.sendBatch = s.sendProbe, s.sendRefresh, s.sendLivenessCheck
	return s
}

// Run commits the uploads' heartbeats until ctx ends.
func (s *Service) Run(ctx context.Context) { s.heartbeats.run(ctx) }

// OpenUpload reserves space for a new or resumed upload.
func (s *Service) OpenUpload(ctx context.Context, request *pb.OpenUploadRequest) (*pb.OpenUploadResponse, error) {
	list := s.depotLists.getList()
	policy, err := list.source.settings.ResolvePolicy(request.GetPolicy())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	managerSites, err := s.catalog.CountManagerSites(ctx, policy.MinReplicas)
	if err != nil {
		return nil, err
	}
	operation := &pb.Command_OpenUpload{OpenUpload: &pb.OpenUploadCommand{Request: request, ManagerSites: managerSites}}
	result, err := s.catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Space: list.space, Operation: operation})
	if err != nil {
		return nil, s.classifyRefusal(err, policy, request.GetRemainingBytes())
	}
	response := result.GetOpenUpload()
	response.Depots, response.DepotsVersion = list.depots, list.version
	view := s.catalog.OpenLocalView()
	defer view.Close()
	response.RuleHints = view.ListRuleHints(catalog.Upload{Root: string(request.GetRoot()), Owner: catalog.GetCaller(ctx).GetName()})
	return response, nil
}

// UpdateUpload records a heartbeat and adjusts the reservation.
func (s *Service) UpdateUpload(ctx context.Context, request *pb.UpdateUploadRequest) (*pb.UpdateUploadResponse, error) {
	list := s.depotLists.getList()
	response := &pb.UpdateUploadResponse{DepotsVersion: list.version}
	response.Depots, response.HasOnlyChangedDepots = list.listChanges(request.GetDepotsVersion())
	var err error
	if heartbeat := s.encodePlainHeartbeat(ctx, request); heartbeat != nil {
		err = s.heartbeats.addHeartbeat(ctx, heartbeat)
	} else {
		s.heartbeats.dropProgress(request.GetToken())
		operation := &pb.Command_UpdateUpload{UpdateUpload: &pb.UpdateUploadCommand{Request: request}}
		_, err = s.catalog.Propose(ctx, &pb.Command{Space: list.space, Operation: operation})
	}
	view := s.catalog.OpenLocalView()
	defer view.Close()
	upload, found, uploadErr := view.GetUpload(catalog.UploadID(request.GetToken().GetId()))
	if err != nil && found {
		return nil, s.classifyRefusal(err, upload.Policy, request.GetRemainingBytes())
	} else if err != nil {
		return nil, err
	}
	response.RuleHints = view.ListRuleHints(upload)
	response.Run, err = view.GetRunStatus(upload)
	return response, cmp.Or(uploadErr, err)
}

// encodePlainHeartbeat returns nil if request needs a command of its own. Only that can reject it, because the local view may be stale.
func (s *Service) encodePlainHeartbeat(ctx context.Context, request *pb.UpdateUploadRequest) *pb.RecordHeartbeatsCommand_Heartbeat {
	view, err := s.catalog.OpenStaleView(ctx)
	if err != nil {
		return nil
	}
	defer view.Close()
	upload, err := view.RequireUpload(request.GetToken(), catalog.GetCaller(ctx).GetName())
	if err != nil {
		return nil
	}
	return upload.EncodePlainHeartbeat(request)
}

// CloseUpload ends an upload, or marks it interrupted.
func (s *Service) CloseUpload(ctx context.Context, request *pb.CloseUploadRequest) (*pb.CloseUploadResponse, error) {
	_, err := s.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: request}})
	return &pb.CloseUploadResponse{}, err
}
