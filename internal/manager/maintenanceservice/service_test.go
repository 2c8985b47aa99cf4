package maintenanceservice

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// startService returns a service over five sites, with /run/a and /run/b on three of them. No reconciler runs.
func startService(t *testing.T, capacity int64) (*Service, *audittest.Cluster) {
	t.Parallel()
	c := audittest.Start(t, 5, capacity)
	c.SaveFile("/run/a", 3, 1, 2, 3)
	c.SaveFile("/run/b", 2, 2, 3, 4)
	c.SaveFile("/run/empty", 0, 1, 2, 3)
	return New(Config{Catalog: c.Catalog.Catalog, Resolver: c.Resolver, Auditor: c.Auditor, SweepDepot: func(context.Context, catalog.Depot) {}}), c
}

func TestPagesCoverEachFileAndExtentOnce(t *testing.T) {
	service, _ := startService(t, 1<<20)
	var fileCount int64
	var extentCounts []int
	for request := (&pb.CheckFilesRequest{Path: []byte("/run"), Cursor: &pb.ExtentCursor{}}); request.Cursor != nil; {
		page, err := service.readCheckPage(t.Context(), request, 1)
		require.NoError(t, err)
		fileCount, extentCounts = fileCount+page.response.GetFiles(), append(extentCounts, len(page.extents))
		request.Cursor = page.response.GetNextCursor()
	}
	require.EqualValues(t, 3, fileCount)
	require.Equal(t, []int{1, 1, 1, 1, 1}, extentCounts)
}

func TestChecksReportTheDepotsOwnAnswers(t *testing.T) {
	service, c := startService(t, 1<<20)
	a, b := uint64(c.ListExtents("/run/a")[0].Content), uint64(c.ListExtents("/run/b")[0].Content)
	c.Depots[4].Stop()
	refreshed, err := service.RefreshFiles(t.Context(), &pb.CheckFilesRequest{ContentIds: []uint64{1 << 40, b, a}})
	require.NoError(t, err)
	require.ElementsMatch(t, []uint64{b, 1 << 40}, refreshed.GetUnsavedContentIds())

	c.Depots[2].Stop()
	c.Depots[3].Stop()
	verified, err := service.VerifyFiles(t.Context(), &pb.CheckFilesRequest{Path: []byte("/")})
	require.NoError(t, err)
	require.EqualValues(t, 5, verified.GetUnderReplicatedExtents())
	require.Len(t, verified.GetLostExtents(), 2)
	require.EqualValues(t, "/run/b", verified.GetLostExtents()[0].GetPath())
}

func TestFileRemovedDuringACheckIsNotLost(t *testing.T) {
	service, c := startService(t, 1<<20)
	page, err := service.readCheckPage(t.Context(), &pb.CheckFilesRequest{Path: []byte("/run/a")}, maxVerifiedBytesPerDepot)
	require.NoError(t, err)
	c.Catalog.MustPropose(catalogtest.WithUser(t.Context(), "alice"), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/run/a")}}})
	for _, depot := range c.Depots {
		depot.Stop()
	}

	response, err := service.observePage(t.Context(), page, c.Auditor.RefreshExtents)

	require.NoError(t, err)
	require.Empty(t, response.GetLostExtents())
	require.Len(t, response.GetUnsavedContentIds(), 1)
}

func TestDrainingNeedsAnAdmin(t *testing.T) {
	service, _ := startService(t, 1<<20)
	_, err := service.SetDraining(catalogtest.WithUser(t.Context(), "alice"), &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-01"}, Draining: true})
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}

func TestStaleStatusRefusesARevokedUser(t *testing.T) {
	service, c := startService(t, 1<<20)
	ctx, request := catalogtest.WithUser(t.Context(), "bob"), &pb.GetStatusRequest{AllowStale: true}
	_, err := service.GetStatus(ctx, request)
	require.NoError(t, err)
	c.Catalog.RevokeUser("bob")
	_, err = service.GetStatus(ctx, request)
	require.ErrorContains(t, err, "bob is revoked")
}

func TestStatusSaysWhyRepairIsNotMoving(t *testing.T) {
	service, c := startService(t, 5*audittest.ExtentLength)
	getRepair := func() *pb.RepairStatus {
		status, err := service.GetStatus(t.Context(), &pb.GetStatusRequest{})
		require.NoError(t, err)
		return status.GetRepair()
	}
	requireDelays := func(expected map[pb.RepairDelay_Reason]int64) {
		extentCounts := map[pb.RepairDelay_Reason]int64{}
		for _, delay := range getRepair().GetDelays() {
			extentCounts[delay.GetReason()] = delay.GetExtents()
		}
		require.Equal(t, expected, extentCounts)
	}
	c.SaveFile("/filler", 5, 5)
	require.Contains(t, getRepair().GetRoomShortage(), "repair")
	require.Contains(t, getRepair().GetUploadRefusal(), "too little space")
	require.Equal(t, []uint32{0, 2}, []uint32{getRepair().GetRepairableSiteLosses(), getRepair().GetRequiredSiteLosses()})

	c.StopDepot(4)
	requireDelays(map[pb.RepairDelay_Reason]int64{pb.RepairDelay_REASON_AWAITING_DEPOT: 2})
	service.config.GetProjectedMiss = func(context.Context) *pb.GetProjectedMissResponse { return &pb.GetProjectedMissResponse{Extents: 1} }
	requireDelays(map[pb.RepairDelay_Reason]int64{pb.RepairDelay_REASON_AWAITING_DEPOT: 2, pb.RepairDelay_REASON_TOO_SLOW: 1})
	service.config.GetProjectedMiss = nil
	c.SetRepairWindow(time.Nanosecond)
	c.SaveFile("/filler-2", 2, 1)
	requireDelays(map[pb.RepairDelay_Reason]int64{pb.RepairDelay_REASON_NO_SPACE: 2})
	c.StopDepot(1)
	c.StopDepot(5)
	requireDelays(map[pb.RepairDelay_Reason]int64{pb.RepairDelay_REASON_NO_SITE: 5, pb.RepairDelay_REASON_NO_SOURCE: 7})
}

func TestExtensiveDamageIsCountedInTheBackground(t *testing.T) {
	service, c := startService(t, 1<<20)
	service.maxRequestExtents = 2
	requireDamage := func(extentCount int64, isPartial bool) {
		status, err := service.GetStatus(t.Context(), &pb.GetStatusRequest{})
		require.NoError(t, err)
		require.Equal(t, []any{extentCount, isPartial}, []any{status.GetUnderReplicatedExtents(), status.GetDamageIsPartial()})
	}
	c.StopDepot(1)
	requireDamage(2, true)
	service.refreshSurvey(t.Context())
	requireDamage(3, false)

	c.StopDepot(4)
	requireDamage(2, true)
	service.refreshSurvey(t.Context())
	requireDamage(5, false)
}

// startTask starts a task on path, applies its one page, and stores that it has remainingBytes left.
func startTask(t *testing.T, c *audittest.Cluster, kind pb.TaskKind, path string, change *pb.PolicyChange, remainingBytes int64) {
	request := &pb.StartTaskRequest{Kind: kind, Path: []byte(path), Change: change}
	id := c.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_StartTask{StartTask: request}}).GetTaskId()
	advance := &pb.AdvanceTaskCommand{Id: id}
	for _, depot := range c.Depots {
		advance.OnlineSites = append(advance.OnlineSites, string(depot.Site))
	}
	c.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AdvanceTask{AdvanceTask: advance}})
	update := &pb.UpdateTaskCommand{Id: id, ExpectedState: pb.TaskState_TASK_STATE_RUNNING, Progress: &pb.TaskProgress{RemainingBytes: remainingBytes}}
	c.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_UpdateTask{UpdateTask: update}})
}

func TestVerifyReportsOnlyDamageWhileARaiseOfKIsCopied(t *testing.T) {
	service, c := startService(t, 1<<20)
	startTask(t, c, pb.TaskKind_TASK_KIND_POLICY, "/run/a", &pb.PolicyChange{MinReplicas: 4}, 3*audittest.ExtentLength)
	request := &pb.CheckFilesRequest{Path: []byte("/run/a")}

	verified, err := service.VerifyFiles(t.Context(), request)
	require.NoError(t, err)
	require.Zero(t, verified.GetUnderReplicatedExtents())
	require.Len(t, verified.GetUnsavedContentIds(), 1, "a source must not be removed before the new k is met")

	c.Depots[1].Corrupt(c.ListExtents("/run/a")[0].Replicas[0].Key.ReadKey())
	verified, err = service.VerifyFiles(t.Context(), request)
	require.NoError(t, err)
	require.EqualValues(t, 1, verified.GetUnderReplicatedExtents())
}

func TestStatusCountsTheCopiesOfOverlappingTasksOnce(t *testing.T) {
	service, c := startService(t, 1<<20)
	for path, extentCount := range map[string]int64{"/run": 5, "/run/a": 3} {
		startTask(t, c, pb.TaskKind_TASK_KIND_AUGMENT, path, &pb.PolicyChange{Sites: []string{"site-05"}}, extentCount*audittest.ExtentLength)
	}

	status, err := service.GetStatus(t.Context(), &pb.GetStatusRequest{})

	require.NoError(t, err)
	require.EqualValues(t, 2, status.GetOpenTasks())
	require.EqualValues(t, 5*audittest.ExtentLength, status.GetTaskBacklogBytes())
}

func TestStatusOffersNoRoomWithFewerThanKManagerSites(t *testing.T) {
	service, c := startService(t, 1<<30)
	c.Catalog.Log.SiteCount = 2

	status, err := service.GetStatus(t.Context(), &pb.GetStatusRequest{})

	require.NoError(t, err)
	require.Zero(t, status.GetRepair().GetAdmissibleBytes())
	require.Contains(t, status.GetRepair().GetUploadRefusal(), "live manager")
}
