package outputs

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// A run closes in bounded steps, and stays open until the last. Each step starts from the present state, so any client can repeat it.

const incompleteLabel = "incomplete"

// runCloser executes one such step. Its methods return ErrStepFull if they leave work for the next.
type runCloser struct {
	*Transaction
	closure *pb.RunClosure
	// succeeded is the run whose sealed outputs may still be published. Its attempt is nil in an abort.
	succeeded   UploadRun
	settledRuns []uint64
}

// mayCloseAddedRun reports whether an upload without a run completes one that partial uploads have left open.
// One with a selection must have that of them all.
func (t *Transaction) mayCloseAddedRun(run UploadRun) (bool, error) {
	last, selection := run.getLastAttempt(), run.upload.Selection
	if !run.upload.IsTree() || len(selection) > 0 && t.PredatesFormat(6) || !run.record.GetIsOpen() || last != nil && countUnfinishedParts(last) > 0 {
		return false, nil
	} else if len(selection) > 0 {
		marks, err := t.ListDirectMarks(run.root.Directory)
		if err != nil || slices.ContainsFunc(marks, func(mark pending.Mark) bool {
			return mark.Record.GetRunId() == run.record.GetId() && !bytes.Equal(mark.Record.GetSelection(), selection)
		}) {
			return false, err
		}
	}
	return len(t.listRunUploads(run, func(other pending.Upload) bool { return !other.Interrupted })) == 0, nil
}

// getOpeningRunStatus returns the run of an OpenUploadResponse.
func (t *Transaction) getOpeningRunStatus(upload pending.Upload) (*pb.RunStatus, error) {
	if upload.Run != nil {
		return t.GetRunStatus(upload)
	}
	run, err := t.getUploadRun(upload)
	if err != nil {
		return nil, err
	} else if mayClose, err := t.mayCloseAddedRun(run); !mayClose {
		return nil, err
	}
	return &pb.RunStatus{State: pb.RunState_RUN_STATE_OPEN}, nil
}

// FinishRun executes the command with which a part or a shard reports its end. The last success closes the run.
func (t *Transaction) FinishRun(request *pb.FinishRunRequest) (*pb.FinishRunResponse, error) {
	upload, err := t.RequireUpload(request.GetToken(), t.Caller.GetName())
	if err != nil {
		return nil, err
	}
	run, err := t.getUploadRun(upload)
	if err != nil {
		return nil, err
	}
	t.Saving.Upload = upload
	response := &pb.FinishRunResponse{Closure: &pb.RunClosure{}}
	if err := t.recordHistory(run, request.GetHistory()); err != nil {
		return nil, err
	} else if failure := request.GetPartFailure(); failure != nil {
		return response, t.recordFailure(run, failure)
	} else if end := request.GetShardEnd(); end != nil {
		if response.Shard, err = t.endShard(upload, end); errors.Is(err, core.ErrStepFull) {
			return &pb.FinishRunResponse{HasMore: true}, nil
		} else if err != nil || response.GetShard().GetState() != pb.ShardState_SHARD_STATE_COMPLETED {
			return response, err
		}
	}
	mayClose, err := t.recordSuccess(run)
	if mayClose && err == nil {
		err = (&runCloser{Transaction: t, closure: response.GetClosure(), succeeded: run}).closeRun()
	}
	if response.HasMore = errors.Is(err, core.ErrStepFull); err != nil && !response.GetHasMore() {
		return nil, err
	}
	if response.Run, err = t.GetRunStatus(upload); upload.Run == nil && mayClose && !response.GetHasMore() {
		response.Run = &pb.RunStatus{State: pb.RunState_RUN_STATE_CLOSED}
	}
	return response, err
}

// recordSuccess reports whether the run is to close.
func (t *Transaction) recordSuccess(run UploadRun) (bool, error) {
	if run.upload.Run == nil {
		return t.mayCloseAddedRun(run)
	} else if run.upload.Run.GetAttemptRevision() == 0 {
		return false, core.Reject(connect.CodeInvalidArgument, "the upload of %q belongs to no attempt, so it cannot finish the run", run.upload.Root)
	}
	if state := t.getRunState(run); state == pb.RunState_RUN_STATE_CLOSED && !run.HasSucceeded() {
		return false, core.Reject(connect.CodeAborted, "the run %q has been closed without this attempt", run.upload.Root)
	} else if state != pb.RunState_RUN_STATE_OPEN {
		return false, nil
	}
	run.attempt.SucceededParts = partSet(run.attempt.GetSucceededParts()).with(run.upload.Run.GetPart())
	t.writeRun(run)
	return countUnfinishedParts(run.attempt) == 0 && !run.attempt.GetIsPartial(), nil
}

func (c *runCloser) closeRun() error {
	run := c.succeeded
	others := c.listRunUploads(run, func(other pending.Upload) bool {
		return run.attempt == nil || other.Run.GetAttemptRevision() != run.attempt.GetRevision()
	})
	for _, other := range others {
		if err := c.ChargeStep(abortRowCount); err != nil {
			return err
		} else if err := c.AbortUpload(other); err != nil {
			return err
		}
	}
	if err := c.publishSealedOutputs(); err != nil {
		return err
	} else if err := c.closeFormat4Watches(); err != nil {
		return err
	}
	// A move can have brought in the marks of another run.
	err := c.VisitRootMarks(run.root.Path, func(_ namespace.Entry, id pending.MarkID, record *pb.MarkRecord) error {
		if record.GetRunId() == 0 {
			return nil
		} else if record.GetOwner() != run.upload.Owner {
			if isContinued, err := c.endContinuedRun(id, record); !isContinued || err != nil {
				return err
			}
		}
		if err := c.settleStagedOutputs(record.GetRunId(), run.root.Path); err != nil {
			return err
		} else if record.GetIsFromAttempt() {
			return c.dropMarks(id)
		}
		return c.CloseMarks(id.Upload, true)
	})
	if err != nil {
		return err
	}
	run.record.IsOpen = false
	c.writeRun(run)
	return c.SupersedeCoveredUploads(run.upload, nil)
}

// endContinuedRun takes another user's mark on the root. It ends that user's run, and reports true, if the attempt that has
// succeeded was its continuation: it covers the same sources, in a directory that is not sticky, and the run was silent throughout.
func (c *runCloser) endContinuedRun(id pending.MarkID, record *pb.MarkRecord) (isContinued bool, _ error) {
	run := c.succeeded
	if c.PredatesFormat(6) || run.attempt == nil || run.root.Attributes.GetMode()&namespace.StickyBit != 0 || !c.Access.MayWrite(run.root) ||
		!bytes.Equal(record.GetSelection(), run.upload.Selection) {
		return false, nil
	}
	theirs := UploadRun{upload: run.upload, record: &pb.RunRecord{Id: record.GetRunId()}}
	uploads := c.listRunUploads(theirs, func(pending.Upload) bool { return true })
	if slices.ContainsFunc(uploads, func(other pending.Upload) bool {
		return !other.Interrupted || other.LastHeartbeat > run.upload.OpenedAt
	}) {
		return false, nil
	}
	for _, other := range uploads {
		if err := c.ChargeStep(abortRowCount); err != nil {
			return false, err
		} else if err := c.AbortUpload(other); err != nil {
			return false, err
		}
	}
	return true, c.abortRunAt(id, run.root.Path)
}

// dropMarks applies dropMark to the marks of an upload, last to that on the run's root.
// What has been moved out of the run stays unfinished.
func (c *runCloser) dropMarks(root pending.MarkID) error {
	for directory, err := range c.ScanMarkedDirectories(root.Upload) {
		if err == nil && directory.ID != root.Directory && (directory.Path == "" || exnode.IsWithin(directory.Path, c.succeeded.root.Path)) {
			err = c.dropMark(pending.MarkID{Upload: root.Upload, Directory: directory.ID}, directory.Path)
		}
		if err != nil {
			return err
		}
	}
	return c.dropMark(root, c.succeeded.root.Path)
}

// dropMark takes the path of the mark's directory, which is empty if that has been removed. It closes the mark, which then lasts
// only while a name is missing in or below it. The missing names of format 4, and in entries before format 6, are dropped instead.
func (c *runCloser) dropMark(id pending.MarkID, path string) error {
	record, err := c.EditMark(id)
	if err == nil && path != "" && c.IsIndexed(id.Upload) && !c.PredatesFormat(6) {
		if record.GetRunId() != 0 || !record.GetIsClosed() {
			if err = c.ChargeStep(1); err == nil {
				record.IsClosed, record.RunId = true, 0
			}
		}
		return err
	}
	if err == nil && path != "" && record.GetMissingCount() > 0 && !c.IsIndexed(id.Upload) {
		err = c.keepFormat4Outputs(id)
	}
	if err != nil {
		return err
	} else if err := c.ChargeStep(1 + int(record.GetMissingCount())); err != nil {
		return err
	}
	if path != "" && record.GetMissingCount() > 0 {
		names, _, err := core.Collect(c.ScanMissingNames(id), pbconv.MaxClosurePaths)
		if err != nil {
			return err
		}
		dropped := &pb.RunClosure{DroppedCount: record.GetMissingCount()}
		for _, name := range names {
			if strings.HasPrefix(string(name), pending.UndeclaredRest) {
				dropped.DroppedCount--
			} else {
				dropped.DroppedPaths = append(dropped.DroppedPaths, []byte(core.JoinPath(path, strings.TrimSuffix(string(name), "/"))))
			}
		}
		pbconv.MergeRunClosure(c.closure, dropped)
	}
	return c.ClearMark(id.Directory, id.Upload)
}

// abortRunAt precedes the clearing of a mark by an abort of the uploads at or below path.
func (c *runCloser) abortRunAt(id pending.MarkID, path string) error {
	if c.PredatesFormat(5) {
		return nil
	}
	mark, err := c.EditMark(id)
	runID := mark.GetRunId()
	if runID == 0 || err != nil {
		return err
	}
	if err := c.settleStagedOutputs(runID, path); err != nil {
		return err
	}
	record, err := c.getRunRecord(id.Directory, mark.GetOwner())
	if err == nil && record.GetId() == runID && record.GetIsOpen() {
		record.IsOpen = false
		c.SetMessage(namespace.EncodeRunKey(id.Directory, mark.GetOwner()), record)
	}
	return err
}

// settleStagedOutputs empties the staging directories of a run at or below path. It deletes those that have been removed.
func (c *runCloser) settleStagedOutputs(runID uint64, path string) error {
	if slices.Contains(c.settledRuns, runID) {
		return nil
	}
	c.settledRuns = append(c.settledRuns, runID)
	// The files outside outputs are about to become readable.
	c.RecordChange(changelog.Change{Kind: changelog.TreeExposed, Path: path, Exposure: &changelog.Exposure{}})
	// The owner of a directory above may have closed it to the caller, whose outputs must not stay hidden for that.
	c.Access = c.NewAccess(nil)
	defer func() { c.Access = c.NewAccess(c.Caller) }()
	for directory, err := range c.ScanStagingDirectories(pending.EncodeRunScope(runID), "", nil) {
		switch {
		case err != nil:
		case directory.Path == "":
			if err = c.ChargeStep(1); err == nil {
				err = c.PurgeStagingDirectory(directory)
			}
		case directory.Path != "" && exnode.IsWithin(directory.Path, path):
			err = c.emptyStagingDirectory(directory.Entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// publishSealedOutputs publishes the outputs that have lacked only the success of some part, and keeps the other sealed ones.
func (c *runCloser) publishSealedOutputs() error {
	upload := c.succeeded.upload
	if !upload.HasParts() {
		return nil
	}
	for directory, err := range c.ScanStagingDirectories(upload.GetStagingScope(), upload.FormatStagingName(pending.WholeVersion)+"/", nil) {
		if err != nil {
			return err
		} else if directory.Path == "" || !exnode.IsWithin(directory.Path, upload.Root) {
			continue
		}
		for whole, err := range c.ScanChildren(directory.Entry, "") {
			if err := cmp.Or(err, c.CheckStep()); err != nil {
				return err
			}
			result, err := c.publishIfSealed(c.succeeded, whole)
			if c.StepEntryCount++; errors.Is(err, rowstore.ErrStorage) || errors.Is(err, core.ErrStepFull) {
				return err
			} else if state := result.GetState(); state == pb.OutputState_OUTPUT_STATE_PUBLISHED || state == pb.OutputState_OUTPUT_STATE_SUBSET {
				continue
			} else if err := c.keepIncompleteOutput(whole); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *runCloser) emptyStagingDirectory(directory namespace.Entry) error {
	for output, err := range c.ScanChildren(directory, "") {
		if err := cmp.Or(err, c.ChargeStep(1)); err != nil {
			return err
		} else if err := c.keepIncompleteOutput(output); err != nil {
			return err
		}
	}
	return nil
}

// keepIncompleteOutput moves a staged output to .NAME.~incomplete~, or to the trash if a later version has been published.
func (c *runCloser) keepIncompleteOutput(staged namespace.Entry) error {
	directory, parent := *staged.Above, *staged.Above.Above
	published, _, err := c.GetChild(parent, staged.Name, true)
	version, versionErr := c.GetTreeVersion(staged)
	kept, keptErr := c.FindKeptTarget(core.JoinPath(parent.Path, staged.Name), incompleteLabel)
	if err := cmp.Or(err, versionErr, keptErr); err != nil {
		return err
	}
	staged.Output = nil
	if published.Output.GetIsPublished() && core.Revision(published.Output.GetPublishedRevision()) > version {
		staged.Path, staged.Above = kept.Path, parent.Self
		return cmp.Or(c.MoveToTrash(staged, true), c.DeleteEmptyStagingDirectory(directory))
	}
	if access := c.NewAccess(c.Caller); c.PredatesFormat(6) || access.IsOwner(staged.Owner) || access.MayRead(parent) {
		c.recordIncomplete(kept.Path)
	} else { // the caller must not learn its name
		c.closure.IncompleteCount++
	}
	_, name := core.SplitPath(kept.Path)
	moved, err := c.RelinkEntry(staged, parent, name)
	if err != nil {
		return err
	}
	c.RecordArrival(moved)
	return c.DeleteEmptyStagingDirectory(directory)
}

func (c *runCloser) recordIncomplete(path string) {
	pbconv.MergeRunClosure(c.closure, &pb.RunClosure{IncompletePaths: [][]byte{[]byte(path)}, IncompleteCount: 1})
}
