package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

func TestListedProgressOfARepeatedPutIncludesSavedFiles(t *testing.T) {
	t.Parallel()
	const extentSize, lastExtentSize = 4 << 20, 1 << 20
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}), t.TempDir()
	harness.WriteRandomFile(t, source+"/earlier", extentSize)
	cluster.MustRun("put", source, "/run")
	harness.WriteRandomFile(t, source+"/stalled", lastExtentSize)

	engine := newUploadEngine(t, cluster, func(services *session.Cluster) { services.Depots = stalledDepots{services.Depots, lastExtentSize} })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	putErr := make(chan error, 1)
	go func() {
		_, err := engine.Put(ctx, []string{source}, upload.Destination{Path: "/run"}, upload.Options{ExtentSize: extentSize})
		putErr <- err
	}()
	viewer := cluster.NewClient("site-01")
	var uploads []client.Upload
	harness.WaitUntil(t, "the upload has reported its progress", func() bool {
		uploads, _ = viewer.ListUploads(t.Context(), "/run")
		return len(uploads) == 1 && uploads[0].DoneBytes == extentSize && uploads[0].TotalBytes == extentSize+lastExtentSize
	})
	require.Zero(t, uploads[0].SentBytes)
	cancel()
	require.ErrorIs(t, <-putErr, context.Canceled)
}
