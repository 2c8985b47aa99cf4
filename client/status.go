package client

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// staleStatusTimeout bounds the second request, after the catalog was unavailable.
const staleStatusTimeout = 3 * time.Second

// ClusterStatus is one manager's summary of the cluster.
type ClusterStatus struct {
	DefaultReplicas int           `json:"-"` // k
	MinLease        time.Duration `json:"-"` // T
	RepairWindow    time.Duration `json:"-"` // W

	Files          int64 `json:"files"`
	Allocations    int64 `json:"allocations"`
	Depots         int64 `json:"depots"`
	OnlineDepots   int64 `json:"online_depots"`
	CapacityBytes  int64 `json:"capacity_bytes"`  // of the online depots that are usable
	FreeBytes      int64 `json:"free_bytes"`      // of the online depots that are usable
	UnusableDepots int64 `json:"unusable_depots"` // see [DepotStatus.Problem]

	UnderReplicatedExtents int64         `json:"under_replicated_extents"` // with verified replicas at fewer than k sites, lost ones included
	LostExtents            int64         `json:"lost_extents"`             // with no verified replica on a reachable depot
	RepairBacklogBytes     int64         `json:"repair_backlog_bytes"`     // to copy until every readable extent is at k
	OpenTasks              int64         `json:"open_tasks"`
	TaskBacklogBytes       int64         `json:"task_backlog_bytes"` // that the open tasks have left to copy
	DamagedFileCount       int64         `json:"damaged_file_count"`
	DamagedFiles           []DamagedFile `json:"damaged_files,omitempty"` // the worst few
	// Extensive damage is counted in the background. The counts above are then DamageAge old,
	// or, with DamageIsPartial, lower bounds until that count has finished.
	DamageAge       time.Duration `json:"-"`
	DamageIsPartial bool          `json:"damage_is_partial"`
	Repair          RepairStatus  `json:"-"`

	Held bool `json:"held"` // the catalog was restored or recovered, and frees no space until an admin releases it
	// HasUnconfirmedModes means that, since then, some user's entries admit nobody else.
	HasUnconfirmedModes bool  `json:"has_unconfirmed_modes"`
	LapsedLeases        int64 `json:"lapsed_leases"` // replicas ever lost to an expired lease
	// MinLeaseRemaining is how long every replica on an online depot would last
	// if all managers stopped. It is zero if no lease is known.
	MinLeaseRemaining time.Duration `json:"-"`

	// Stale means that the catalog had no quorum, so the figures may be out of date.
	Stale bool `json:"stale"`
}

// RepairStatus says whether the cluster has room for repair and for uploads, and why repair is not moving.
type RepairStatus struct {
	// All data could return to k after the loss of any RepairableSiteLosses sites. Admission
	// keeps that at RequiredSiteLosses; it is lower only after capacity has been lost.
	RepairableSiteLosses int           `json:"repairable_site_losses"`
	RequiredSiteLosses   int           `json:"required_site_losses"`
	RoomShortage         string        `json:"room_shortage,omitempty"`  // why the stored data lacks room for repair; empty if it has room
	AdmissibleBytes      int64         `json:"admissible_bytes"`         // the largest upload that would be admitted at the default k
	UploadRefusal        string        `json:"upload_refusal,omitempty"` // why only small uploads would be admitted, if any; otherwise empty
	Delays               []RepairDelay `json:"repair_delays,omitempty"`
}

// RepairDelay counts the extents below k that are not being copied, or not in time, for one reason.
type RepairDelay struct {
	Reason      string `json:"reason"` // "awaiting_depot", "no_space", "no_site", "no_source" or "too_slow"
	Description string `json:"description"`
	Extents     int64  `json:"extents"`
	Bytes       int64  `json:"bytes"`
}

func decodeRepairStatus(message *pb.RepairStatus) RepairStatus {
	status := RepairStatus{
		RepairableSiteLosses: int(message.GetRepairableSiteLosses()), RequiredSiteLosses: int(message.GetRequiredSiteLosses()),
		RoomShortage: message.GetRoomShortage(), AdmissibleBytes: message.GetAdmissibleBytes(), UploadRefusal: message.GetUploadRefusal(),
	}
	for _, delay := range message.GetDelays() {
		reason := strings.ToLower(strings.TrimPrefix(delay.GetReason().String(), "REASON_"))
		status.Delays = append(status.Delays, RepairDelay{reason, delay.GetDescription(), delay.GetExtents(), delay.GetBytes()})
	}
	return status
}

// DamagedFile is a file that has under-replicated extents.
type DamagedFile struct {
	Path                   string           `json:"path"`
	UnderReplicatedExtents int64            `json:"under_replicated_extents"`
	LostExtents            int64            `json:"lost_extents"`
	Content                exnode.ContentID `json:"-"`
}

// GetStatus summarises the cluster from the catalog and the directory, without
// contacting depots. With [ErrUnavailable] it still returns a Stale status if any manager answers.
func (c *Client) GetStatus(ctx context.Context) (ClusterStatus, error) {
	response, err := c.maintenance.GetStatus(ctx, &pb.GetStatusRequest{})
	if connect.CodeOf(err) == connect.CodeUnavailable {
		ctx, cancel := context.WithTimeout(ctx, staleStatusTimeout)
		defer cancel()
		response, _ = c.maintenance.GetStatus(ctx, &pb.GetStatusRequest{AllowStale: true}) // the first error is the one to report
	}
	if response == nil {
		return ClusterStatus{}, classifyError(err)
	}
	status := ClusterStatus{
		DefaultReplicas:        int(response.GetSettings().GetDefaultReplicas()),
		MinLease:               time.Duration(response.GetSettings().GetMinLeaseNanos()),
		RepairWindow:           time.Duration(response.GetSettings().GetRepairWindowNanos()),
		Files:                  response.GetFiles(),
		Allocations:            response.GetAllocations(),
		Depots:                 response.GetDepots(),
		UnusableDepots:         response.GetUnusableDepots(),
		OnlineDepots:           response.GetOnlineDepots(),
		CapacityBytes:          response.GetCapacityBytes(),
		FreeBytes:              response.GetFreeBytes(),
		UnderReplicatedExtents: response.GetUnderReplicatedExtents(),
		LostExtents:            response.GetLostExtents(),
		RepairBacklogBytes:     response.GetRepairBacklogBytes(),
		OpenTasks:              response.GetOpenTasks(),
		TaskBacklogBytes:       response.GetTaskBacklogBytes(),
		DamagedFiles:           decodeDamagedFiles(response.GetDamagedFiles()),
		DamagedFileCount:       response.GetDamagedFileCount(),
		DamageAge:              time.Duration(response.GetDamageAgeNanos()),
		DamageIsPartial:        response.GetDamageIsPartial(),
		Repair:                 decodeRepairStatus(response.GetRepair()),
		Held:                   response.GetHeld(),
		HasUnconfirmedModes:    response.GetHasUnconfirmedModes(),
		LapsedLeases:           response.GetLapsedLeases(),
		MinLeaseRemaining:      time.Duration(response.GetMinLeaseRemainingNanos()),
		Stale:                  err != nil,
	}
	return status, classifyError(err)
}

// DepotStatus is a depot's entry in one manager's directory.
type DepotStatus struct {
	exnode.Depot
	Name    string `json:"name"`              // of its node
	Version string `json:"version,omitempty"` // empty unless it has reported one to this manager
	// Problem says why a running depot cannot take uploads, and after any "; " what to do.
	// If it is Online, its replicas can still be read.
	Problem           string        `json:"problem,omitempty"`
	Online            bool          `json:"online"`
	Draining          bool          `json:"draining"`
	Revoked           bool          `json:"revoked"`
	CapacityBytes     int64         `json:"capacity_bytes"` // lent by its owner
	UsedBytes         int64         `json:"used_bytes"`
	FreeBytes         int64         `json:"free_bytes"` // less than CapacityBytes - UsedBytes if other programs fill the disk
	Allocations       int64         `json:"allocations"`
	MaxLease          time.Duration `json:"-"` // L
	MinLeaseRemaining time.Duration `json:"-"` // over its listed replicas; zero if no lease is known
	// DamagedAllocations counts those that the depot found missing, truncated, corrupt or unreadable.
	// It returns to zero after a week without damage, and when the depot restarts.
	DamagedAllocations int64         `json:"damaged_allocations"`
	LastDamageAge      time.Duration `json:"-"` // zero without DamagedAllocations
	// CacheBytes is the size of the depot's part of the site cache, which counts as free space.
	CacheBytes int64 `json:"cache_bytes"`
	// Since the depot started, CacheMissBytes were fetched for a reader, and CacheHitBytes were served without that.
	CacheHitBytes  int64 `json:"cache_hit_bytes"`
	CacheMissBytes int64 `json:"cache_miss_bytes"`
	// InboundRate and OutboundRate are the recent bytes per second from and to other sites.
	InboundRate, OutboundRate int64 `json:"-"`
}

// DepotState summarizes a DepotStatus.
type DepotState string

// The states of a depot.
const (
	DepotOnline   DepotState = "online"
	DepotUnusable DepotState = "unusable" // it is running, but has a Problem
	DepotOffline  DepotState = "offline"
)

// GetState disregards whether the depot is draining.
func (d DepotStatus) GetState() DepotState {
	switch {
	case d.Problem != "":
		return DepotUnusable
	case d.Online:
		return DepotOnline
	default:
		return DepotOffline
	}
}

// ListDepots returns every depot that has joined the cluster.
func (c *Client) ListDepots(ctx context.Context) ([]DepotStatus, error) {
	response, err := c.maintenance.ListDepots(ctx, &pb.ListDepotsRequest{})
	if err != nil {
		return nil, classifyError(err)
	}
	depots := make([]DepotStatus, len(response.GetDepots()))
	for index, info := range response.GetDepots() {
		depot, err := pbconv.DecodeDepot(info.GetDepot())
		if err != nil {
			return nil, err
		}
		depots[index] = DepotStatus{
			Depot:              depot,
			Name:               info.GetNodeName(),
			Version:            info.GetVersion(),
			Problem:            info.GetProblem(),
			Online:             info.GetOnline(),
			Draining:           info.GetDraining(),
			Revoked:            info.GetRevoked(),
			CapacityBytes:      info.GetCapacityBytes(),
			UsedBytes:          info.GetUsedBytes(),
			FreeBytes:          info.GetFreeBytes(),
			Allocations:        info.GetAllocationCount(),
			MaxLease:           time.Duration(info.GetMaxLeaseNanos()),
			MinLeaseRemaining:  time.Duration(info.GetMinLeaseRemainingNanos()),
			DamagedAllocations: info.GetDamagedAllocations(),
			LastDamageAge:      time.Duration(info.GetLastDamageAgeNanos()),
			CacheBytes:         info.GetCache().GetSizeBytes(),
			CacheHitBytes:      info.GetCache().GetHitBytes(),
			CacheMissBytes:     info.GetCache().GetMissBytes(),
			InboundRate:        info.GetInboundRate(),
			OutboundRate:       info.GetOutboundRate(),
		}
	}
	return depots, nil
}
