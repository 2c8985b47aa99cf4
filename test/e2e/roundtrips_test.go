package e2e

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

// unansweredLookups never answers a Stat, by which an upload resolves its root.
type unansweredLookups struct{ pbconnect.FileServiceClient }

func (unansweredLookups) Stat(ctx context.Context, _ *pb.StatRequest) (*pb.StatResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// lateCompletions delivers the reply that completes an upload only after a heartbeat has found that upload closed.
type lateCompletions struct {
	pbconnect.UploadServiceClient
	heartbeatRejected chan struct{}
	rejectOnce        sync.Once
	closeCount        atomic.Int32
}

func (u *lateCompletions) SaveFiles(ctx context.Context, request *pb.SaveFilesRequest) (*pb.SaveFilesResponse, error) {
	response, err := u.UploadServiceClient.SaveFiles(ctx, request)
	if response.GetCompleted() {
		<-u.heartbeatRejected
	}
	return response, err
}

func (u *lateCompletions) UpdateUpload(ctx context.Context, request *pb.UpdateUploadRequest) (*pb.UpdateUploadResponse, error) {
	response, err := u.UploadServiceClient.UpdateUpload(ctx, request)
	if connect.CodeOf(err) == connect.CodeAborted {
		u.rejectOnce.Do(func() { close(u.heartbeatRejected) })
	}
	return response, err
}

func (u *lateCompletions) CloseUpload(ctx context.Context, request *pb.CloseUploadRequest) (*pb.CloseUploadResponse, error) {
	if len(request.GetOrphanDepotNumbers()) == 0 {
		u.closeCount.Add(1)
	}
	return u.UploadServiceClient.CloseUpload(ctx, request)
}

func TestPutOfANewFileWaitsForNoLookupAndSendsNoClose(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()+"/file"
	data := harness.WriteRandomFile(t, source, 1000)
	uploads := &lateCompletions{heartbeatRejected: make(chan struct{})}
	engine := newUploadEngine(t, cluster, func(services *session.Cluster) {
		uploads.UploadServiceClient = services.Uploads
		services.Uploads, services.Files = uploads, unansweredLookups{services.Files}
	})
	_, err := engine.Put(t.Context(), []string{source}, upload.Destination{Path: "/run", IsDirectory: true}, upload.Options{})
	require.NoError(t, err)
	require.Zero(t, uploads.closeCount.Load())
	require.Empty(t, cluster.MustRun("uploads", "ls", "--json").Stdout)
	requireRemoteContent(t, cluster.User, "/run/file", data)
}
