package catalog

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// A run closes in bounded steps, and stays open until the last. Each step starts from the present state, so any client can repeat it.

const incompleteLabel = "incomplete"

// runCloser executes one such step. Its methods return errStepFull if they leave work for the next.
type runCloser struct {
	*transaction
	closure *pb.RunClosure
	// succeeded is the run whose sealed outputs may still be published. Its attempt is nil in an abort.
	succeeded   uploadRun
	settledRuns []uint64
}

// mayCloseAddedRun reports whether an upload without a run completes one that partial uploads have left open.
func (r *reader) mayCloseAddedRun(run uploadRun) (bool, error) {
	last := run.getLastAttempt()
	if !run.upload.isTree() || len(run.upload.Selection) > 0 || !run.record.GetIsOpen() || last != nil && countUnfinishedParts(last) > 0 {
		return false, nil
	}
	active, err := r.listRunUploads(run, func(other Upload) bool { return !other.Interrupted })
	return len(active) == 0, err
}

// getOpeningRunStatus returns the run of an OpenUploadResponse.
func (t *transaction) getOpeningRunStatus(upload Upload) (*pb.RunStatus, error) {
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

func (t *transaction) finishRun(request *pb.FinishRunRequest) (*pb.FinishRunResponse, error) {
	upload, err := t.RequireUpload(request.GetToken(), t.caller.GetName())
	if err != nil {
		return nil, err
	}
	run, err := t.getUploadRun(upload)
	if err != nil {
		return nil, err
	}
	t.saving.upload = upload
	response := &pb.FinishRunResponse{Closure: &pb.RunClosure{}}
	if end := request.GetShardEnd(); end != nil {
		if response.Shard, err = t.endShard(upload, end); errors.Is(err, errStepFull) {
			return &pb.FinishRunResponse{HasMore: true}, nil
		} else if err != nil || response.GetShard().GetState() != pb.ShardState_SHARD_STATE_COMPLETED {
			return response, err
		}
	}
	mayClose, err := t.recordSuccess(run)
	if mayClose && err == nil {
		err = (&runCloser{transaction: t, closure: response.GetClosure(), succeeded: run}).closeRun()
	}
	if response.HasMore = errors.Is(err, errStepFull); err != nil && !response.GetHasMore() {
		return nil, err
	}
	if response.Run, err = t.GetRunStatus(upload); upload.Run == nil && mayClose && !response.GetHasMore() {
		response.Run = &pb.RunStatus{State: pb.RunState_RUN_STATE_CLOSED}
	}
	return response, err
}

// recordSuccess reports whether the run is to close.
func (t *transaction) recordSuccess(run uploadRun) (bool, error) {
	if run.upload.Run == nil {
		return t.mayCloseAddedRun(run)
	} else if run.upload.Run.GetAttemptRevision() == 0 {
		return false, reject(connect.CodeInvalidArgument, "the upload of %q belongs to no attempt, so it cannot finish the run", run.upload.Root)
	}
	state, err := t.getRunState(run)
	if state == pb.RunState_RUN_STATE_CLOSED && !run.hasSucceeded() {
		return false, reject(connect.CodeAborted, "the run %q has been closed without this attempt", run.upload.Root)
	} else if state != pb.RunState_RUN_STATE_OPEN || err != nil {
		return false, err
	}
	run.attempt.SucceededParts = partSet(run.attempt.GetSucceededParts()).with(run.upload.Run.GetPart())
	t.writeRun(run)
	return countUnfinishedParts(run.attempt) == 0 && !run.attempt.GetIsPartial(), nil
}

func (c *runCloser) closeRun() error {
	run := c.succeeded
	others, err := c.listRunUploads(run, func(other Upload) bool {
		return run.attempt == nil || other.Run.GetAttemptRevision() != run.attempt.GetRevision()
	})
	for _, other := range others {
		if err = cmp.Or(err, c.chargeStep(abortRowCount)); err == nil {
			err = c.abortUpload(other)
		}
	}
	if err != nil {
		return err
	} else if err := c.publishSealedOutputs(); err != nil {
		return err
	} else if err := c.closeFormat4Watches(); err != nil {
		return err
	}
	// A move can have brought in the marks of another run.
	err = c.visitRootMarks(run.root.Path, func(_ Entry, id markID, record *pb.MarkRecord) error {
		if record.GetRunId() == 0 || record.GetOwner() != run.upload.Owner {
			return nil
		} else if err := c.settleStagedOutputs(record.GetRunId(), run.root.Path); err != nil {
			return err
		} else if record.GetIsFromAttempt() {
			return c.dropMarks(id)
		}
		return c.closeMarks(id.upload, true)
	})
	if err != nil {
		return err
	}
	run.record.IsOpen = false
	c.writeRun(run)
	return c.supersedeCoveredUploads(run.upload, nil)
}

// dropMarks clears the marks of an upload with their missing names, last that on the run's root.
// What has been moved out of the run stays unfinished.
func (c *runCloser) dropMarks(root markID) error {
	for directory, err := range c.scanMarkedDirectories(root.upload) {
		if err == nil && directory.id != root.directory && (directory.path == "" || exnode.IsWithin(directory.path, c.succeeded.root.Path)) {
			err = c.dropMark(markID{root.upload, directory.id}, directory.path)
		}
		if err != nil {
			return err
		}
	}
	return c.dropMark(root, c.succeeded.root.Path)
}

// dropMark takes the path of the mark's directory, which is empty if that has been removed.
func (c *runCloser) dropMark(id markID, path string) error {
	record, err := c.editMark(id)
	if err == nil && path != "" && record.GetMissingCount() > 0 && !c.isIndexed(id.upload) {
		err = c.keepFormat4Outputs(id)
	}
	if err != nil {
		return err
	} else if err := c.chargeStep(1 + int(record.GetMissingCount())); err != nil {
		return err
	}
	if path != "" && record.GetMissingCount() > 0 {
		names, _, err := Collect(c.scanMissingNames(id), pbconv.MaxClosurePaths)
		if err != nil {
			return err
		}
		dropped := &pb.RunClosure{DroppedCount: record.GetMissingCount()}
		for _, name := range names {
			if strings.HasPrefix(string(name), undeclaredRest) {
				dropped.DroppedCount--
			} else {
				dropped.DroppedPaths = append(dropped.DroppedPaths, []byte(joinPath(path, strings.TrimSuffix(string(name), "/"))))
			}
		}
		pbconv.MergeRunClosure(c.closure, dropped)
	}
	return c.clearMark(id.directory, id.upload)
}

// abortRunAt precedes the clearing of a mark by an abort of the uploads at or below path.
func (c *runCloser) abortRunAt(id markID, path string) error {
	if c.predatesFormat(5) {
		return nil
	}
	mark, err := c.editMark(id)
	runID := mark.GetRunId()
	if runID == 0 || err != nil {
		return err
	}
	if err := c.settleStagedOutputs(runID, path); err != nil {
		return err
	}
	record, err := c.getRunRecord(id.directory, mark.GetOwner())
	if err == nil && record.GetId() == runID && record.GetIsOpen() {
		record.IsOpen = false
		c.setMessage(encodeRunKey(id.directory, mark.GetOwner()), record)
	}
	return err
}

// settleStagedOutputs empties the staging directories of a run at or below path. It deletes those that have been removed.
func (c *runCloser) settleStagedOutputs(runID uint64, path string) error {
	if slices.Contains(c.settledRuns, runID) {
		return nil
	}
	c.settledRuns = append(c.settledRuns, runID)
	c.recordChange(Change{Kind: TreeExposed, Path: path}) // the files outside outputs are about to become readable
	// The owner of a directory above may have closed it to the caller, whose outputs must not stay hidden for that.
	c.access = c.NewAccess(nil)
	defer func() { c.access = c.NewAccess(c.caller) }()
	for directory, err := range c.scanStagingDirectories(encodeRunScope(runID), "", nil) {
		switch {
		case err != nil:
		case directory.Path == "":
			if err = c.chargeStep(1); err == nil {
				err = c.purgeStagingDirectory(directory)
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
	if !upload.hasParts() {
		return nil
	}
	for directory, err := range c.scanStagingDirectories(upload.getStagingScope(), upload.formatStagingName(wholeVersion)+"/", nil) {
		if err != nil {
			return err
		} else if directory.Path == "" || !exnode.IsWithin(directory.Path, upload.Root) {
			continue
		}
		for whole, err := range c.scanChildren(directory.Entry, "") {
			if err := cmp.Or(err, c.checkStep()); err != nil {
				return err
			}
			result, err := c.publishIfSealed(c.succeeded, whole)
			if c.stepEntryCount++; errors.Is(err, rowstore.ErrStorage) || errors.Is(err, errStepFull) {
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

func (c *runCloser) emptyStagingDirectory(directory Entry) error {
	for output, err := range c.scanChildren(directory, "") {
		if err := cmp.Or(err, c.chargeStep(1)); err != nil {
			return err
		} else if err := c.keepIncompleteOutput(output); err != nil {
			return err
		}
	}
	return nil
}

// keepIncompleteOutput moves a staged output to .NAME.~incomplete~, or to the trash if a later version has been published.
func (c *runCloser) keepIncompleteOutput(staged Entry) error {
	directory, parent := *staged.above, *staged.above.above
	published, _, err := c.getChild(parent, staged.name, true)
	version, versionErr := c.getTreeVersion(staged)
	kept, keptErr := c.findKeptTarget(joinPath(parent.Path, staged.name), incompleteLabel)
	if err := cmp.Or(err, versionErr, keptErr); err != nil {
		return err
	}
	staged.output = nil
	if published.output.GetIsPublished() && Revision(published.output.GetPublishedRevision()) > version {
		staged.Path, staged.above = kept.path, parent.self
		return cmp.Or(c.moveToTrash(staged, true), c.deleteEmptyStagingDirectory(directory))
	}
	c.recordIncomplete(kept.path)
	_, name := splitPath(kept.path)
	moved, err := c.relinkEntry(staged, parent, name)
	if err != nil {
		return err
	}
	c.recordArrival(moved)
	return c.deleteEmptyStagingDirectory(directory)
}

func (c *runCloser) recordIncomplete(path string) {
	pbconv.MergeRunClosure(c.closure, &pb.RunClosure{IncompletePaths: [][]byte{[]byte(path)}, IncompleteCount: 1})
}
