package session

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s *Session) sendHeartbeats(interval time.Duration) {
	wasBlocked := false
	for wait.Sleep(s.ctx, interval) == nil {
		blockedErr := s.schedulers.getBlockedError()
		if blockedErr != nil && !wasBlocked {
			s.options.OnWait(blockedErr)
		}
		wasBlocked = blockedErr != nil
		// An update that is already in flight serves as the heartbeat.
		if s.reservation.updateLock.TryAcquire(1) {
			_ = s.updateUpload(s.ctx, s.reservation.grantedBytes.Load()) // the next heartbeat is the retry
			s.reservation.updateLock.Release(1)
		}
	}
}

// updateUpload reserves what remains of totalBytes, and refreshes the list of depots.
func (s *Session) updateUpload(ctx context.Context, totalBytes int64) error {
	request := &pb.UpdateUploadRequest{Token: s.token, TotalBytes: totalBytes, RemainingBytes: max(0, totalBytes-s.reservation.placedBytes.Load())}
	request.IsContested = s.GetRunStatus().GetState() == pb.RunState_RUN_STATE_CONTESTED
	if s.options.GetProgress != nil {
		request.Progress = s.options.GetProgress()
	}
	sentAt := time.Now()
	response, err := s.cluster.Uploads.UpdateUpload(ctx, request)
	switch {
	case err == nil:
		s.answeredAt.Store(&sentAt)
		s.recordRunStatus(response.GetRun())
		s.schedulers.updateCandidates(s.readDirectory(response.GetDepots()))
	case connect.CodeOf(err) == connect.CodeAborted && !s.isEndedByCompletion(err),
		connect.CodeOf(err) == connect.CodeUnauthenticated: // the depots refuse a revoked login too, which looks like an outage
		s.fail(err)
	}
	return err
}

const (
	// minConsideredCapacity keeps one tiny depot from making every extent tiny.
	minConsideredCapacity = 4 << 20
	// At least 1/minFreeDivisor of a depot counts as free. Admission keeps room for repair, so a fuller pool holds trash, which will be purged.
	minFreeDivisor = 16
)

// readDirectory returns the depots that accept replicas, and updates depotFreeBytes.
func (s *Session) readDirectory(directory []*pb.DepotInfo) []placement.Candidate {
	candidates := placement.ListCandidates(directory, s.minLease)
	largestBySite, leastCapacity := map[exnode.Site]int64{}, int64(math.MaxInt64)
	for _, candidate := range candidates {
		leastCapacity = min(leastCapacity, max(candidate.CapacityBytes, minConsideredCapacity))
		largestBySite[candidate.Site] = max(largestBySite[candidate.Site], candidate.FreeBytes, candidate.CapacityBytes/minFreeDivisor)
	}
	if largest := slices.Sorted(maps.Values(largestBySite)); len(largest) >= s.Policy.MinReplicas {
		s.depotFreeBytes.Store(min(largest[len(largest)-s.Policy.MinReplicas], leastCapacity))
	}
	return candidates
}

// GetDepotFreeBytes returns the most space that is free on each of k depots at distinct sites,
// but no more than the smallest depot's capacity, because a repair may have to use that depot.
func (s *Session) GetDepotFreeBytes() int64 { return s.depotFreeBytes.Load() }
