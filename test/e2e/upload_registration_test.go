package e2e

import (
	"context"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

// stalledDepots blocks every store request with an item of stalledLength bytes until it is canceled.
type stalledDepots struct {
	replicate.DepotClient
	stalledLength int64
}

func (d stalledDepots) Store(ctx context.Context, request depotclient.StoreRequest) ([]depotclient.StoreResult, error) {
	if slices.ContainsFunc(request.Items, func(item depotclient.StoreItem) bool { return item.Length == d.stalledLength }) {
		<-ctx.Done()
		// The client may complete a store before it notices the cancellation, so it gets no data.
		request.Items = slices.Clone(request.Items)
		for index := range request.Items {
			request.Items[index].Body = iotest.ErrReader(context.Cause(ctx))
		}
	}
	return d.DepotClient.Store(ctx, request)
}

// A commit may register the extents of its file, but a file whose commit is late must not wait for it.
func TestPutInterruptedBeforeItsLastExtentResumesAfterTheOthers(t *testing.T) {
	t.Parallel()
	const extentSize, lastExtentSize = 4 << 20, 1 << 20
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}), t.TempDir()+"/file"
	data := harness.WriteRandomFile(t, source, 2*extentSize+lastExtentSize)
	engine := newUploadEngine(t, cluster, func(services *session.Cluster) { services.Depots = stalledDepots{services.Depots, lastExtentSize} })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := engine.Put(ctx, []string{source}, upload.Destination{Path: "/file"}, upload.Options{ExtentSize: extentSize, OnProgress: func(progress upload.Progress) {
		if progress.Bytes == 2*extentSize {
			cancel()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)

	result := runPut(cluster.User, source, "/file")
	require.EqualValues(t, lastExtentSize, result.TransferredBytes-result.RepeatedBytes)
	requireRemoteContent(t, cluster.User, "/file", data)
}
