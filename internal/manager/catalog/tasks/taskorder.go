package tasks

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A task has the effect that it would have had at its start revision, however late its walk reaches a file.
// See journal/task-order.md.

// taskOrder compares a task's start with the later requests on a file. Its zero value, for older formats, knows of none.
type taskOrder struct {
	start core.Revision
	// hasRemoval is false if no entry has left a path in the tree since start, so that whatever was moved has come from outside.
	hasRemoval bool
	root       core.DirectoryID
}

// getStartRevision uses the ID, which is never lower, for a task of format 5.
func getStartRevision(task *pb.TaskRecord) core.Revision {
	return core.Revision(cmp.Or(task.GetStartRevision(), task.GetId()))
}

// newTaskOrder also returns root without its LinkRevision, so that its descendants show only their moves within it.
func (r *Reader) newTaskOrder(task *pb.TaskRecord, root namespace.Entry) (taskOrder, namespace.Entry, error) {
	if r.PredatesFormat(6) {
		return taskOrder{}, root, nil
	}
	order := taskOrder{start: getStartRevision(task), root: root.Directory}
	isConditional := cmp.Or(task.GetChange(), &pb.PolicyChange{}).IfVersion != nil // any move fails such a task
	if !isConditional && uint64(root.Content) == task.GetContentId() {
		root.LinkRevision = 0
	}
	tree, err := r.GetTree(root)
	order.hasRemoval = tree.LastRemoval > order.start
	return order, root, err
}

func (o taskOrder) precedes(revision core.Revision) bool { return o.start != 0 && o.start < revision }

// getSaveRevision returns when a file was last saved or published.
func getSaveRevision(file namespace.File) core.Revision {
	revision := file.Revisions.GetLastSave()
	for entry := &file.Entry; entry != nil; entry = entry.Above {
		revision = max(revision, core.Revision(entry.Output.GetPublishedRevision()))
	}
	return revision
}

// wasMoved reports whether a file has got its path by a move or a restore since the start.
func (o taskOrder) wasMoved(file namespace.File) bool {
	return o.precedes(file.Entry.LinkRevision) && file.Entry.LinkRevision > getSaveRevision(file)
}

// covers is false if neither the file nor a predecessor was in the tree at the start, or if it has inherited the task's change.
func (o taskOrder) covers(file namespace.File) bool {
	revisions, isLaterSave := file.Revisions, o.precedes(getSaveRevision(file))
	isInherited := isLaterSave && (revisions.Augment == o.start || revisions.Trim == o.start)
	return !o.precedes(revisions.Creation) && !isInherited && (isLaterSave || o.hasRemoval || !o.wasMoved(file))
}

// isOverridden reports whether a later request on content would have undone an augment, or a trim of sites.
func (o taskOrder) isOverridden(change replication.PolicyChange, content replication.Content) bool {
	opposite, oppositeSites := content.Revisions.Trim, content.Policy.ExcludedSites
	if change.IsTrim {
		opposite, oppositeSites = content.Revisions.Augment, content.Policy.PinnedSites
	}
	namesOppositeSite := slices.ContainsFunc(change.Sites, func(site exnode.Site) bool { return slices.Contains(oppositeSites, site) })
	return o.precedes(opposite) && (len(change.Sites) == 0 && !change.IsTrim || namesOppositeSite)
}

// keepLaterAdditions returns trimmed, the result of a trim without sites, with what later augments of content have asked for.
func (o taskOrder) keepLaterAdditions(trimmed exnode.Policy, content replication.Content) exnode.Policy {
	var pins []exnode.Site
	target, requestedTarget := trimmed.TargetReplicas, 0
	for _, addition := range content.Additions {
		if o.precedes(addition.RequestRevision) {
			pins, requestedTarget = slices.Concat(pins, exnode.SubtractSites(addition.PinnedSites, pins)), max(requestedTarget, addition.RequestedTarget)
			if addition.RequestedTarget == 0 {
				target += addition.Replicas
			}
		}
	}
	trimmed.TargetReplicas = min(content.Policy.TargetReplicas, max(target, requestedTarget, len(pins)))
	pins = slices.Concat(pins, exnode.SubtractSites(trimmed.PinnedSites, pins))
	dropped := exnode.SubtractSites(content.Policy.PinnedSites, pins[:min(len(pins), trimmed.TargetReplicas)])
	trimmed.PinnedSites = exnode.SubtractSites(content.Policy.PinnedSites, dropped)
	return trimmed
}

// narrowPolicySet removes from change what a later request has decided for file, and what would shorten the life of a later save.
// It fails if it would weaken a file that has been moved, because that may have come from outside the tree.
func (e PolicyEditor) narrowPolicySet(file namespace.File) (replication.PolicyChange, error) {
	change, order, revisions := e.change, e.order, file.Revisions
	isLaterSave := order.precedes(getSaveRevision(file)) || order.start != 0 && e.reader.IsStagedPath(file.Path)
	shortensLife := false
	if nanos := change.RetentionNanos; nanos != nil {
		expiresAt := file.Entry.GetExpiryTime(file.Content)
		shortensLife = e.reader.OutlivesRetention(expiresAt, time.Duration(*nanos))
		isChosen := expiresAt != 0 || file.ExpiresAt == 0 && revisions.IsPermanent
		if order.precedes(revisions.Retention) || change.KeepsChosenRetention && isChosen || shortensLife && isLaterSave {
			change.RetentionNanos, shortensLife = nil, false
		}
	}
	if order.precedes(revisions.MinReplicas) || isLaterSave && order.wasMoved(file) && change.MinReplicas < file.Policy.MinReplicas {
		change.MinReplicas = 0
	}
	if lowersMinimum := change.MinReplicas > 0 && change.MinReplicas < file.Policy.MinReplicas; order.wasMoved(file) && (shortensLife || lowersMinimum) {
		return change, core.Reject(connect.CodeAborted, "%q was moved after the task had started, and has kept its policy; repeat the command", file.Path)
	}
	return change, nil
}
