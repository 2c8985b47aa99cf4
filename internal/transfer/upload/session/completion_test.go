package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func newTracker(fileCount int) *completionTracker {
	tracker := &completionTracker{isExpected: true}
	for range fileCount {
		tracker.addUpdate()
	}
	return tracker
}

func beginCommit(tracker *completionTracker, requestID string) *pb.SaveFilesRequest {
	request := &pb.SaveFilesRequest{RequestId: []byte(requestID), Files: []*pb.FileUpdate{{Commit: &pb.FileCommit{}}}}
	tracker.beginRequest(request)
	return request
}

func newResponse(result *pb.FileResult) *pb.SaveFilesResponse {
	return &pb.SaveFilesResponse{Results: []*pb.FileResult{result}}
}

func TestLastCommitNamesTheCommitsThatAreStillInFlight(t *testing.T) {
	tracker := newTracker(3)
	answered := beginCommit(tracker, "answered")
	tracker.endRequest(answered, newResponse(&pb.FileResult{Version: 1}))
	inFlight := beginCommit(tracker, "in flight")
	require.Nil(t, answered.GetCompletion())
	require.Nil(t, inFlight.GetCompletion())

	last := beginCommit(tracker, "last")
	require.EqualValues(t, 2, last.GetCompletion().GetCommitCount())
	require.Equal(t, [][]byte{[]byte("in flight")}, last.GetCompletion().GetEarlierRequestIds())
	tracker.endRequest(last, &pb.SaveFilesResponse{Completed: true})
	require.True(t, tracker.waitForOutcome())
}

func TestUploadWithAnUnsavedFileIsNotCompleted(t *testing.T) {
	for name, response := range map[string]*pb.SaveFilesResponse{
		"the request failed":      nil,
		"the commit was rejected": newResponse(&pb.FileResult{ErrorCode: 1}),
	} {
		tracker := newTracker(2)
		tracker.endRequest(beginCommit(tracker, "first"), response)
		require.Nil(t, beginCommit(tracker, "second").GetCompletion(), name)
	}
}

func TestUploadIsNotCompletedWhileMoreFilesMayFollow(t *testing.T) {
	tracker := newTracker(1)
	tracker.isExpected = false
	require.Nil(t, beginCommit(tracker, "only").GetCompletion())
}
