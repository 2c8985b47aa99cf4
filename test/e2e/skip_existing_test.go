package e2e

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

// countedVerifications counts the files whose replicas a client has had re-read.
type countedVerifications struct {
	pbconnect.MaintenanceServiceClient
	fileCount atomic.Int64
}

func (c *countedVerifications) VerifyFiles(ctx context.Context, request *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error) {
	c.fileCount.Add(int64(len(request.GetContentIds())))
	return c.MaintenanceServiceClient.VerifyFiles(ctx, request)
}

func TestSkipExistingReadsNoReplicaAndSaysSo(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}), t.TempDir()
	harness.WriteRandomFile(t, source+"/earlier", 1<<20)
	require.NotContains(t, cluster.MustRun("put", source, "/run", "--skip-existing").Stdout, "not checked")
	harness.WriteRandomFile(t, source+"/later", 10)
	summary := cluster.MustRun("put", source, "/run", "--skip-existing").Stdout
	require.Regexp(t, `Saved 2 files .* \d+ B transferred.*; 1 file skipped and not checked\n$`, summary)

	changed := []byte("0123456789")
	require.NoError(t, os.WriteFile(source+"/later", changed, 0o644))
	require.Contains(t, cluster.MustRun("put", source, "/run", "--skip-existing", "--json").Stdout, `"unchecked_files":1`)
	requireRemoteContent(t, cluster.User, "/run/later", changed)
	for _, flag := range []string{"--checksum", "--remove-source"} {
		cluster.Run("put", source, "/run", "--skip-existing", flag).RequireExitCode(2)
	}

	verifications := &countedVerifications{}
	engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
		verifications.MaintenanceServiceClient, services.Maintenance = services.Maintenance, verifications
	})
	for _, skipsExisting := range []bool{true, false} {
		result, err := engine.Put(t.Context(), []string{source}, upload.Destination{Path: "/run"}, upload.Options{SkipExisting: skipsExisting})
		require.NoError(t, err)
		require.Equal(t, skipsExisting, result.UncheckedFiles == 2)
		require.Equal(t, skipsExisting, verifications.fileCount.Load() == 0)
	}
}
