package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// fakeUploads commits the files of each SaveFiles request that checkRequest accepts, once per request ID.
type fakeUploads struct {
	pbconnect.UploadServiceClient
	checkRequest func(context.Context, *pb.SaveFilesRequest) error
	replyDelay   time.Duration

	mutex          sync.Mutex
	requestIDs     []string
	committedPaths []string
}

func (*fakeUploads) OpenUpload(context.Context, *pb.OpenUploadRequest) (*pb.OpenUploadResponse, error) {
	return &pb.OpenUploadResponse{Policy: &pb.Policy{MinReplicas: 3}, HeartbeatIntervalNanos: int64(time.Hour)}, nil
}

func (*fakeUploads) CloseUpload(context.Context, *pb.CloseUploadRequest) (*pb.CloseUploadResponse, error) {
	return &pb.CloseUploadResponse{}, nil
}

func (f *fakeUploads) SaveFiles(ctx context.Context, request *pb.SaveFilesRequest) (*pb.SaveFilesResponse, error) {
	if err := f.checkRequest(ctx, request); err != nil {
		return nil, err
	}
	response := &pb.SaveFilesResponse{}
	f.mutex.Lock()
	for _, update := range request.GetFiles() {
		response.Results = append(response.Results, &pb.FileResult{})
		if update.GetCommit() != nil && !slices.Contains(f.requestIDs, string(request.GetRequestId())) {
			f.committedPaths = append(f.committedPaths, string(update.GetPath()))
		}
	}
	f.requestIDs = append(f.requestIDs, string(request.GetRequestId()))
	f.mutex.Unlock()
	return response, wait.Sleep(ctx, f.replyDelay)
}

// commitInOneRequest commits "/0", "/1" and so on in a shared session, each with its timeout, and returns their errors.
func (f *fakeUploads) commitInOneRequest(t *testing.T, timeouts ...time.Duration) []error {
	s, err := Open(t.Context(), Cluster{Uploads: f, Network: link.NewNetwork(t.Context(), link.Config{}), Timeout: time.Minute}, Options{IsShared: true})
	require.NoError(t, err)
	s.saver.requestCount = s.saver.requestLimit // no request starts before all updates are queued
	results := make([]error, len(timeouts))
	var callers sync.WaitGroup
	for index, timeout := range timeouts {
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, results[index] = s.saveUpdate(ctx, &pb.FileUpdate{Path: fmt.Append(nil, "/", index), Commit: &pb.FileCommit{}}, 0)
		})
	}
	synctest.Wait()
	s.sendQueuedUpdates()
	callers.Wait()
	require.NoError(t, s.Err())
	require.NoError(t, s.Close(Dropped))
	return results
}

var errTooFewSites = errors.New("too few sites")

func newRefusal() error { return connect.NewError(connect.CodeResourceExhausted, errTooFewSites) }

func TestSharedSessionDoesNotCommitCancelledUpdate(t *testing.T) {
	for name, simulateOutage := range map[string]func(context.Context, time.Duration) error{
		"refused":    func(context.Context, time.Duration) error { return newRefusal() },
		"unanswered": wait.Sleep,
	} {
		synctest.Test(t, func(t *testing.T) {
			outageEnd := time.Now().Add(20 * time.Second)
			uploads := &fakeUploads{checkRequest: func(ctx context.Context, _ *pb.SaveFilesRequest) error {
				if remaining := time.Until(outageEnd); remaining > 0 {
					return simulateOutage(ctx, remaining)
				}
				return nil
			}}
			require.Equal(t, []error{context.DeadlineExceeded, nil}, uploads.commitInOneRequest(t, 10*time.Second, time.Hour), name)
			require.Equal(t, []string{"/1"}, uploads.committedPaths, name)
		})
	}
}

func TestCancellationDoesNotRepeatOtherCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := &fakeUploads{replyDelay: 20 * time.Second, checkRequest: func(context.Context, *pb.SaveFilesRequest) error { return nil }}
		require.Equal(t, []error{context.DeadlineExceeded, nil}, uploads.commitInOneRequest(t, 10*time.Second, time.Hour))
		require.ElementsMatch(t, []string{"/0", "/1"}, uploads.committedPaths)
	})
}

func TestRefusalInSharedSessionFailsOnlyItsUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := &fakeUploads{checkRequest: func(_ context.Context, request *pb.SaveFilesRequest) error {
			if slices.ContainsFunc(request.GetFiles(), func(update *pb.FileUpdate) bool { return string(update.GetPath()) == "/0" }) {
				return newRefusal()
			}
			return nil
		}}
		results := uploads.commitInOneRequest(t, time.Hour, time.Second)
		require.ErrorIs(t, results[0], errTooFewSites)
		require.NoError(t, results[1])
		require.Equal(t, []string{"/1"}, uploads.committedPaths)
	})
}
