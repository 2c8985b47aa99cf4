// Package maintenanceservice implements MaintenanceService: cluster status,
// on-demand checks of replicas, and draining.
package maintenanceservice

import (
	"context"

	"github.com/suvela/depotfs/internal/manager/audit"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// Config holds the parameters of a Service. All are required.
type Config struct {
	Catalog  *catalog.Catalog
	Resolver *renewal.Resolver
	Auditor  *audit.Auditor
	// SweepDepot brings what the managers know about a depot's leases up to date.
	SweepDepot func(context.Context, catalog.Depot)
	// ReplaceReplicas hedges the re-read of a slow depot.
	ReplaceReplicas audit.ReplaceFunc
	// GetProjectedMiss, if set, returns the leader's projection, or nil.
	GetProjectedMiss func(context.Context) *pb.GetProjectedMissResponse
}

// Service handles the requests of members, and those of depots that retire. The caller must authenticate them.
type Service struct {
	config            Config
	surveys           surveyCache
	laterRanks        laterRanks
	maxRequestExtents int64
	maxRankedFiles    int
}

var (
	_ pbconnect.MaintenanceServiceHandler = (*Service)(nil)
	_ pbconnect.RetirementServiceHandler  = (*Service)(nil)
)

// New returns a Service. The caller must call Run.
func New(config Config) *Service {
	return &Service{config: config, maxRequestExtents: maxRequestExtents, maxRankedFiles: maxRankedFiles}
}

// ReportReplicas queues a check of each replica.
func (s *Service) ReportReplicas(_ context.Context, request *pb.ReportReplicasRequest) (*pb.ReportReplicasResponse, error) {
	for _, suspect := range request.GetReplicas() {
		s.config.Auditor.ReportSuspect(suspect)
	}
	return &pb.ReportReplicasResponse{}, nil
}
