package uploadservice

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// heartbeatBatchInterval is the least time between the starts of two batches. It is
	// below the clients' interval, so the heartbeats of a lone upload are proposed at once.
	heartbeatBatchInterval = 1500 * time.Millisecond
	heartbeatBatchTimeout  = 10 * time.Second
	// maxCommandHeartbeats keeps a command small enough to pass the bulk ones.
	maxCommandHeartbeats = 512
)

// heartbeatBatch has the latest heartbeat of each upload, by upload ID. Only open uploads of the catalog enter it.
type heartbeatBatch struct {
	heartbeats map[uint64]*pb.RecordHeartbeatsCommand_Heartbeat
	done       chan struct{}
	err        error // set before done is closed
}

func newHeartbeatBatch() *heartbeatBatch {
	return &heartbeatBatch{heartbeats: map[uint64]*pb.RecordHeartbeatsCommand_Heartbeat{}, done: make(chan struct{})}
}

func (b *heartbeatBatch) waitForCommit(ctx context.Context) error {
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return connect.NewError(connect.CodeUnavailable, ctx.Err())
	}
}

// heartbeatQueue commits the plain heartbeats that one manager receives, in one batch at a time.
type heartbeatQueue struct {
	catalog *catalog.Catalog
	wake    chan struct{}

	mutex          sync.Mutex
	previous, next *heartbeatBatch
}

func newHeartbeatQueue(source *catalog.Catalog) *heartbeatQueue {
	queue := &heartbeatQueue{catalog: source, wake: make(chan struct{}, 1), previous: newHeartbeatBatch(), next: newHeartbeatBatch()}
	close(queue.previous.done)
	return queue
}

// addHeartbeat waits only for the batch before its own, unless that fails. So it is normally immediate, and
// a manager that cannot commit stops answering within one interval, after which its clients move to another.
func (q *heartbeatQueue) addHeartbeat(ctx context.Context, heartbeat *pb.RecordHeartbeatsCommand_Heartbeat) error {
	q.mutex.Lock()
	previous, own := q.previous, q.next
	own.heartbeats[heartbeat.GetToken().GetId()] = heartbeat
	q.mutex.Unlock()
	wait.Notify(q.wake)
	if previous.waitForCommit(ctx) == nil {
		return nil
	}
	return own.waitForCommit(ctx)
}

// dropProgress keeps the queued progress of an upload from replacing that of a later command.
func (q *heartbeatQueue) dropProgress(token *pb.UploadToken) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queued := q.next.heartbeats[token.GetId()]; queued != nil {
		queued.Progress = nil
	}
}

// run commits the batches until ctx ends.
func (q *heartbeatQueue) run(ctx context.Context) {
	for {
		select {
		case <-q.wake:
		case <-ctx.Done():
			return
		}
		startedAt := time.Now()
		q.mutex.Lock()
		batch := q.next
		q.previous, q.next = batch, newHeartbeatBatch()
		q.mutex.Unlock()
		batch.err = q.commitBatch(ctx, batch)
		close(batch.done)
		_ = wait.Sleep(ctx, heartbeatBatchInterval-time.Since(startedAt)) // the loop checks ctx
	}
}

func (q *heartbeatQueue) commitBatch(ctx context.Context, batch *heartbeatBatch) error {
	ctx, cancel := context.WithTimeout(ctx, heartbeatBatchTimeout)
	defer cancel()
	var proposals errgroup.Group
	for heartbeats := range slices.Chunk(slices.Collect(maps.Values(batch.heartbeats)), maxCommandHeartbeats) {
		proposals.Go(func() error {
			command := &pb.RecordHeartbeatsCommand{Heartbeats: heartbeats}
			_, err := q.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_RecordHeartbeats{RecordHeartbeats: command}})
			return err
		})
	}
	return proposals.Wait()
}
