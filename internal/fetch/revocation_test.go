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
