package session

import (
	"cmp"
	"context"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// saveSharedUpdate is saveUpdate in a shared session. The refusal of a request may be
// due to any one of its updates, so each of them is then retried in a request of its own.
func (s *Session) saveSharedUpdate(ctx context.Context, queued *queuedUpdate) (saveReply, error) {
	queued.ctx, queued.failure = ctx, make(chan error, 1)
	if s.saver.enqueue(queued) {
		go s.sendQueuedUpdates()
	}
	reply, err := queued.waitForOutcome()
	if isRefusal(err) {
		err = s.cluster.RetryWhileRefused(ctx, nil, func() (err error) {
			s.sendSharedRequest([]*queuedUpdate{queued})
			reply, err = queued.waitForOutcome()
			return err
		})
	}
	return reply, cmp.Or(err, reply.getRejection())
}

// waitForOutcome ignores the end of the session, whose cause says nothing about a request that is in flight.
func (q *queuedUpdate) waitForOutcome() (saveReply, error) {
	select {
	case reply := <-q.reply:
		if q.ctx.Err() == nil { // otherwise the reply may be to the update that replaced this one
			return reply, nil
		}
	case err := <-q.failure:
		return saveReply{}, err
	case <-q.ctx.Done():
	}
	return saveReply{}, context.Cause(q.ctx)
}

// sendSharedRequest gives each update of batch a reply or a failure. Any failure but a refusal ends the session.
func (s *Session) sendSharedRequest(batch []*queuedUpdate) {
	requestID, sentAt := managerclient.NewRequestID(), time.Now()
	err := s.Err()
	for isInterrupted := err == nil; isInterrupted; {
		isInterrupted, err = s.attemptSharedRequest(batch, requestID, sentAt)
	}
	if err == nil {
		return
	} else if !isRefusal(err) {
		s.fail(err)
	}
	for _, queued := range batch {
		queued.failure <- err
	}
}

// attemptSharedRequest is interrupted once any update is cancelled, because a retry of that update could replace a later write of its path.
// The next attempt discards that file instead. It keeps requestID and the order of the updates, so the catalog applies at most one attempt.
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
