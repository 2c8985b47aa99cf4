package tasks

import (
	"cmp"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// checkPolicySet validates the request for a task on root.
func checkPolicySet(request *pb.StartTaskRequest, root namespace.Entry) error {
	change := replication.DecodePolicyChange(request.GetChange())
	switch outputPath := root.GetOutputPath(); {
	case change.IsPolicySet() != (request.GetKind() == pb.TaskKind_TASK_KIND_POLICY):
		return core.Reject(connect.CodeInvalidArgument, "a task sets a retention or a minimum replica count exactly if its kind is policy")
	case !change.IsPolicySet():
		return nil
	case change.IsTrim || change.Replicas > 0 || len(change.Sites) > 0:
		return core.Reject(connect.CodeInvalidArgument, "a task of kind policy cannot also augment or trim")
	case request.GetChange().GetRetentionNanos() < 0:
		return core.Reject(connect.CodeInvalidArgument, "the retention is negative")
	case change.RetentionNanos != nil && outputPath != "" && outputPath != root.Path:
		return core.Reject(connect.CodeFailedPrecondition,
			"%q is a part of the published output %q, which expires as a whole; set the retention of that", root.Path, outputPath)
	}
	return nil
}

// setFilePolicy is editFile for a change of k or of the retention.
func (e PolicyEditor) setFilePolicy(file namespace.File, onlineSites []exnode.Site) (replication.Content, error) {
	content, policy := file.Content, file.Policy
	change, err := e.narrowPolicySet(file)
	if err := cmp.Or(e.access.CheckWrite(file.Entry), err); err != nil {
		return content, err
	}
	if k := change.MinReplicas; k > 0 {
		if siteCount := len(exnode.SubtractSites(onlineSites, policy.ExcludedSites)); k > max(policy.MinReplicas, siteCount) {
			return content, core.Reject(connect.CodeResourceExhausted,
				"%d replicas need %d sites, but only %d are online and not excluded from %q by a trim", k, k, siteCount, file.Path)
		}
		// Added replicas stay above a lower k, and count toward a higher one. The caller pays for the pins that a lower k no longer covers.
		content.Policy.MinReplicas, content.Policy.TargetReplicas = k, max(k, policy.TargetReplicas-max(0, policy.MinReplicas-k))
		if content.Revisions.MinReplicas = e.order.start; e.order.precedes(content.Revisions.Augment) { // which may have relied on the former k
			content.Policy.TargetReplicas = max(k, policy.TargetReplicas)
		}
		policy = content.Policy
		policy.TargetReplicas = max(policy.TargetReplicas, len(policy.PinnedSites))
		content.SetPolicy(policy, e.caller.GetName())
	}
	if nanos := change.RetentionNanos; nanos != nil {
		content.Revisions.Retention, content.Revisions.IsPermanent = e.order.start, *nanos == 0 && e.order.start != 0
		if content.Policy.Retention, content.ExpiresAt = time.Duration(*nanos), 0; *nanos > 0 {
			content.ExpiresAt, content.RetentionRoot = e.reader.ComputeExpiryTime(content.Policy.Retention), e.order.root
		}
	}
	return content, nil
}

// markRaise records that a task raises k, if it does. The k that was reached before an earlier open raise stays the former one.
func (e *policyEdit) markRaise(taskID uint64) {
	if formerCount := e.before.Policy.MinReplicas; e.after.Policy.MinReplicas > formerCount {
		e.after.Raise = replication.MinReplicasRaise{TaskID: taskID, FormerCount: min(formerCount, cmp.Or(e.before.Raise.FormerCount, formerCount))}
	}
}

// unmarkRaise ends a task's raise of a content's k. The version stays, because the policy does.
func (t *Transaction) unmarkRaise(taskID uint64, id exnode.ContentID) error {
	content, _, err := t.GetContent(id)
	if err == nil && content.Raise.TaskID == taskID {
		content.Raise = replication.MinReplicasRaise{}
		t.WriteContent(&content)
	}
	return err
}

// indexNewExpiry must precede the write of an edited content.
func (t *Transaction) indexNewExpiry(edit policyEdit) {
	isChanged := edit.isChanged || edit.after.Revisions.IsPermanent != edit.before.Revisions.IsPermanent
	if isChanged && edit.isInOutput && !t.PredatesFormat(6) { // so that the publication of a staged version compares the two
		t.GetTreeChange(edit.before.Directory).IsVisible = true
	}
	if edit.after.ExpiresAt == edit.before.ExpiresAt {
		return
	}
	t.SetExpiryTime(&edit.before, edit.after.ExpiresAt)
	// The new version outdates a plan to expire the file's output. In a staged tree it would only fail the seal.
	if !t.IsStagedPath(edit.before.Path) {
		t.GetTreeChange(edit.before.Directory).IsVisible = true
	}
}
