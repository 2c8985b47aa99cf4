package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/frontend/zarrchunk"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestAbsentChunkOfAFinishedStoreNeedsNoRequest(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3}), t.TempDir()
	harness.WriteRandomFile(t, source+"/rho/.zarray", 1)
	cluster.MustRun("put", source, "/run")
	reader := cluster.NewClient("site-01")
	names, err := reader.OpenTreeCache(t.Context(), "/run/rho", client.TreeCacheOptions{})
	require.NoError(t, err)
	defer names.Close()
	var results zarrchunk.ResultCache
	lookUpChunk := func(ctx context.Context, name string) error {
		_, err := names.Stat(t.Context(), "/run/rho/"+name)
		_, err = results.ConfirmAbsence(ctx, reader, names, "/run/rho/"+name, err)
		return err
	}

	// Every request fails in cancelledCtx. The pair is repeated, because a renewal of the lease between the two drops the result.
	cancelledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Eventually(t, func() bool {
		return errors.Is(lookUpChunk(t.Context(), "1"), client.ErrNotFound) && errors.Is(lookUpChunk(cancelledCtx, "2"), client.ErrNotFound)
	}, time.Minute, 10*time.Millisecond)

	harness.WriteRandomFile(t, source+"/rho/0", 1)
	cluster.MustRun("put", "--partial", source, "/run")
	require.ErrorAs(t, lookUpChunk(t.Context(), "2"), new(*client.UnfinishedError))
}
