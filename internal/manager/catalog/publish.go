package catalog

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Publishing moves a staged output to its path, and its predecessor away, in one command that visits no descendant.
// The output stays published until a name below it changes.

// maxStepEntries bounds the entries that one command merges, compares or settles for seals and closing runs.
// It is part of the command format.
var maxStepEntries = 2048

const (
	// extentsPerStepEntry is the number of extents whose comparison costs as much as one such entry.
	extentsPerStepEntry      = 8
	maxComparedExtents       = 1 << 14
	maxOnlyCopySearchEntries = 1 << 14
)

// errStepFull means that the command's changes so far stand, and that the client must repeat its request.
var errStepFull = errors.New("the command's step is full")

func (t *transaction) checkStep() error {
	if t.stepEntryCount >= maxStepEntries {
		return errStepFull
	}
	return nil
}

// chargeStep precedes work on entryCount entries.
func (t *transaction) chargeStep(entryCount int) error {
	err := t.checkStep()
	t.stepEntryCount += entryCount
	return err
}

// outputWriter checks and seals the outputs of one upload, during one SaveFiles command.
type outputWriter struct {
	*transaction
	upload   Upload
	run      uploadRun   // zero unless the upload has one
	runState pb.RunState // of run, once a seal has needed it
}

// newOutputWriter reads the upload's run, if it has one.
func (t *transaction) newOutputWriter(upload Upload) (_ *outputWriter, err error) {
	writer := &outputWriter{transaction: t, upload: upload}
	if upload.Run != nil {
		writer.run, err = t.getUploadRun(upload)
	}
	return writer, err
}

// GetOutputPath returns the path of the outermost published output that the entry is or lies in, or "".
func (e Entry) GetOutputPath() (path string) {
	for entry := &e; entry != nil; entry = entry.above {
		if entry.output.GetIsPublished() {
			path = entry.Path
		}
	}
	return path
}

// checkOutsideOutput rejects a tree upload's change to one name of a published output below its root, which would mix two versions.
func (w *outputWriter) checkOutsideOutput(path string) error {
	if !w.upload.isTree() || w.predatesFormat(5) || path == w.upload.Root {
		return nil
	}
	parent, err := w.access.getParent(Entry{Path: path})
	if outputPath := parent.GetOutputPath(); outputPath != "" && exnode.IsWithin(outputPath, w.upload.Root) {
		return reject(connect.CodeFailedPrecondition, "%q is a published output, which the upload of a tree must replace as a whole", outputPath)
	}
	return err
}

// sealOutput applies a [pb.Seal].
func (w *outputWriter) sealOutput(path string, seal *pb.Seal) (result *pb.SealResult, err error) {
	if err := w.checkOutputPath(path); err != nil {
		return nil, err
	}
	if w.runState == pb.RunState_RUN_STATE_UNSPECIFIED {
		if w.runState, err = w.getRunState(w.run); err != nil {
			return nil, err
		}
	}
	if w.runState == pb.RunState_RUN_STATE_WAITING || w.runState == pb.RunState_RUN_STATE_CONTESTED {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_BLOCKED, RunState: w.runState}, nil
	}
	var own *Entry
	if entry, found, err := w.access.GetEntry(exnode.FormatStagedPath(path, w.upload.getStagingName())); err != nil {
		return nil, err
	} else if found {
		own = &entry
	}
	if err := w.checkRunAcceptsChanges(); err != nil && (own != nil || !w.run.hasSucceeded()) {
		return nil, err
	}
	if w.upload.hasParts() {
		result, err = w.sealPart(path, own, seal)
	} else {
		result, err = w.sealWhole(path, own, seal)
	}
	if errors.Is(err, errStepFull) {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_SEALING}, nil
	}
	return result, err
}

// sealWhole is sealOutput for a lone part. own is nil unless it has staged the output.
func (w *outputWriter) sealWhole(path string, own *Entry, seal *pb.Seal) (*pb.SealResult, error) {
	if err := w.checkSealedTotals(path, own, seal); err != nil {
		return nil, err
	} else if own != nil {
		if version, err := w.getTreeVersion(*own); err != nil || seal.GetIfVersion() != 0 && version > Revision(seal.GetIfVersion()) {
			return nil, cmp.Or(err, reject(connect.CodeAborted, "the staged version of %q has changed since its comparison", path))
		}
		return w.publishOutput(*own, path, own.LinkRevision)
	}
	if published, _, err := w.access.GetEntry(path); !published.output.GetIsPublished() {
		return nil, cmp.Or(err, reject(connect.CodeNotFound, "%q is neither staged nor published", path))
	}
	return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_PUBLISHED}, nil
}

func (t *transaction) checkSealedTotals(path string, staged *Entry, seal *pb.Seal) (err error) {
	var totals Totals
	if staged != nil {
		if err = t.propagateChanges(); err == nil {
			totals, err = t.countTree(*staged)
		}
	}
	if err == nil && (totals.CountEntries() != seal.GetEntryCount() || totals.Bytes != seal.GetByteCount()) {
		err = reject(connect.CodeFailedPrecondition, "%q has %d staged entries with %d bytes, but its source has %d with %d",
			path, totals.CountEntries(), totals.Bytes, seal.GetEntryCount(), seal.GetByteCount())
	}
	return err
}

// getTreeVersion returns the last revision that changed an entry or anything below it.
func (t *transaction) getTreeVersion(entry Entry) (Revision, error) {
	if !entry.IsDirectory() {
		return entry.Revision, nil
	}
	directory, err := t.readDirectory(entry.Directory)
	if err != nil {
		return 0, err
	}
	return max(directory.version, entry.Revision), nil
}

// publishOutput takes a complete output, of which nothing was staged before stagedSince. A rejection leaves it staged.
func (t *transaction) publishOutput(staged Entry, path string, stagedSince Revision) (*pb.SealResult, error) {
	destination, err := t.findTarget(path)
	if err := cmp.Or(err, t.checkSymlinkPath(staged, path)); err != nil {
		return nil, err
	}
	result, stagingDirectory := &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_PUBLISHED}, *staged.above
	if replaced := destination.existing; replaced != nil {
		if err := t.checkStep(); err != nil && replaced.IsDirectory() {
			return nil, err
		} else if err := cmp.Or(t.checkDetachable(*replaced), t.access.checkRemoveDescendants(*replaced)); err != nil {
			return nil, err
		} else if isSubset, err := t.compareVersions(staged, *replaced, stagedSince); err != nil {
			return nil, err
		} else if isSubset {
			result.State = pb.OutputState_OUTPUT_STATE_SUBSET
			return result, cmp.Or(t.purgeEntry(staged), t.deleteEmptyStagingDirectory(stagingDirectory))
		} else if result.KeptPath, err = t.displaceVersion(*replaced); err != nil {
			return nil, err
		}
		staged = inheritLaterAccess(staged, *replaced, stagedSince)
		staged.ArrivalTimeUnixNanos = max(staged.ArrivalTimeUnixNanos, replaced.ArrivalTimeUnixNanos)
	}
	staged.output = &pb.OutputRecord{IsPublished: true, PublishedRevision: uint64(t.revision)}
	published, err := t.relinkEntry(staged, destination.ancestor, staged.name)
	if err != nil {
		return nil, err
	} else if published.IsDirectory() {
		t.changedDirectories[published.Directory].isPublishedOutput = true
	}
	t.recordArrival(published)
	return result, cmp.Or(t.confirmOutput(published), t.deleteEmptyStagingDirectory(stagingDirectory))
}

// confirmOutput confirms every name that can stand for an output or for its predecessor, which may have had another type.
func (t *transaction) confirmOutput(published Entry) (err error) {
	for _, name := range []string{published.name, published.name + "/", undeclaredRest + published.name, getOpenName(published.name)} {
		err = cmp.Or(err, t.confirmName(t.saving.upload, *published.above, name))
	}
	return err
}

// checkDetachable rejects taking an entry from its path if the caller may not, or another upload is saving into it.
func (t *transaction) checkDetachable(entry Entry) error {
	err := cmp.Or(t.propagateChanges(), t.access.Check(RightUnlink, entry), t.access.checkNotShared(entry, "move"))
	if err != nil || !entry.IsDirectory() {
		return err
	}
	marks, err := t.access.ListMarksAt(entry.Path)
	if slices.ContainsFunc(marks, func(mark Mark) bool {
		return mark.State == pb.UploadState_UPLOAD_STATE_ACTIVE && mark.Owner != t.caller.GetName()
	}) {
		return reject(connect.CodeFailedPrecondition, "another user is saving into %q", entry.Path)
	}
	return err
}

// compareVersions visits the descendants of staged only if it may be a mere subset of replaced, or replaced has changed since
// stagedSince, as by a chmod that must not be undone. It continues where an earlier command has returned errStepFull.
func (t *transaction) compareVersions(staged, replaced Entry, stagedSince Revision) (isSubset bool, _ error) {
	if !staged.IsDirectory() || !replaced.IsDirectory() {
		return false, nil
	}
	stagedTree, stagedErr := t.GetTree(staged)
	replacedTree, err := t.GetTree(replaced)
	if err := cmp.Or(stagedErr, err); err != nil {
		return false, err
	}
	progress := staged.output
	if max(stagedTree.Version, replacedTree.Version) > Revision(progress.GetComparedRevision()) {
		progress = nil
	}
	isSmaller := stagedTree.CountEntries() < replacedTree.CountEntries() && stagedTree.Bytes <= replacedTree.Bytes
	isSubset = t.saving.upload.Run.GetIsWatch() && replacedTree.directory.isPublishedOutput && isSmaller && !progress.GetHasDifference()
	walk := Walk{Start: staged.SortKey() + string(progress.GetNextComparedKey()), Descend: func(Entry) (bool, error) { return true, nil }}
	for entry, err := range t.ScanDescendants(staged, walk) {
		if err != nil || !isSubset && replacedTree.directory.version <= stagedSince {
			return false, err
		} else if err := t.chargeStep(1); err != nil {
			t.editOutputRecord(&staged, func(record *pb.OutputRecord) {
				record.NextComparedKey, record.ComparedRevision = []byte(entry.SortKey()[len(staged.SortKey()):]), uint64(t.revision)
				record.HasDifference = !isSubset
			})
			return false, err
		}
		counterpart, found, err := t.getDescendant(replaced, entry.Path[len(staged.SortKey()):])
		if isSubset = isSubset && found; isSubset && err == nil {
			isSubset, _, err = t.compareEntries(entry, counterpart)
		}
		if err != nil {
			return false, err
		}
		if updated := inheritLaterAccess(entry, counterpart, stagedSince); updated.getProtection() != entry.getProtection() {
			t.updateEntry(entry, updated)
		}
	}
	return isSubset, nil
}

// inheritLaterAccess returns staged with the group and closed mode that replaced has got after stagedSince.
func inheritLaterAccess(staged, replaced Entry, stagedSince Revision) Entry {
	if replaced.Revision <= stagedSince || replaced.Attributes.GetType() != staged.Attributes.GetType() || replaced.modePendingFrom != 0 {
		return staged
	}
	if staged.Group = replaced.Group; !replaced.HasSourceMode() && !staged.isSymlink() {
		staged.modeSentBy = 0
		return staged.withMode(filemode.LimitReplacement(staged.Attributes.GetMode(), replaced.Attributes.GetMode(), staged.IsDirectory()))
	}
	return staged
}

// displaceVersion moves an entry to .NAME.~VERSION~ and returns that path, or else to the trash. It writes nothing if it is rejected.
func (t *transaction) displaceVersion(replaced Entry) (keptPath []byte, err error) {
	var kept target
	isKept, err := t.mayHaveLostSource(replaced)
	if isKept && err == nil {
		if kept, err = t.findVersionTarget(replaced); err == nil {
			err = t.checkPathLengths(replaced, kept.path)
		}
	}
	if err != nil {
		return nil, err
	} else if err := cmp.Or(t.abortUploadsWithMarksIn(replaced), t.keepPrivatePaths(replaced)); err != nil {
		return nil, err
	}
	if isKept || replaced.IsDirectory() { // followers must not merge its successor into their copy
		hadRemoval := t.getTreeChange(replaced.parent).hasRemoval
		if err := t.recordRemoval(replaced, kept.path); err != nil {
			return nil, err
		}
		t.changes[len(t.changes)-1].Removal.IsReplacement = true
		t.getTreeChange(replaced.parent).hasRemoval = hadRemoval // a follower that misses a replaced version has lost nothing
	}
	if !isKept {
		return nil, t.moveToTrash(replaced, true)
	}
	return []byte(kept.path), t.attachEntry(replaced, kept)
}

// keepPrivatePaths treats a replaced tree with private subdirectories like a removed one.
// Its successor may lack them, and the next have them again.
func (t *transaction) keepPrivatePaths(replaced Entry) error {
	if !replaced.IsDirectory() {
		return nil
	}
	directory, err := t.readDirectory(replaced.Directory)
	if err == nil && directory.mayHaveProtectedSubdirectory(replaced) {
		t.writeTombstone(replaced, t.caller.GetName())
		t.stepEntryCount += maxStepEntries // it has searched the tree
	}
	return err
}

// mayBecomeOnlyCopy reports whether the entry is an only copy, or can become one without a change to it.
func (e Entry) mayBecomeOnlyCopy() bool {
	source := e.Attributes.GetSourceFingerprint()
	return !e.IsDirectory() && (fingerprint.IsMarkedForRemoval(source) || len(fingerprint.ListOriginals(source)) > 0)
}

// mayHaveLostSource reports whether an entry may be or hold an only copy. A large tree that has ever held one is taken to hold one.
func (t *transaction) mayHaveLostSource(root Entry) (bool, error) {
	if !root.IsDirectory() {
		return t.mayBeOnlyCopy(&root), nil
	}
	directory, err := t.readDirectory(root.Directory)
	if err != nil || directory.hasNoOnlyCopy && uint64(root.LinkRevision) >= consensus.GetEpochStart(uint64(t.revision)) {
		return false, err
	}
	entryCount := 0
	for entry, err := range t.ScanDescendants(root, Walk{Descend: func(Entry) (bool, error) { return true, nil }}) {
		if entryCount++; err != nil || entryCount > maxOnlyCopySearchEntries || t.mayBeOnlyCopy(&entry) {
			t.stepEntryCount += entryCount / extentsPerStepEntry
			return true, err
		}
	}
	t.stepEntryCount += entryCount / extentsPerStepEntry
	return false, nil
}

// abortUploadsWithMarksIn ends the uploads that would save the rest of a replaced tree into its successor.
// It spares those of the caller's run.
func (t *transaction) abortUploadsWithMarksIn(replaced Entry) error {
	if !replaced.IsDirectory() {
		return nil
	}
	directory, err := t.readDirectory(replaced.Directory)
	if err != nil {
		return err
	}
	whole, err := t.readWholeSummary(replaced.Directory, directory)
	if len(whole.marks) > 0 {
		err = cmp.Or(err, t.reviewMarks(replaced.parent))
	}
	own := t.saving.upload
	for _, id := range slices.Sorted(maps.Keys(whole.marks)) {
		other, isOpen, uploadErr := t.GetUpload(id)
		isSpared := id == own.ID || own.Run != nil && other.Run.GetRunId() == own.Run.GetRunId()
		if err = cmp.Or(err, uploadErr); err == nil && isOpen && other.isTree() && !isSpared {
			err = t.abortUpload(other)
		}
	}
	return err
}

// unpublishChangedOutputs ends a command. It makes each output in which a name has changed an ordinary directory.
func (t *transaction) unpublishChangedOutputs() {
	for _, id := range t.changedOutputs {
		if directory := t.changedDirectories[id]; directory != nil {
			entry := Entry{parent: directory.parent, name: directory.name, Attributes: newDirectoryAttributes(0)}
			t.editOutputRecord(&entry, func(record *pb.OutputRecord) { record.IsPublished = false })
		}
	}
}
