package maintenanceservice

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// staleBarrierTimeout is how long a request that allows stale data waits for a quorum.
const staleBarrierTimeout = 500 * time.Millisecond

// ListDepots returns this manager's directory.
func (s *Service) ListDepots(ctx context.Context, request *pb.ListDepotsRequest) (*pb.ListDepotsResponse, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	depots := slices.DeleteFunc(s.config.Resolver.ListDepots(view), func(info *pb.DepotInfo) bool {
		return request.GetSite() != "" && info.GetDepot().GetSite() != request.GetSite()
	})
	return &pb.ListDepotsResponse{Depots: depots, Settings: view.Settings().Encode()}, nil
}

// GetStatus summarises the cluster.
func (s *Service) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	view, err := s.openView(ctx, request.GetAllowStale())
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if view.Revision() == 0 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this manager has no copy of the catalog yet"))
	}
	survey, age, err := s.surveyDamage(ctx, view)
	if err != nil {
		return nil, err
	}
	status := &pb.GetStatusResponse{
		Settings:               view.Settings().Encode(),
		Files:                  view.Counters().Files,
		Allocations:            view.Counters().Allocations,
		UnderReplicatedExtents: survey.UnderReplicatedExtents,
		LostExtents:            survey.LostExtents,
		RepairBacklogBytes:     survey.BacklogBytes,
		DamagedFileCount:       survey.FileCount,
		DamageAgeNanos:         int64(age),
		DamageIsPartial:        survey.IsPartial,
	}
	if status.Repair, err = s.describeRepair(ctx, view, survey); err != nil {
		return nil, err
	}
	if status.DamagedFiles, err = describeDamagedFiles(ctx, view, survey.Ranking[:min(len(survey.Ranking), maxStatusFiles)]); err != nil {
		return nil, err
	}
	for _, depot := range s.config.Resolver.ListDepots(view) {
		addDepot(status, depot)
	}
	for task, err := range view.ScanTasks(0, true) {
		if err != nil {
			return nil, err
		} else if catalog.HasTaskEnded(task) {
			continue
		}
		if status.OpenTasks++; !task.GetChange().GetTrim() && task.GetState() != pb.TaskState_TASK_STATE_CANCELLING {
			status.TaskBacklogBytes += task.GetProgress().GetRemainingBytes()
		}
	}
	if age == 0 && !survey.IsPartial { // the survey counts a copy once, however many tasks wait for it
		status.TaskBacklogBytes = min(status.GetTaskBacklogBytes(), survey.MissingBytes)
	}
	status.HasUnconfirmedModes = view.HasUnconfirmedModes()
	if status.Held, err = view.IsHeld(); err != nil {
		return nil, err
	}
	status.LapsedLeases, err = view.GetLapsedLeaseCount()
	return status, err
}

// openView gives a user a stale view only if no linearizable one is available,
// so that allowStale does not bypass a revocation that this manager has yet to apply.
func (s *Service) openView(ctx context.Context, allowStale bool) (*catalog.View, error) {
	if !allowStale {
		return s.config.Catalog.OpenView(ctx)
	}
	if transport.GetPeer(ctx).Name != "" {
		barrierCtx, cancel := context.WithTimeout(ctx, staleBarrierTimeout)
		defer cancel()
		if view, err := s.config.Catalog.OpenView(barrierCtx); connect.CodeOf(err) != connect.CodeUnavailable {
			return view, err
		}
	}
	return s.config.Catalog.OpenStaleView(ctx)
}

func addDepot(status *pb.GetStatusResponse, depot *pb.DepotInfo) {
	if depot.GetProblem() != "" {
		status.UnusableDepots++
	}
	status.Depots++
	if !depot.GetOnline() {
		return
	}
	status.OnlineDepots++
	if depot.GetProblem() == "" {
		status.CapacityBytes += depot.GetCapacityBytes()
		status.FreeBytes += depot.GetFreeBytes()
	}
	if depot.MinLeaseRemainingNanos != nil {
		status.MinLeaseRemainingNanos = takeMinimum(status.MinLeaseRemainingNanos, depot.GetMinLeaseRemainingNanos())
	}
}

// takeMinimum returns the lesser of an optional value and another value.
func takeMinimum(optional *int64, value int64) *int64 {
	if optional != nil && *optional <= value {
		return optional
	}
	return new(value)
}
