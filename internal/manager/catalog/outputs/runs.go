package outputs

import (
	"bytes"
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A run is open from the first upload that asks for it until every part of its last attempt has succeeded, or it is aborted.
// Meanwhile the marks of its uploads stay open, whatever becomes of those uploads. Only the last attempt publishes.

const (
	// MaxPartCount bounds the size of an output's record, and the work of publishing it.
	MaxPartCount = 1 << 14
	// maxAttemptIDLength and maxAttempts bound the size of a run's record.
	maxAttemptIDLength, maxAttempts = 256, 8
)

// UploadRun is the state of the run at an upload's root.
type UploadRun struct {
	upload  pending.Upload
	root    namespace.Entry
	record  *pb.RunRecord
	attempt *pb.AttemptRecord // the upload's, within record; nil if it has none, or that is forgotten
}

func (r *Reader) getRunRecord(root core.DirectoryID, owner string) (*pb.RunRecord, error) {
	record, found, err := rowstore.Get(&r.Rows, namespace.EncodeRunKey(root, owner), rowstore.DecodeMessage[pb.RunRecord])
	if !found {
		record = &pb.RunRecord{}
	}
	return record, err
}

func (r *Reader) getUploadRun(upload pending.Upload) (run UploadRun, err error) {
	run.upload = upload
	if run.root, _, err = r.GetEntry(upload.Root); err != nil {
		return run, err
	}
	run.record, err = r.getRunRecord(run.root.Directory, upload.Owner)
	run.attempt = run.findAttempt(func(attempt *pb.AttemptRecord) bool { return attempt.GetRevision() == upload.Run.GetAttemptRevision() })
	return run, err
}

func (t *Transaction) writeRun(run UploadRun) {
	t.SetMessage(namespace.EncodeRunKey(run.root.Directory, run.upload.Owner), run.record)
}

// findAttempt returns the last attempt that matches, or nil.
func (r UploadRun) findAttempt(matches func(*pb.AttemptRecord) bool) *pb.AttemptRecord {
	for _, attempt := range slices.Backward(r.record.GetAttempts()) {
		if matches(attempt) {
			return attempt
		}
	}
	return nil
}

// isCurrent reports whether an attempt, which may be nil, has begun since the run was last opened, and the run is still open.
func (r UploadRun) isCurrent(attempt *pb.AttemptRecord) bool {
	return attempt != nil && r.record.GetIsOpen() && attempt.GetRevision() >= r.record.GetId()
}

// getLastAttempt returns nil unless the run is open and has an attempt.
func (r UploadRun) getLastAttempt() *pb.AttemptRecord { return r.findAttempt(r.isCurrent) }

// IsOpen reports whether the upload belongs to the run that is open at its root.
func (r UploadRun) IsOpen() bool {
	return r.record.GetIsOpen() && r.upload.Run.GetRunId() == r.record.GetId()
}

// HasSucceeded reports whether the upload's part of its attempt has succeeded.
func (r UploadRun) HasSucceeded() bool {
	return partSet(r.attempt.GetSucceededParts()).has(r.upload.Run.GetPart())
}

func countUnfinishedParts(attempt *pb.AttemptRecord) uint32 {
	return max(1, attempt.GetPartCount()) - partSet(attempt.GetSucceededParts()).count()
}

// areRivals reports whether two live attempts stop each other. Those with parts need not, since each knows all of its hosts.
func areRivals(partCount, otherPartCount uint32) bool { return partCount == 0 || otherPartCount == 0 }

// listRunUploads returns the other uploads of the open run that match.
func (r *Reader) listRunUploads(run UploadRun, matches func(pending.Upload) bool) (uploads []pending.Upload) {
	for other := range r.ScanUploadsWithin(run.upload.Root) {
		if other.ID != run.upload.ID && other.Run.GetRunId() == run.record.GetId() && other.Run != nil && matches(other) {
			uploads = append(uploads, other)
		}
	}
	return uploads
}

func (r *Reader) getRunState(run UploadRun) pb.RunState {
	link := run.upload.Run
	switch {
	case link == nil:
		return pb.RunState_RUN_STATE_UNSPECIFIED
	case !run.IsOpen():
		return pb.RunState_RUN_STATE_CLOSED
	case link.GetAttemptRevision() == 0:
		return pb.RunState_RUN_STATE_OPEN
	case run.attempt == nil || run.attempt != run.getLastAttempt() || run.attempt.GetIsContested():
		return pb.RunState_RUN_STATE_CONTESTED
	}
	rival := run.findAttempt(func(other *pb.AttemptRecord) bool {
		return other != run.attempt && run.isCurrent(other) && areRivals(other.GetPartCount(), link.GetPartCount())
	})
	if rival == nil {
		return pb.RunState_RUN_STATE_OPEN
	}
	rivals := r.listRunUploads(run, func(other pending.Upload) bool {
		isEarlier := other.Run.GetAttemptRevision() != 0 && other.Run.GetAttemptRevision() != link.GetAttemptRevision()
		return isEarlier && !other.Interrupted && areRivals(other.Run.GetPartCount(), link.GetPartCount())
	})
	if len(rivals) > 0 {
		return pb.RunState_RUN_STATE_WAITING
	}
	return pb.RunState_RUN_STATE_OPEN
}

// GetRunStatus returns nil for an upload without a run.
func (r *Reader) GetRunStatus(upload pending.Upload) (*pb.RunStatus, error) {
	if upload.Run == nil {
		return nil, nil
	}
	run, err := r.getUploadRun(upload)
	if err != nil {
		return nil, err
	}
	previous := run.findAttempt(func(other *pb.AttemptRecord) bool {
		return (run.isCurrent(other) || !r.PredatesFormat(6)) && other.GetRevision() < upload.Run.GetAttemptRevision()
	})
	return &pb.RunStatus{
		State: r.getRunState(run), StartTimeUnixNanos: convertStart(run.attempt, upload.Run), HasSucceeded: run.HasSucceeded(),
		UnfinishedPartCount: countUnfinishedParts(run.attempt), AttemptRevision: upload.Run.GetAttemptRevision(),
		PreviousStartTimeUnixNanos: convertStart(previous, upload.Run), RepartitionTimeUnixNanos: run.attempt.GetRepartitionTimeUnixNanos(),
	}, nil
}

// DescribeAttempt returns the run of a [pb.UploadInfo].
func (r *Reader) DescribeAttempt(upload pending.Upload) (*pb.RunRequest, error) {
	if upload.Run == nil {
		return nil, nil
	}
	run, err := r.getUploadRun(upload)
	if err != nil || !run.IsOpen() {
		return nil, err
	}
	link := upload.Run
	return &pb.RunRequest{
		AttemptId: run.attempt.GetId(), Part: link.GetPart(), PartCount: link.GetPartCount(), IsWatch: link.GetIsWatch(),
	}, nil
}

func validateRunRequest(request *pb.OpenUploadRequest) error {
	switch run := request.GetRun(); {
	case run == nil:
		return nil
	case request.GetKind() != pb.UploadKind_UPLOAD_KIND_TREE || !request.GetSendsDeclarations():
		return core.Reject(connect.CodeInvalidArgument, "the upload of %q has a run, but is not that of a tree with sends_declarations",
			request.GetRoot())
	case len(run.GetAttemptId()) > maxAttemptIDLength:
		return core.Reject(connect.CodeInvalidArgument, "the attempt ID has %d bytes, the limit is %d", len(run.GetAttemptId()), maxAttemptIDLength)
	case run.GetPartCount() > MaxPartCount || run.GetPart() >= max(1, run.GetPartCount()):
		return core.Reject(connect.CodeInvalidArgument, "invalid part %d/%d: parts count from 0, and there can be at most %d",
			run.GetPart(), run.GetPartCount(), MaxPartCount)
	case run.GetPartCount() > 0 && len(run.GetAttemptId()) == 0:
		return core.Reject(connect.CodeInvalidArgument, "part %d/%d has no attempt ID", run.GetPart(), run.GetPartCount())
	default:
		return nil
	}
}

// mayResume reports whether a request may take over an upload with its root and source.
// The closing of a run drops the missing names of its attempts' uploads. So those stay among attempts,
// and an upload of format 4 is left to closeFormat4Watches.
func (r *Reader) mayResume(request *pb.RunRequest, upload pending.Upload) (bool, error) {
	if upload.Run == nil {
		return request == nil || r.IsIndexed(upload.ID), nil
	}
	run, err := r.getUploadRun(upload)
	isSameRole := upload.Run.GetAttemptRevision() == 0 || len(request.GetAttemptId()) > 0 && request.GetPart() == upload.Run.GetPart()
	return err == nil && run.IsOpen() && isSameRole, err
}

// joinRun links a new or resumed upload to the run at its root, which it opens if need be.
func (t *Transaction) joinRun(upload *pending.Upload, request *pb.RunRequest) error {
	if err := t.createRunRoot(*upload); err != nil {
		return err
	}
	run, err := t.getUploadRun(*upload)
	if err == nil && len(request.GetAttemptId()) > 0 {
		run.attempt, err = run.findRequestedAttempt(request)
	}
	if err != nil {
		return err
	}
	link := &pb.UploadRun{Part: request.GetPart(), PartCount: request.GetPartCount(), IsWatch: request.GetIsWatch()}
	t.recordClock(link, request)
	if upload.Run, run.upload.Run = link, link; run.attempt != nil && !run.isCurrent(run.attempt) {
		link.AttemptRevision, link.StagingVersion = run.attempt.GetRevision(), run.attempt.GetStagingVersion()
		return nil // it has succeeded, and may still request receipts
	}
	if !run.record.GetIsOpen() {
		run.record.Id, run.record.IsOpen = uint64(t.Revision()), true
	}
	if link.RunId = run.record.GetId(); len(request.GetAttemptId()) > 0 {
		if run.attempt == nil {
			run.attempt, err = t.beginAttempt(run, request)
		} else {
			err = t.continueAttempt(run, request)
		}
		link.AttemptRevision, link.StagingVersion = run.attempt.GetRevision(), run.attempt.GetStagingVersion()
	}
	t.writeRun(run)
	return cmp.Or(err, t.OpenRunDirectory(*upload, run.root))
}

func (t *Transaction) createRunRoot(upload pending.Upload) error {
	t.Saving.Upload = upload
	destination, err := t.FindCommitTarget(upload.Root, pb.FileType_FILE_TYPE_DIRECTORY)
	if err != nil {
		return err
	} else if root := destination.Existing; root != nil {
		if outputPath := root.GetOutputPath(); outputPath != "" {
			return core.Reject(connect.CodeFailedPrecondition, "%q is a published output, and cannot hold a run", outputPath)
		}
		return t.Access.CheckWrite(*root)
	}
	if destination.MissingParents, err = t.PlanParents(destination.Ancestor, upload.Root+"/"); err == nil {
		err = t.RestrictMissingParents(destination)
	}
	if err == nil {
		t.CreateParents(destination, t.ProposeTime/1e9)
	}
	return err
}

// findRequestedAttempt returns nil if the request begins a new attempt.
func (r UploadRun) findRequestedAttempt(request *pb.RunRequest) (*pb.AttemptRecord, error) {
	revision := request.GetAttemptRevision()
	attempt := r.findAttempt(func(other *pb.AttemptRecord) bool { return other.GetRevision() <= revision })
	if later := r.findAttempt(func(other *pb.AttemptRecord) bool { return other.GetRevision() >= revision }); revision != 0 && later != nil {
		if attempt.GetRevision() != revision || !r.isCurrent(attempt) && countUnfinishedParts(attempt) > 0 {
			return nil, core.Reject(connect.CodeAborted, "the run %q was aborted or continued by a later attempt while this one was silent",
				r.upload.Root)
		}
	} else if attempt = r.findAttemptWithID(request.GetAttemptId()); r.upload.Shard != nil {
		if attempt == nil || attempt != r.getLastAttempt() || attempt.GetIsContested() {
			return nil, nil
		}
	} else if attempt == nil || request.GetPartCount() == 0 {
		return nil, nil // nothing else tells a client without a part from a second host
	} else if hasSucceeded := attempt.GetPartCount() > 1 && countUnfinishedParts(attempt) == 0; !r.isCurrent(attempt) && !hasSucceeded {
		return nil, nil
	}
	if attempt.GetPartCount() != request.GetPartCount() {
		return nil, core.Reject(connect.CodeInvalidArgument, "attempt %q of %q has %d parts, not %d",
			attempt.GetId(), r.upload.Root, max(1, attempt.GetPartCount()), request.GetPartCount())
	}
	return attempt, nil
}

func (r UploadRun) findAttemptWithID(id []byte) *pb.AttemptRecord {
	return r.findAttempt(func(attempt *pb.AttemptRecord) bool { return bytes.Equal(attempt.GetId(), id) })
}

// beginAttempt appends an attempt to the run's record.
// One without several parts takes over what its predecessor has staged, unless that may be live.
func (t *Transaction) beginAttempt(run UploadRun, request *pb.RunRequest) (_ *pb.AttemptRecord, err error) {
	previous, attempt := run.getLastAttempt(), &pb.AttemptRecord{
		Id: request.GetAttemptId(), Revision: uint64(t.Revision()), StartTimeUnixNanos: request.GetStartTimeUnixNanos(),
		PartCount: request.GetPartCount(), StagingVersion: uint64(t.Revision()), IsPartial: request.GetIsPartial(),
		ClockOffsetNanos: run.upload.Run.GetClockOffsetNanos(),
	}
	if repeated := run.findAttemptWithID(attempt.GetId()); run.isCurrent(repeated) {
		lowerStart(attempt, repeated.GetStartTimeUnixNanos(), repeated.GetClockOffsetNanos())
	}
	if !t.PredatesFormat(6) {
		attempt.IsWatch = request.GetIsWatch()
		recordRepartition(attempt, run.findAttempt(func(*pb.AttemptRecord) bool { return true }))
	}
	run.record.Attempts = append(run.record.Attempts[max(0, len(run.record.GetAttempts())-maxAttempts+1):], attempt)
	if previous == nil || max(previous.GetPartCount(), attempt.GetPartCount()) > 1 {
		return attempt, nil
	}
	uploads := t.listRunUploads(run, func(other pending.Upload) bool { return other.Run.GetAttemptRevision() == previous.GetRevision() })
	if slices.ContainsFunc(uploads, func(other pending.Upload) bool { return !other.Interrupted }) {
		return attempt, nil
	}
	attempt.StagingVersion, previous.StagingVersion = previous.GetStagingVersion(), attempt.GetStagingVersion()
	for _, other := range uploads {
		t.SetTombstone(pending.EncodeSupersededKey(other.ID), &pb.TombstoneRecord{}) // its client may only be suspended
		err = cmp.Or(err, t.AbortUpload(other))
	}
	return attempt, err
}

// continueAttempt ends any other upload of the same part, so that only shards share a staging directory.
func (t *Transaction) continueAttempt(run UploadRun, request *pb.RunRequest) (err error) {
	lowerStart(run.attempt, request.GetStartTimeUnixNanos(), run.upload.Run.GetClockOffsetNanos())
	if !t.PredatesFormat(6) {
		run.attempt.RepartitionTimeUnixNanos = min(run.attempt.GetRepartitionTimeUnixNanos(), run.attempt.GetStartTimeUnixNanos())
	}
	run.attempt.FailedParts = partSet(run.attempt.GetFailedParts()).without(request.GetPart()) // its source may change again
	run.contestLastAttempt()
	uploads := t.listRunUploads(run, func(other pending.Upload) bool {
		return other.Run.GetAttemptRevision() == run.attempt.GetRevision() && other.Run.GetPart() == request.GetPart() && other.Shard == nil
	})
	for _, other := range uploads {
		err = cmp.Or(err, t.AbortUpload(other))
	}
	return err
}

// contestLastAttempt takes the run of a live upload, and reports whether it has changed the record.
func (r UploadRun) contestLastAttempt() bool {
	last := r.getLastAttempt()
	if last == nil || last == r.attempt || countUnfinishedParts(last) == 0 || last.GetIsContested() ||
		!areRivals(last.GetPartCount(), r.upload.Run.GetPartCount()) {
		return false
	}
	last.IsContested = true
	return true
}

// RecordContest follows a heartbeat. Only one that was sent after the client had learned of a later attempt proves that both are live.
func (t *Transaction) RecordContest(request *pb.UpdateUploadRequest) error {
	if !request.GetIsContested() {
		return nil
	}
	upload, err := t.RequireUpload(request.GetToken(), t.Caller.GetName())
	if err != nil || upload.Run.GetAttemptRevision() == 0 {
		return err
	}
	run, err := t.getUploadRun(upload)
	if err == nil && run.IsOpen() && run.contestLastAttempt() {
		t.writeRun(run)
	}
	return err
}

// OpenRunDirectory keeps a directory unfinished until the upload's run closes. It does nothing for an upload without a run.
func (t *Transaction) OpenRunDirectory(upload pending.Upload, directory namespace.Entry) error {
	if upload.Run == nil || directory.GetOutputPath() != "" {
		return nil
	} else if err := t.MarkUnfinished(upload, directory); err != nil {
		return err
	}
	record, err := t.EditMark(pending.MarkID{Upload: upload.ID, Directory: directory.Directory})
	upload.AddRunToMark(record)
	return err
}

// CheckRunAcceptsChanges rejects a save by an upload that may only request receipts.
func (w *OutputWriter) CheckRunAcceptsChanges() error {
	switch {
	case w.upload.Run == nil:
		return nil
	case w.Run.HasSucceeded():
		return core.Reject(connect.CodeFailedPrecondition,
			"part %d of attempt %q has already succeeded, so new or incomplete data in %q needs another attempt ID",
			w.upload.Run.GetPart(), w.Run.attempt.GetId(), w.upload.Root)
	case !w.Run.IsOpen():
		return core.Reject(connect.CodeAborted, "the run %q has been closed", w.upload.Root)
	default:
		return nil
	}
}
