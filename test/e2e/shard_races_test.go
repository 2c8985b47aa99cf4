package e2e

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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

// statMoment is before each request, or after each response with extents. The paths are staged ones if isStaged is set, and else others.
type statMoment struct{ isStaged, isAfterResponse bool }

// interceptedStats calls onStat at each such moment.
type interceptedStats struct {
	pbconnect.FileServiceClient
	statMoment
	onStat func()
}

func (s interceptedStats) StatBatch(ctx context.Context, request *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	isSelected := slices.ContainsFunc(request.GetPaths(), func(path []byte) bool { return exnode.IsStagedPath(string(path)) == s.isStaged })
	if isSelected && !s.isAfterResponse {
		s.onStat()
	} else if isSelected && request.GetIncludeExtents() {
		defer s.onStat()
	}
	return s.FileServiceClient.StatBatch(ctx, request)
}

func TestShardStagesNothingThatAnotherPutHasPublished(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	for name, moment := range map[string]statMoment{
		"removed after the walk": {}, "published between the comparisons": {isStaged: true}, "removed after the status": {isAfterResponse: true},
	} {
		t.Run(name, func(t *testing.T) {
			run := newWatchedRun(t, cluster.ForTest(t), "/"+name)
			run.writeFile("log", "the root exists")
			runPut(run.user, run.source, run.remotePath)
			files := run.writeVersion("plt1", "a b c d e f level/g level/h", "plot")
			if moment.isAfterResponse { // the status then predates the receipts of the removal
				runPut(run.user, run.source, run.remotePath, "--output", "rename:plt#")
			}
			engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
				services.Files = interceptedStats{services.Files, moment, sync.OnceFunc(func() {
					result := cluster.Run("put", run.source, run.remotePath, "--output", "rename:plt#", "--remove-source")
					assert.Zero(t, result.ExitCode, result.Stderr)
				})}
			})
			result, err := engine.Put(t.Context(), []string{run.source}, upload.Destination{Path: run.remotePath}, upload.Options{
				Outputs: []string{"rename:plt#"}, Shard: client.Shard{Count: 2}, Checksum: true, RemoveSource: moment.isAfterResponse,
				OnNotice: func(notice string) { assert.NotContains(t, notice, "skipped") },
			})
			require.NoError(t, err)
			require.False(t, result.AwaitsShards)
			run.requireWhole("plt1", files)
			run.requireExitCodes(map[string]int{"": 0})
		})
	}
}

// interceptedVerifications calls afterVerification after each check of a pending file.
type interceptedVerifications struct {
	pbconnect.MaintenanceServiceClient
	afterVerification func()
}

func (s interceptedVerifications) VerifyFiles(ctx context.Context, request *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error) {
	if request.GetIncludePending() {
		defer s.afterVerification()
	}
	return s.MaintenanceServiceClient.VerifyFiles(ctx, request)
}

// The first shard of an update awaits no other, and so resumes its own piece to send the whole file.
func TestShardOfAnUpdateSucceedsIfALateShardJoinsThePieceThatItResumes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	for name, flags := range map[string][]string{"plain": nil, "atomic": {"--atomic"}} {
		t.Run(name, func(t *testing.T) {
			user, source, remotePath := cluster.ForTest(t), writeSmallTree(t, 1), "/"+name
			runPut(user, append([]string{source, remotePath}, flags...)...)
			harness.WriteRandomFile(t, source+"/large", twoPieceSize)
			var hasLateShardRun atomic.Bool
			engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
				services.Maintenance = interceptedVerifications{services.Maintenance, sync.OnceFunc(func() {
					result := cluster.Run(append([]string{"put", source, remotePath, "--shard", "1/2"}, flags...)...)
					hasLateShardRun.Store(assert.Zero(t, result.ExitCode, result.Stderr))
				})}
			})
			options := upload.Options{Shard: client.Shard{Count: 2}, Atomic: flags != nil}
			result, err := engine.Put(t.Context(), []string{source}, upload.Destination{Path: remotePath}, options)
			require.NoError(t, err)
			require.True(t, hasLateShardRun.Load())
			require.False(t, result.AwaitsShards)
			for _, line := range listAuditLines(cluster, "admin") {
				require.False(t, line.Action == "download" && exnode.IsWithin(line.Path, remotePath), "a resumed put is logged as %v", line)
			}
			requireRemoteTree(t, user, remotePath, source)
			require.Empty(t, user.MustRun("uploads", "ls", remotePath, "--json").Stdout)
		})
	}
}
