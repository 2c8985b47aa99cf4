package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// An only copy is a saved file or symlink whose source has been removed. A receipt makes it one. A command that
// would replace it moves it to .NAME.~VERSION~ atomically, so no race between clients can lose it.
// A copy of an only copy records its original, and is an only copy itself while that is gone.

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

// inheritOnlyCopy returns commit, as that of an only copy if predecessor is one, and otherwise with the originals of predecessor.
// The committed file has the bytes of predecessor, which may be nil.
func (t *transaction) inheritOnlyCopy(commit *pb.FileCommit, predecessor *Entry) *pb.FileCommit {
	if t.predatesFormat(4) || predecessor == nil {
		return commit
	}
	source, inherited := commit.GetAttributes().GetSourceFingerprint(), predecessor.Attributes.GetSourceFingerprint()
	hasCopyRecord := !t.predatesFormat(5) && len(fingerprint.ListOriginals(inherited)) > 0
	if hasCopyRecord {
		inherited = fingerprint.GetCopyRecord(inherited) // the source before it does not describe the committed file
	}
	switch {
	case t.isOnlyCopy(predecessor):
		source = fingerprint.InheritRemovalMark(source, inherited)
	case hasCopyRecord:
		source = fingerprint.InheritCopyRecord(source, inherited)
	default:
		return commit
	}
	commit = proto.CloneOf(commit)
	commit.Attributes.SourceFingerprint = source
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
