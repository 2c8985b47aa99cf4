// Package placement chooses the depots for new replicas. It does no I/O, and
// uploads and the reconciler share it.
//
// Distinct sites is the only hard rule. A site is chosen before a depot,
// because a site's wide-area link is the scarce resource however many depots
// are behind it.
package placement

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Candidate is a depot that accepts new replicas. Its figures are hints.
type Candidate struct {
	exnode.Depot
	Number          uint32 // the catalog's number for the depot
	CapacityBytes   int64
	FreeBytes       int64
	MaxLease        time.Duration
	ActiveTransfers int
	LinkRate        int64 // a lower bound on the bytes per second that can reach it; zero if unknown
}

// AcceptsReplicas reports whether a depot may take new replicas: it is
// online, is not draining, and grants leases of at least twice minLease (T).
func AcceptsReplicas(info *pb.DepotInfo, minLease time.Duration) bool {
	return info.GetOnline() && !info.GetDraining() && IsLeaseSufficient(time.Duration(info.GetMaxLeaseNanos()), minLease)
}

// IsLeaseSufficient reports whether a depot's maxLease (L) is at least twice minLease (T).
func IsLeaseSufficient(maxLease, minLease time.Duration) bool { return maxLease/2 >= minLease }

// GetExtentLimit returns the largest extent that suits a depot of the given capacity.
// Admission expects that much of each depot to be unusable, because an extent cannot be split.
func GetExtentLimit(capacityBytes int64) int64 {
	const minExtentsPerDepot = 16
	return min(capacityBytes/minExtentsPerDepot, exnode.MaxExtentSize)
}

// ListCandidates returns the entries of directory that satisfy [AcceptsReplicas].
func ListCandidates(directory []*pb.DepotInfo, minLease time.Duration) []Candidate {
	candidates := make([]Candidate, 0, len(directory))
	for _, info := range directory {
		depot, err := pbconv.DecodeDepot(info.GetDepot())
		if err != nil || !AcceptsReplicas(info, minLease) {
			continue
		}
		candidates = append(candidates, Candidate{
			Depot:           depot,
			Number:          info.GetDepot().GetNumber(),
			CapacityBytes:   info.GetCapacityBytes(),
			FreeBytes:       info.GetFreeBytes(),
			MaxLease:        time.Duration(info.GetMaxLeaseNanos()),
			ActiveTransfers: int(info.GetActiveTransfers()),
			LinkRate:        info.GetLinkRate(),
		})
	}
	return candidates
}
