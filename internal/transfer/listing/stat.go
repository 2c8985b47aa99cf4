package listing

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const maxPathsPerRequest = 1024

// StatPaths returns an entry for each of paths, in order. That of an absent path has an empty Path.
// No entry is read at an earlier revision than those that precede it.
func (r Reader) StatPaths(ctx context.Context, paths []string, includeExtents bool) (entries []Entry, _ error) {
	for len(entries) < len(paths) {
		request, sentAt := &pb.StatBatchRequest{IncludeExtents: includeExtents, OmitReplicas: r.OmitReplicas}, time.Now()
		for _, path := range paths[len(entries):min(len(paths), len(entries)+maxPathsPerRequest)] {
			request.Paths = append(request.Paths, []byte(path))
		}
		response, err := r.Files.StatBatch(ctx, request)
		if err != nil {
			return nil, err
		} else if fileCount := len(response.GetFiles()); fileCount == 0 || fileCount > len(request.GetPaths()) {
			return nil, fmt.Errorf("manager returned %d entries for %d paths", fileCount, len(request.GetPaths()))
		}
		depots := pbconv.NewDepotTable(response.GetDepots())
		for _, file := range response.GetFiles() {
			entry, err := DecodeEntry(file, depots, sentAt)
			if err != nil {
				return nil, err
			}
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// Each request costs a read index round at every manager, however few paths it has (journal/s3-gateway.md).
const (
	// Once maxUnbatchedPaths are in flight, further calls form a batch that waits for their responses.
	maxUnbatchedPaths = 4
	// maxStatBatchDelay bounds that wait, which would otherwise be a wide-area round trip or a manager's failover.
	maxStatBatchDelay = 4 * time.Millisecond
	maxStatBatchPaths = 256
)

// StatBatcher is [Reader.Stat] with SkipLeaseWait, for many concurrent callers, who share requests. A
// call joins only a request that has not been sent, so it is as linearizable as a request of its own.
type StatBatcher struct {
	Files          pbconnect.FileServiceClient
	IncludeExtents bool
	InPlace        bool // as in Reader

	mutex         sync.Mutex
	sentPathCount int // in requests that have not ended
	unsent        *statBatch
}

type statBatch struct {
	paths       [][]byte
	ranges      []*pb.StatBatchRequest_ByteRange // by index of path
	waiterCount int
	ctx         context.Context // ends once no call waits for the batch
	cancel      context.CancelFunc

	done   chan struct{} // closed once the fields below are set
	files  []*pb.File    // for a prefix of paths
	depots pbconv.DepotTable
	sentAt time.Time
	err    error
}

// Stat returns the entry at a canonical path.
func (b *StatBatcher) Stat(ctx context.Context, path string) (Entry, error) {
	return b.StatRange(ctx, path, 0, 0)
}

// StatRange is Stat, but requests RangeExtents instead of FirstExtents if length is positive.
func (b *StatBatcher) StatRange(ctx context.Context, path string, offset, length int64) (Entry, error) {
	batch, index := b.joinBatch(ctx, path, &pb.StatBatchRequest_ByteRange{Offset: offset, Length: length})
	defer b.leaveBatch(batch)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return Entry{}, ctx.Err()
	}
	switch {
	case batch.err != nil:
		return Entry{}, batch.err
	case index >= len(batch.files):
		return Reader{Files: b.Files, SkipLeaseWait: true, InPlace: b.InPlace}.Stat(ctx, path, b.IncludeExtents && offset == 0)
	case len(batch.files[index].GetPath()) == 0:
		return Entry{}, connect.NewError(connect.CodeNotFound, fmt.Errorf("%q does not exist", path))
	}
	entry, err := DecodeEntry(batch.files[index], batch.depots, batch.sentAt)
	if entry.Unreadable && batch.files[index].GetAttributes() == nil {
		return Entry{}, NewUnreadableError(exnode.File{Path: path, AwaitsConfirmation: entry.AwaitsConfirmation})
	}
	if length > 0 {
		entry.FirstExtents, entry.RangeExtents = nil, entry.FirstExtents
	}
	return entry, err
}

// joinBatch returns the batch that path has joined, and its index there. A batch has the context values of its first call.
func (b *StatBatcher) joinBatch(ctx context.Context, path string, byteRange *pb.StatBatchRequest_ByteRange) (*statBatch, int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unsent == nil {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		b.unsent = &statBatch{ctx: ctx, cancel: cancel, done: make(chan struct{})}
	}
	batch, index := b.unsent, len(b.unsent.paths)
	batch.paths, batch.ranges = append(batch.paths, []byte(path)), append(batch.ranges, byteRange)
	batch.waiterCount++
	if b.sentPathCount < maxUnbatchedPaths || len(batch.paths) == maxStatBatchPaths {
		b.startRequestLocked()
	} else if index == 0 {
		time.AfterFunc(maxStatBatchDelay, func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			if b.unsent == batch {
				b.startRequestLocked()
			}
		})
	}
	return batch, index
}

// leaveBatch cancels a batch once no call waits for it.
func (b *StatBatcher) leaveBatch(batch *statBatch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch.waiterCount--
	if batch.waiterCount > 0 {
		return
	}
	batch.cancel()
	if b.unsent == batch {
		b.unsent = nil
	}
}

func (b *StatBatcher) startRequestLocked() {
	b.sentPathCount += len(b.unsent.paths)
	go b.sendBatch(b.unsent)
	b.unsent = nil
}

func (b *StatBatcher) sendBatch(batch *statBatch) {
	batch.sentAt = time.Now()
	response, err := b.Files.StatBatch(batch.ctx, &pb.StatBatchRequest{
		Paths: batch.paths, IncludeExtents: b.IncludeExtents, ExtentRanges: batch.ranges, InPlace: b.InPlace,
	})
	batch.files, batch.depots, batch.err = response.GetFiles(), pbconv.NewDepotTable(response.GetDepots()), err
	defer close(batch.done)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sentPathCount -= len(batch.paths)
	if b.unsent != nil && b.sentPathCount < maxUnbatchedPaths {
		b.startRequestLocked()
	}
}
