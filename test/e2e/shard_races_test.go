package e2e

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

// interceptedStats calls beforeStat before each request with a staged path if isStaged is set, and otherwise with any other.
type interceptedStats struct {
	pbconnect.FileServiceClient
	isStaged   bool
	beforeStat func()
}

func (s interceptedStats) StatBatch(ctx context.Context, request *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	if slices.ContainsFunc(request.GetPaths(), func(path []byte) bool { return exnode.IsStagedPath(string(path)) == s.isStaged }) {
		s.beforeStat()
	}
	return s.FileServiceClient.StatBatch(ctx, request)
}

func TestShardStagesNothingThatAnotherPutHasPublished(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	for name, isStaged := range map[string]bool{"removed after the walk": false, "published between the comparisons": true} {
		t.Run(name, func(t *testing.T) {
			run := newWatchedRun(t, cluster.ForTest(t), "/"+name)
			run.writeFile("log", "the root exists")
			runPut(run.user, run.source, run.remotePath)
			files := run.writeVersion("plt1", "a b c d e f level/g level/h", "plot")
			engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
				services.Files = interceptedStats{services.Files, isStaged, sync.OnceFunc(func() {
					result := cluster.Run("put", run.source, run.remotePath, "--output", "rename:plt#", "--remove-source")
					assert.Zero(t, result.ExitCode, result.Stderr)
				})}
			})
			result, err := engine.Put(t.Context(), []string{run.source}, upload.Destination{Path: run.remotePath}, upload.Options{
				Outputs: []string{"rename:plt#"}, Shard: client.Shard{Count: 2}, Checksum: true,
				OnNotice: func(notice string) { assert.NotContains(t, notice, "skipped") },
			})
			require.NoError(t, err)
			require.False(t, result.AwaitsShards)
			run.requireWhole("plt1", files)
			run.requireExitCodes(map[string]int{"": 0})
		})
	}
}
