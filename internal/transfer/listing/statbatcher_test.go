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

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

const wideAreaRoundTrip = 50 * time.Millisecond

// clockedFiles gives each entry the time of its read as its version, and has pages of ten entries.
type clockedFiles struct {
	pbconnect.FileServiceClient
	roundTripTime time.Duration
	requestCount  atomic.Int64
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
	time.Sleep(f.roundTripTime)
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
		files := &clockedFiles{roundTripTime: wideAreaRoundTrip}
		batcher := &StatBatcher{Files: files}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		var callers sync.WaitGroup
		for index := range callCount {
			time.Sleep(maxStatBatchDelay / 12)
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
		time.Sleep(2 * wideAreaRoundTrip)
		require.Less(t, files.requestCount.Load(), int64(callCount/2))
	})
}

func TestBatchWaitsForAnEarlierRequestUpToMaxStatBatchDelay(t *testing.T) {
	for _, roundTripTime := range []time.Duration{maxStatBatchDelay / 4, wideAreaRoundTrip} {
		synctest.Test(t, func(t *testing.T) {
			files := &clockedFiles{roundTripTime: roundTripTime}
			batcher, startTime := &StatBatcher{Files: files}, time.Now()
			var callers sync.WaitGroup
			for index := range maxUnbatchedPaths + 5 {
				expectedLatency := roundTripTime
				if index >= maxUnbatchedPaths {
					expectedLatency += min(roundTripTime, maxStatBatchDelay)
				}
				callers.Go(func() {
					_, err := batcher.Stat(t.Context(), "/file")
					require.NoError(t, err)
					require.Equal(t, expectedLatency, time.Since(startTime))
				})
				synctest.Wait()
			}
			callers.Wait()
			require.EqualValues(t, maxUnbatchedPaths+1, files.requestCount.Load())
		})
	}
}
