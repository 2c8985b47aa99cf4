package tasks

import (
	"cmp"
	"encoding/binary"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A task is work that the leader continues without a client. See journal/tasks.md.

const (
	// TaskRetention is how long an ended task is kept.
	TaskRetention = 30 * 24 * time.Hour
	// MaxUserTasks bounds the tasks that one user has open, and also their ended ones.
	MaxUserTasks = 4096
)

// The second byte of a key in TableTask.
const (
	taskRowLastID = "l" // -> ID
	taskRowRecord = "r" // ID -> TaskRecord, as an expiring row
	taskRowOpen   = "o" // ID; until the task has ended and has no rows in TableTaskContent
	taskRowOwner  = "u" // owner -> TaskOwnerRecord
	taskRowRing   = "e" // ended count modulo MaxUserTasks, owner -> ID
)

func encodeTaskKey(row string, number uint64) core.Key {
	return core.NewKey(core.TableTask).WithString(row).WithUint64(number)
}

// HasTaskEnded reports whether a task is done, has failed or is cancelled.
func HasTaskEnded(task *pb.TaskRecord) bool { return task.GetState() >= pb.TaskState_TASK_STATE_DONE }

// IsRuleTask reports whether a task belongs to a rule. Such a task is never refused, and waits instead.
func IsRuleTask(task *pb.TaskRecord) bool {
	kind := task.GetKind()
	return kind == pb.TaskKind_TASK_KIND_RULE || kind == pb.TaskKind_TASK_KIND_RULE_WITHDRAWAL || kind == pb.TaskKind_TASK_KIND_RULE_DELIVERY
}

// GetTaskOwner returns the caller with whose rights a task runs.
func GetTaskOwner(task *pb.TaskRecord) *pb.Caller {
	return &pb.Caller{Name: task.GetOwner(), Admin: task.GetIsOwnerAdmin()}
}

// RequireTask returns an open or ended task, or CodeNotFound.
func (r *Reader) RequireTask(id uint64) (*pb.TaskRecord, error) {
	task, found, err := rowstore.Get(&r.Rows, encodeTaskKey(taskRowRecord, id), core.DecodeExpiringRow[pb.TaskRecord])
	if err == nil && !found {
		err = core.Reject(connect.CodeNotFound, "there is no task %d", id)
	}
	return task, err
}

// IsTaskOpen reports whether the leader has work left for a task. That includes forgetting the files of one that has ended.
func (r *Reader) IsTaskOpen(id uint64) (bool, error) {
	return r.Rows.HasRow(encodeTaskKey(taskRowOpen, id))
}

// ScanTasks iterates in order over the tasks with an ID above after: all of them, or only the open ones.
func (r *Reader) ScanTasks(after uint64, isOpenOnly bool) core.Scan[*pb.TaskRecord] {
	row, decode := taskRowRecord, core.DecodeExpiringRow[pb.TaskRecord]
	if isOpenOnly {
		row, decode = taskRowOpen, func(suffix, _ []byte) (*pb.TaskRecord, error) {
			return r.RequireTask(binary.BigEndian.Uint64(suffix[len(taskRowOpen):]))
		}
	}
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableTask).WithString(row)).StartAfter(encodeTaskKey(row, after)), decode)
}

// writeTask stores an open task, whose deadline is never reached.
func (t *Transaction) writeTask(task *pb.TaskRecord) {
	task.Revision = uint64(t.Revision())
	t.SetRow(encodeTaskKey(taskRowRecord, task.GetId()), t.EncodeExpiringRow(task, core.NoDeadline))
}

// countOwnerTasks adds to the counts of a user's tasks, and returns the sums.
func (t *Transaction) countOwnerTasks(owner string, startedCount int64, endedCount uint64) (*pb.TaskOwnerRecord, error) {
	rowKey := core.NewKey(core.TableTask).WithString(taskRowOwner).WithString(owner)
	stored, _, err := rowstore.Get(&t.Rows, rowKey, rowstore.DecodeMessage[pb.TaskOwnerRecord])
	counts := &pb.TaskOwnerRecord{
		StartedCount: stored.GetStartedCount() + uint64(startedCount), EndedCount: stored.GetEndedCount() + endedCount,
	}
	t.SetMessage(rowKey, counts)
	return counts, err
}

// startTask stores a task of which the kind, the owner and the subject are set, and returns its ID.
// IDs keep up with the revision, so a restored catalog does not reuse them.
func (t *Transaction) startTask(task *pb.TaskRecord) (uint64, error) {
	counts, err := t.countOwnerTasks(task.GetOwner(), 1, 0)
	if err != nil {
		return 0, err
	}
	// The managers start the tasks of rules themselves, so those must not be refused. The number of rules bounds them.
	if counts.GetStartedCount()-counts.GetEndedCount() > MaxUserTasks && !IsRuleTask(task) {
		return 0, core.Reject(connect.CodeResourceExhausted, "%s has %d open tasks, which is the limit", task.GetOwner(), MaxUserTasks)
	}
	lastIDKey := core.NewKey(core.TableTask).WithString(taskRowLastID)
	lastID, _, err := rowstore.Get(&t.Rows, lastIDKey, core.DecodeInt64Value)
	task.Id, task.StartTimeUnixNanos = max(uint64(lastID)+1, uint64(t.Revision())), t.ProposeTime
	task.State, task.Progress = cmp.Or(task.GetState(), pb.TaskState_TASK_STATE_APPLYING), cmp.Or(task.GetProgress(), &pb.TaskProgress{})
	t.SetRow(lastIDKey, core.AppendInt64(nil, int64(task.GetId())))
	t.SetRow(encodeTaskKey(taskRowOpen, task.GetId()), nil)
	t.writeTask(task)
	return task.GetId(), err
}

// StartRequestedTask executes the command that starts an augment, a trim or a change of policy, and returns the task's ID.
func (t *Transaction) StartRequestedTask(request *pb.StartTaskRequest) (uint64, error) {
	if kind := request.GetKind(); kind < pb.TaskKind_TASK_KIND_AUGMENT || kind > pb.TaskKind_TASK_KIND_POLICY ||
		kind != pb.TaskKind_TASK_KIND_POLICY && request.GetChange().GetTrim() != (kind == pb.TaskKind_TASK_KIND_TRIM) {
		return 0, core.Reject(connect.CodeInvalidArgument, "a task of kind %v cannot be started with this change", kind)
	}
	root, err := t.Access.RequireEntry(string(request.GetPath()))
	if err := cmp.Or(err, checkPolicySet(request, root)); err != nil {
		return 0, err
	}
	task := &pb.TaskRecord{
		Kind: request.GetKind(), State: pb.TaskState_TASK_STATE_CHECKING, Owner: t.Caller.GetName(), IsOwnerAdmin: t.Access.IsAdmin,
		Path: request.GetPath(), DirectoryId: uint64(root.Directory), ContentId: uint64(root.Content),
		Change: request.GetChange(), DryRun: request.GetDryRun(),
	}
	if !t.PredatesFormat(6) {
		task.StartRevision = uint64(t.Revision())
	}
	return t.startTask(task)
}

// UpdateTask executes the command that stores a task's progress or ends it, unless its state has changed meanwhile.
func (t *Transaction) UpdateTask(command *pb.UpdateTaskCommand) error {
	if command.GetRuleId() != 0 {
		return t.startDeliveryTask(command.GetRuleId(), command.GetProgress())
	}
	task, err := t.RequireTask(command.GetId())
	if err != nil || task.GetState() != command.GetExpectedState() || HasTaskEnded(task) {
		return err
	}
	task.Progress, task.Checked = cmp.Or(command.GetProgress(), task.GetProgress()), cmp.Or(command.GetChecked(), task.GetChecked())
	if command.GetState() >= pb.TaskState_TASK_STATE_DONE {
		return t.endTask(task, command.GetState())
	}
	t.writeTask(task)
	return nil
}

// CancelTask executes the command that cancels a task. An augment also withdraws what it has added.
func (t *Transaction) CancelTask(request *pb.CancelTaskRequest) error {
	task, err := t.RequireTask(request.GetId())
	switch {
	case err != nil:
		return err
	case !t.Access.IsOwner(task.GetOwner()):
		return core.Reject(connect.CodePermissionDenied, "%s may not cancel task %d, which belongs to %s",
			t.Caller.GetName(), task.GetId(), task.GetOwner())
	case task.GetState() == pb.TaskState_TASK_STATE_CANCELLING || task.GetState() == pb.TaskState_TASK_STATE_CANCELLED:
		return nil
	case HasTaskEnded(task):
		return core.Reject(connect.CodeFailedPrecondition, "task %d has already ended", task.GetId())
	case IsRuleTask(task):
		return core.Reject(connect.CodeFailedPrecondition, `task %d belongs to a rule; "depotfs rule rm" ends a rule`, task.GetId())
	case task.GetKind() == pb.TaskKind_TASK_KIND_DRAIN:
		_, err := t.setDraining(&pb.SetDrainingRequest{Depots: task.GetDepots()}, getTaskDrainReason(task), true)
		return err
	case task.GetKind() == pb.TaskKind_TASK_KIND_AUGMENT:
		task.State, task.Progress.WaitReason, task.Progress.BytesPerSecond = pb.TaskState_TASK_STATE_CANCELLING, "", 0
		return t.forgetTaskContents(task)
	default:
		return t.stopTask(task.GetId())
	}
}

// stopTask cancels a task without withdrawing what it has changed. It ignores one that has ended.
func (t *Transaction) stopTask(id uint64) error {
	task, err := t.RequireTask(id)
	if connect.CodeOf(err) == connect.CodeNotFound || HasTaskEnded(task) {
		return nil
	} else if err != nil {
		return err
	}
	return t.endTask(task, pb.TaskState_TASK_STATE_CANCELLED)
}

func (t *Transaction) endTask(task *pb.TaskRecord, state pb.TaskState) error {
	task.State, task.EndTimeUnixNanos, task.Cursor = state, t.ProposeTime, nil
	task.Progress.WaitReason, task.Progress.BytesPerSecond = "", 0
	return t.forgetTaskContents(task)
}

// closeTask makes an ended task a part of the history, in which it replaces the oldest once its owner has MaxUserTasks.
func (t *Transaction) closeTask(task *pb.TaskRecord) error {
	task.Revision = uint64(t.Revision())
	if isDelivery := task.GetKind() == pb.TaskKind_TASK_KIND_RULE_DELIVERY; isDelivery || task.GetIsRescan() {
		if t.DeleteRow(encodeTaskKey(taskRowOpen, task.GetId())); isDelivery {
			t.SetExpiringRow(encodeTaskKey(taskRowRecord, task.GetId()), task, t.Time().Add(deliveryRetention))
		} else {
			t.DeleteRow(encodeTaskKey(taskRowRecord, task.GetId()))
		}
		_, err := t.countOwnerTasks(task.GetOwner(), -1, 0)
		return err
	}
	counts, countErr := t.countOwnerTasks(task.GetOwner(), 0, 1)
	ringKey := encodeTaskKey(taskRowRing, counts.GetEndedCount()%MaxUserTasks).WithString(task.GetOwner())
	oldestID, found, err := rowstore.Get(&t.Rows, ringKey, core.DecodeInt64Value)
	if found {
		err = t.DeleteExpiringRow(encodeTaskKey(taskRowRecord, uint64(oldestID)))
	}
	t.SetRow(ringKey, core.AppendInt64(nil, int64(task.GetId())))
	t.DeleteRow(encodeTaskKey(taskRowOpen, task.GetId()))
	t.SetExpiringRow(encodeTaskKey(taskRowRecord, task.GetId()), task, t.Time().Add(TaskRetention))
	return cmp.Or(countErr, err)
}
