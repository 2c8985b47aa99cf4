package depot_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
)

// buildCopyRequest copies from depot 0 to depot 1, and gives the extents new keys there.
func (f *fixture) buildCopyRequest(extents []testExtent) depotclient.CopyRequest {
	request := depotclient.CopyRequest{Source: f.depots[0].Depot, Target: f.depots[1].Depot, CallOptions: longCallOptions}
	for _, extent := range extents {
		extent.keys[1] = exnode.NewManageKey()
		request.Items = append(request.Items, depotclient.CopyItem{SourceKey: extent.keys[0].ReadKey(), TargetKey: extent.keys[1].WriteKey(), Digest: extent.digest})
	}
	return request
}

func (f *fixture) sendCopyRequest(request depotclient.CopyRequest) []depotclient.CopyResult {
	f.t.Helper()
	results, err := f.client.Copy(f.t.Context(), request)
	require.NoError(f.t, err)
	return results
}

func TestCopyGivesOneResultPerItem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	extents := f.storeExtents(smallLength, smallLength, smallLength, 2<<20)
	request := f.buildCopyRequest(extents)
	request.Background, request.Lease = true, time.Minute
	request.Items[0].SourceKey = exnode.ReadKey{}
	request.Items[1].Digest = exnode.Digest{}
	start := time.Now()
	results := f.sendCopyRequest(request)
	require.Equal(t, []depotclient.CopyResult{{SourceErr: depotclient.ErrAbsent}, {SourceErr: depotclient.ErrCorrupt}}, results[:2])
	for _, result := range results[2:] {
		require.NoError(t, errors.Join(result.SourceErr, result.TargetErr))
		require.WithinRange(t, result.Deadline, start.Add(time.Minute), time.Now().Add(time.Minute))
	}
	f.requireLoadable(1, extents[2:]...)
}

func TestTargetFailureIsNeverChargedToSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	request := f.buildCopyRequest(f.storeExtents(smallLength, 8<<20))
	full, stopped, wiped := f.addDepot(depottest.Options{Capacity: 1}), f.addDepot(depottest.Options{}), f.depots[1].Depot
	stopped.Stop()
	f.depots[1].Wipe()
	foreign := newFixture(t, 1).depots[0]
	for target, expected := range map[exnode.Depot]error{
		full.Depot:    depotclient.ErrNoSpace,
		stopped.Depot: depotclient.ErrUnreachable,
		wiped:         depotclient.ErrUnreachable,
		foreign.Depot: depotclient.ErrUnreachable,
	} {
		request.Target = target
		for _, result := range f.sendCopyRequest(request) {
			require.NoError(t, result.SourceErr)
			require.ErrorIs(t, result.TargetErr, expected)
		}
	}
	require.Zero(t, foreign.GetStatus().UsedBytes+f.depots[1].GetStatus().UsedBytes)
}

func TestPausedDepotEndsCopyAndVerify(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	request := f.buildCopyRequest(f.storeExtents(largeLength))
	f.depots[1].Pause()
	retryWithLongerTimeout(t, func(stallTimeout time.Duration) bool {
		request.StallTimeout = stallTimeout
		results, err := f.client.Copy(t.Context(), request)
		if errors.Is(err, depotclient.ErrStalled) {
			return true
		}
		require.NoError(t, err)
		require.ErrorIs(t, results[0].TargetErr, depotclient.ErrStalled)
		return false
	})

	f.depots[0].Pause()
	_, err := f.client.Copy(t.Context(), request)
	require.ErrorIs(t, err, depotclient.ErrStalled)
	_, err = f.client.Verify(t.Context(), request.Source, []exnode.ReadKey{request.Items[0].SourceKey}, request.CallOptions)
	require.ErrorIs(t, err, depotclient.ErrStalled)
	require.ErrorIs(t, err, depotclient.ErrUnreachable)
}
