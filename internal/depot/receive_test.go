package depot_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
)

func TestChainStoresEveryLengthAcrossRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	lengths := []int{1, 64, 3<<20 + 1}
	for _, boundary := range []int{exnode.BlockSize, chunk.Size, 2 * chunk.Size} {
		lengths = append(lengths, boundary-1, boundary, boundary+1)
	}
	extents := f.storeExtents(lengths...)
	for hop, depot := range f.depots {
		f.requireLoadable(hop, extents...)
		depot.Restart()
		f.requireLoadable(hop, extents...)
	}
}

func TestRequestSpansSeveralBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	extents := f.storeExtents(slices.Concat(slices.Repeat([]int{64}, 10_000), slices.Repeat([]int{chunk.Size + 1}, 20))...)
	f.requireLoadable(1, extents...)
	require.EqualValues(t, len(extents), f.depots[0].GetStatus().AllocationCount)
}

// getBrokenChainErrors returns the expected results of a chain of three that breaks at failedHop.
func getBrokenChainErrors(failedHop int, failure error) []error {
	return []error{nil, nil, failure, depotclient.ErrUnknown, depotclient.ErrUnknown}[2-failedHop:][:3]
}

func TestCrashedHopIsNamedAndEarlierHopsComplete(t *testing.T) {
	t.Parallel()
	for failedHop := range 3 {
		f := newFixture(t, 3)
		extents := f.generateExtents(4<<20, smallLength)
		request := f.buildStoreRequest(extents)
		interruptBody(&request.Items[0], func() {
			f.waitUntilUsedBytes(failedHop, 4<<20)
			f.depots[failedHop].Stop()
		})
		// The second request finds the depot already down.
		for _, result := range append(f.sendStoreRequest(request), f.sendStoreRequest(f.buildStoreRequest(extents))...) {
			requireHopErrors(t, result, getBrokenChainErrors(failedHop, depotclient.ErrUnreachable)...)
		}
		for hop := range failedHop {
			f.requireLoadable(hop, extents...)
		}
		f.depots[failedHop].Restart()
		require.ErrorIs(t, f.probeExtent(failedHop, extents[0]).Err, depotclient.ErrAbsent, "a partial copy must not exist")
	}
}

func TestPausedHopIsNamedAndEarlierHopsComplete(t *testing.T) {
	t.Parallel()
	for pausedHop := range 3 {
		t.Run(fmt.Sprint("hop ", pausedHop), func(t *testing.T) {
			t.Parallel()
			retryWithLongerTimeout(t, func(stallTimeout time.Duration) bool {
				f := newFixture(t, 3)
				extents := f.generateExtents(24 << 20) // more than the socket buffers hold
				request := f.buildStoreRequest(extents)
				request.StallTimeout = stallTimeout
				interruptBody(&request.Items[0], f.depots[pausedHop].Pause)
				result := f.sendStoreRequest(request)[0]
				if healthyHops := slices.Concat(result.Hops[:pausedHop], result.Hops[pausedHop+1:]); slices.ContainsFunc(healthyHops, isStalled) {
					return true
				}
				requireHopErrors(t, result, getBrokenChainErrors(pausedHop, depotclient.ErrStalled)...)
				f.depots[pausedHop].Resume()
				f.waitUntilUsedBytes(pausedHop, 0)
				return false
			})
		})
	}
}

func isStalled(result depotclient.HopResult) bool {
	return errors.Is(result.Err, depotclient.ErrStalled)
}

func TestSlowBodyIsNotChargedToDepotsOrLease(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	retryWithLongerTimeout(t, func(stallTimeout time.Duration) bool {
		request := f.buildStoreRequest(f.generateExtents(2 << 20))
		request.StallTimeout, request.Lease = stallTimeout, time.Minute
		reportedHops := make(map[int]bool)
		chainIsOpen := make(chan struct{}, 1)
		request.OnProgress = func(progress depotclient.HopProgress) {
			reportedHops[progress.Hop] = true
			if progress.Hop == 1 {
				wait.Notify(chainIsOpen)
			}
		}
		wasDelayed := false
		interruptBody(&request.Items[0], func() {
			select {
			case <-chainIsOpen:
				time.Sleep(2 * stallTimeout)
				wasDelayed = true
			case <-time.After(10 * stallTimeout): // a handshake outlasted stallTimeout, which broke the chain
			}
		})
		start := time.Now()
		result := f.sendStoreRequest(request)[0]
		if slices.ContainsFunc(result.Hops, isStalled) {
			return true
		}
		requireHopErrors(t, result, nil, nil)
		require.True(t, wasDelayed)
		require.Len(t, reportedHops, 2)
		for _, hop := range result.Hops {
			require.WithinRange(t, hop.Deadline, start.Add(2*stallTimeout+time.Minute), time.Now().Add(time.Minute))
		}
		return false
	})
}

func TestFullHopRefusesItemAndStillForwardsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.addDepot(depottest.Options{Capacity: 2 * smallLength})
	f.addDepot(depottest.Options{})
	extents := f.generateExtents(smallLength, largeLength, smallLength, 1)
	for index, result := range f.sendStoreRequest(f.buildStoreRequest(extents)) {
		requireHopErrors(t, result, nil, []error{nil, depotclient.ErrNoSpace}[index%2], nil)
	}
	f.requireLoadable(2, extents...)
	require.Zero(t, f.depots[1].GetStatus().FreeBytes)
}

func TestStoreIsIdempotentAndWriteOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.addDepot(depottest.Options{Capacity: smallLength + largeLength})
	extents := f.storeExtents(smallLength, largeLength)
	for _, result := range f.sendStoreRequest(f.buildStoreRequest(extents)) {
		requireHopErrors(t, result, nil)
	}
	others := f.generateExtents(smallLength, largeLength, smallLength-1)
	for index := range others {
		others[index].keys = extents[index%2].keys
	}
	for _, result := range f.sendStoreRequest(f.buildStoreRequest(others)) {
		requireHopErrors(t, result, depotclient.ErrConflict)
	}
	f.requireLoadable(0, extents...)
	require.EqualValues(t, smallLength+largeLength, f.depots[0].GetStatus().UsedBytes)
}

func TestUnexpectedDigestIsRefusedAtEveryHop(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	extents := f.generateExtents(smallLength, largeLength, smallLength)
	request := f.buildStoreRequest(extents)
	for index := range request.Items {
		request.Items[index].ExpectedDigest = extents[2].digest
	}
	results := f.sendStoreRequest(request)
	requireHopErrors(t, results[0], depotclient.ErrCorrupt, depotclient.ErrCorrupt)
	requireHopErrors(t, results[1], depotclient.ErrCorrupt, depotclient.ErrCorrupt)
	f.requireLoadable(1, extents[2])
	require.EqualValues(t, smallLength, f.depots[1].GetStatus().UsedBytes)
}

func TestStoreOvertakenByFreeLeavesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.generateExtents(2 << 20)
	request := f.buildStoreRequest(extents)
	interruptBody(&request.Items[0], func() {
		require.NoError(t, f.client.Free(t.Context(), f.depots[0].Depot, extents[0].keys))
	})
	requireHopErrors(t, f.sendStoreRequest(request)[0], depotclient.ErrAbsent)
	require.Zero(t, f.depots[0].GetStatus().UsedBytes)
}

func TestCallerFailureIsNotChargedToDepots(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	errSource := errors.New("source failed")
	for _, test := range []struct {
		expected  error
		breakItem func(*depotclient.StoreItem)
	}{
		{errSource, func(item *depotclient.StoreItem) {
			item.Body = io.MultiReader(io.LimitReader(item.Body, 1<<20), iotest.ErrReader(errSource))
		}},
		{io.ErrUnexpectedEOF, func(item *depotclient.StoreItem) { item.Length++ }},
		{context.Canceled, func(item *depotclient.StoreItem) {
			interruptBody(item, func() {
				f.waitUntilUsedBytes(1, item.Length)
				cancel()
				f.waitUntilUsedBytes(1, 0)
			})
		}},
	} {
		request := f.buildStoreRequest(f.generateExtents(2<<20 + len(test.expected.Error())))
		test.breakItem(&request.Items[0])
		results, err := f.client.Store(ctx, request)
		require.Equal(t, test.expected, err)
		requireHopErrors(t, results[0], depotclient.ErrUnknown, depotclient.ErrUnknown)
		f.waitUntilUsedBytes(0, 0)
		f.waitUntilUsedBytes(1, 0)
	}
}
