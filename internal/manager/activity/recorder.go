// Package activity records what users do at one manager. It writes the audit log, and adds their reads to the catalog in batches.
package activity

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// flushInterval is the least time between two of a manager's commands.
	flushInterval = 5 * time.Second
	// stopTimeout bounds the delay of a manager's stop by the last command.
	stopTimeout    = time.Second
	maxQueuedLines = 8192
)

// Read is one extent whose read keys are in a response.
type Read struct {
	Content   exnode.ContentID
	Directory catalog.DirectoryID
	Path      string
	ByteCount int64
}

// Recorder is safe for concurrent use. None of its Record methods blocks.
type Recorder struct {
	lines        chan slog.Record
	droppedCount atomic.Int64

	hasPending  chan struct{}
	mutex       sync.Mutex
	readBytes   map[string]int64 // by user, since the last command
	directories readDirectories
}

// NewRecorder returns a Recorder, which needs [Recorder.RunLog] and [Recorder.RunFlush].
func NewRecorder() *Recorder {
	return &Recorder{
		lines: make(chan slog.Record, maxQueuedLines), hasPending: make(chan struct{}, 1),
		readBytes: map[string]int64{}, directories: readDirectories{},
	}
}

// RecordReads takes the reads of one response to the request of ctx. A nil Recorder ignores them.
func (r *Recorder) RecordReads(ctx context.Context, reads []Read) {
	if r == nil || len(reads) == 0 {
		return
	}
	purpose := transport.PurposeDownload
	if call, isCall := connect.CallInfoForHandlerContext(ctx); isCall {
		purpose = transport.ParsePurpose(call.RequestHeader())
	}
	var root string
	var byteCount int64
	files := map[exnode.ContentID]bool{}
	for _, read := range reads {
		root, byteCount, files[read.Content] = findCommonAncestor(root, read.Path), byteCount+read.ByteCount, true
	}
	caller := catalog.GetCaller(ctx)
	r.queueLine(caller, string(purpose), formatText("path", root), slog.Int("files", len(files)), slog.Int64("bytes", byteCount))
	if purpose == transport.PurposeInspect {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readBytes[caller.GetName()] += byteCount
	r.directories.addReads(reads)
	wait.Notify(r.hasPending)
}

// RunFlush adds the recorded reads to the catalog until ctx ends, and once more then.
func (r *Recorder) RunFlush(ctx context.Context, target *catalog.Catalog) {
	proposalCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancel) })()
	for isLast := false; !isLast; _ = wait.Sleep(ctx, flushInterval) {
		select {
		case <-r.hasPending:
		case <-ctx.Done():
		}
		isLast = ctx.Err() != nil
		for _, command := range r.takeCommands(target) {
			// The command keeps its request ID, so a repetition after an unknown outcome counts once.
			for {
				if _, err := target.Propose(proposalCtx, command); err == nil || wait.Sleep(proposalCtx, flushInterval) != nil {
					break
				}
			}
		}
	}
}

// takeCommands returns none if nothing has been recorded since the last call.
func (r *Recorder) takeCommands(target *catalog.Catalog) (commands []*pb.Command) {
	r.mutex.Lock()
	readBytes, directories := r.readBytes, r.directories
	r.readBytes, r.directories = map[string]int64{}, readDirectories{}
	r.mutex.Unlock()
	for ids := directories.listUnrecorded(target); len(readBytes)+len(ids) > 0; {
		count := min(len(ids), catalog.BatchLimit)
		operation := &pb.Command_RecordReads{RecordReads: &pb.RecordReadsCommand{BytesByUser: readBytes, Directories: ids[:count]}}
		commands = append(commands, &pb.Command{RequestId: []byte(rand.Text()), Operation: operation})
		readBytes, ids = nil, ids[count:]
	}
	return commands
}
