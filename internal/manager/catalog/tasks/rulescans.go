package tasks

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// maxRuleScans bounds a rule's queue. Beyond it, the waiting scans merge into one of their common ancestor.
	maxRuleScans = 16
	// ruleStepRows bounds one step of a scan, for which other users' commands wait. Rules may add as much to any command, and
	// then once more its own work.
	ruleStepRows = 2048
	// A rule with gaps is scanned again after maxRetryDelay, or after minRetryDelay if files have changed.
	// In a large tree it waits for retryDelayPerEntry, so that retries take well under 1% of the catalog's time.
	minRetryDelay, maxRetryDelay, retryDelayPerEntry = 2 * time.Second, time.Minute, 2 * time.Millisecond
)

func findCommonAncestor(ancestor, path string) string {
	for ancestor != core.RootPath && !exnode.IsWithin(path, ancestor) {
		ancestor, _ = core.SplitPath(ancestor)
	}
	return ancestor
}

// requestScan modifies the rule's record. firstRevision is that of the change to the tree at path, or zero to visit all of it.
func (r Rule) requestScan(path string, firstRevision core.Revision) {
	isCovering := func(scan *pb.RuleRecord_Scan) bool {
		return len(scan.GetCursor()) == 0 && core.Revision(scan.GetFirstRevision()) <= firstRevision && exnode.IsWithin(path, string(scan.GetPath()))
	}
	if slices.ContainsFunc(r.GetScans(), isCovering) {
		return
	} else if len(r.GetScans()) == maxRuleScans {
		for _, scan := range r.GetScans()[1:] {
			path, firstRevision = findCommonAncestor(path, string(scan.GetPath())), min(firstRevision, core.Revision(scan.GetFirstRevision()))
		}
		r.Scans = r.Scans[:1]
	}
	r.Scans = append(r.Scans, &pb.RuleRecord_Scan{Path: []byte(path), FirstRevision: uint64(firstRevision)})
}

// hasChangedSince reports whether an entry, one below it or one of the directories above it has changed at or after revision.
func (r *Reader) hasChangedSince(entry namespace.Entry, revision core.Revision) (bool, error) {
	for changed := &entry; changed != nil; changed = changed.Above {
		if changed.Revision >= revision {
			return true, nil
		}
	}
	if !entry.IsDirectory() {
		return false, nil
	}
	directory, err := r.GetDirectory(entry.Directory)
	return err == nil && directory.Version >= revision, err
}

func (r Rule) isRetryDue(now core.Time) bool {
	delay := maxRetryDelay
	if r.GetHasOutdatedGaps() {
		delay = minRetryDelay
	}
	delay = max(delay, time.Duration(r.GetScanEntryCount())*retryDelayPerEntry)
	return len(r.GetScans()) == 0 && (len(r.GetGaps()) > 0 || r.GetHasOutdatedGaps()) && now.Sub(core.Time(r.GetScanTime())) >= delay
}

func (r Rule) lacksSpaceOrQuota() bool {
	return slices.ContainsFunc(r.GetGaps(), func(gap *pb.RuleGap) bool {
		return gap.GetReason() == pb.RuleGap_REASON_QUOTA || gap.GetReason() == pb.RuleGap_REASON_SPACE
	})
}

// recordGaps takes the gaps in a part of the scope, which may have been counted before. The next whole scan counts exactly.
func (r Rule) recordGaps(gaps []*pb.RuleGap) {
	for _, gap := range gaps {
		r.Gaps = mergeGap(r.Gaps, gap, func(a, b int64) int64 { return max(a, b) })
	}
	r.HasOutdatedGaps = r.GetHasOutdatedGaps() || len(r.GetGaps()) > 0
}

// restartScans stores a rule whose record may be modified. It replaces its tasks by one that scans path first and follows the replicas.
func (t *Transaction) restartScans(updated Rule, path string) error {
	waiting := updated.GetScans()
	updated.Scans = []*pb.RuleRecord_Scan{{Path: []byte(path)}}
	for _, scan := range waiting {
		updated.requestScan(string(scan.GetPath()), core.Revision(scan.GetFirstRevision()))
	}
	if err := cmp.Or(t.stopTask(updated.GetTaskId()), t.stopTask(updated.GetScanTaskId()), t.startScanTask(updated, false)); err != nil {
		return err
	}
	updated.TaskId = updated.GetScanTaskId()
	t.writeRule(updated)
	return nil
}

// startScanTask modifies the rule's record.
func (t *Transaction) startScanTask(r Rule, isRescan bool) (err error) {
	task := &pb.TaskRecord{
		Kind: pb.TaskKind_TASK_KIND_RULE, Owner: r.GetOwner(), IsOwnerAdmin: r.GetIsAdmin(), RuleId: r.GetId(), IsRescan: isRescan,
		Path: []byte(r.path), Change: &pb.PolicyChange{Sites: []string{string(r.site)}},
	}
	if r.GetHasEnded() {
		task.Kind, task.Change = pb.TaskKind_TASK_KIND_RULE_WITHDRAWAL, &pb.PolicyChange{Trim: true}
	} else if r.LastContentId != nil && !isRescan && !t.PredatesFormat(6) {
		root, err := t.RequireEntry(r.path)
		if err != nil {
			return err
		}
		task.StartRevision, task.WalkRevision = uint64(t.Revision()), uint64(t.Revision())
		task.DirectoryId, task.ContentId = uint64(root.Directory), uint64(root.Content)
	}
	r.ScanTaskId, err = t.startTask(task)
	return err
}

// advanceRule executes one step of the scan of a rule's task.
func (t *Transaction) advanceRule(task *pb.TaskRecord) error {
	index, _ := t.findRule(task.GetRuleId())
	current := t.Rules[index].clone()
	scan := current.GetScans()[0]
	root, rootErr := t.followRuleRoot(&current, task)
	isWhole := scan.GetFirstRevision() == 0 && exnode.IsWithin(current.path, string(scan.GetPath()))
	if isWhole && len(scan.GetCursor()) == 0 {
		current.HasOutdatedGaps = false
	}
	gaps, err := t.advanceScan(current, scan, task)
	if err != nil {
		return err
	} else if !isWhole {
		current.recordGaps(gaps)
	}
	for _, gap := range gaps {
		scan.Gaps = mergeGap(scan.Gaps, gap, sumCounts)
	}
	isRepeated := false
	if rootErr == nil {
		isRepeated, rootErr = t.repeatWalkAfterMove(current, task, root)
	}
	if errors.Is(rootErr, rowstore.ErrStorage) || isRepeated {
		return rootErr
	} else if rootErr != nil {
		scan.Cursor = nil
	}
	if len(scan.GetCursor()) == 0 {
		task.State = pb.TaskState_TASK_STATE_RUNNING
		if current.Scans, current.ScanTaskId = current.Scans[1:], 0; isWhole {
			current.Gaps, current.ScanTime, current.ScanEntryCount = scan.GetGaps(), int64(t.Time()), scan.GetEntryCount()
		}
	}
	if current.GetHasEnded() && len(current.GetScans()) == 0 {
		t.Rules = slices.Concat(t.Rules[:index], t.Rules[index+1:])
		t.DeleteRow(encodeRuleKey(current.GetId()))
	} else {
		t.writeRule(current)
	}
	if task.GetIsRescan() && len(scan.GetCursor()) == 0 {
		return t.endTask(task, pb.TaskState_TASK_STATE_DONE)
	}
	if rootErr != nil {
		task.Progress.ErrorCode, task.Progress.ErrorMessage = core.EncodeRejection(rootErr)
		return t.endTask(task, pb.TaskState_TASK_STATE_FAILED)
	}
	// Only a standing rule may pass over what its owner cannot read, or what excludes its site.
	if len(scan.GetCursor()) == 0 && (current.lacksSpaceOrQuota() || current.LastContentId != nil && len(current.GetGaps()) > 0) {
		task.Progress.ErrorCode = uint32(connect.CodeUnknown)
		task.Progress.ErrorMessage = fmt.Sprintf(`rule %d does not cover all of its files; "depotfs rule ls" says why`, current.GetId())
		return t.endTask(task, pb.TaskState_TASK_STATE_FAILED)
	}
	t.writeTask(task)
	return nil
}

// followRuleRoot returns the root of a timed augment's task. If that has been moved, it moves the rule and restarts its scan.
func (t *Transaction) followRuleRoot(current *Rule, task *pb.TaskRecord) (namespace.Entry, error) {
	if !HasRoot(task) {
		return namespace.Entry{}, nil
	}
	root, err := t.RequireTaskRoot(task)
	if err == nil && root.Path != current.path {
		scan := current.GetScans()[0]
		current.Scope.Path, scan.Path, scan.Cursor, scan.Gaps, scan.FirstRevision = []byte(root.Path), []byte(root.Path), nil, nil, 0
		task.WalkRevision = uint64(t.Revision())
		*current, err = compileRule(current.RuleRecord)
	}
	return root, err
}

// repeatWalkAfterMove stores a timed augment's rule and task for another walk, if its last one has ended and a move may have hidden an entry.
func (t *Transaction) repeatWalkAfterMove(current Rule, task *pb.TaskRecord, root namespace.Entry) (isRepeated bool, _ error) {
	scan := current.GetScans()[0]
	if len(scan.GetCursor()) > 0 || !HasRoot(task) {
		return false, nil
	}
	if tree, err := t.GetTree(root); err != nil || tree.LastMove <= core.Revision(task.GetWalkRevision()) {
		return false, err
	} else if task.GetWalkCount()+1 == maxTaskWalks {
		return false, newMovedEntriesError(task)
	}
	current.recordGaps(scan.GetGaps())
	scan.FirstRevision, task.WalkRevision, task.WalkCount = task.GetWalkRevision(), uint64(t.Revision()), task.GetWalkCount()+1
	t.writeRule(current)
	t.writeTask(task)
	return true, nil
}

// advanceScan leaves the scan's cursor empty at its end. It enters only the directories that have pins of the rule, or may get some.
func (t *Transaction) advanceScan(current Rule, scan *pb.RuleRecord_Scan, task *pb.TaskRecord) ([]*pb.RuleGap, error) {
	applier := t.newRuleApplier(current)
	defer applier.extents.Close()
	walk := namespace.Walk{Start: string(scan.GetCursor()), Descend: func(directory namespace.Entry) (bool, error) {
		if hasChanged, err := t.hasChangedSince(directory, core.Revision(scan.GetFirstRevision())); !hasChanged {
			return false, err
		}
		pinned, err := t.CountRulePins(current.GetId(), directory.Directory)
		isAbove := !current.GetHasEnded() && directory.Path != current.path && exnode.IsWithin(current.path, directory.Path)
		return pinned.Files > 0 || isAbove || applier.owner.MayRead(directory) && applier.selectsEntry(directory), err
	}}
	scan.Cursor = nil
	root, found, err := t.GetEntry(string(scan.GetPath()))
	if !found {
		return nil, err
	}
	firstCount := scan.GetEntryCount()
	for entry, err := range t.ScanTree(root, walk) {
		if err == nil && t.Budget.RowCount > t.ShrinkBatch(ruleStepRows) && scan.GetEntryCount() > firstCount {
			scan.Cursor = []byte(entry.SortKey())
			break
		} else if err == nil {
			err = applier.visitEntry(entry)
		}
		if scan.EntryCount++; err != nil {
			return nil, err
		}
	}
	err = applier.writePins()
	if !task.GetIsRescan() {
		page := policyPage{edits: applier.kept}
		for _, change := range slices.Concat(applier.pinned, applier.unpinned) {
			page.edits = append(page.edits, policyEdit{before: change.before, after: change.Content, isChanged: true})
		}
		page.edits = slices.DeleteFunc(page.edits, func(edit policyEdit) bool { // a repeated walk counts no file twice
			if edit.isChanged || !HasRoot(task) {
				return false
			}
			hasRow, rowErr := t.Rows.HasRow(encodeTaskContentKey(task.GetId(), edit.after.ID))
			err = cmp.Or(err, rowErr)
			return hasRow
		})
		t.recordTaskPage(task, page)
	}
	return applier.gaps, err
}

// ruleTargets is what a command has changed that may concern rules.
type ruleTargets struct {
	entries, trees []namespace.Entry
	ancestor       string          // of the final paths of them all
	revision       core.Revision   // of the command, or zero for a change of policy, which entries do not show
	pinningRules   map[uint64]bool // those with a pin on any of them
}

// ApplyRules ends a command that has succeeded, so that no rule can fail it. Its caller is not charged for the work.
func (t *Transaction) ApplyRules() error {
	if t.PredatesFormat(5) || len(t.Changes)+len(t.RecheckedPaths) == 0 {
		return nil
	}
	defer func(budget core.WorkBudget) { t.Budget = budget }(t.Budget)
	maxRowCount := 2*t.Budget.RowCount + ruleStepRows
	targets, err := t.listRuleTargets()
	if err != nil || targets.ancestor == "" {
		return err
	} else if err := cmp.Or(t.PropagateChanges(), t.FlushCharges()); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(targets.pinningRules)) {
		if _, found := t.findRule(id); !found { // the pin was in the trash when its rule ended
			ended := Rule{RuleRecord: &pb.RuleRecord{Id: id, HasEnded: true}}
			ended.requestScan(targets.ancestor, targets.revision)
			t.writeRule(ended)
		}
	}
	for _, current := range t.Rules {
		if current.overlaps(targets.ancestor) || len(targets.pinningRules) > 0 && targets.pinningRules[current.GetId()] {
			current = current.clone()
			if err := t.applyRule(current, targets, maxRowCount); err != nil {
				return err
			}
			t.writeRule(current)
		}
	}
	return nil
}

// applyRule leaves the targets to a scan if they are trees, exceed maxRowCount, or cannot be admitted for lack of an estimate of space.
func (t *Transaction) applyRule(current Rule, targets ruleTargets, maxRowCount int) error {
	if t.Budget.RowCount > maxRowCount {
		current.requestScan(targets.ancestor, targets.revision)
		return nil
	}
	for _, tree := range targets.trees {
		if t.Budget.ChargeWork(1, 0); targets.pinningRules[current.GetId()] || current.overlaps(getFinalPath(tree.Path)) {
			current.requestScan(tree.Path, t.Revision())
		}
	}
	applier := t.newRuleApplier(current)
	defer applier.extents.Close()
	for _, entry := range targets.entries {
		if t.Budget.ChargeWork(1, 0); t.Budget.RowCount > maxRowCount {
			current.requestScan(targets.ancestor, targets.revision)
			break
		} else if err := applier.visitEntry(entry); err != nil {
			return err
		}
	}
	if t.Space == nil {
		for _, change := range applier.pinned {
			current.requestScan(change.Path, targets.revision)
		}
		applier.pinned = nil
	}
	err := applier.writePins()
	current.recordGaps(applier.gaps)
	return err
}

func (t *Transaction) listRuleTargets() (targets ruleTargets, _ error) {
	type changedPath struct {
		path                string
		isTree, mayHavePins bool
	}
	var paths []changedPath
	for _, path := range t.RecheckedPaths {
		paths = append(paths, changedPath{path: path, mayHavePins: true})
	}
	for _, change := range t.Changes {
		if change.Kind == changelog.TreeArrived || change.Kind == changelog.TreeExposed && change.Path != core.RootPath { // ReviewRules notices new groups
			paths = append(paths, changedPath{change.Path, true, true})
		} else if change.Kind == changelog.EntryWritten && len(t.Rules) > 0 {
			paths = append(paths, changedPath{path: change.Path, mayHavePins: !change.HasNewData})
		}
	}
	var ancestor string
	for _, changed := range paths {
		finalPath := getFinalPath(changed.path)
		ancestor = findCommonAncestor(cmp.Or(ancestor, finalPath), finalPath)
	}
	isNearRule := len(paths) > 0 && slices.ContainsFunc(t.Rules, func(other Rule) bool { return other.overlaps(ancestor) })
	access, isListed := t.NewAccess(nil), map[changedPath]bool{}
	targets.pinningRules = map[uint64]bool{}
	for _, changed := range paths {
		id := changedPath{path: changed.path, isTree: changed.isTree}
		if isListed[id] || !isNearRule && !changed.mayHavePins {
			continue
		}
		entry, found, err := access.GetEntry(changed.path)
		if isListed[id] = true; found {
			err = t.addRuleTarget(&targets, entry, changed.isTree, changed.mayHavePins)
		}
		if err != nil {
			return targets, err
		}
	}
	if isNearRule || len(targets.pinningRules) > 0 {
		targets.ancestor = ancestor
	}
	if len(t.Changes) > 0 {
		targets.revision = t.Revision()
	}
	return targets, nil
}

func (t *Transaction) addRuleTarget(targets *ruleTargets, entry namespace.Entry, isTree, mayHavePins bool) error {
	if isTree && entry.IsDirectory() {
		directory, err := t.ReadDirectory(entry.Directory)
		if err != nil || len(directory.Summary.Users) == 0 {
			return err
		}
		counts, err := t.ListRuleCounts(entry.Directory)
		for id := range counts {
			targets.pinningRules[id] = true
		}
		targets.trees = append(targets.trees, entry)
		return err
	}
	if targets.entries = append(targets.entries, entry); !entry.IsFile() || !mayHavePins {
		return nil
	}
	content, err := t.RequireContent(entry.Content)
	for _, pin := range content.RulePins {
		targets.pinningRules[pin.GetRuleId()] = true
	}
	return err
}
