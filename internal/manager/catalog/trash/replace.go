package trash

import (
	"cmp"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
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
