package catalog

import (
	"cmp"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// isPolicySet reports whether the change sets k or the retention, and so is neither an augment nor a trim.
func (c PolicyChange) isPolicySet() bool { return c.MinReplicas > 0 || c.RetentionNanos != nil }

// checkPolicySet validates the request for a task on root.
func checkPolicySet(request *pb.StartTaskRequest, root Entry) error {
	change := DecodePolicyChange(request.GetChange())
	switch outputPath := root.GetOutputPath(); {
	case change.isPolicySet() != (request.GetKind() == pb.TaskKind_TASK_KIND_POLICY):
		return reject(connect.CodeInvalidArgument, "a task sets a retention or a minimum replica count exactly if its kind is policy")
	case !change.isPolicySet():
		return nil
	case change.IsTrim || change.Replicas > 0 || len(change.Sites) > 0:
		return reject(connect.CodeInvalidArgument, "a task of kind policy cannot also augment or trim")
	case request.GetChange().GetRetentionNanos() < 0:
		return reject(connect.CodeInvalidArgument, "the retention is negative")
	case change.RetentionNanos != nil && outputPath != "" && outputPath != root.Path:
		return reject(connect.CodeFailedPrecondition,
			"%q is a part of the published output %q, which expires as a whole; set the retention of that", root.Path, outputPath)
	}
	return nil
}

// setFilePolicy is editFile for a change of k or of the retention.
func (e PolicyEditor) setFilePolicy(file File, onlineSites []exnode.Site) (Content, error) {
	content, policy := file.Content, file.Policy
	if err := e.access.CheckWrite(file.Entry); err != nil {
		return content, err
	}
	if k := e.change.MinReplicas; k > 0 {
		if siteCount := len(exnode.SubtractSites(onlineSites, policy.ExcludedSites)); k > max(policy.MinReplicas, siteCount) {
			return content, reject(connect.CodeResourceExhausted,
				"%d replicas need %d sites, but only %d are online and not excluded from %q by a trim", k, k, siteCount, file.Path)
		}
		// Added replicas stay above a lower k, and count toward a higher one. The caller pays for the pins that a lower k no longer covers.
		content.Policy.MinReplicas, content.Policy.TargetReplicas = k, max(k, policy.TargetReplicas-max(0, policy.MinReplicas-k))
		policy = content.Policy
		policy.TargetReplicas = max(policy.TargetReplicas, len(policy.PinnedSites))
		content.setPolicy(policy, e.caller.GetName())
	}
	if nanos := e.change.RetentionNanos; nanos != nil {
		if content.Policy.Retention, content.ExpiresAt = time.Duration(*nanos), 0; *nanos > 0 {
			content.ExpiresAt = e.reader.computeExpiryTime(content.Policy.Retention)
		}
	}
	return content, nil
}

// minReplicasRaise marks a content whose k an open task has raised from formerCount. It is zero otherwise.
type minReplicasRaise struct {
	taskID      uint64
	formerCount int
}

// markRaise records that a task raises k, if it does. The k that was reached before an earlier open raise stays the former one.
func (e *policyEdit) markRaise(taskID uint64) {
	if formerCount := e.before.Policy.MinReplicas; e.after.Policy.MinReplicas > formerCount {
		e.after.raise = minReplicasRaise{taskID, min(formerCount, cmp.Or(e.before.raise.formerCount, formerCount))}
	}
}

// unmarkRaise ends a task's raise of a content's k. The version stays, because the policy does.
func (t *transaction) unmarkRaise(taskID uint64, id exnode.ContentID) error {
	content, _, err := t.GetContent(id)
	if err == nil && content.raise.taskID == taskID {
		content.raise = minReplicasRaise{}
		t.writeContent(&content)
	}
	return err
}

// GetRepairThreshold returns the count of sites below which an extent of the content is damaged. That is k, except that the
// replicas which an open task has yet to add for a higher k are no loss: they are copied like those of an augment.
func (c Content) GetRepairThreshold(extent Extent) int {
	if c.raise.taskID == 0 {
		return c.Policy.MinReplicas
	}
	return min(c.Policy.MinReplicas, max(c.raise.formerCount, len(extent.Replicas)))
}

// indexNewExpiry must precede the write of an edited content.
func (t *transaction) indexNewExpiry(edit policyEdit) {
	if edit.after.ExpiresAt == edit.before.ExpiresAt {
		return
	}
	t.setExpiryTime(&edit.before, edit.after.ExpiresAt)
	// The new version outdates a plan to expire the file's output. In a staged tree it would only fail the seal.
	if !t.isStagedPath(edit.before.Path) {
		t.getTreeChange(edit.before.directory).isVisible = true
	}
}

// CheckManagerSites refuses a k with which no file could be saved, and so none be replaced.
func (c *Catalog) CheckManagerSites(minReplicas int) error {
	return checkManagerSites(uint32(c.log.LiveSites()), exnode.Policy{MinReplicas: minReplicas})
}
