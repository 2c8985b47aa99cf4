package tasks

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// An open task has a row for each file that it has visited, with what it added to that file. So it changes
// no file twice, follows its files wherever they move, and can withdraw exactly its own additions.

const (
	// maxTaskWalks bounds the walks over a tree in which entries keep being moved.
	maxTaskWalks = 4
	// taskPageEntries bounds the time for which one command of a task delays other users' requests.
	taskPageEntries = 512
)

// MinUserTaskFiles bounds the rows of one user's open tasks, unless the catalog has more than half as many files.
var MinUserTaskFiles int64 = 1 << 24

func encodeTaskContentKey(taskID uint64, content exnode.ContentID) core.Key {
	return core.NewKey(core.TableTaskContent).WithUint64(taskID).WithContent(content)
}

// taskContent is a row of TableTaskContent.
type taskContent struct {
	id    exnode.ContentID
	added *pb.ReplicaAddition
}

func (r *Reader) scanTaskContents(taskID uint64, first exnode.ContentID) core.Scan[taskContent] {
	keys := rowstore.WithPrefix(core.NewKey(core.TableTaskContent).WithUint64(taskID)).StartAt(encodeTaskContentKey(taskID, first))
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, value []byte) (taskContent, error) {
		added, err := rowstore.DecodeMessage[pb.ReplicaAddition](suffix, value)
		return taskContent{core.DecodeContentID(suffix[8:]), added}, err
	})
}

// ScanTaskContents iterates in order over the contents of a task's files, from first on. For one that has been replaced or
// removed, it yields only the ID. It fails with CodeAborted at a file whose policy no longer includes the task's change.
func (r *Reader) ScanTaskContents(task *pb.TaskRecord, first exnode.ContentID) core.Scan[replication.Content] {
	return func(yield func(replication.Content, error) bool) {
		contents := rowstore.NewCursor(&r.Rows, replication.DecodeContent)
		defer contents.Close()
		editor, access := r.NewPolicyEditor(GetTaskOwner(task), task.GetChange()), r.NewAccess(nil)
		readContent := func(id exnode.ContentID) (replication.Content, error) {
			content, isLive, err := contents.Get(core.NewKey(core.TableContent).WithContent(id))
			if isLive {
				_, isLive, err = r.GetContentPath(content)
			}
			if !isLive {
				return replication.Content{ID: id}, err
			} else if !HasRoot(task) || editor.change.IsInEffect(content.Policy.WithoutRules()) || IsRuleTask(task) && editor.change.IsInEffect(content.Policy) {
				return content, nil
			}
			entry, err := access.RequireEntryOf(content)
			if err != nil || editor.IsInEffect(namespace.NewFile(entry, content)) {
				return content, err
			}
			path, err := r.DescribeContent(editor.access, content)
			return content, cmp.Or(err, core.Reject(connect.CodeAborted, "overridden: %q was changed again at version %d", path, content.PolicyVersion))
		}
		for row, err := range r.scanTaskContents(task.GetId(), first) {
			var content replication.Content
			if err == nil {
				content, err = readContent(row.id)
			}
			if !yield(content, err) || err != nil {
				return
			}
		}
	}
}

// HasRoot reports whether a task must cover the entry that it was started on. Among those of rules, only a timed augment's does.
func HasRoot(task *pb.TaskRecord) bool { return !IsRuleTask(task) || task.GetStartRevision() != 0 }

// RequireTaskRoot returns the entry that a task was started on, wherever it is now, or else the one that has replaced a file.
func (r *Reader) RequireTaskRoot(task *pb.TaskRecord) (namespace.Entry, error) {
	path, err := r.findTaskRootPath(task)
	if err != nil {
		return namespace.Entry{}, err
	}
	access := r.NewAccess(GetTaskOwner(task))
	if isVisible, err := access.MaySeePath(path, string(task.GetPath())); !isVisible && path != string(task.GetPath()) {
		return namespace.Entry{}, cmp.Or(err, core.Reject(connect.CodePermissionDenied, "%q has been moved into a private directory", task.GetPath()))
	}
	return access.RequireEntry(path)
}

func (r *Reader) findTaskRootPath(task *pb.TaskRecord) (string, error) {
	id := core.DirectoryID(task.GetDirectoryId())
	if id == 0 {
		file, err := r.NewAccess(nil).RequireFile(exnode.ContentID(task.GetContentId()))
		if connect.CodeOf(err) == connect.CodeNotFound {
			return string(task.GetPath()), nil
		}
		return file.Path, err
	}
	path := ""
	for id > core.LastReservedDirectory { // unlike GetDirectoryPath, this allows for directories that have been purged
		directory, found, err := rowstore.Get(&r.Rows, accounting.EncodeDirectoryKey(id), accounting.DecodeDirectory)
		if err != nil {
			return "", err
		} else if !found {
			break
		}
		id, path = directory.Parent, "/"+directory.Name+path
	}
	if id != core.RootDirectory {
		return "", core.Reject(connect.CodeNotFound, "%q has been removed or replaced", task.GetPath())
	}
	return cmp.Or(path, core.RootPath), nil
}

// planTaskPage returns the page of a task's tree that starts at cursor.
func (r *Reader) planTaskPage(task *pb.TaskRecord, root namespace.Entry, cursor []byte, onlineSites []string) (policyPage, error) {
	order, root, err := r.newTaskOrder(task, root)
	if err != nil {
		return policyPage{}, err
	}
	var nextKey string
	start, entryCount := root.SortKey()+string(cursor), 0
	walk := namespace.Walk{Start: start, Seek: func(sortKey string) (string, bool) {
		if sortKey >= start { // the cursor's ancestors do not count, but other directories and skipped files do
			entryCount++
		}
		if entryCount > r.ShrinkBatch(taskPageEntries) {
			nextKey = sortKey
		}
		return sortKey, nextKey == ""
	}}
	if since := core.Revision(task.GetPreviousWalkRevision()); since != 0 { // what the previous walk has missed was moved since its start
		walk.Descend = func(directory namespace.Entry) (bool, error) {
			tree, err := r.GetTree(directory)
			return err == nil && max(tree.Directory.Version, directory.LinkRevision) >= since, err
		}
	}
	editor := r.NewPolicyEditor(GetTaskOwner(task), task.GetChange())
	editor.order = order
	page, err := editor.planPage(func(yield func(namespace.File, error) bool) {
		for file, err := range editor.scanFilesToChange(root, walk) {
			isSkipped := err == nil && !order.covers(file)
			if err == nil && !isSkipped && task.GetWalkCount() > 0 {
				isSkipped, err = r.Rows.HasRow(encodeTaskContentKey(task.GetId(), file.ID))
			}
			if !isSkipped && !yield(file, err) {
				return
			}
		}
	}, onlineSites)
	page.nextCursor = strings.TrimPrefix(cmp.Or(page.nextCursor, nextKey), root.SortKey())
	return page, err
}

// CheckTaskPage adds the page at cursor to the totals and the cost in command, and returns the next cursor, which is empty
// after the last page. It fails if the change of the pages so far would be refused.
func (r *Reader) CheckTaskPage(task *pb.TaskRecord, command *pb.AdvanceTaskCommand, cursor []byte, space *pb.ClusterSpace) ([]byte, error) {
	root, err := r.RequireTaskRoot(task)
	if err != nil {
		return nil, err
	}
	page, err := r.planTaskPage(task, root, cursor, command.GetOnlineSites())
	if err != nil {
		return nil, err
	}
	cost := decodePolicyCost(command.GetCost()).add(page.cost)
	command.Cost, command.Checked = cost.encode(), page.addToTotals(command.GetChecked())
	if page.nextCursor == "" && len(cursor) > 0 && !task.GetDryRun() { // MaxUserTasks bounds the rows of the tasks with one page
		err = r.checkTaskFileCount(task.GetOwner(), command.GetChecked().GetFiles())
	}
	return []byte(page.nextCursor), cmp.Or(err, r.admitPolicyCost(task.GetOwner(), space, cost))
}

// checkTaskFileCount fails if the open tasks of owner may not cover fileCount more files.
func (r *Reader) checkTaskFileCount(owner string, fileCount int64) error {
	for task, err := range r.ScanTasks(0, true) {
		if err != nil {
			return err
		} else if task.GetOwner() == owner && !HasTaskEnded(task) {
			fileCount += task.GetApplied().GetFiles()
		}
	}
	if limit := max(MinUserTaskFiles, 2*r.Counts.Files); fileCount > limit {
		return core.Reject(connect.CodeResourceExhausted,
			"the open tasks of %s would cover %d files, and the limit is %d; wait for one, or cancel one", owner, fileCount, limit)
	}
	return nil
}

func (p policyPage) addToTotals(totals *pb.TaskTotals) *pb.TaskTotals {
	totals = cmp.Or(totals, &pb.TaskTotals{})
	for _, edit := range p.edits {
		totals.Files, totals.Bytes = totals.GetFiles()+1, totals.GetBytes()+edit.before.Size
		if edit.isChanged {
			totals.ChangedFiles, totals.ChangedBytes = totals.GetChangedFiles()+1, totals.GetChangedBytes()+edit.before.Size
		}
	}
	return totals
}

// AdvanceTask executes one step of a task.
func (t *Transaction) AdvanceTask(command *pb.AdvanceTaskCommand) error {
	task, err := t.RequireTask(command.GetId())
	isOpen, openErr := t.IsTaskOpen(command.GetId())
	switch {
	case !isOpen || task.GetState() == pb.TaskState_TASK_STATE_RUNNING:
		return cmp.Or(err, openErr)
	case task.GetState() >= pb.TaskState_TASK_STATE_CANCELLING:
		return t.forgetTaskContents(task)
	case IsRuleTask(task):
		return t.advanceRule(task)
	case task.GetState() == pb.TaskState_TASK_STATE_CHECKING:
		task.State, task.Checked = pb.TaskState_TASK_STATE_APPLYING, command.GetChecked()
		err = t.admitPolicyCost(task.GetOwner(), t.Space, decodePolicyCost(command.GetCost()))
	}
	principal, _, getErr := t.GetPrincipal(task.GetOwner())
	if err = cmp.Or(getErr, err); err != nil {
		return err
	} else if principal.GetRevoked() && !task.GetChange().GetTrim() {
		return core.Reject(connect.CodePermissionDenied, "%s is revoked", task.GetOwner())
	}
	return t.applyTaskPage(task, command.GetOnlineSites())
}

func (t *Transaction) applyTaskPage(task *pb.TaskRecord, onlineSites []string) error {
	root, err := t.RequireTaskRoot(task)
	if err != nil {
		return err
	}
	page, err := t.planTaskPage(task, root, task.GetCursor(), onlineSites)
	if err = cmp.Or(err, t.admitPolicyCost(task.GetOwner(), t.Space, page.cost)); err != nil {
		return err
	}
	if len(task.GetCursor()) == 0 {
		task.WalkRevision, task.WalkCount = uint64(t.Revision()), task.GetWalkCount()+1
	}
	t.recordTaskPage(task, page)
	if page.nextCursor == "" {
		tree, err := t.GetTree(root)
		switch {
		case err != nil:
			return err
		case tree.LastMove <= core.Revision(task.GetWalkRevision()):
			task.State = pb.TaskState_TASK_STATE_RUNNING
		case task.GetWalkCount() == maxTaskWalks:
			return newMovedEntriesError(task)
		}
		task.PreviousWalkRevision = task.GetWalkRevision()
	}
	t.writeTask(task)
	for _, edit := range page.edits {
		if !edit.isChanged && edit.after.Revisions != edit.before.Revisions { // an earlier task may still reach it
			edit.before.Revisions, edit.before.Additions = edit.after.Revisions, edit.after.Additions
			t.WriteContent(&edit.before)
		}
	}
	return t.WritePolicies(page.listChanged())
}

func newMovedEntriesError(task *pb.TaskRecord) error {
	return core.Reject(connect.CodeAborted, "entries of %q were moved during each of %d walks over it", task.GetPath(), maxTaskWalks)
}

// recordTaskPage adds the files of a page to those that a task follows.
func (t *Transaction) recordTaskPage(task *pb.TaskRecord, page policyPage) {
	progress := task.GetProgress()
	for index, edit := range page.edits {
		t.indexNewExpiry(edit)
		page.edits[index].markRaise(task.GetId())
		before, after := edit.before.GetAddition(task.GetOwner()), edit.after.GetAddition(task.GetOwner())
		added := accounting.ReplicaAddition{
			Replicas: max(0, after.Replicas-before.Replicas), PinnedSites: exnode.SubtractSites(after.PinnedSites, before.PinnedSites),
		}
		t.SetMessage(encodeTaskContentKey(task.GetId(), edit.after.ID), replication.EncodeAdditions([]accounting.ReplicaAddition{added})[0])
		addedCount := edit.after.Policy.TargetReplicas - edit.before.Policy.TargetReplicas
		progress.TotalBytes += edit.after.Size * int64(max(addedCount, -addedCount))
	}
	progress.RemainingBytes, progress.WaitReason = progress.GetTotalBytes(), ""
	task.Cursor, task.Applied = []byte(page.nextCursor), page.addToTotals(task.GetApplied())
}

// forgetTaskContents deletes one page of a task's rows, and stores the task. If that is being cancelled, it withdraws their additions.
func (t *Transaction) forgetTaskContents(task *pb.TaskRecord) error {
	rows, hasMore, err := core.Collect(t.scanTaskContents(task.GetId(), exnode.ContentID(task.GetNextContentId())), t.ShrinkBatch(taskPageEntries))
	if err != nil {
		return err
	}
	changed, quotas := map[exnode.ContentID]replication.Content{}, t.NewQuotaLedger(nil)
	for _, row := range rows {
		t.DeleteRow(encodeTaskContentKey(task.GetId(), row.id))
		if task.GetChange().GetMinReplicas() > 0 {
			if err := t.unmarkRaise(task.GetId(), row.id); err != nil {
				return err
			}
		}
		if added := replication.DecodeAdditions([]*pb.ReplicaAddition{row.added})[0]; !HasTaskEnded(task) && added.Replicas+len(added.PinnedSites) > 0 {
			contents, err := t.listContentsWithAddition(task, row.id)
			if err != nil {
				return err
			}
			for _, content := range contents {
				if earlier, isChanged := changed[content.ID]; isChanged {
					content = earlier
				}
				edited := content.WithoutRulePins()
				edited.WithdrawTaskAddition(task.GetOwner(), getStartRevision(task), added, quotas)
				changed[content.ID] = t.RestoreRulePins(edited, content)
			}
		}
	}
	compareIDs := func(a, b replication.Content) int { return cmp.Compare(a.ID, b.ID) }
	switch err := cmp.Or(quotas.Err, t.WritePolicies(slices.SortedFunc(maps.Values(changed), compareIDs))); {
	case err != nil:
		return err
	case hasMore:
		task.NextContentId = uint64(rows[len(rows)-1].id) + 1
		t.writeTask(task)
		return nil
	case !HasTaskEnded(task):
		return t.endTask(task, pb.TaskState_TASK_STATE_CANCELLED)
	default:
		return t.closeTask(task)
	}
}

// listContentsWithAddition returns the content of a task's row unless it has been purged. If that has been overwritten,
// it also returns the later file at its path, which has inherited the addition, unless the task has a row for that too.
func (r *Reader) listContentsWithAddition(task *pb.TaskRecord, id exnode.ContentID) ([]replication.Content, error) {
	content, found, err := r.GetContent(id)
	if !found {
		return nil, err
	}
	item, _, err := r.FindTrashItemOf(content)
	if err != nil || !item.Overwritten {
		return []replication.Content{content}, err
	}
	entry, _, entryErr := r.GetEntry(item.Entry.Path)
	hasRow, err := r.Rows.HasRow(encodeTaskContentKey(task.GetId(), entry.Content))
	if err := cmp.Or(entryErr, err); err != nil || hasRow || entry.Content < id { // the row of a lower ID may have been deleted already
		return []replication.Content{content}, err
	}
	successor, err := r.RequireContent(entry.Content)
	return []replication.Content{content, successor}, err
}
