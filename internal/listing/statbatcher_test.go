package listing

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/pb"
	"github.com/suvela/depotfs/internal/pb/pbconnect"
)

const roundTripTime = 50 * time.Millisecond

// clockedFiles gives each entry the time of its read as its version, and has pages of ten entries.
type clockedFiles struct {
	pbconnect.FileServiceClient
	requestCount atomic.Int64
}

func (f *clockedFiles) StatBatch(ctx context.Context, request *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	f.requestCount.Add(1)
	response := &pb.StatBatchResponse{}
	for _, path := range request.GetPaths()[:min(10, len(request.GetPaths()))] {
		if strings.HasPrefix(string(path), "/absent") {
			path = nil
		}
		response.Files = append(response.Files, &pb.File{Path: path, Version: uint64(time.Now().UnixNano()), Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE}})
	}
	time.Sleep(roundTripTime)
	return response, ctx.Err()
}

func (f *clockedFiles) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	response, err := f.StatBatch(ctx, &pb.StatBatchRequest{Paths: [][]byte{request.GetPath()}})
	if err == nil && response.GetFiles()[0].GetPath() == nil {
		err = connect.NewError(connect.CodeNotFound, nil)
	}
	return &pb.StatResponse{File: response.GetFiles()[0]}, err
}

func TestBatchedCallsGetTheirOwnCurrentResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 1000
		files := &clockedFiles{}
		batcher := &StatBatcher{Files: files}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		var callers sync.WaitGroup
		for index := range callCount {
			time.Sleep(maxStatBatchWindow / 12)
			callers.Go(func() {
				switch path, startTime := fmt.Sprint("/", index), time.Now(); index % 5 {
				case 0:
					_, err := batcher.Stat(t.Context(), "/absent"+path)
					require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
				case 1:
					_, err := batcher.Stat(canceled, path)
					require.ErrorIs(t, err, context.Canceled)
				default:
					entry, err := batcher.Stat(t.Context(), path)
					require.NoError(t, err)
					require.Equal(t, path, entry.Path)
					require.GreaterOrEqual(t, int64(entry.Version), startTime.UnixNano())
				}
			})
		}
		callers.Wait()
		time.Sleep(2 * roundTripTime)
		require.Less(t, files.requestCount.Load(), int64(callCount/2))
	})
}

func TestBatchWindowFollowsLatencyWithinItsBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher := &StatBatcher{Files: &clockedFiles{}, callCount: maxUnbatchedCalls}
		for _, expectedWindow := range []time.Duration{minStatBatchWindow, maxStatBatchWindow} {
			startTime := time.Now()
			_, err := batcher.Stat(t.Context(), "/file")
			require.NoError(t, err)
			require.Equal(t, expectedWindow+roundTripTime, time.Since(startTime))
		}
	})
}
