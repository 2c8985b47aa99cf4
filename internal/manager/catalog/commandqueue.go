package catalog

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/fairqueue"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/rpc/validity"
)

// Every read and write waits until the commands before it are applied. So requests wait outside the log, where
// users take turns and small commands pass bulk ones. The cost of a command is the time that it will take to apply.
const (
	// maxBacklog bounds the cost of one manager's commands in the log, and maxFlowBacklog that of one flow. They exceed a round of consensus.
	maxBacklog, maxFlowBacklog = 400 * time.Millisecond, 300 * time.Millisecond
	// These apply however fast the catalog is, and so bound the commands and the bytes in flight.
	minCommandCost = time.Millisecond
	minCostPerByte = 150 * time.Nanosecond
	// maxReadCount bounds the reads that wait for a barrier, and maxUserReadCount those of one user.
	maxReadCount, maxUserReadCount = 512, 256
	maxWaitersPerFlow              = 8192

	minBulkCommandBytes = 32 << 10
	// bulkTimeFactor gives a lone series of bulk commands a third of the time, so that most requests find none ahead of them.
	bulkTimeFactor = 3
	// loneUserDivisor lets a user who is alone have a longer backlog, which keeps a distant log busy.
	loneUserDivisor = 3
	// activityWindow is how long a user counts as active after a request.
	activityWindow = 2 * time.Second
)

// isBulkCommand reports whether a command is one batch of a long operation.
func isBulkCommand(command *pb.Command, encodedSize int) bool {
	switch operation := command.GetOperation().(type) {
	case *pb.Command_CollectEntries, *pb.Command_CollectGarbage, *pb.Command_ExpireFiles, *pb.Command_PurgeTrash,
		*pb.Command_FinishRestore, *pb.Command_ReleasePaths,
		*pb.Command_EmptyTrash, *pb.Command_AbortUploads, *pb.Command_ChangePolicy, *pb.Command_ReassessExtents, *pb.Command_AdvanceTask:
		return true
	case *pb.Command_ChangeAccess:
		return operation.ChangeAccess.GetRecursive()
	default:
		return encodedSize >= minBulkCommandBytes
	}
}

// getQueueUser returns the user whose turn a command takes, or "" for the managers' own work.
func getQueueUser(command *pb.Command) string {
	return cmp.Or(command.GetCaller().GetName(), command.GetAdvanceTask().GetOwner())
}

type userActivity struct {
	user string
	time time.Time
}

// commandFlow has a user's bulk commands or their small ones, so that an upload's heartbeats pass its batches.
type commandFlow struct {
	user   string
	isBulk bool
}

func newCommandQueue() *fairqueue.Queue[commandFlow] {
	return fairqueue.New[commandFlow](fairqueue.Limits{Capacity: int64(maxBacklog), FlowCapacity: int64(maxFlowBacklog), WaiterCount: maxWaitersPerFlow})
}

func newReadQueue() *fairqueue.Queue[string] {
	return fairqueue.New[string](fairqueue.Limits{Capacity: maxReadCount, FlowCapacity: maxUserReadCount, WaiterCount: maxWaitersPerFlow})
}

func computeMinCost(encodedSize int) time.Duration {
	return max(minCommandCost, minCostPerByte*time.Duration(encodedSize))
}

// proposeInTurn appends an encoded command to the log once its flow's turn has come.
func (c *Catalog) proposeInTurn(ctx context.Context, command *pb.Command, encoded []byte) (consensus.Result, error) {
	flow := commandFlow{user: getQueueUser(command), isBulk: isBulkCommand(command, len(encoded))}
	cost := computeMinCost(len(encoded))
	if flow.isBulk {
		var delay time.Duration
		delay, cost = c.store.pacer.scheduleCommand(command, len(encoded), time.Now())
		if err := wait.Sleep(ctx, delay); err != nil {
			return consensus.Result{}, err
		}
	}
	if command.GetAddReplicas() != nil { // a later leader may have reclaimed these copies
		ctx = consensus.WithoutForwarding(ctx)
	}
	return proposeWhileValid(ctx, func() (consensus.Result, error) {
		release, err := c.commands.Acquire(ctx, flow, int64(cost))
		if err != nil {
			return consensus.Result{}, err
		}
		defer release()
		return c.log.Propose(ctx, encoded)
	})
}

// proposeWhileValid repeats propose whenever the request's validity period has ended and its caller renews it.
// A caller that has been paused or cut off thus delays nobody else.
func proposeWhileValid(ctx context.Context, propose func() (consensus.Result, error)) (consensus.Result, error) {
	for {
		if err := validity.WaitUntilValid(ctx); err != nil {
			return consensus.Result{}, err
		}
		if result, err := propose(); !errors.Is(err, consensus.ErrExpired) {
			return result, err
		}
	}
}

// waitForReadBarrier waits for the turn of the authenticated peer of ctx, and then for a read barrier.
func (c *Catalog) waitForReadBarrier(ctx context.Context) error {
	peer := transport.GetPeer(ctx)
	if !peer.Role.IsNode() {
		c.store.pacer.recordRequest(peer.Name, time.Now())
	}
	release, err := c.reads.Acquire(ctx, peer.Name, 1)
	if err != nil {
		return err
	}
	defer release()
	return c.log.ReadBarrier(ctx)
}

// applyRate has sums over the recent bulk commands with one operation, in which older ones count less.
type applyRate struct{ nanoseconds, byteCount float64 }

// bulkPacer estimates the cost of bulk commands, and spaces out one user's series of them while other users are active.
// A user who is alone gets the whole catalog, and so do several with bulk commands. It does no I/O, and is safe for concurrent use.
type bulkPacer struct {
	mutex sync.Mutex
	// recent has the last activity of the two users who were active last, the latest first.
	recent    [2]userActivity
	rates     map[reflect.Type]applyRate // by operation
	bulkUser  string                     // of the last command that was scheduled
	nextStart time.Time                  // of that user's next one
}

// recordRequest notes a read at this manager, or a command from any.
func (p *bulkPacer) recordRequest(user string, now time.Time) {
	if user == "" {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.recent[0].user != user {
		p.recent[1] = p.recent[0]
	}
	p.recent[0] = userActivity{user, now}
}

func (p *bulkPacer) recordBulkCommand(command *pb.Command, encodedSize int, applyTime time.Duration) {
	const decay = 0.75
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rates == nil {
		p.rates = map[reflect.Type]applyRate{}
	}
	operation := reflect.TypeOf(command.GetOperation())
	p.rates[operation] = applyRate{decay*p.rates[operation].nanoseconds + float64(applyTime), decay*p.rates[operation].byteCount + float64(encodedSize)}
}

// scheduleCommand returns how long a bulk command must wait before it queues, and its cost.
func (p *bulkPacer) scheduleCommand(command *pb.Command, encodedSize int, now time.Time) (delay, cost time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	user, rate := getQueueUser(command), p.rates[reflect.TypeOf(command.GetOperation())]
	cost = max(computeMinCost(encodedSize), time.Duration(rate.nanoseconds*float64(encodedSize)/max(1, rate.byteCount)))
	other := p.recent[0]
	if other.user == user {
		other = p.recent[1]
	}
	if now.Sub(other.time) > activityWindow {
		if cost < maxFlowBacklog { // a longer command outlasts a round of consensus by itself
			cost /= loneUserDivisor
		}
		return 0, cost
	}
	// The pages of tasks and the copies that they cause are one series. As two, they would get the whole catalog.
	if user = command.GetCaller().GetName(); user == p.bulkUser {
		delay = min(max(0, p.nextStart.Sub(now)), activityWindow)
	}
	// The limit keeps one slow command, as during a disk stall, from delaying its successors for long.
	p.bulkUser, p.nextStart = user, now.Add(delay+min(maxBacklog, bulkTimeFactor*cost))
	return delay, cost
}
