package uploadservice

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

const (
	// livenessCheckInterval is how often a depot that has not confirmed yet is asked for its status, which needs no disk.
	livenessCheckInterval = minConfirmTimeout / 4
	// slowDiskTimeout is added to the timeout of a depot that answers those requests. The client stores a
	// replica again if it is not confirmed, so giving up on a busy depot adds load.
	slowDiskTimeout = 10 * time.Second
)

// depotAnswer is what one depot said about its claims.
type depotAnswer struct {
	depot      catalog.Depot
	deadline   time.Time // the earliest of any claim that has not failed
	failedKeys [][]byte
	err        error // the depot gave no usable answer
}

// confirmWhileLive is confirmDepot, but fails once the depot has been silent for timeout.
func (s *Service) confirmWhileLive(ctx context.Context, depot catalog.Depot, claims *catalog.DepotClaims, timeout, minLease time.Duration) depotAnswer {
	ctx, cancel := s.resolver.Directory.WithTimeout(ctx, timeout+slowDiskTimeout)
	defer cancel()
	defer time.AfterFunc(livenessCheckInterval, func() {
		for s.isLive(ctx, depot.Depot, timeout-livenessCheckInterval) && wait.Sleep(ctx, timeout) == nil {
			continue
		}
		cancel()
	}).Stop()
	// T must still be left after the wait for the other depots and the commit.
	return s.confirmDepot(ctx, depot, claims, time.Now().Add(timeout+minLease*3/2))
}

func (s *Service) isLive(ctx context.Context, depot exnode.Depot, timeout time.Duration) bool {
	ctx, cancel := s.resolver.Directory.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := s.livenessChecks.sendItems(ctx, depot, nil)
	return err == nil
}

// confirmDepot checks the digests of a depot's unverified claims, and the leases of all.
// A refresh costs the depot an fsync, so there is one only if a lease ends before requiredDeadline.
func (s *Service) confirmDepot(ctx context.Context, depot catalog.Depot, claims *catalog.DepotClaims, requiredDeadline time.Time) depotAnswer {
	var manageKeys []exnode.ManageKey
	for _, claim := range claims.Unverified {
		manageKeys = append(manageKeys, claim.Key)
	}
	manageKeys = append(manageKeys, claims.Verified...)
	allocations, err := s.probes.sendItems(ctx, depot.Depot, manageKeys)
	if err != nil {
		return depotAnswer{err: err}
	}
	for index, claim := range claims.Unverified {
		allocations[index].Err = allocations[index].Check(claim.Length, claim.Digest)
	}
	if slices.ContainsFunc(allocations, func(a depotclient.Allocation) bool { return a.Err == nil && a.Deadline.Before(requiredDeadline) }) {
		refreshed, err := s.refreshes.sendItems(ctx, depot.Depot, manageKeys)
		if err != nil {
			return depotAnswer{err: err}
		}
		for index := range allocations {
			if allocations[index].Err == nil {
				allocations[index] = refreshed[index]
			}
		}
	}
	answer := depotAnswer{depot: depot}
	for index, allocation := range allocations {
		if allocation.Err != nil {
			answer.failedKeys = append(answer.failedKeys, manageKeys[index][:])
			continue
		}
		if answer.deadline.IsZero() || allocation.Deadline.Before(answer.deadline) {
			answer.deadline = allocation.Deadline
		}
	}
	return answer
}

func (s *Service) sendProbe(ctx context.Context, depot exnode.Depot, manageKeys []exnode.ManageKey) ([]depotclient.Allocation, error) {
	readKeys := make([]exnode.ReadKey, len(manageKeys))
	for index, key := range manageKeys {
		readKeys[index] = key.ReadKey()
	}
	return s.depots.Probe(ctx, depot, readKeys)
}

// sendRefresh sets only the Deadline and Err of its results.
func (s *Service) sendRefresh(ctx context.Context, depot exnode.Depot, manageKeys []exnode.ManageKey) ([]depotclient.Allocation, error) {
	result, err := s.depots.Refresh(ctx, depot, manageKeys, depotclient.LongestLease)
	allocations := slices.Repeat([]depotclient.Allocation{{Deadline: result.Deadline}}, len(manageKeys))
	for _, exception := range result.Exceptions {
		allocations[exception.Index].Err = exception.Err
	}
	return allocations, err
}

func (s *Service) sendLivenessCheck(ctx context.Context, depot exnode.Depot, _ []struct{}) ([]struct{}, error) {
	_, err := s.depots.GetStatus(ctx, depot)
	return nil, err
}
