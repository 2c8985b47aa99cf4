package catalog

import (
	"cmp"
	"context"
	"errors"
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
	if isBackground := command.GetBatchDivisor() > 0; flow.isBulk || isBackground {
		var delay time.Duration
		delay, cost = c.store.pacer.scheduleCommand(command, len(encoded), isBackground, time.Now())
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
	if !peer.Role.IsNode() && isPaced(ctx) {
		c.store.pacer.recordRead(peer.Name, time.Now())
	}
	release, err := c.reads.Acquire(ctx, peer.Name, 1)
	if err != nil {
		return err
	}
	defer release()
	return c.log.ReadBarrier(ctx)
}
