package session

import (
	"cmp"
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
	wasBlocked, idleCount, previousClaimedBytes := false, 0, int64(0)
	for wait.Sleep(s.ctx, interval) == nil {
		blockedErr := s.schedulers.getBlockedError()
		if blockedErr != nil && !wasBlocked {
			s.options.OnWait(blockedErr)
		}
		wasBlocked = blockedErr != nil
		// An update that is already in flight serves as the heartbeat.
		if s.reservation.updateLock.TryAcquire(1) {
			if claimedBytes := s.reservation.claimedBytes.Load(); claimedBytes != previousClaimedBytes {
				idleCount, previousClaimedBytes = 0, claimedBytes
			} else if idleCount++; idleCount >= idleHeartbeatCount {
				s.dropExtraBytes()
			}
			request := s.newUpdateRequest(s.reservation.grantedBytes.Load())
			request.IsPeriodic = true
			if isRefusal(s.sendUpdate(s.ctx, request)) { // the next heartbeat is the retry
				s.dropExtraBytes()
			}
			s.reservation.updateLock.Release(1)
		}
	}
}

// updateUpload reserves what remains of totalBytes, and refreshes the list of depots. The caller must hold updateLock.
func (s *Session) updateUpload(ctx context.Context, totalBytes int64) error {
	return s.sendUpdate(ctx, s.newUpdateRequest(totalBytes))
}

func (s *Session) newUpdateRequest(totalBytes int64) *pb.UpdateUploadRequest {
	remainingBytes := max(0, totalBytes-s.reservation.placedBytes.Load())
	request := &pb.UpdateUploadRequest{Token: s.token, TotalBytes: totalBytes, RemainingBytes: remainingBytes, DepotsVersion: s.depotsVersion}
	request.IsContested = s.GetRunStatus().GetState() == pb.RunState_RUN_STATE_CONTESTED
	if s.options.GetProgress != nil {
		request.Progress = s.options.GetProgress()
	}
	if unclaimedBytes := max(0, totalBytes-s.getNeededBytes()); unclaimedBytes > 0 || s.reservation.hasReportedUnclaimed {
		request.Progress, s.reservation.hasReportedUnclaimed = cmp.Or(request.GetProgress(), &pb.UploadProgress{}), true
		request.Progress.UnclaimedBytes = unclaimedBytes
	}
	return request
}

func (s *Session) sendUpdate(ctx context.Context, request *pb.UpdateUploadRequest) error {
	sentAt := time.Now()
	response, err := s.cluster.Uploads.UpdateUpload(ctx, request)
	switch {
	case err == nil:
		s.answeredAt.Store(&sentAt)
		s.recordRunStatus(response.GetRun())
		s.setRuleHints(response.GetRuleHints())
		s.mergeDepots(response)
		s.schedulers.updateCandidates(s.readDirectory(s.depots))
	case connect.CodeOf(err) == connect.CodeAborted && !s.completion.waitForOutcome(), // the session itself may have closed the upload
		connect.CodeOf(err) == connect.CodeUnauthenticated: // the depots refuse a revoked login too, which looks like an outage
		s.fail(err)
	}
	return err
}

// mergeDepots updates s.depots, which is in order of number.
func (s *Session) mergeDepots(response *pb.UpdateUploadResponse) {
	if s.depotsVersion = response.GetDepotsVersion(); !response.GetHasOnlyChangedDepots() {
		s.depots = response.GetDepots()
		return
	}
	compareNumbers := func(a, b *pb.DepotInfo) int { return cmp.Compare(a.GetDepot().GetNumber(), b.GetDepot().GetNumber()) }
	for _, changed := range response.GetDepots() {
		if index, found := slices.BinarySearchFunc(s.depots, changed, compareNumbers); found {
			s.depots[index] = changed
		} else {
			s.depots = slices.Insert(s.depots, index, changed)
		}
	}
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
