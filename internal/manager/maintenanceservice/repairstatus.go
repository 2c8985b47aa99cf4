package maintenanceservice

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A pool counts as full once it refuses an upload of maxProbeBytes, or if that is less, of a quarter of what it admits when empty.
const (
	minProbeBytes = 1 << 20
	maxProbeBytes = 1 << 30
)

var delayDescriptions = map[pb.RepairDelay_Reason]string{
	pb.RepairDelay_REASON_AWAITING_DEPOT: "a depot has just gone offline; " +
		"repair starts if it does not return within an eighth of the repair window",
	pb.RepairDelay_REASON_NO_SPACE: "every site without a replica is full; unless other replicas can move or give way, " +
		`add capacity, remove files or run "trash empty"; after a restore or recovery, no room is made until "catalog release"`,
	pb.RepairDelay_REASON_NO_SITE: "every site with a usable depot already has a replica; bring a site back, or add one",
	pb.RepairDelay_REASON_NO_SOURCE: "no good replica is reachable; if one of their depots is offline, bring it back before its " +
		`leases end, and otherwise save the files again or remove them, and run "trash empty" on their paths`,
	pb.RepairDelay_REASON_TOO_SLOW: "at its present rate, repair will end after the repair window; " +
		"add space at faster sites, or raise the depots' --bwlimit",
}

func (s *Service) describeRepair(ctx context.Context, view *catalog.View, survey plan.Survey) (*pb.RepairStatus, error) {
	pool, err := view.ReadPool(s.config.Resolver.EstimateSpace(view))
	if err != nil {
		return nil, err
	}
	policy, err := view.Settings().ResolvePolicy(nil)
	repairable, required := pool.CountRepairableLosses()
	probeBytes := min(max(pool.WithoutData().FindLargestUpload(policy)/4, minProbeBytes), maxProbeBytes)
	status := &pb.RepairStatus{
		RepairableSiteLosses: uint32(repairable), RequiredSiteLosses: uint32(required), RoomShortage: describeError(pool.CheckSites()),
		AdmissibleBytes: pool.FindLargestUpload(policy),
	}
	if err := pool.CheckUpload(policy, probeBytes); err != nil {
		status.UploadRefusal = fmt.Sprintf("%v; the largest upload that fits has %s", err, humanize.IBytes(uint64(status.GetAdmissibleBytes())))
	}
	if refusal, isRefused := errors.AsType[*connect.Error](s.config.Catalog.CheckManagerSites(policy.MinReplicas)); isRefused {
		status.AdmissibleBytes, status.UploadRefusal = 0, refusal.Message()
	}
	addDelay := func(reason pb.RepairDelay_Reason, extentCount, byteCount int64) {
		if extentCount > 0 {
			delay := &pb.RepairDelay{Reason: reason, Description: delayDescriptions[reason], Extents: extentCount, Bytes: byteCount}
			status.Delays = append(status.Delays, delay)
		}
	}
	for reason, delay := range survey.Delays {
		addDelay(pb.RepairDelay_Reason(reason), delay.ExtentCount, delay.ByteCount)
	}
	if survey.BacklogBytes > 0 && s.config.GetProjectedMiss != nil {
		missed := s.config.GetProjectedMiss(ctx)
		addDelay(pb.RepairDelay_REASON_TOO_SLOW, missed.GetExtents(), missed.GetBytes())
	}
	return status, err
}

// describeError returns "" for nil.
func describeError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
