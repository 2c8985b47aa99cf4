package depot_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// newSiteFixture returns a fixture whose depots are all at one site, which is not the client's.
func newSiteFixture(t *testing.T, depotCount int) *fixture {
	f := newFixture(t, 0)
	for range depotCount {
		f.depots = append(f.depots, depottest.Start(t, f.authority, depottest.Options{Site: "site-1"}))
	}
	return f
}

func TestDepotRefusesAFillForTheQueueOfItsPeer(t *testing.T) {
	t.Parallel()
	f := newSiteFixture(t, 3)
	extents := f.generateExtents(largeLength, largeLength)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	first, second := f.buildFillRequest(extents[:1], 1), f.buildFillRequest(extents[1:], 2)
	first.Coordinator, second.Coordinator = f.depots[0].Depot, f.depots[0].Depot
	second.MaxQueuedBytes, second.IdleTimeout = new(int64(largeLength-1)), time.Millisecond
	waitUntilRefusalIs := func(expected bool) {
		require.Eventually(t, func() bool {
			_, err := f.client.Fill(t.Context(), second)
			return errors.Is(err, depotclient.ErrBusy) == expected
		}, longTimeout, 10*time.Millisecond)
	}

	f.startFill(ctx, first)
	waitUntilRefusalIs(true)
	cancel()
	waitUntilRefusalIs(false)
}

func TestFillIsAdmittedWithoutItsCoordinator(t *testing.T) {
	t.Parallel()
	f := newSiteFixture(t, 2)
	f.depots[1].Pause()
	extents := f.generateExtents(largeLength)
	request := f.buildFillRequest(extents, 0)
	request.Coordinator, request.MaxQueuedBytes = f.depots[1].Depot, new(int64(0))
	done := f.startFill(t.Context(), request)
	require.NoError(t, f.writeRange(extents[0], 0, extents[0].data))
	require.NoError(t, <-done)
}

func TestStoreCountsInTheLoadUntilItEnds(t *testing.T) {
	t.Parallel()
	f := newSiteFixture(t, 1)
	var loads []*pb.DepotLoad
	item := depotclient.StoreItem{Key: exnode.NewManageKey().WriteKey(), Length: largeLength}
	item.Body = bytes.NewReader(f.generateExtents(largeLength)[0].data)
	results, err := f.client.Store(t.Context(), depotclient.StoreRequest{
		Target: f.depots[0].Depot, Items: []depotclient.StoreItem{item}, StallTimeout: longTimeout,
		Coordinator: f.depots[0].Depot, OnLoad: func(load *pb.DepotLoad) { loads = append(loads, load) },
	})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	require.Greater(t, loads[0].GetQueuedBytes(), int64(largeLength))
	last := loads[len(loads)-1]
	require.Zero(t, last.GetQueuedBytes()+last.GetMissingBytes()+last.GetUnsealedBytes())
}

func TestLocalStoreSaysNothingOfTheSitesLink(t *testing.T) {
	t.Parallel()
	f := newSiteFixture(t, 1)
	data := f.generateExtents(2 << 20)[0].data
	item := depotclient.StoreItem{Key: exnode.NewManageKey().WriteKey(), Length: 2 << 20, Body: bytes.NewReader(data)}
	var linkBytes int64
	results, err := f.client.Store(t.Context(), depotclient.StoreRequest{
		Target: f.depots[0].Depot, Items: []depotclient.StoreItem{item}, StallTimeout: longTimeout, IsLocal: true,
		Coordinator: f.depots[0].Depot, OnLoad: func(load *pb.DepotLoad) { linkBytes += load.GetQueuedBytes() + load.GetLinkRate() },
	})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	require.Zero(t, linkBytes)
}

func TestDepotOfAnotherSiteCannotExchangeItsLoad(t *testing.T) {
	t.Parallel()
	f := newSiteFixture(t, 1)
	client := depotclient.New(transport.Dialer{Credentials: identitytest.Issue(t, f.authority, identity.RoleDepot, "other", "site-2")})
	defer client.Close()
	_, err := client.ExchangeLoad(t.Context(), f.depots[0].Depot, &pb.DepotLoad{})
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
}

func TestUsersLoadIsUnsentUntilItEndsAndLeavesThePullsQueued(t *testing.T) {
	t.Parallel()
	f := newSiteFixture(t, 1) // the user is at another site
	getLoad := func() *pb.DepotLoad {
		status, err := f.client.GetStatus(t.Context(), f.depots[0].Depot)
		require.NoError(t, err)
		return status.GetLoad()
	}
	extents := f.generateExtents(4 * exnode.BlockSize)
	request := f.buildFillRequest(extents, 0)
	request.IsRelay = true
	done := f.startFill(t.Context(), request)
	var reader sync.WaitGroup
	reader.Go(func() {
		_, err := f.client.Load(t.Context(), f.depots[0].Depot, []depotclient.LoadItem{extents[0].buildLoadItem(0)},
			func(int, int64, []byte) error { return nil })
		assert.NoError(t, err)
	})
	require.Eventually(t, func() bool { return getLoad().GetUnsentBytes() > 3*exnode.BlockSize }, longTimeout, time.Millisecond)
	require.NoError(t, f.writeRange(extents[0], 0, extents[0].data))
	require.NoError(t, <-done)
	reader.Wait()
	require.Zero(t, getLoad().GetUnsentBytes())
	require.Positive(t, getLoad().GetOutboundBytes())
}
