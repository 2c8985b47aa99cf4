package upload

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// limitedUploads accepts every commit, and each reservation of up to limitBytes.
type limitedUploads struct {
	pbconnect.UploadServiceClient
	limitBytes    int64
	reservedBytes atomic.Int64
}

func (l *limitedUploads) reserveBytes(byteCount int64) error {
	if byteCount > l.limitBytes {
		return connect.NewError(connect.CodeResourceExhausted, errors.New("over quota"))
	}
	l.reservedBytes.Store(byteCount)
	return nil
}

func (l *limitedUploads) OpenUpload(_ context.Context, request *pb.OpenUploadRequest) (*pb.OpenUploadResponse, error) {
	return &pb.OpenUploadResponse{Policy: &pb.Policy{MinReplicas: 3}, HeartbeatIntervalNanos: int64(time.Hour)}, l.reserveBytes(request.GetRemainingBytes())
}

func (l *limitedUploads) UpdateUpload(_ context.Context, request *pb.UpdateUploadRequest) (*pb.UpdateUploadResponse, error) {
	return &pb.UpdateUploadResponse{}, l.reserveBytes(request.GetRemainingBytes())
}

func (*limitedUploads) SaveFiles(_ context.Context, request *pb.SaveFilesRequest) (*pb.SaveFilesResponse, error) {
	return &pb.SaveFilesResponse{Results: make([]*pb.FileResult, len(request.GetFiles()))}, nil
}

func (*limitedUploads) CloseUpload(context.Context, *pb.CloseUploadRequest) (*pb.CloseUploadResponse, error) {
	return &pb.CloseUploadResponse{}, nil
}

func (l *limitedUploads) newCluster(t *testing.T) session.Cluster {
	return session.Cluster{Uploads: l, Network: link.NewNetwork(t.Context(), link.Config{}), Timeout: time.Minute}
}

func TestStreamThatWaitsForSpaceDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := NewEngine((&limitedUploads{limitBytes: 100}).newCluster(t))
		defer engine.Close()
		var waiter sync.WaitGroup
		defer waiter.Wait()
		startTime := time.Now()
		waiter.Go(func() {
			_, err := engine.PutStream(t.Context(), strings.NewReader(""), "/large", StreamOptions{SizeHint: maxSharedStreamBytes})
			assert.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
			assert.Equal(t, time.Minute, time.Since(startTime))
		})
		synctest.Wait()
		_, err := engine.PutStream(t.Context(), strings.NewReader(""), "/small", StreamOptions{})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

// slowReader yields 1 KiB per second without end.
type slowReader struct{}

func (slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return min(len(buffer), 1<<10), nil
}

func TestStreamStopsReadingWhenItsContextEnds(t *testing.T) {
	for _, sizeHint := range []int64{0, maxSharedStreamBytes, 2 * maxSharedStreamBytes} {
		synctest.Test(t, func(t *testing.T) {
			engine := NewEngine((&limitedUploads{limitBytes: 1 << 40}).newCluster(t))
			defer engine.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			startTime := time.Now()
			_, err := engine.PutStream(ctx, slowReader{}, "/slow", StreamOptions{SizeHint: sizeHint})
			require.Less(t, time.Since(startTime), 3*time.Second)
			require.ErrorIs(t, err, context.DeadlineExceeded)
		})
	}
}

func TestSharedSessionReservesBoundedExtraBytes(t *testing.T) {
	uploads := &limitedUploads{limitBytes: 1 << 40}
	s, err := session.Open(t.Context(), uploads.newCluster(t), session.Options{IsShared: true, ExpectedBytes: maxSharedStreamBytes})
	require.NoError(t, err)
	for streamCount := int64(1); streamCount <= 100; streamCount++ {
		require.NoError(t, s.TryReserve(t.Context(), maxSharedStreamBytes))
		require.LessOrEqual(t, uploads.reservedBytes.Load(), (streamCount+1)*maxSharedStreamBytes)
	}
	require.NoError(t, s.Close(session.Dropped))
}

func TestStreamBuffersFollowTheBandwidthDelayProduct(t *testing.T) {
	const goodput = 1_000_000_000
	quota := newBufferQuota(nil)
	require.Greater(t, quota.estimateDemand(time.Second, goodput), int64(4*goodput))
	demand := quota.estimateDemand(time.Millisecond, goodput)
	require.Less(t, demand, int64(goodput/100))
	require.Equal(t, demand, quota.estimateDemand(time.Minute, goodput), "a queue of buffers must not call for more of them")
}
