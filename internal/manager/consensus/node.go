package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/manager/consensus/peerstream"
	"github.com/suvela/depotfs/internal/manager/consensus/raftlog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// The endpoints are below Config.getPathPrefix.
	envelopesPath    = "envelopes"
	snapshotPath     = "snapshot"
	eventQueueLength = 1024
)

// ErrUnavailable means that the node has no leader or has stopped. A command
// proposed through it may or may not take effect.
var ErrUnavailable = errors.New("the catalog is unavailable")

// ErrLogDiscarded means that Run has emptied a log that did not belong to the state machine. The node can be opened again.
var ErrLogDiscarded = errors.New("the Raft log is from another time than the catalog, and was discarded")

var errStopped = fmt.Errorf("%w: this manager is stopping", ErrUnavailable)

// Node is a running member of a group. Its methods are safe for concurrent use.
type Node struct {
	config      Config
	incarnation uint64
	startedAt   time.Time
	log         *raftlog.Log
	loop        *eventLoop
	events      chan func(*eventLoop)
	// controlEvents holds the envelopes without entries, which must not wait behind requests.
	controlEvents chan func(*eventLoop)
	logTasks      *workQueue[logTask]
	applyTasks    *workQueue[applyTask]
	stopped       chan struct{} // closed when the event loop has ended

	// stateMutex is held exclusively to restore the state machine, and shared to sync it or read a snapshot.
	stateMutex sync.RWMutex
	// closeMutex is held exclusively to close the log, and shared to read it from outside Run.
	closeMutex sync.RWMutex

	receivedSnapshotBytes atomic.Int64

	lastSequence atomic.Uint64
	proposals    sync.Map // requestID to chan Result

	// Published by the event loop.
	leadership     observable[leadership]
	applied        observable[*pb.RaftPosition]
	durableIndexes observable[[]uint64]
	members        observable[[]Member]
	status         observable[Status]
}

// Open loads a node from disk. It never creates a group: a node with an empty
// directory waits until a leader contacts it. The caller must call Run.
func Open(config Config) (*Node, error) {
	config = config.applyDefaults()
	log, applied, err := config.openLogOrSubstitute()
	if err != nil {
		return nil, err
	}
	node := &Node{
		config:        config,
		incarnation:   newNonce(),
		startedAt:     time.Now(),
		log:           log,
		events:        make(chan func(*eventLoop), eventQueueLength),
		controlEvents: make(chan func(*eventLoop), eventQueueLength),
		logTasks:      newWorkQueue[logTask](),
		applyTasks:    newWorkQueue[applyTask](),
		stopped:       make(chan struct{}),
	}
	node.loop, err = newEventLoop(node, applied)
	spoolErr := removeEntries(config.getSpoolDirectory(), partsDirectory)
	if config.describeInactivity() != "" {
		_ = os.RemoveAll(config.getPartsDirectory()) // they may be what has filled the disk, which may also be read-only
		spoolErr = nil
		node.leadership.store(leadership{isUnavailable: true})
	}
	if err := errors.Join(err, spoolErr); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	node.registerMetrics()
	return node, nil
}

// Run takes part in the group until ctx ends or storage fails, and then closes
// the log. A leader first transfers its leadership. Run returns nil if ctx
// ended, and does not use the state machine after it has returned.
func (n *Node) Run(ctx context.Context) error {
	group, workerCtx := errgroup.WithContext(context.WithoutCancel(ctx))
	group.Go(func() error { return n.logTasks.processBatches(workerCtx, n.processLogTasks) })
	group.Go(func() error { return n.applyTasks.processBatches(workerCtx, n.processApplyTasks) })
	group.Go(func() error {
		defer close(n.stopped)
		if n.config.describeInactivity() != "" {
			<-ctx.Done()
			return errStopped
		}
		return n.loop.run(workerCtx, group, ctx.Done())
	})
	err := group.Wait()
	if errors.Is(err, errStopped) {
		err = nil
	}
	n.closeMutex.Lock()
	defer n.closeMutex.Unlock()
	if errors.Is(err, ErrLogDiscarded) {
		err = cmp.Or(n.log.Reset(&pb.RaftCheckpoint{}), err)
	}
	return errors.Join(err, n.log.Close())
}

// Handler returns the endpoints that other members call, and the path prefix to
// mount them at. The caller must restrict them to managers.
func (n *Node) Handler() (string, http.Handler) {
	mux := http.NewServeMux()
	for path, consume := range map[string]func(io.Reader) error{envelopesPath: n.receiveEnvelopes, snapshotPath: n.receiveSnapshot} {
		mux.HandleFunc("POST "+n.config.getPathPrefix()+path, func(writer http.ResponseWriter, request *http.Request) {
			if reason := n.config.describeInactivity(); reason != "" {
				http.Error(writer, reason, http.StatusServiceUnavailable)
			} else if err := peerstream.Receive(writer, request, n.stopped, consume); err != nil {
				n.config.Logger.Debug("stream from manager ended", "path", path, "error", err)
			}
		})
	}
	return n.config.getPathPrefix(), mux
}

func (n *Node) receiveEnvelopes(source io.Reader) error {
	return peerstream.ReadEnvelopes(source, func(envelope *pb.RaftEnvelope) error {
		messages, err := decodeMessages(envelope)
		if err == nil && (findMember(n.Members(), envelope.GetSenderName()) < 0 || isUnconfirmedRebuild(envelope.GetMembership())) {
			err = n.checkSender(envelope)
		}
		if err != nil {
			return err
		}
		queue := n.controlEvents
		if slices.ContainsFunc(messages, isBulkMessage) {
			queue = n.events
		}
		return n.enqueueEvent(queue, func(loop *eventLoop) { loop.handleEnvelope(envelope, messages) })
	})
}

// postEvent queues event to run on the event loop.
func (n *Node) postEvent(event func(*eventLoop)) error { return n.enqueueEvent(n.events, event) }

func (n *Node) enqueueEvent(queue chan<- func(*eventLoop), event func(*eventLoop)) error {
	select {
	case queue <- event:
		return nil
	case <-n.stopped:
		return errStopped
	}
}

// UnappliedEntries returns the commands in the local log after afterIndex,
// whether or not they are committed. It needs no leader and waits for no write.
func (n *Node) UnappliedEntries(afterIndex uint64) ([]Entry, error) {
	n.closeMutex.RLock()
	defer n.closeMutex.RUnlock()
	select {
	case <-n.stopped:
		return nil, errStopped
	default:
	}
	tail, err := n.log.ReadTail(afterIndex)
	var entries []Entry
	for _, logEntry := range tail {
		if _, entry := decodeEntry(logEntry); len(entry.Command) > 0 {
			entries = append(entries, entry)
		}
	}
	return entries, err
}
