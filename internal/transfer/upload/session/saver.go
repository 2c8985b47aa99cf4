package session

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const (
	// A session has baseSaveRequests in flight, and one more for each latencyPerSaveRequest of the managers'
	// latency, so that an update does not wait a whole round of consensus for a request to end.
	baseSaveRequests, maxSaveRequests = 4, 16
	latencyPerSaveRequest             = 20 * time.Millisecond
	// maxSaveRequestBytes keeps one catalog command short: about 2,000 small files.
	maxSaveRequestBytes = 512 << 10
	// maxSaveRequestDirectories does the same for deep paths, since the catalog rewrites the record of each ancestor.
	maxSaveRequestDirectories = 4096
	// saveRequestInterval spaces out concurrent requests. Each costs a round of consensus and a
	// call to every depot involved, however few files it has (journal/s3-gateway.md).
	saveRequestInterval = 4 * time.Millisecond
	// maxUnpacedUpdates are too few to be worth that wait.
	maxUnpacedUpdates = 4
	maxConfirmTimeout = 16 * time.Second
)

// saver combines concurrent file updates into SaveFiles requests. A few updates are sent at once.
// Otherwise a request takes whatever has queued while it waited to start.
type saver struct {
	requestLimit int
	updateCount  atomic.Int64 // queued or in a request
	// observedRevision is that of the upload's latest command that has been answered. It is written under mutex.
	observedRevision atomic.Uint64

	mutex           sync.Mutex
	queue           []*queuedUpdate
	requestCount    int
	lastRequestTime time.Time
}

type queuedUpdate struct {
	ctx         context.Context // of the caller
	update      *pb.FileUpdate
	encodedSize int
	attempt     int // zero for the first
	reply       chan saveReply
}

// saveReply is the catalog's answer for one file.
type saveReply struct {
	*pb.FileResult
	requestErr error // the failure of the update's whole request
	depots     pbconv.DepotTable
	// The counted replicas of a committed file had at least leaseRemaining left at sentAt.
	leaseRemaining time.Duration
	sentAt         time.Time
	confirmTimeout time.Duration // for which the manager waited for a silent depot
	silentNumbers  []uint32      // the depots that the request named as silent
	// findUnsaved is [Cluster.FindUnsaved] for all files that the request committed. It runs once.
	findUnsaved func() (map[exnode.ContentID]bool, error)
}

func (r saveReply) getSaved() Saved {
	return Saved{
		Version: exnode.Version(r.GetVersion()), Content: exnode.ContentID(r.GetContentId()),
		HasStricterMode: r.FileResult != nil && r.Mode != nil, HasLostExpiry: r.GetHasLostExpiry(),
	}
}

func (r saveReply) getError() error {
	if code := r.GetErrorCode(); code != 0 {
		return connect.NewError(connect.Code(code), errors.New(r.GetErrorMessage()))
	}
	return r.requestErr
}

// GetManagerLatency returns the time that the managers took to open the upload.
func (s *Session) GetManagerLatency() time.Duration { return s.openLatency }

// saveUpdate applies one update. After an error other than the file's own rejection, the update may still take effect.
// In a shared session, the refusal of a request may be due to any one of its updates, so each is then retried in a request of its own.
func (s *Session) saveUpdate(ctx context.Context, update *pb.FileUpdate, attempt int) (saveReply, error) {
	queued := s.newQueuedUpdate(ctx, update, attempt)
	if s.saver.enqueue(queued) {
		go s.sendQueuedUpdates()
	}
	reply := queued.waitForReply()
	if s.options.IsShared && isRefusal(reply.requestErr) {
		err := s.cluster.RetryWhileRefused(ctx, nil, func() error {
			s.sendBatch([]*queuedUpdate{queued})
			reply = queued.waitForReply()
			return reply.requestErr
		})
		reply.requestErr = err
	}
	return reply, reply.getError()
}

func (s *Session) newQueuedUpdate(ctx context.Context, update *pb.FileUpdate, attempt int) *queuedUpdate {
	if s.options.GetClosedBits != nil {
		update.ClosedBits = uint32(s.options.GetClosedBits(string(update.GetPath())))
	}
	return &queuedUpdate{ctx: ctx, update: update, encodedSize: proto.Size(update), attempt: attempt, reply: make(chan saveReply, 1)}
}

func (q *queuedUpdate) waitForReply() saveReply {
	select {
	case reply := <-q.reply:
		if q.ctx.Err() == nil { // otherwise the reply may be to the update that attemptSharedRequest sent instead
			return reply
		}
	case <-q.ctx.Done():
	}
	return saveReply{requestErr: context.Cause(q.ctx)}
}

// enqueue reports whether the caller must start a goroutine that sends requests.
func (q *saver) enqueue(update *queuedUpdate) (needsSender bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queue = append(q.queue, update)
	q.updateCount.Add(1)
	if q.requestCount == q.requestLimit {
		return false
	}
	q.requestCount++
	return true
}

// scheduleRequest returns how long the caller must wait before it starts a request.
func (q *saver) scheduleRequest() (delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queue) == 0 {
		return 0
	}
	if q.requestCount > 1 && q.updateCount.Load() > maxUnpacedUpdates {
		delay = max(0, saveRequestInterval-time.Since(q.lastRequestTime))
	}
	q.lastRequestTime = time.Now().Add(delay)
	return delay
}

// takeBatch returns the next request's updates. If there are none, the calling goroutine must end.
func (q *saver) takeBatch() (batch []*queuedUpdate) {
	time.Sleep(q.scheduleRequest())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, directories := 0, map[string]bool{}
	for size := 0; count < len(q.queue) && size < maxSaveRequestBytes && len(directories) < maxSaveRequestDirectories; count++ {
		size += q.queue[count].encodedSize
		for parent := path.Dir(string(q.queue[count].update.GetPath())); !directories[parent]; parent = path.Dir(parent) {
			directories[parent] = true
		}
	}
	if count == 0 {
		q.requestCount--
	}
	batch, q.queue = q.queue[:count], q.queue[count:]
	return batch
}

func (q *saver) observeRevision(revision uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.observedRevision.Store(max(q.observedRevision.Load(), revision))
}

func (s *Session) sendQueuedUpdates() {
	for batch := s.saver.takeBatch(); len(batch) > 0; batch = s.saver.takeBatch() {
		s.sendBatch(batch)
		s.saver.updateCount.Add(-int64(len(batch)))
	}
}

// sendBatch gives each update a reply. It ends the session if the whole request fails, unless a shared one is only refused:
// the manager client has already retried it for the timeout, or the upload is no longer this client's.
func (s *Session) sendBatch(batch []*queuedUpdate) {
	err := s.Err()
	if err == nil && s.options.IsShared {
		err = s.sendSharedRequest(batch)
	} else if err == nil {
		err = s.sendOwnRequest(batch)
	}
	switch {
	case err == nil:
		return
	case !s.options.IsShared:
		s.fail(err)
		err = s.Err()
	case !isRefusal(err):
		s.fail(err) // an earlier cause would say nothing about this request
	}
	for _, queued := range batch {
		queued.reply <- saveReply{requestErr: err}
	}
}

func (s *Session) newSaveRequest(batch []*queuedUpdate) *pb.SaveFilesRequest {
	request := &pb.SaveFilesRequest{Token: s.token, ObservedRevision: s.saver.observedRevision.Load()}
	attempt := 0
	for _, queued := range batch {
		request.Files, attempt = append(request.Files, queued.update), max(attempt, queued.attempt)
	}
	// A dead depot is replaced after the first attempt. From the third on, the timeout doubles and
	// only the manager's view of a depot counts, so a slow one is waited for in the end.
	confirmTimeout := wait.ComputeBackoff(s.scheduler.GetStallTimeout(), max(0, attempt-1), min(maxConfirmTimeout, s.cluster.Timeout/2))
	request.ConfirmTimeoutNanos = int64(confirmTimeout)
	if attempt < 2 {
		request.SilentDepotNumbers = s.scheduler.ListSilentDepots()
	}
	return request
}

func (s *Session) sendOwnRequest(batch []*queuedUpdate) error {
	request := s.newSaveRequest(batch)
	var sentAt time.Time
	var response *pb.SaveFilesResponse
	// A commit is refused while managers are live at fewer than k sites.
	err := s.cluster.RetryWhileRefused(s.ctx, s.options.OnWait, func() (err error) {
		request.RequestId, sentAt = managerclient.NewRequestID(), time.Now()
		s.completion.beginRequest(request)
		response, err = s.cluster.Uploads.SaveFiles(s.ctx, request)
		s.completion.endRequest(request, response)
		return err
	})
	if err != nil {
		return err
	}
	return s.deliverReplies(batch, request, response, sentAt)
}

// sendSharedRequest is interrupted once any update is cancelled, because a retry of that update could replace a later write of its path.
// The next attempt discards that file instead. It keeps the request ID and the order of the updates, so the catalog applies at most one attempt.
func (s *Session) sendSharedRequest(batch []*queuedUpdate) (err error) {
	requestID, sentAt := managerclient.NewRequestID(), time.Now()
	for isInterrupted := true; isInterrupted; {
		isInterrupted, err = s.attemptSharedRequest(batch, requestID, sentAt)
	}
	return err
}

func (s *Session) attemptSharedRequest(batch []*queuedUpdate, requestID []byte, sentAt time.Time) (isInterrupted bool, err error) {
	ctx, cancel := context.WithCancel(s.parent)
	defer cancel()
	request := s.newSaveRequest(batch)
	request.RequestId = requestID
	for index, queued := range batch {
		if queued.ctx.Err() != nil {
			request.Files[index] = &pb.FileUpdate{Path: queued.update.GetPath(), Restart: true}
		} else {
			defer context.AfterFunc(queued.ctx, cancel)()
		}
	}
	response, err := s.cluster.Uploads.SaveFiles(ctx, request)
	if err != nil {
		return ctx.Err() != nil && s.parent.Err() == nil, err
	}
	return false, s.deliverReplies(batch, request, response, sentAt)
}

func (s *Session) deliverReplies(batch []*queuedUpdate, request *pb.SaveFilesRequest, response *pb.SaveFilesResponse, sentAt time.Time) error {
	s.saver.observeRevision(response.GetRevision())
	if resultCount := len(response.GetResults()); resultCount != len(batch) {
		return fmt.Errorf("manager returned %d results for %d files", resultCount, len(batch))
	}
	depots := pbconv.NewDepotTable(response.GetDepots())
	findUnsaved := sync.OnceValues(func() (map[exnode.ContentID]bool, error) {
		ctx := s.ctx
		if s.options.IsShared { // the failure of another caller's request ends that
			ctx = s.parent
		}
		return s.cluster.FindUnsaved(ctx, listCommittedContents(response))
	})
	for index, queued := range batch {
		queued.reply <- saveReply{
			FileResult: response.GetResults()[index], depots: depots, findUnsaved: findUnsaved, silentNumbers: request.GetSilentDepotNumbers(),
			sentAt: sentAt, confirmTimeout: time.Duration(request.GetConfirmTimeoutNanos()), leaseRemaining: time.Duration(response.GetMinLeaseRemainingNanos()),
		}
	}
	return nil
}

func listCommittedContents(response *pb.SaveFilesResponse) (contents []exnode.ContentID) {
	for _, result := range response.GetResults() {
		if result.GetVersion() != 0 && result.GetContentId() != 0 {
			contents = append(contents, exnode.ContentID(result.GetContentId()))
		}
	}
	return contents
}
