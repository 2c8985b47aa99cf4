package listing

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/pb"
	"github.com/suvela/depotfs/internal/pb/pbconnect"
	"github.com/suvela/depotfs/internal/pbconv"
)

const (
	// Up to maxUnbatchedCalls concurrent calls each send their own request at once.
	maxUnbatchedCalls = 4
	maxStatBatchPaths = 256
	// A batch collects calls for as long as the last request took, within these bounds. Each request
	// costs a read index round at every manager, so loaded managers get fewer (journal/s3-gateway.md).
	minStatBatchWindow = 2 * time.Millisecond
	maxStatBatchWindow = 8 * time.Millisecond
)

// StatBatcher is [Reader.Stat] with SkipLeaseWait, for many concurrent callers, who share requests. A
// call joins only a request that has not been sent, so it is as linearizable as a request of its own.
type StatBatcher struct {
	Files          pbconnect.FileServiceClient
	IncludeExtents bool

	mutex       sync.Mutex
	callCount   int
	unsent      *statBatch
	lastLatency time.Duration // of a batch request
}

type statBatch struct {
	paths       [][]byte
	waiterCount int
	cancel      context.CancelFunc

	done   chan struct{} // closed once the fields below are set
	files  []*pb.File
	depots pbconv.DepotTable
	sentAt time.Time
	err    error
}

// Stat returns the entry at a canonical path.
func (b *StatBatcher) Stat(ctx context.Context, path string) (Entry, error) {
	batch, index := b.startCall(path)
	defer b.finishCall(batch)
	if batch != nil {
		select {
		case <-batch.done:
		case <-ctx.Done():
			return Entry{}, ctx.Err()
		}
		if batch.err != nil || index < len(batch.files) {
			return batch.getResult(index)
		}
	}
	return Reader{Files: b.Files, SkipLeaseWait: true}.Stat(ctx, path, b.IncludeExtents)
}

// startCall returns the batch that path has joined, if any, and its index there.
func (b *StatBatcher) startCall(path string) (*statBatch, int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.callCount++; b.callCount <= maxUnbatchedCalls {
		return nil, 0
	}
	if b.unsent == nil || len(b.unsent.paths) == maxStatBatchPaths || b.unsent.waiterCount == 0 {
		ctx, cancel := context.WithCancel(context.Background())
		batch := &statBatch{cancel: cancel, done: make(chan struct{})}
		time.AfterFunc(min(max(b.lastLatency, minStatBatchWindow), maxStatBatchWindow), func() { b.sendBatch(ctx, batch) })
		b.unsent = batch
	}
	b.unsent.waiterCount++
	b.unsent.paths = append(b.unsent.paths, []byte(path))
	return b.unsent, len(b.unsent.paths) - 1
}

// finishCall cancels a batch once nobody waits for it.
func (b *StatBatcher) finishCall(batch *statBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.callCount--; batch == nil {
		return
	}
	if batch.waiterCount--; batch.waiterCount == 0 {
		batch.cancel()
	}
}

func (b *StatBatcher) sendBatch(ctx context.Context, batch *statBatch) {
	b.mutex.Lock()
	if b.unsent == batch {
		b.unsent = nil
	}
	b.mutex.Unlock()
	batch.sentAt = time.Now()
	response, err := b.Files.StatBatch(ctx, &pb.StatBatchRequest{Paths: batch.paths, IncludeExtents: b.IncludeExtents})
	batch.files, batch.depots, batch.err = response.GetFiles(), pbconv.NewDepotTable(response.GetDepots()), err
	b.mutex.Lock()
	b.lastLatency = time.Since(batch.sentAt)
	b.mutex.Unlock()
	close(batch.done)
}

func (b *statBatch) getResult(index int) (Entry, error) {
	if b.err != nil {
		return Entry{}, b.err
	}
	if len(b.files[index].GetPath()) == 0 {
		return Entry{}, connect.NewError(connect.CodeNotFound, fmt.Errorf("%q does not exist", b.paths[index]))
	}
	return DecodeEntry(b.files[index], b.depots, b.sentAt)
}
