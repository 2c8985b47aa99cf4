package fetch

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/link"
)

func TestRevokedLoginIsNotReportedAsMissingExtents(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.SetBehavior(fetchtest.Behavior{IsUnreachable: true}, f.Depots...)
		f.readExtents = func(context.Context) ([]exnode.Extent, error) {
			return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("the certificate is revoked"))
		}
		elapsed, err := f.fetchExtent(1)
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), err)
		require.Less(t, elapsed, time.Second)
	})
}

func TestRevokedLoginFailsUntriedRangesUnderRateLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.SetBehavior(fetchtest.Behavior{IsUnreachable: true}, f.Depots...)
		f.readExtents = func(context.Context) ([]exnode.Extent, error) {
			return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("the certificate is revoked"))
		}
		network := link.NewNetwork(t.Context(), link.Config{MaxRate: int64(len(f.data)), ProbeDepot: func(context.Context, exnode.Depot) error { return nil }})
		fetcher := New(Config{Loader: f.Network, Catalog: f, Timeout: testTimeout, Network: network})
		startedAt, ranges := time.Now(), make([]*Range, 20)
		for index := range ranges {
			ranges[index] = &Range{Extent: f.extent, Buffer: make([]byte, len(f.data))}
		}
		fetcher.Fetch(t.Context(), ranges)
		for _, fetched := range ranges {
			require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(fetched.Err), fetched.Err)
		}
		require.Less(t, time.Since(startedAt), 5*time.Second)
	})
}
