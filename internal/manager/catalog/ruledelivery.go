package catalog

import (
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A save pins its files without a task. The leader finds the missing copies in the unsettled set, and reports them in one delivery
// task for each rule. That has no rows for files.

// deliveryRetention is how long an ended delivery task is kept, so that a client which waits for it reads its result.
const deliveryRetention = time.Minute

// HasRules reports whether any rule exists.
func (s *state) HasRules() bool { return len(s.rules) > 0 }

// ListDeliveryPins returns the pins of a live content whose rules have not ended, and do not follow it in their first task.
func (r *reader) ListDeliveryPins(content Content) (pins []*pb.RulePin, _ error) {
	for _, pin := range content.rulePins {
		index, found := r.findRule(pin.GetRuleId())
		if !found || r.rules[index].GetHasEnded() {
			continue
		}
		_, isFollowed, err := rowstore.Get(&r.rows, encodeTaskContentKey(r.rules[index].GetTaskId(), content.ID), rowstore.DecodeKeySuffix)
		if err != nil {
			return nil, err
		} else if !isFollowed {
			pins = append(pins, pin)
		}
	}
	if len(pins) == 0 {
		return nil, nil
	}
	if _, isLive, err := r.GetContentPath(content); !isLive {
		return nil, err
	}
	return pins, nil
}

// GetDeliveryTask returns the open delivery task of a rule, if it has one.
func (r *reader) GetDeliveryTask(ruleID uint64) (_ *pb.TaskRecord, isOpen bool, _ error) {
	index, found := r.findRule(ruleID)
	if !found {
		return nil, false, nil
	}
	id := r.rules[index].GetDeliveryTaskId()
	if isOpen, err := r.IsTaskOpen(id); !isOpen {
		return nil, false, err
	}
	task, err := r.RequireTask(id)
	return task, err == nil, err
}

// startDeliveryTask does nothing if the rule has ended or has an open delivery task.
func (t *transaction) startDeliveryTask(ruleID uint64, progress *pb.TaskProgress) error {
	index, found := t.findRule(ruleID)
	_, isOpen, err := t.GetDeliveryTask(ruleID)
	if err != nil || isOpen || !found || t.rules[index].GetHasEnded() {
		return err
	}
	updated := t.rules[index].clone()
	updated.DeliveryTaskId, err = t.startTask(&pb.TaskRecord{
		Kind: pb.TaskKind_TASK_KIND_RULE_DELIVERY, State: pb.TaskState_TASK_STATE_RUNNING, Progress: progress,
		Owner: updated.GetOwner(), IsOwnerAdmin: updated.GetIsAdmin(), RuleId: ruleID,
		Path: []byte(updated.path), Change: &pb.PolicyChange{Sites: []string{string(updated.site)}},
	})
	t.writeRule(updated)
	return err
}
