package trash

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// PutEntry writes the caller's new entry at the result of FindCommitTarget, and returns it. A replaced file
// goes to the trash. An existing directory stays, and takes the new attributes only from its owner.
func (t *Transaction) PutEntry(destination privacy.Target, entry namespace.Entry) (namespace.Entry, error) {
	existing := destination.Existing
	if existing != nil && existing.IsDirectory() {
		return t.UpdateAttributes(*existing, entry.Attributes)
	}
	if err := t.RestrictMissingParents(destination); err != nil {
		return namespace.Entry{}, err
	}
	parent := t.CreateParents(destination, entry.Attributes.GetModTimeSeconds())
	entry.Owner, entry.Group, entry.HasProvisionalGroup = t.Caller.GetName(), parent.Group, parent.HasProvisionalGroup
	former, err := t.TakeAccessTombstone(destination.Path)
	if err != nil {
		return namespace.Entry{}, err
	}
	replaced := cmp.Or(existing, destination.Unlinked, former)
	if replaced != nil && replaced.IsDirectory() != entry.IsDirectory() {
		replaced = nil
	} else if replaced != nil {
		entry.Group, entry.HasProvisionalGroup, entry.ArrivalTimeUnixNanos = replaced.Group, replaced.HasProvisionalGroup, replaced.ArrivalTimeUnixNanos
	}
	if t.Saving.Upload.Run != nil && entry.IsFile() && !t.Saving.IsStaged && parent.GetOutputPath() == "" && entry.Output == nil {
		entry.RunUpload = t.Saving.Upload.ID
	}
	entry, err = t.RestrictSavedEntry(entry, destination.Path, parent, replaced)
	if err == nil && existing != nil {
		err = t.discardReplacedEntry(*existing, entry)
	}
	if err != nil {
		return namespace.Entry{}, err
	}
	_, name := core.SplitPath(destination.Path)
	entry.HasRetention = !entry.IsFile() && (existing == nil || existing.HasRetention) && t.SavesWithRetention(parent, name)
	return t.CreateEntry(parent, name, entry), nil
}

// discardReplacedEntry takes a file or symlink out of the way of its replacement.
func (t *Transaction) discardReplacedEntry(existing, replacement namespace.Entry) error {
	isSameSymlink := !existing.IsFile() && !replacement.IsFile() && string(existing.Attributes.GetLinkTarget()) == string(replacement.Attributes.GetLinkTarget())
	if t.IsFormat1Command || isSameSymlink || t.Saving.IsStaged {
		return t.DeleteEntry(existing)
	}
	return t.MoveToTrash(existing, true)
}

// An only copy is a saved file or symlink whose source has been removed. A receipt makes it one. A command that
// would replace it moves it to .NAME.~VERSION~ atomically, so no race between clients can lose it.
// A copy of an only copy records its original, and is an only copy itself while that is gone.

// IsOnlyCopy reports whether entry, which may be nil, is known to be an only copy.
func (t *Transaction) IsOnlyCopy(entry *namespace.Entry) bool {
	if entry == nil || entry.Size == 0 && (!entry.IsSymlink() || t.PredatesFormat(4)) {
		return false
	}
	return fingerprint.IsMarkedForRemoval(entry.Attributes.GetSourceFingerprint()) || t.hasLostOriginals(*entry)
}

// hasLostOriginals reports whether a file is the recorded copy of an only copy, and none of its originals is left.
func (t *Transaction) hasLostOriginals(file namespace.Entry) bool {
	originals := fingerprint.ListOriginals(file.Attributes.GetSourceFingerprint())
	return !t.PredatesFormat(5) && len(originals) > 0 && !slices.ContainsFunc(originals, func(id uint64) bool {
		content, isLive, err := t.GetContent(exnode.ContentID(id))
		if isLive {
			_, isLive, err = t.GetContentPath(content)
		}
		t.WriteErr = cmp.Or(t.WriteErr, err)
		return isLive
	})
}

// MayBeOnlyCopy also holds for an entry that may have lost its receipt in a restore or recovery.
func (t *Transaction) MayBeOnlyCopy(entry *namespace.Entry) bool {
	if entry == nil || !t.PredatesLastEpoch(*entry) {
		return t.IsOnlyCopy(entry)
	}
	return entry.HasLocalSource() || t.hasLostOriginals(*entry)
}

// PreserveOnlyCopy makes destination unused if it has an only copy that commit must not replace.
func (t *Transaction) PreserveOnlyCopy(destination *privacy.Target, commit *pb.FileCommit) error {
	isImplied := !t.PredatesFormat(4) && commit.IfVersion == nil // a version condition names the file to replace
	if !commit.GetPreservesOnlyCopy() && !isImplied || !t.MayBeOnlyCopy(destination.Existing) {
		return nil
	}
	err := t.MoveToNumberedName(*destination.Existing)
	destination.Existing, destination.Unlinked = nil, destination.Existing
	return err
}

// InheritOnlyCopy returns commit, as that of an only copy if predecessor is one, and otherwise with the originals of predecessor.
// The committed file has the bytes of predecessor, which may be nil.
func (t *Transaction) InheritOnlyCopy(commit *pb.FileCommit, predecessor *namespace.Entry) *pb.FileCommit {
	if t.PredatesFormat(4) || predecessor == nil {
		return commit
	}
	source, inherited := commit.GetAttributes().GetSourceFingerprint(), predecessor.Attributes.GetSourceFingerprint()
	hasCopyRecord := !t.PredatesFormat(5) && len(fingerprint.ListOriginals(inherited)) > 0
	if hasCopyRecord {
		inherited = fingerprint.GetCopyRecord(inherited) // the source before it does not describe the committed file
	}
	switch {
	case t.IsOnlyCopy(predecessor):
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

// DiscardOverwrittenFile takes a file or symlink out of the way of a move.
func (t *Transaction) DiscardOverwrittenFile(file namespace.Entry) error {
	if !t.PredatesFormat(4) && t.MayBeOnlyCopy(&file) {
		return t.MoveToNumberedName(file)
	}
	return t.MoveToTrash(file, true)
}

// PreserveOnlyCopyAt precedes the commit of a directory, which replaces no file.
func (t *Transaction) PreserveOnlyCopyAt(path string, commit *pb.FileCommit) error {
	if !commit.GetPreservesOnlyCopy() {
		return nil
	}
	destination, err := t.FindTarget(path)
	if err != nil {
		return err
	}
	return t.PreserveOnlyCopy(&destination, commit)
}
