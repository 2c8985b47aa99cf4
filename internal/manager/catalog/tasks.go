package catalog

import (
	"cmp"
	"encoding/binary"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A task is work that the leader continues without a client. See journal/tasks.md.

const (
	// TaskRetention is how long an ended task is kept.
	TaskRetention = 30 * 24 * time.Hour
	// maxUserTasks bounds the tasks that one user has open, and also their ended ones.
	maxUserTasks = 4096
)

// The second byte of a key in tableTask.
const (
	taskRowLastID = "l" // -> ID
	taskRowRecord = "r" // ID -> TaskRecord, as an expiring row
	taskRowOpen   = "o" // ID; until the task has ended and has no rows in tableTaskContent
	taskRowOwner  = "u" // owner -> TaskOwnerRecord
	taskRowRing   = "e" // ended count modulo maxUserTasks, owner -> ID
)

func encodeTaskKey(row string, number uint64) key {
	return newKey(tableTask).withString(row).withUint64(number)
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
func (r *reader) RequireTask(id uint64) (*pb.TaskRecord, error) {
	task, found, err := rowstore.Get(&r.rows, encodeTaskKey(taskRowRecord, id), decodeExpiringRow[pb.TaskRecord])
	if err == nil && !found {
		err = reject(connect.CodeNotFound, "there is no task %d", id)
	}
	return task, err
}

// IsTaskOpen reports whether the leader has work left for a task. That includes forgetting the files of one that has ended.
func (r *reader) IsTaskOpen(id uint64) (bool, error) {
	_, found, err := rowstore.Get(&r.rows, encodeTaskKey(taskRowOpen, id), rowstore.DecodeKeySuffix)
	return found, err
}

// ScanTasks iterates in order over the tasks with an ID above after: all of them, or only the open ones.
func (r *reader) ScanTasks(after uint64, isOpenOnly bool) Scan[*pb.TaskRecord] {
	row, decode := taskRowRecord, decodeExpiringRow[pb.TaskRecord]
	if isOpenOnly {
		row, decode = taskRowOpen, func(suffix, _ []byte) (*pb.TaskRecord, error) {
			return r.RequireTask(binary.BigEndian.Uint64(suffix[len(taskRowOpen):]))
		}
	}
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableTask).withString(row)).StartAfter(encodeTaskKey(row, after)), decode)
}

// writeTask stores an open task, whose deadline is never reached.
func (t *transaction) writeTask(task *pb.TaskRecord) {
	task.Revision = uint64(t.revision)
	t.setRow(encodeTaskKey(taskRowRecord, task.GetId()), t.encodeExpiringRow(task, noDeadline))
}

// countOwnerTasks adds to the counts of a user's tasks, and returns the sums.
func (t *transaction) countOwnerTasks(owner string, startedCount int64, endedCount uint64) (*pb.TaskOwnerRecord, error) {
	rowKey := newKey(tableTask).withString(taskRowOwner).withString(owner)
	stored, _, err := rowstore.Get(&t.rows, rowKey, rowstore.DecodeMessage[pb.TaskOwnerRecord])
	counts := &pb.TaskOwnerRecord{
		StartedCount: stored.GetStartedCount() + uint64(startedCount), EndedCount: stored.GetEndedCount() + endedCount,
	}
	t.setMessage(rowKey, counts)
	return counts, err
}

// startTask stores a task of which the kind, the owner and the subject are set, and returns its ID.
// IDs keep up with the revision, so a restored catalog does not reuse them.
func (t *transaction) startTask(task *pb.TaskRecord) (uint64, error) {
	counts, err := t.countOwnerTasks(task.GetOwner(), 1, 0)
	if err != nil {
		return 0, err
	}
	// The managers start the tasks of rules themselves, so those must not be refused. The number of rules bounds them.
	if counts.GetStartedCount()-counts.GetEndedCount() > maxUserTasks && !IsRuleTask(task) {
		return 0, reject(connect.CodeResourceExhausted, "%s has %d open tasks, which is the limit", task.GetOwner(), maxUserTasks)
	}
	lastIDKey := newKey(tableTask).withString(taskRowLastID)
	lastID, _, err := rowstore.Get(&t.rows, lastIDKey, decodeInt64Value)
	task.Id, task.StartTimeUnixNanos = max(uint64(lastID)+1, uint64(t.revision)), t.proposeTime
	task.State, task.Progress = cmp.Or(task.GetState(), pb.TaskState_TASK_STATE_APPLYING), cmp.Or(task.GetProgress(), &pb.TaskProgress{})
	t.setRow(lastIDKey, appendInt64(nil, int64(task.GetId())))
	t.setRow(encodeTaskKey(taskRowOpen, task.GetId()), nil)
	t.writeTask(task)
	return task.GetId(), err
}

func (t *transaction) startRequestedTask(request *pb.StartTaskRequest) (uint64, error) {
	if kind := request.GetKind(); kind < pb.TaskKind_TASK_KIND_AUGMENT || kind > pb.TaskKind_TASK_KIND_POLICY ||
		kind != pb.TaskKind_TASK_KIND_POLICY && request.GetChange().GetTrim() != (kind == pb.TaskKind_TASK_KIND_TRIM) {
		return 0, reject(connect.CodeInvalidArgument, "a task of kind %v cannot be started with this change", kind)
	}
	root, err := t.access.RequireEntry(string(request.GetPath()))
	if err := cmp.Or(err, checkPolicySet(request, root)); err != nil {
		return 0, err
	}
	return t.startTask(&pb.TaskRecord{
		Kind: request.GetKind(), State: pb.TaskState_TASK_STATE_CHECKING, Owner: t.caller.GetName(), IsOwnerAdmin: t.access.isAdmin,
		Path: request.GetPath(), DirectoryId: uint64(root.Directory), ContentId: uint64(root.Content),
		Change: request.GetChange(), DryRun: request.GetDryRun(),
	})
}

func (t *transaction) updateTask(command *pb.UpdateTaskCommand) error {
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

func (t *transaction) cancelTask(request *pb.CancelTaskRequest) error {
	task, err := t.RequireTask(request.GetId())
	switch {
	case err != nil:
		return err
	case !t.access.IsOwner(task.GetOwner()):
		return reject(connect.CodePermissionDenied, "%s may not cancel task %d, which belongs to %s",
			t.caller.GetName(), task.GetId(), task.GetOwner())
	case task.GetState() == pb.TaskState_TASK_STATE_CANCELLING || task.GetState() == pb.TaskState_TASK_STATE_CANCELLED:
		return nil
	case HasTaskEnded(task):
		return reject(connect.CodeFailedPrecondition, "task %d has already ended", task.GetId())
	case IsRuleTask(task):
		return reject(connect.CodeFailedPrecondition, `task %d belongs to a rule; "depotfs rule rm" ends a rule`, task.GetId())
	case task.GetKind() == pb.TaskKind_TASK_KIND_DRAIN:
		_, err := t.setDraining(&pb.SetDrainingRequest{Depots: task.GetDepots()})
		return err
	case task.GetKind() == pb.TaskKind_TASK_KIND_AUGMENT:
		task.State, task.Progress.WaitReason, task.Progress.BytesPerSecond = pb.TaskState_TASK_STATE_CANCELLING, "", 0
		return t.forgetTaskContents(task)
	default:
		return t.stopTask(task.GetId())
	}
}

// stopTask cancels a task without withdrawing what it has changed. It ignores one that has ended.
func (t *transaction) stopTask(id uint64) error {
	task, err := t.RequireTask(id)
	if connect.CodeOf(err) == connect.CodeNotFound || HasTaskEnded(task) {
		return nil
	} else if err != nil {
		return err
	}
	return t.endTask(task, pb.TaskState_TASK_STATE_CANCELLED)
}

func (t *transaction) endTask(task *pb.TaskRecord, state pb.TaskState) error {
	task.State, task.EndTimeUnixNanos, task.Cursor = state, t.proposeTime, nil
	task.Progress.WaitReason, task.Progress.BytesPerSecond = "", 0
	return t.forgetTaskContents(task)
}

// closeTask makes an ended task a part of the history, in which it replaces the oldest once its owner has maxUserTasks.
func (t *transaction) closeTask(task *pb.TaskRecord) error {
	task.Revision = uint64(t.revision)
	if isDelivery := task.GetKind() == pb.TaskKind_TASK_KIND_RULE_DELIVERY; isDelivery || task.GetIsRescan() {
		if t.deleteRow(encodeTaskKey(taskRowOpen, task.GetId())); isDelivery {
			t.setExpiringRow(encodeTaskKey(taskRowRecord, task.GetId()), task, t.time.Add(deliveryRetention))
		} else {
			t.deleteRow(encodeTaskKey(taskRowRecord, task.GetId()))
		}
		_, err := t.countOwnerTasks(task.GetOwner(), -1, 0)
		return err
	}
	counts, countErr := t.countOwnerTasks(task.GetOwner(), 0, 1)
	ringKey := encodeTaskKey(taskRowRing, counts.GetEndedCount()%maxUserTasks).withString(task.GetOwner())
	oldestID, found, err := rowstore.Get(&t.rows, ringKey, decodeInt64Value)
	if found {
		err = t.deleteExpiringRow(encodeTaskKey(taskRowRecord, uint64(oldestID)))
	}
	t.setRow(ringKey, appendInt64(nil, int64(task.GetId())))
	t.deleteRow(encodeTaskKey(taskRowOpen, task.GetId()))
	t.setExpiringRow(encodeTaskKey(taskRowRecord, task.GetId()), task, t.time.Add(TaskRetention))
	return cmp.Or(countErr, err)
}
