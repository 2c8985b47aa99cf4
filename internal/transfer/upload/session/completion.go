package session

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// completionTracker finds the SaveFiles request that carries an upload's last commit. That request
// also closes the upload, which saves a round of consensus. It is safe for concurrent use.
type completionTracker struct {
	mutex      sync.Mutex
	isExpected bool
	// unsavedCount counts the commits and declarations that have not been acknowledged. One that has failed counts for good.
	unsavedCount uint32
	inFlight     []*pb.SaveFilesRequest

	// attemptLock is held shared while a request with a completion is unanswered.
	attemptLock sync.RWMutex
	isCompleted atomic.Bool
	// isDisabled means that a seal or FinishRun may follow the last commit.
	isDisabled atomic.Bool
}

// ExpectCompletion states that the caller has started its last File, and will close the session as
// Completed if every File is committed. Unless one fails, the session then accepts no further File.
func (s *Session) ExpectCompletion() {
	s.completion.mutex.Lock()
	defer s.completion.mutex.Unlock()
	s.completion.isExpected = true
}

func (t *completionTracker) addUpdate() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unsavedCount++
}

// beginRequest sets request.Completion if every unsaved File has its commit in flight. The caller must call endRequest.
func (t *completionTracker) beginRequest(request *pb.SaveFilesRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ownCount := countCommits(request)
	completion := &pb.UploadCompletion{CommitCount: ownCount}
	for _, earlier := range t.inFlight {
		completion.EarlierRequestIds = append(completion.EarlierRequestIds, earlier.GetRequestId())
		completion.CommitCount += countCommits(earlier)
	}
	t.inFlight = append(t.inFlight, request)
	request.Completion = nil
	if t.isExpected && !t.isDisabled.Load() && ownCount > 0 && completion.GetCommitCount() == t.unsavedCount {
		request.Completion = completion
		t.attemptLock.RLock()
	}
}

// endRequest takes a nil response if the request has failed.
func (t *completionTracker) endRequest(request *pb.SaveFilesRequest, response *pb.SaveFilesResponse) {
	if request.GetCompletion() != nil {
		t.isCompleted.CompareAndSwap(false, response.GetCompleted())
		t.attemptLock.RUnlock()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inFlight = slices.DeleteFunc(t.inFlight, func(other *pb.SaveFilesRequest) bool { return other == request })
	for _, result := range response.GetResults() {
		if result.GetVersion() != 0 {
			t.unsavedCount--
		}
	}
}

// waitForOutcome reports whether a completion has closed the upload, once none is in flight.
func (t *completionTracker) waitForOutcome() (isCompleted bool) {
	t.attemptLock.Lock()
	defer t.attemptLock.Unlock()
	return t.isCompleted.Load()
}

func countCommits(request *pb.SaveFilesRequest) (commitCount uint32) {
	for _, update := range request.GetFiles() {
		if update.GetCommit() != nil || update.GetDeclaration() != nil {
			commitCount++
		}
	}
	return commitCount
}
