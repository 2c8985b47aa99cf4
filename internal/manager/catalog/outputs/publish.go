package outputs

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Publishing moves a staged output to its path, and its predecessor away, in one command that visits no descendant.
// The output stays published until a name below it changes.

const (
	// extentsPerStepEntry is the number of extents whose comparison costs as much as one such entry.
	extentsPerStepEntry      = 8
	maxComparedExtents       = 1 << 14
	maxOnlyCopySearchEntries = 1 << 14
)

// OutputWriter checks and seals the outputs of one upload, during one SaveFiles command.
type OutputWriter struct {
	*Transaction
	upload   pending.Upload
	Run      UploadRun   // zero unless the upload has one
	runState pb.RunState // of run, once a seal has needed it
}

// NewOutputWriter reads the upload's run, if it has one.
func (t *Transaction) NewOutputWriter(upload pending.Upload) (_ *OutputWriter, err error) {
	writer := &OutputWriter{Transaction: t, upload: upload}
	if upload.Run != nil {
		writer.Run, err = t.getUploadRun(upload)
	}
	return writer, err
}

// CheckOutsideOutput rejects a tree upload's change to one name of a published output below its root, which would mix two versions.
func (w *OutputWriter) CheckOutsideOutput(path string) error {
	if !w.upload.IsTree() || w.PredatesFormat(5) || path == w.upload.Root {
		return nil
	}
	parent, err := w.Access.GetParent(namespace.Entry{Path: path})
	if outputPath := parent.GetOutputPath(); outputPath != "" && exnode.IsWithin(outputPath, w.upload.Root) {
		return core.Reject(connect.CodeFailedPrecondition, "%q is a published output, which the upload of a tree must replace as a whole", outputPath)
	}
	return err
}

// SealOutput applies a [pb.Seal].
func (w *OutputWriter) SealOutput(path string, seal *pb.Seal) (result *pb.SealResult, err error) {
	if err := w.CheckOutputPath(path); err != nil {
		return nil, err
	}
	if w.runState == pb.RunState_RUN_STATE_UNSPECIFIED {
		w.runState = w.getRunState(w.Run)
	}
	if w.runState == pb.RunState_RUN_STATE_WAITING || w.runState == pb.RunState_RUN_STATE_CONTESTED {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_BLOCKED, RunState: w.runState}, nil
	}
	var own *namespace.Entry
	if entry, found, err := w.Access.GetEntry(exnode.FormatStagedPath(path, w.upload.GetStagingName())); err != nil {
		return nil, err
	} else if found {
		own = &entry
	}
	if err := w.CheckRunAcceptsChanges(); err != nil && (own != nil || !w.Run.HasSucceeded()) {
		return nil, err
	}
	if w.upload.HasParts() {
		result, err = w.sealPart(path, own, seal)
	} else {
		result, err = w.sealWhole(path, own, seal)
	}
	if errors.Is(err, core.ErrStepFull) {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_SEALING}, nil
	}
	return result, err
}

// sealWhole is SealOutput for a lone part. own is nil unless it has staged the output.
func (w *OutputWriter) sealWhole(path string, own *namespace.Entry, seal *pb.Seal) (*pb.SealResult, error) {
	if err := w.checkSealedTotals(path, own, seal); err != nil {
		return nil, err
	} else if own != nil {
		if version, err := w.GetTreeVersion(*own); err != nil || seal.GetIfVersion() != 0 && version > core.Revision(seal.GetIfVersion()) {
			return nil, cmp.Or(err, core.Reject(connect.CodeAborted, "the staged version of %q has changed since its comparison", path))
		}
		return w.publishOutput(*own, path, proposal{
			declaration: seal.GetDeclaration(), stagedSince: own.LinkRevision, coveredLinkRevision: core.Revision(seal.GetCoveredLinkRevision()),
		})
	}
	if published, _, err := w.Access.GetEntry(path); !published.Output.GetIsPublished() {
		return nil, cmp.Or(err, core.Reject(connect.CodeNotFound, "%q is neither staged nor published", path))
	}
	return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_PUBLISHED}, nil
}

func (t *Transaction) checkSealedTotals(path string, staged *namespace.Entry, seal *pb.Seal) (err error) {
	var totals accounting.Totals
	if staged != nil {
		if err = t.PropagateChanges(); err == nil {
			totals, err = t.CountTree(*staged)
		}
	}
	if err == nil && (totals.CountEntries() != seal.GetEntryCount() || totals.Bytes != seal.GetByteCount()) {
		err = core.Reject(connect.CodeFailedPrecondition, "%q has %d staged entries with %d bytes, but its source has %d with %d",
			path, totals.CountEntries(), totals.Bytes, seal.GetEntryCount(), seal.GetByteCount())
	}
	return err
}

// publishOutput takes a complete output. A rejection, or the result FAILED or SEALED, leaves it staged.
func (t *Transaction) publishOutput(staged namespace.Entry, path string, p proposal) (*pb.SealResult, error) {
	destination, err := t.FindTarget(path)
	if err := cmp.Or(err, t.CheckSymlinkPath(staged, path)); err != nil {
		return nil, err
	}
	result, stagingDirectory := &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_PUBLISHED}, *staged.Above
	if replaced := destination.Existing; replaced != nil {
		if err := t.CheckStep(); err != nil && replaced.IsDirectory() {
			return nil, err
		} else if err := cmp.Or(t.CheckDetachable(*replaced), t.Access.CheckRemoveDescendants(*replaced)); err != nil {
			return nil, err
		}
		refusal, mustKeep, err := t.checkReplacement(&staged, *replaced, p)
		if refusal.GetState() == pb.OutputState_OUTPUT_STATE_SUBSET {
			return refusal, cmp.Or(t.PurgeEntry(staged), t.DeleteEmptyStagingDirectory(stagingDirectory))
		} else if refusal != nil || err != nil {
			return refusal, err
		} else if result.KeptPath, err = t.displaceVersion(*replaced, mustKeep); err != nil {
			return nil, err
		}
		if !t.PredatesFormat(6) {
			p.stagedSince = 0 // a file gets a new link revision each time that it is sent again
		}
		staged = inheritLaterAccess(staged, *replaced, p.stagedSince)
		staged.ArrivalTimeUnixNanos = max(staged.ArrivalTimeUnixNanos, replaced.ArrivalTimeUnixNanos)
	}
	staged.Output = &pb.OutputRecord{IsPublished: true, PublishedRevision: uint64(t.Revision()), FilledParts: p.filledParts}
	published, err := t.RelinkEntry(staged, destination.Ancestor, staged.Name)
	if err != nil {
		return nil, err
	} else if published.IsDirectory() {
		t.ChangedDirectories[published.Directory].IsPublishedOutput = true
	}
	t.RecordArrival(published)
	return result, cmp.Or(t.confirmOutput(published), t.DeleteEmptyStagingDirectory(stagingDirectory))
}

// confirmOutput confirms every name that can stand for an output or for its predecessor, which may have had another type.
func (t *Transaction) confirmOutput(published namespace.Entry) (err error) {
	for _, name := range []string{published.Name, published.Name + "/", pending.UndeclaredRest + published.Name, pending.GetOpenName(published.Name)} {
		err = cmp.Or(err, t.ConfirmName(t.Saving.Upload, *published.Above, name))
	}
	return err
}

// CheckDetachable rejects taking an entry from its path if the caller may not, or another upload is saving into it.
func (t *Transaction) CheckDetachable(entry namespace.Entry) error {
	err := cmp.Or(t.PropagateChanges(), t.Access.Check(namespace.RightUnlink, entry), t.Access.CheckNotShared(entry, "move"))
	if err != nil || !entry.IsDirectory() {
		return err
	}
	marks, err := t.Access.ListMarksAt(entry.Path)
	if slices.ContainsFunc(marks, func(mark pending.Mark) bool {
		return mark.State == pb.UploadState_UPLOAD_STATE_ACTIVE && mark.Owner != t.Caller.GetName()
	}) {
		return core.Reject(connect.CodeFailedPrecondition, "another user is saving into %q", entry.Path)
	}
	return err
}

// compareVersions visits the descendants of staged only if it may be a mere subset of replaced, or replaced has changed since
// p.stagedSince, as by a chmod that must not be undone. It continues where an earlier command has returned ErrStepFull.
func (t *Transaction) compareVersions(staged, replaced namespace.Entry, p proposal) (isSubset bool, _ error) {
	if !staged.IsDirectory() || !replaced.IsDirectory() {
		return false, t.InheritLaterPolicy(replaced, staged)
	}
	stagedTree, stagedErr := t.GetTree(staged)
	replacedTree, err := t.GetTree(replaced)
	if err := cmp.Or(stagedErr, err); err != nil {
		return false, err
	}
	progress := staged.Output
	if max(stagedTree.Version, replacedTree.Version) > core.Revision(progress.GetComparedRevision()) {
		progress = nil
	}
	isSmaller := stagedTree.CountEntries() < replacedTree.CountEntries() && stagedTree.Bytes <= replacedTree.Bytes
	refusesSubset := p.declaration != pb.WholeDeclaration_WHOLE_DECLARATION_ATOMIC
	if t.PredatesFormat(6) {
		refusesSubset = t.Saving.Upload.Run.GetIsWatch()
	}
	isSubset = refusesSubset && replacedTree.Directory.IsPublishedOutput && isSmaller && !progress.GetHasDifference()
	walk := namespace.Walk{Start: staged.SortKey() + string(progress.GetNextComparedKey())}
	for entry, err := range t.ScanDescendants(staged, walk) {
		if err != nil || !isSubset && replacedTree.Directory.Version <= p.stagedSince {
			return false, err
		} else if err := t.ChargeStep(1); err != nil {
			t.EditOutputRecord(&staged, func(record *pb.OutputRecord) {
				record.NextComparedKey, record.ComparedRevision = []byte(entry.SortKey()[len(staged.SortKey()):]), uint64(t.Revision())
				if record.HasDifference = !isSubset; progress == nil {
					record.DropSearch = nil
				}
			})
			return false, err
		}
		counterpart, found, err := t.GetDescendant(replaced, entry.Path[len(staged.SortKey()):])
		if isSubset = isSubset && found; isSubset && err == nil {
			isSubset, _, err = t.compareEntries(entry, counterpart)
		}
		if err := cmp.Or(err, t.InheritLaterPolicy(counterpart, entry)); err != nil {
			return false, err
		}
		if updated := inheritLaterAccess(entry, counterpart, p.stagedSince); updated.GetProtection() != entry.GetProtection() {
			t.UpdateEntry(entry, updated)
		}
	}
	return isSubset, nil
}

// inheritLaterAccess returns staged with the group and closed mode that replaced has got after stagedSince.
func inheritLaterAccess(staged, replaced namespace.Entry, stagedSince core.Revision) namespace.Entry {
	if replaced.Revision <= stagedSince || replaced.Attributes.GetType() != staged.Attributes.GetType() || replaced.ModePendingFrom != 0 {
		return staged
	}
	if staged.Group = replaced.Group; !replaced.HasSourceMode() && !staged.IsSymlink() {
		staged.ModeSentBy = 0
		return staged.WithMode(filemode.LimitReplacement(staged.Attributes.GetMode(), replaced.Attributes.GetMode(), staged.IsDirectory()))
	}
	return staged
}

// displaceVersion moves an entry to .NAME.~VERSION~ and returns that path, if mustKeep or it may have lost its source.
// It moves any other to the trash, and writes nothing if it is rejected.
func (t *Transaction) displaceVersion(replaced namespace.Entry, mustKeep bool) (keptPath []byte, err error) {
	var kept privacy.Target
	isKept, err := t.mayHaveLostSource(replaced)
	if isKept = isKept || mustKeep; isKept && err == nil {
		if kept, err = t.FindVersionTarget(replaced); err == nil {
			err = t.CheckPathLengths(replaced, kept.Path)
		}
	}
	if err != nil {
		return nil, err
	} else if err := cmp.Or(t.AbortUploadsWithMarksIn(replaced), t.keepPrivatePaths(replaced)); err != nil {
		return nil, err
	}
	if isKept || replaced.IsDirectory() { // followers must not merge its successor into their copy
		hadRemoval := t.GetTreeChange(replaced.Parent).HasRemoval
		if err := t.RecordRemoval(replaced, kept.Path); err != nil {
			return nil, err
		}
		t.Changes[len(t.Changes)-1].Removal.IsReplacement = true
		t.GetTreeChange(replaced.Parent).HasRemoval = hadRemoval // a follower that misses a replaced version has lost nothing
	}
	if !isKept {
		return nil, t.MoveToTrash(replaced, true)
	}
	return []byte(kept.Path), t.AttachEntry(replaced, kept)
}

// keepPrivatePaths treats a replaced tree with private subdirectories like a removed one.
// Its successor may lack them, and the next have them again.
func (t *Transaction) keepPrivatePaths(replaced namespace.Entry) error {
	if !replaced.IsDirectory() {
		return nil
	}
	directory, err := t.ReadDirectory(replaced.Directory)
	if err == nil && namespace.MayHaveProtectedSubdirectory(directory, replaced) {
		t.WriteTombstone(replaced, t.Caller.GetName())
		t.StepEntryCount += core.MaxStepEntries // it has searched the tree
	}
	return err
}

// mayHaveLostSource reports whether an entry may be or hold an only copy. A large tree that has ever held one is taken to hold one.
func (t *Transaction) mayHaveLostSource(root namespace.Entry) (bool, error) {
	if !root.IsDirectory() {
		return t.MayBeOnlyCopy(&root), nil
	}
	directory, err := t.ReadDirectory(root.Directory)
	if err != nil || t.hasNeverHeldOnlyCopy(root, directory) {
		return false, err
	}
	entryCount := 0
	for entry, err := range t.ScanDescendants(root, namespace.Walk{}) {
		if entryCount++; err != nil || entryCount > maxOnlyCopySearchEntries || t.MayBeOnlyCopy(&entry) {
			t.StepEntryCount += entryCount / extentsPerStepEntry
			return true, err
		}
	}
	t.StepEntryCount += entryCount / extentsPerStepEntry
	return false, nil
}

// hasNeverHeldOnlyCopy takes the record of the directory root. A restore may have lost the receipts of an earlier epoch.
func (t *Transaction) hasNeverHeldOnlyCopy(root namespace.Entry, directory *accounting.Directory) bool {
	if directory.HasNoOnlyCopy && t.GetEpoch() > 0 && !t.PredatesFormat(6) {
		root.LinkRevision = t.ReadOwnLinkRevision(root) // that of a lookup includes the moves of its ancestors
	}
	return directory.HasNoOnlyCopy && uint64(root.LinkRevision) >= consensus.GetEpochStart(uint64(t.Revision()))
}

// AbortUploadsWithMarksIn ends the uploads that would save the rest of a replaced tree into its successor.
// It spares those of the caller's run.
func (t *Transaction) AbortUploadsWithMarksIn(replaced namespace.Entry) error {
	if !replaced.IsDirectory() {
		return nil
	}
	_, whole, err := t.ReadWholeDirectory(replaced.Directory)
	if len(whole.Marks) > 0 {
		err = cmp.Or(err, t.ReviewMarks(replaced.Parent))
	}
	own := t.Saving.Upload
	for _, id := range slices.Sorted(maps.Keys(whole.Marks)) {
		other, isOpen, uploadErr := t.GetUpload(id)
		isSpared := id == own.ID || own.Run != nil && other.Run.GetRunId() == own.Run.GetRunId()
		if err = cmp.Or(err, uploadErr); err == nil && isOpen && other.IsTree() && !isSpared {
			err = t.AbortUpload(other)
		}
	}
	return err
}
