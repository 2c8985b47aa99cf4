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

	probes, refreshes batcher[exnode.ManageKey, depotclient.Allocation]
	livenessChecks    batcher[struct{}, struct{}]

	savedFiles       prometheus.Counter
	deficientExtents prometheus.Counter
}

var _ pbconnect.UploadServiceHandler = (*Service)(nil)

// New returns a Service.
func New(config Config) *Service {
	metrics := promauto.With(config.Registerer)
	s := &Service{
		catalog: config.Catalog, resolver: config.Resolver, depots: config.Depots,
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

// OpenUpload reserves space for a new or resumed upload.
func (s *Service) OpenUpload(ctx context.Context, request *pb.OpenUploadRequest) (*pb.OpenUploadResponse, error) {
	directory := s.readDirectory()
	policy, err := directory.settings.ResolvePolicy(request.GetPolicy())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	managerSites, err := s.catalog.CountManagerSites(ctx, policy.MinReplicas)
	if err != nil {
		return nil, err
	}
	command := &pb.OpenUploadCommand{Request: request, ManagerSites: managerSites}
	result, err := s.catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Space: directory.space, Operation: &pb.Command_OpenUpload{OpenUpload: command}})
	if err != nil {
		return nil, s.classifyRefusal(err, policy, request.GetRemainingBytes())
	}
	response := result.GetOpenUpload()
	response.Depots = directory.depots
	return response, nil
}

// UpdateUpload records a heartbeat and adjusts the reservation.
func (s *Service) UpdateUpload(ctx context.Context, request *pb.UpdateUploadRequest) (*pb.UpdateUploadResponse, error) {
	directory := s.readDirectory()
	command := &pb.UpdateUploadCommand{Request: request}
	if _, err := s.catalog.Propose(ctx, &pb.Command{Space: directory.space, Operation: &pb.Command_UpdateUpload{UpdateUpload: command}}); err != nil {
		view := s.catalog.OpenLocalView()
		defer view.Close()
		if upload, found, _ := view.GetUpload(catalog.UploadID(request.GetToken().GetId())); found {
			err = s.classifyRefusal(err, upload.Policy, request.GetRemainingBytes())
		}
		return nil, err
	}
	view := s.catalog.OpenLocalView()
	defer view.Close()
	upload, _, uploadErr := view.GetUpload(catalog.UploadID(request.GetToken().GetId()))
	status, err := view.GetRunStatus(upload)
	return &pb.UpdateUploadResponse{Depots: directory.depots, Run: status}, cmp.Or(uploadErr, err)
}

// CloseUpload ends an upload, or marks it interrupted.
func (s *Service) CloseUpload(ctx context.Context, request *pb.CloseUploadRequest) (*pb.CloseUploadResponse, error) {
	_, err := s.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: request}})
	return &pb.CloseUploadResponse{}, err
}

func (s *Service) estimateSpace() *pb.ClusterSpace {
	view := s.catalog.OpenLocalView()
	defer view.Close()
	return s.resolver.EstimateSpace(view)
}

// directorySummary is what this manager knows about the depots.
type directorySummary struct {
	settings catalog.Settings
	depots   []*pb.DepotInfo
	space    *pb.ClusterSpace
}

func (s *Service) readDirectory() directorySummary {
	view := s.catalog.OpenLocalView()
	defer view.Close()
	depots := s.resolver.ListDepots(view)
	return directorySummary{settings: view.Settings(), depots: depots, space: s.resolver.EstimateSpace(view)}
}
