package client

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// checkPageTime is the extra time allowed for depots to read one page of replicas.
const checkPageTime = 2 * time.Minute

// CheckResult is the depots' own account of the replicas of a file or tree.
type CheckResult struct {
	Files                  int64 `json:"files"`
	Extents                int64 `json:"extents"`
	Bytes                  int64 `json:"-"`
	UnderReplicatedExtents int64 `json:"under_replicated_extents"` // with good replicas at fewer than k sites, lost ones included
	LostExtents            int64 `json:"lost_extents"`             // with no good replica on a reachable depot
	// MinLeaseRemaining is the least lease that a good replica had when it was
	// checked, or zero if there is none.
	MinLeaseRemaining time.Duration `json:"-"`
	// Damage lists the depots on which the check found bad replicas.
	Damage []DepotDamage `json:"-"`
}

// DepotDamage counts the checked replicas that one depot reported as absent, corrupt or unreadable.
type DepotDamage struct {
	exnode.Depot
	ReplicaCount int64 `json:"damaged_replicas"`
}

// Verify has every replica of a file or tree re-read on its depot. Damaged
// replicas are then replaced in the background. If an extent has no good
// replica, the result is complete and the error is a [*MissingExtentsError].
// If entries of the tree are moved meanwhile, the error is [ErrConflict].
// onProgress, if set, receives the running totals.
func (c *Client) Verify(ctx context.Context, remotePath string, onProgress func(CheckResult)) (CheckResult, error) {
	return walkTree(ctx, c, remotePath, func(root string) (CheckResult, error) {
		return checkFiles(ctx, c.maintenance.VerifyFiles, root, onProgress)
	})
}

// Refresh renews every lease of a file or tree now, which managers also do
// automatically. It reports like [Client.Verify], but no replica is re-read.
func (c *Client) Refresh(ctx context.Context, remotePath string, onProgress func(CheckResult)) (CheckResult, error) {
	return walkTree(ctx, c, remotePath, func(root string) (CheckResult, error) {
		return checkFiles(ctx, c.maintenance.RefreshFiles, root, onProgress)
	})
}

type checkPageFunc func(context.Context, *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error)

func checkFiles(ctx context.Context, checkPage checkPageFunc, remotePath string, onProgress func(CheckResult)) (result CheckResult, err error) {
	var lost []*pb.LostExtent
	for cursor := (&pb.ExtentCursor{}); cursor != nil; {
		page, err := checkPage(managerclient.WithServerTime(ctx, checkPageTime), &pb.CheckFilesRequest{Path: []byte(remotePath), Cursor: cursor})
		if err != nil {
			return result, err
		}
		result.addPage(page)
		if err := result.addDamage(page.GetDamage()); err != nil {
			return result, err
		}
		lost = append(lost, page.GetLostExtents()...)
		if onProgress != nil {
			onProgress(result)
		}
		cursor = page.GetNextCursor()
	}
	return result, reportLostExtents(lost)
}

// reportLostExtents returns a [*MissingExtentsError], or nil if lost is empty.
func reportLostExtents(lost []*pb.LostExtent) error {
	if len(lost) == 0 {
		return nil
	}
	missing := make([]MissingExtent, len(lost))
	for index, extent := range lost {
		missing[index] = MissingExtent{Path: string(extent.GetPath()), Offset: extent.GetOffset(), Length: extent.GetLength()}
	}
	return &MissingExtentsError{Extents: missing}
}

func (r *CheckResult) addDamage(entries []*pb.DepotDamage) error {
	r.Damage = slices.Clone(r.Damage) // onProgress may have kept the previous totals
	for _, entry := range entries {
		depot, err := pbconv.DecodeDepot(entry.GetDepot())
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(r.Damage, func(known DepotDamage) bool { return known.ID == depot.ID }); index >= 0 {
			r.Damage[index].ReplicaCount += entry.GetReplicaCount()
		} else {
			r.Damage = append(r.Damage, DepotDamage{Depot: depot, ReplicaCount: entry.GetReplicaCount()})
		}
	}
	return nil
}

func (r *CheckResult) addPage(page *pb.CheckFilesResponse) {
	r.Files += page.GetFiles()
	r.Extents += page.GetExtents()
	r.Bytes += page.GetBytes()
	r.UnderReplicatedExtents += page.GetUnderReplicatedExtents()
	r.LostExtents += int64(len(page.GetLostExtents()))
	if lease := time.Duration(page.GetMinLeaseRemainingNanos()); lease > 0 && (r.MinLeaseRemaining == 0 || lease < r.MinLeaseRemaining) {
		r.MinLeaseRemaining = lease
	}
}
