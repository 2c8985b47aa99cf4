package pacing

import (
	"cmp"
	"time"

	"github.com/suvela/depotfs/internal/base/fairqueue"
	"github.com/suvela/depotfs/internal/rpc/pb"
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

// IsBulkCommand reports whether a command is one batch of a long operation.
func IsBulkCommand(command *pb.Command, encodedSize int) bool {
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

// IsBackgroundCommand reports whether a command is one batch of the managers' own work.
func IsBackgroundCommand(command *pb.Command) bool {
	return command.GetCaller() == nil && (IsBulkCommand(command, 0) || command.GetAddReplicas() != nil || command.GetRemoveReplicas() != nil)
}

// GetQueueUser returns the user whose turn a command takes, or "" for the managers' own work.
func GetQueueUser(command *pb.Command) string {
	return cmp.Or(command.GetCaller().GetName(), command.GetAdvanceTask().GetOwner())
}

// CommandFlow has a user's bulk commands or their small ones, so that an upload's heartbeats pass its batches.
type CommandFlow struct {
	User   string
	IsBulk bool
}

// NewCommandQueue returns the queue in which commands wait for the log.
func NewCommandQueue() *fairqueue.Queue[CommandFlow] {
	return fairqueue.New[CommandFlow](fairqueue.Limits{Capacity: int64(maxBacklog), FlowCapacity: int64(maxFlowBacklog), WaiterCount: maxWaitersPerFlow})
}

// NewReadQueue returns the queue in which reads wait for a barrier, by user.
func NewReadQueue() *fairqueue.Queue[string] {
	return fairqueue.New[string](fairqueue.Limits{Capacity: maxReadCount, FlowCapacity: maxUserReadCount, WaiterCount: maxWaitersPerFlow})
}

// ComputeMinCost returns the least cost of a command, however fast it is applied.
func ComputeMinCost(encodedSize int) time.Duration {
	return max(minCommandCost, minCostPerByte*time.Duration(encodedSize))
}
