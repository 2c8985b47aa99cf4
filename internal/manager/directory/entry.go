package directory

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Status is a depot's report on itself.
type Status struct {
	CapacityBytes   int64
	UsedBytes       int64
	FreeBytes       int64
	AllocationCount int64
	MaxLease        time.Duration // L
	ActiveTransfers int
	LinkRate        int64  // bytes per second; zero if unknown
	Version         string // of its program
	// DamagedAllocations counts those that the depot recently found damaged, the last of them at LastDamageAt.
	DamagedAllocations int64
	LastDamageAt       time.Time
	// Cache is nil if the depot has no site cache. It is never modified.
	Cache *pb.CacheStatus
	// InboundBytes and OutboundBytes count the traffic with other sites since the depot started.
	InboundBytes, OutboundBytes int64
	// DeficitBytes would have to be freed before FreeBytes rises.
	DeficitBytes int64
	// ReclaimableBytes is the rise of FreeBytes less DeficitBytes once the disk space of freed allocations is reclaimed.
	ReclaimableBytes int64
	// HasStalledRead means that a read of its disk does not return. That keeps the depot offline.
	HasStalledRead bool
	// IsMostlyStopped keeps it offline too; see stopMonitor.
	IsMostlyStopped bool
	// FileSystemID is equal for the depots on one file system, or zero if unknown. FileSystemFreeBytes is its free space beyond the reserve.
	FileSystemID        uint64
	FileSystemFreeBytes int64
	// Epoch is the highest catalog epoch that the depot's process has heard of, first at EpochHeardAt.
	Epoch        uint64
	EpochHeardAt time.Time
}

// GetLastDamageAge returns the time since LastDamageAt, or zero if there is no recent damage.
func (s Status) GetLastDamageAge() time.Duration {
	if s.DamagedAllocations == 0 {
		return 0
	}
	return time.Since(s.LastDamageAt)
}

// CanStoreNothing reports whether the depot would have no free space even if it were emptied, as after a failed test write.
func (s Status) CanStoreNothing() bool {
	return s.CapacityBytes > 0 && s.FreeBytes == 0 && s.DeficitBytes >= s.UsedBytes
}

// IsOverQuota reports whether the depot takes no data although it and its file system have space, as at a quota or without inodes.
func (s Status) IsOverQuota() bool {
	return s.FreeBytes == 0 && s.FileSystemFreeBytes > 0 && s.UsedBytes < s.CapacityBytes
}

const meanRateHeartbeats = 8

// Entry is what one manager knows about a depot. For one silence timeout after
// the manager starts, a depot without a heartbeat is neither online nor offline.
type Entry struct {
	// Depot, Status, NodeName and StartedAt come from the last heartbeat, and are zero without one.
	exnode.Depot
	Status
	NodeName  string
	StartedAt time.Time
	// HeartbeatCount is the number of heartbeats that this manager has recorded. A depot measures its
	// status for a heartbeat only after the reply to the previous one.
	HeartbeatCount uint64
	// InboundRate and OutboundRate are in bytes per second, between the last two heartbeats.
	InboundRate, OutboundRate int64
	// MeanOutboundRate follows OutboundRate over about meanRateHeartbeats. PeakOutboundRate is its maximum since the depot started.
	MeanOutboundRate, PeakOutboundRate int64

	Online bool
	// OfflineSince is zero unless the depot is offline.
	OfflineSince time.Time
	// EarlierDowntime is, for an offline depot that keeps failing, how much longer it was offline than online before OfflineSince.
	EarlierDowntime time.Duration
	// LastHealthyAt is the time of the last heartbeat. It is zero if there was
	// none, or if no manager could renew the depot's leases at that time.
	LastHealthyAt time.Time
	// LastGrantAt is the latest time accepted by [Directory.ReportGrant], or zero.
	LastGrantAt time.Time

	// LacksFill means that the depot's process is too old to take a copy. Its Status then has no room.
	LacksFill bool

	// blocker is what keeps the depot offline although its heartbeats arrive.
	blocker string
}

// IsOffline reports whether the depot is known to be down.
func (e Entry) IsOffline() bool { return !e.OfflineSince.IsZero() }

// HasBlocker reports whether the depot is offline although its heartbeats arrive. It may then still serve reads.
func (e Entry) HasBlocker() bool { return e.blocker != "" }
