package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// An only copy is a saved file or symlink whose source has been removed. A receipt makes it one. A command that
// would replace it moves it to .NAME.~VERSION~ atomically, so no race between clients can lose it.
// A copy of an only copy records its original, and is an only copy itself while that is gone.

// maxSearchedEntries bounds the search of a tree for only copies. A larger tree is taken to hold one.
const maxSearchedEntries, maxFormat3SearchedEntries = 1 << 20, 1 << 13

func (t *transaction) isOnlyCopy(entry *Entry) bool {
	if entry == nil || entry.Size == 0 && (!entry.isSymlink() || t.predatesFormat(4)) {
		return false
	}
	return fingerprint.IsMarkedForRemoval(entry.Attributes.GetSourceFingerprint()) || t.hasLostOriginals(*entry)
}

// hasLostOriginals reports whether a file is the recorded copy of an only copy, and none of its originals is left.
func (t *transaction) hasLostOriginals(file Entry) bool {
	originals := fingerprint.ListOriginals(file.Attributes.GetSourceFingerprint())
	return !t.predatesFormat(5) && len(originals) > 0 && !slices.ContainsFunc(originals, func(id uint64) bool {
		content, isLive, err := t.GetContent(exnode.ContentID(id))
		if isLive {
			_, isLive, err = t.GetContentPath(content)
		}
		t.writeErr = cmp.Or(t.writeErr, err)
		return isLive
	})
}

// inheritCopyRecord returns commit with the originals of predecessor, whose bytes the committed file contains, unless it has a fingerprint.
func (t *transaction) inheritCopyRecord(commit *pb.FileCommit, predecessor Entry) *pb.FileCommit {
	record := predecessor.Attributes.GetSourceFingerprint()
	if !t.predatesFormat(5) && len(fingerprint.ListOriginals(record)) > 0 && len(commit.GetAttributes().GetSourceFingerprint()) == 0 {
		commit = proto.CloneOf(commit)
		commit.Attributes.SourceFingerprint = record
	}
	return commit
}

// mayBeOnlyCopy also holds for an entry with a local source from before the last restore or recovery, which may have lost its receipt.
func (t *transaction) mayBeOnlyCopy(entry *Entry) bool {
	if entry == nil || t.predatesFormat(4) || uint64(entry.Revision) >= consensus.GetEpochStart(uint64(t.revision)) {
		return t.isOnlyCopy(entry)
	}
	_, hasSource := fingerprint.GetIdentity(entry.Attributes.GetSourceFingerprint())
	return hasSource && (entry.Size > 0 || entry.isSymlink()) || t.hasLostOriginals(*entry)
}

func (e Entry) isSymlink() bool { return e.Attributes.GetType() == pb.FileType_FILE_TYPE_SYMLINK }

// commitSymlink saves a symlink, or issues a receipt for one. It applies from format 4 on.
func (s *fileSaver) commitSymlink(destination target, commit *pb.FileCommit) error {
	existing, linkTarget := destination.existing, commit.GetAttributes().GetLinkTarget()
	hasSameTarget := existing != nil && existing.isSymlink() && bytes.Equal(existing.Attributes.GetLinkTarget(), linkTarget)
	switch {
	case commit.GetIsReceipt() && hasSameTarget:
		return s.issueReceipt(*existing, Content{}, commit.GetAttributes().GetSourceFingerprint())
	case commit.GetIsReceipt():
		return reject(connect.CodeAborted, "%q is no longer a symlink to %q", destination.path, linkTarget)
	case hasSameTarget:
		commit = s.inheritOnlyCopy(commit, existing)
	default:
		if err := s.preserveOnlyCopy(&destination, commit); err != nil {
			return err
		}
	}
	entry, err := s.putEntry(destination, Entry{Attributes: commit.GetAttributes()})
	if err != nil {
		return err
	}
	return s.recordSavedEntry(entry)
}

// issueReceipt stores the fingerprint of a file that is known to have the expected content. Readers see no change.
func (s *fileSaver) issueReceipt(file Entry, content Content, sourceFingerprint []byte) error {
	if content.ExpiresAt != 0 && s.upload.Policy.Retention == 0 {
		return reject(connect.CodeAborted, "%q has been given a retention", file.Path)
	}
	summary := &s.getTreeChange(file.parent).summary
	summary.addEntry(file, -1)
	file.Attributes = proto.CloneOf(file.Attributes)
	file.Attributes.SourceFingerprint = sourceFingerprint
	summary.addEntry(file, 1)
	s.setEntryRow(file)
	return nil
}

// preserveOnlyCopy makes destination unused if it has an only copy that commit must not replace.
func (t *transaction) preserveOnlyCopy(destination *target, commit *pb.FileCommit) error {
	isImplied := !t.predatesFormat(4) && commit.IfVersion == nil // a version condition names the file to replace
	if !commit.GetPreservesOnlyCopy() && !isImplied || !t.mayBeOnlyCopy(destination.existing) {
		return nil
	}
	err := t.moveToNumberedName(*destination.existing)
	destination.existing, destination.unlinked = nil, destination.existing
	return err
}

// inheritOnlyCopy returns commit, as that of an only copy if predecessor is one. The committed file has the bytes of predecessor, which may be nil.
func (t *transaction) inheritOnlyCopy(commit *pb.FileCommit, predecessor *Entry) *pb.FileCommit {
	if t.predatesFormat(4) || !t.isOnlyCopy(predecessor) {
		return commit
	}
	commit = proto.CloneOf(commit)
	commit.Attributes.SourceFingerprint = fingerprint.InheritRemovalMark(commit.GetAttributes().GetSourceFingerprint(), predecessor.Attributes.GetSourceFingerprint())
	return commit
}

// discardOverwrittenFile takes a file or symlink out of the way of a move.
func (t *transaction) discardOverwrittenFile(file Entry) error {
	if !t.predatesFormat(4) && t.mayBeOnlyCopy(&file) {
		return t.moveToNumberedName(file)
	}
	return t.moveToTrash(file, true)
}

// preserveOnlyCopyAt precedes the commit of a directory, which replaces no file.
func (t *transaction) preserveOnlyCopyAt(path string, commit *pb.FileCommit) error {
	if !commit.GetPreservesOnlyCopy() {
		return nil
	}
	destination, err := t.findTarget(path)
	if err != nil {
		return err
	}
	return t.preserveOnlyCopy(&destination, commit)
}

// renameEntry repeats a rename in the upload's source. Unlike a move, it ends no upload.
func (s *fileSaver) renameEntry(oldPath, newPath string, mergesDirectory bool) error {
	if err := ValidatePath(oldPath); err != nil {
		return err
	} else if !exnode.IsWithin(oldPath, s.upload.Root) || exnode.IsWithin(newPath, oldPath) || exnode.IsWithin(oldPath, newPath) {
		return reject(connect.CodeInvalidArgument, "cannot rename %q to %q in the upload of %q", oldPath, newPath, s.upload.Root)
	}
	source, err := s.access.RequireEntry(oldPath)
	if err != nil {
		return err
	}
	destination, err := s.findTarget(newPath)
	if err := cmp.Or(err, s.checkDetachable(source), s.checkPathLengths(source, newPath), s.checkSymlinkPath(source, newPath)); err != nil {
		return err
	}
	renamed := source
	if existing := destination.existing; existing != nil && mergesDirectory && existing.IsDirectory() && source.IsDirectory() {
		mover := treeMover{transaction: s.transaction, displaceFile: s.displaceEntry, inherit: s.inheritAccess}
		return cmp.Or(s.reviewMarks(source.parent), mover.moveEntry(source, newPath), s.applyAccessTombstones(newPath))
	} else if existing != nil {
		if err := s.displaceEntry(*existing); err != nil {
			return err
		} else if err := cmp.Or(s.writeAccessTombstones(*existing), s.inheritPolicies(*existing, source)); err != nil {
			return err
		}
		s.writeTombstone(*existing, s.caller.GetName())
		renamed = s.inheritAccess(*existing, source)
	}
	s.writeTombstone(renamed, s.caller.GetName())
	if err := cmp.Or(s.reviewMarks(source.parent), s.recordRemoval(source, newPath)); err != nil {
		return err
	}
	s.changes[len(s.changes)-1].Removal.MayWidenAccess = renamed.Group != source.Group || renamed.Attributes.GetMode()&^source.Attributes.GetMode() != 0
	if err := s.attachEntry(renamed, destination); err != nil {
		return err
	}
	return cmp.Or(s.writeAccessTombstones(source), s.applyAccessTombstones(newPath), s.settleProvisionalGroups(newPath, destination.existing))
}

// checkDetachable rejects taking an entry from its path if the caller may not, or another upload is saving into it.
func (s *fileSaver) checkDetachable(entry Entry) error {
	if err := cmp.Or(s.propagateChanges(), s.access.Check(RightUnlink, entry), s.access.checkNotShared(entry, "move")); err != nil || !entry.IsDirectory() {
		return err
	}
	marks, err := s.access.ListMarksAt(entry.Path)
	if slices.ContainsFunc(marks, func(mark Mark) bool {
		return mark.State == pb.UploadState_UPLOAD_STATE_ACTIVE && mark.Owner != s.upload.Owner
	}) {
		return reject(connect.CodeFailedPrecondition, "another user is saving into %q", entry.Path)
	}
	return err
}

// inheritAccess returns source with the group and mode that a commit over existing would give it. If source is another
// user's, or its mode is not that of its own source, it keeps its group and only loses bits.
func (s *fileSaver) inheritAccess(existing, source Entry) Entry {
	if existing.IsDirectory() && source.IsDirectory() && existing.modePendingFrom == 0 || existing.IsFile() && source.IsFile() {
		if source.Owner != s.caller.GetName() || !source.HasSourceMode() && !source.hasProvisionalGroup {
			allowed := existing.Attributes.GetMode()
			if source.Group != existing.Group {
				allowed = allowed&0o007<<3 | allowed&0o007
			}
			return source.withMode(source.Attributes.GetMode() & filemode.LimitReplacement(source.Attributes.GetMode(), allowed, source.IsDirectory()))
		}
		if source.Group, source.hasProvisionalGroup = existing.Group, false; !existing.HasSourceMode() || existing.Owner != s.caller.GetName() {
			source.modeSentBy = 0
		}
		if !s.isSourceChmodOf(source, existing) {
			source = source.withMode(filemode.LimitReplacement(source.Attributes.GetMode(), existing.Attributes.GetMode(), source.IsDirectory()))
		}
	}
	return source
}

// displaceEntry takes an entry out of the way of a rename. It writes nothing if it is rejected.
func (s *fileSaver) displaceEntry(entry Entry) error {
	if err := cmp.Or(s.checkDetachable(entry), s.reviewMarks(entry.parent)); err != nil {
		return err
	}
	if isPreserved, err := s.mayHoldOnlyCopy(entry); err != nil {
		return err
	} else if isPreserved {
		return s.moveToNumberedName(entry)
	} else if err := s.access.checkRemoveDescendants(entry); err != nil {
		return err
	} else if entry.IsDirectory() { // followers must not merge its successor into their copy
		return cmp.Or(s.recordRemoval(entry, ""), s.moveToTrash(entry, true))
	}
	return s.moveToTrash(entry, true)
}

func (t *transaction) mayHoldOnlyCopy(root Entry) (bool, error) {
	if !root.IsDirectory() {
		return t.mayBeOnlyCopy(&root), nil
	}
	entryCount, limit := 0, maxSearchedEntries
	if t.predatesFormat(4) {
		limit = maxFormat3SearchedEntries
	}
	for entry, err := range t.ScanDescendants(root, Walk{Descend: func(Entry) (bool, error) { return true, nil }}) {
		if entryCount++; err != nil || entryCount > limit || t.mayBeOnlyCopy(&entry) {
			return true, err
		}
	}
	return false, nil
}
