package e2e

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

type interceptedMoves struct {
	pbconnect.FileServiceClient
	beforeMove func()
}

func (f interceptedMoves) Move(ctx context.Context, request *pb.MoveRequest) (*pb.MoveResponse, error) {
	f.beforeMove()
	return f.FileServiceClient.Move(ctx, request)
}

// Two hosts find the same remote file, whose source is removed, and both decide to rename it to the same numbered name.
func TestConcurrentRemovalsOfOneNameKeepEveryVersion(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	writeLog := func(content string) string {
		path := t.TempDir() + "/log"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		return path
	}
	cluster.MustRun("put", writeLog("first"), "/run/log", "--remove-source")

	fastHostLog := writeLog("fast host")
	engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
		services.Files = interceptedMoves{services.Files, sync.OnceFunc(func() {
			result := cluster.Run("put", fastHostLog, "/run/log", "--remove-source")
			assert.Zero(t, result.ExitCode, result.Stderr)
		})}
	})
	_, err := engine.Put(t.Context(), []string{writeLog("slow host")}, upload.Destination{Path: "/run/log"}, upload.Options{RemoveSource: true})
	require.NoError(t, err)

	saved := downloadFiles(t, cluster.ForTest(t), "/run")
	require.ElementsMatch(t, []string{"first", "fast host", "slow host"}, slices.Collect(maps.Values(saved)))
}
