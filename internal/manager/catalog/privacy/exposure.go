package privacy

import (
	"cmp"
	"hash/crc32"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Only chown and chmod, of the entry or of its source, open it to more users. Every other command that gives an entry a
// path or a mode passes through this file, which makes the entry's own mode exclude whoever was excluded before.

// isImplied reports whether one of protections excludes all whom former excludes, whoever joins a group later.
func (t *Transaction) isImplied(former namespace.Protection, protections []namespace.Protection) (bool, error) {
	if slices.Contains(protections, former) {
		return true, nil
	}
	former.Owner = cmp.Or(former.Owner, t.Caller.GetName()) // see ListFormat2Ancestors
	for _, candidate := range protections {
		openBits := candidate.Mode & 0o011
		if candidate.Group == "" {
			openBits &= 0o001
		}
		if candidate.ModePendingFrom == 0 && openBits&former.GetClosedBits(candidate.Group) == 0 {
			if owner, err := t.Access.GetAccessOf(candidate.Owner); err != nil || owner.Permits(namespace.RightSearch, former.NewDirectory()) {
				return true, err
			}
		}
	}
	return false, nil
}

// restrictEntry returns entry with a mode that, below parent, excludes all whom one of former excludes.
func (t *Transaction) restrictEntry(entry, parent namespace.Entry, former []namespace.Protection) (namespace.Entry, error) {
	if len(former) == 0 || !entry.IsFile() && !entry.IsDirectory() {
		return entry, nil
	}
	mode, protections := entry.Attributes.GetMode(), namespace.ListProtections(parent.Self)
	for _, next := range former {
		if isImplied, err := t.isImplied(next, protections); err != nil {
			return entry, err
		} else if !isImplied {
			mode &^= next.GetClosedBits(entry.Group)
		}
	}
	return entry.WithMode(mode), nil
}

// restrictMovedEntry is restrictEntry for an entry that is moved or restored into parent.
func (t *Transaction) restrictMovedEntry(entry, parent namespace.Entry) (namespace.Entry, error) {
	// An upload's rename does not count a directory that is private only until its open mode arrives, or only as its source is.
	above := entry.Above
	for upload := t.Saving.Upload; upload.IsResumable() && above.HasSourceMode() && above.Owner == upload.Owner && entry.ModeSource == above.ModeSource &&
		above.ModeSource == crc32.ChecksumIEEE(upload.Source); {
		above = above.Above
	}
	former := slices.DeleteFunc(namespace.ListProtections(above), func(p namespace.Protection) bool {
		return t.Saving.Result != nil && p.ModePendingFrom == namespace.AnyUpload
	})
	if len(former) == 0 || t.PredatesFormat(3) {
		return entry, nil
	}
	// No mode excludes a directory's own owner from what others have saved in it.
	owner, err := t.Access.GetAccessOf(entry.Owner)
	if err == nil && entry.IsDirectory() && !owner.Permits(namespace.RightReach, entry) && owner.Permits(namespace.RightSearch, parent) {
		var directory *accounting.Directory
		if directory, err = t.GetDirectory(entry.Directory); err == nil && directory.Summary.HasOtherOwner(entry.Owner) {
			err = core.Reject(connect.CodePermissionDenied, "%q belongs to %s, who may not reach it, and in %q would open other users' entries to that user; an admin can change its owner",
				entry.Path, entry.Owner, parent.Path)
		}
	}
	if err != nil {
		return entry, err
	}
	restricted, err := t.restrictEntry(entry, parent, former)
	if restricted.Attributes.GetMode() != entry.Attributes.GetMode() {
		if t.RestrictedCount++; !t.PredatesFormat(4) {
			err = cmp.Or(err, t.Access.CheckNotShared(entry, "take, out of a private directory,"))
		}
	}
	return restricted, err
}

// RecordFormerAncestors is called for an upload that goes on, before a directory above its root is moved or removed.
func (t *Transaction) RecordFormerAncestors(upload pending.Upload) error {
	parent, err := t.NewAccess(nil).GetParent(namespace.Entry{Path: upload.Root})
	if !parent.IsDirectory() || t.PredatesFormat(3) {
		return err
	}
	for _, next := range namespace.ListProtections(parent.Self) {
		addFormerProtection(&upload, next)
		t.WriteUpload(upload)
	}
	return nil
}

// RecordTakenAncestors gives a new upload the protection of each private directory
// that the caller had at or above its root, and whose path an excluded user has taken since.
func (t *Transaction) RecordTakenAncestors(upload *pending.Upload) error {
	deepest, err := t.Access.FindDeepestEntry(upload.Root, false)
	protections, listErr := t.listTakenPathProtections(t.Access, cmp.Or(deepest.Self, deepest.Above))
	for _, next := range protections {
		addFormerProtection(upload, next)
	}
	return cmp.Or(core.IgnoreRefusal(err), listErr)
}

func addFormerProtection(upload *pending.Upload, former namespace.Protection) {
	if former.ModePendingFrom = 0; !slices.Contains(namespace.ListFormerProtections(*upload), former) {
		upload.Ancestors = append(slices.Clip(upload.Ancestors), &pb.Ancestor{Owner: former.Owner, Group: former.Group, Mode: former.Mode})
	}
}

// choosePredecessor returns the entry whose mode limits that of a saved one, or nil, and gives entry its group.
func (t *Transaction) choosePredecessor(entry *namespace.Entry, path string, replaced *namespace.Entry) (*namespace.Entry, error) {
	isNewDirectory := entry.IsDirectory() && (replaced == nil || replaced.ModePendingFrom == t.Saving.Upload.ID || replaced.ModePendingFrom == namespace.AnyUpload)
	isNewEntry := isNewDirectory || replaced == nil || replaced.Path == "" // an access tombstone has no path
	var err error
	if isNewDirectory {
		replaced, err = t.chooseFormerDirectory(entry, path)
	}
	if err != nil || !isNewEntry {
		return replaced, err
	}
	final, found, err := t.findEntryAtFinalName(*entry, path)
	if !found {
		return replaced, err
	}
	if isNewDirectory && replaced != nil && replaced.Directory != final.Directory { // otherwise final has its later mode
		final = final.WithMode(final.Attributes.GetMode() & replaced.Attributes.GetMode())
	}
	if entry.Group != final.Group {
		entry.Group, err = t.chooseNarrowerGroup(t.Access, final.Group, entry.Group)
	}
	if entry.HasProvisionalGroup = entry.Group != final.Group; entry.HasProvisionalGroup {
		mode := final.Attributes.GetMode()
		final = final.WithMode(mode &^ (^mode >> 3 & 0o007)) // members of its group may now count as others
	}
	return &final, err
}

// chooseFormerDirectory is choosePredecessor by the directories that have left path.
func (t *Transaction) chooseFormerDirectory(entry *namespace.Entry, path string) (replaced *namespace.Entry, _ error) {
	recreated, hadOwnGroup, err := t.findRecreatedDirectory(path, entry.Group)
	if recreated.IsDirectory() && recreated.GetProtection().HidesAnything() {
		replaced, entry.Group = &recreated, recreated.Group
	} else if hadOwnGroup {
		entry.Group = recreated.Group
	}
	return replaced, err
}

// RestrictSavedEntry is restrictEntry for an entry whose attributes come from a client. It
// is at path in parent, where it succeeds replaced unless that is nil.
func (t *Transaction) RestrictSavedEntry(entry namespace.Entry, path string, parent namespace.Entry, replaced *namespace.Entry) (namespace.Entry, error) {
	if t.PredatesFormat(3) {
		return entry, nil
	}
	upload, requestedMode := t.Saving.Upload, entry.Attributes.GetMode()
	entry.ModeSentBy, entry.ModeSource = upload.ID, crc32.ChecksumIEEE(upload.Source)
	var err error
	if t.Saving.IsStaged {
		if path, parent, replaced, err = t.resolveStagedSave(&entry, path, parent, replaced); err != nil {
			return entry, err
		}
	}
	replaced, err = t.choosePredecessor(&entry, path, replaced)
	if err := cmp.Or(err, t.CheckSymlinkPath(entry, path)); err != nil {
		return entry, err
	}
	if replaced != nil && (entry.IsFile() && replaced.IsFile() || entry.IsDirectory()) {
		if !replaced.HasSourceMode() || replaced.Owner != t.Caller.GetName() {
			entry.ModeSentBy = 0
		}
		if !t.IsSourceChmodOf(entry, *replaced) {
			entry = entry.WithMode(filemode.LimitReplacement(requestedMode, replaced.Attributes.GetMode(), entry.IsDirectory()))
		}
	}
	isParentFixed, err := t.hasFixedMode(parent)
	if err != nil {
		return entry, err
	}
	var former []namespace.Protection
	if !t.PredatesFormat(4) { // an upload of the gateway or of Python has the root "/"
		if former, err = t.listTakenPathProtections(t.Access, parent.Self); err != nil {
			return entry, err
		}
	}
	if isParentFixed || path == upload.Root {
		former = append(former, namespace.ListFormerProtections(upload)...)
	}
	if isParentFixed && t.Saving.ClosedBits != 0 {
		former = append(former, namespace.Protection{Owner: t.Caller.GetName(), Group: entry.Group, Mode: 0o777 &^ t.Saving.ClosedBits})
	}
	entry, err = t.restrictEntry(entry, parent, former)
	if mode := entry.Attributes.GetMode(); mode != requestedMode && t.Saving.Result != nil {
		t.Saving.Result.Mode = new(mode)
	}
	return entry, err
}

// IsSourceChmodOf reports whether a difference between two modes can only come from a chmod of
// their source: it appeared at one local path, during one upload or without a new modification time. A directory
// needs the latter, because one that was created anew would open the saved files of its predecessor.
func (t *Transaction) IsSourceChmodOf(e, replaced namespace.Entry) bool {
	isSameUpload := e.ModeSentBy == replaced.ModeSentBy && (!e.IsDirectory() || t.PredatesFormat(4))
	hasSameTime := e.Attributes.GetModTimeSeconds() == replaced.Attributes.GetModTimeSeconds() && e.Attributes.GetModTimeNanos() == replaced.Attributes.GetModTimeNanos()
	return e.HasSourceMode() && e.ModeSource != 0 && e.ModeSource == replaced.ModeSource && (isSameUpload || hasSameTime)
}

// hasFixedMode reports whether a directory keeps its mode when the caller saves another onto it. Besides another user's,
// that is a sticky one which holds other users' entries: a new mode would lock them out, or expose their entries to removal.
func (t *Transaction) hasFixedMode(entry namespace.Entry) (bool, error) {
	if entry.Path == core.RootPath || !t.MayModify(entry.Owner) {
		return true, nil
	}
	if entry.Attributes.GetMode()&namespace.StickyBit == 0 || t.IsFormat1Command {
		return false, nil
	}
	directory, err := t.GetDirectory(entry.Directory)
	return err == nil && directory.Summary.HasOtherOwner(entry.Owner), err
}

// FindStagedPredecessor returns the entry whose group, mode and policy a new entry at path inherits, or nil.
// An entry that the caller may not reach counts too.
func (t *Transaction) FindStagedPredecessor(path string, fileType pb.FileType) (*namespace.Entry, error) {
	staged, _ := t.ParseStagedPath(path)
	if staged.FinalPath == "" {
		return nil, nil
	}
	predecessor, found, err := t.Access.GetEntry(staged.FinalPath) // which caches the directories
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		predecessor, found, err = t.GetEntry(staged.FinalPath)
	}
	if !found || predecessor.Attributes.GetType() != fileType || predecessor.ModePendingFrom != 0 {
		return nil, err
	}
	return &predecessor, err
}

// resolveStagedSave returns the path, parent and predecessor by which RestrictSavedEntry limits a staged entry, and gives it its group.
// A staged directory's own earlier mode counts only if chmod has set it; see also LimitStagedDirectoryMode.
func (t *Transaction) resolveStagedSave(entry *namespace.Entry, path string, parent namespace.Entry, replaced *namespace.Entry) (string, namespace.Entry, *namespace.Entry, error) {
	staged, _ := exnode.ParseStagedPath(path)
	if parent.IsStagingDirectory() {
		if parent = *parent.Above; replaced == nil {
			entry.Group = parent.Group
		}
	}
	if replaced != nil && (!replaced.IsDirectory() || replaced.AccessChangeTimeUnixNanos != 0) {
		return staged.FinalPath, parent, replaced, nil
	}
	predecessor, err := t.FindStagedPredecessor(path, entry.Attributes.GetType())
	if predecessor != nil {
		entry.Group = predecessor.Group
	}
	return staged.FinalPath, parent, predecessor, err
}

// LimitStagedDirectoryMode returns the mode for a directory that is saved at a staged path before its stale entries have been
// discarded. One that has entries does not open, because its source may have been created anew without them.
func (t *Transaction) LimitStagedDirectoryMode(path string, mode uint32) (uint32, error) {
	existing, _, err := t.Access.GetEntry(path)
	if !existing.IsDirectory() || existing.ModePendingFrom == t.Saving.Upload.ID || existing.ModePendingFrom == namespace.AnyUpload {
		return mode, err
	}
	for _, err := range t.ScanChildren(existing, "") {
		return filemode.LimitReplacement(mode, existing.Attributes.GetMode(), true), err
	}
	return mode, nil
}

// NewReservedPathError rejects a path with the name of a staging directory.
func NewReservedPathError(path string) error {
	return core.Reject(connect.CodeInvalidArgument, "%q has a name of the form %sID, which is reserved for unpublished outputs",
		path, exnode.StagingNamePrefix)
}

// EncodeAccessTombstoneKey returns the key of the caller's access tombstone of path; see saving/format4renames.go.
func (t *Transaction) EncodeAccessTombstoneKey(path string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("a" + t.Caller.GetName() + "\x00").WithString(path)
}

// mayHaveAccessTombstone reports whether the caller has any at the root of the command's upload. Most commands thus need no lookup for each file.
func (t *Transaction) mayHaveAccessTombstone() bool {
	if t.HasAccessTombstones == nil {
		_, found, err := rowstore.GetFirst(&t.Rows, rowstore.WithPrefix(t.EncodeAccessTombstoneKey(t.Saving.Upload.Root)), rowstore.DecodeMessage[pb.TombstoneRecord])
		t.HasAccessTombstones = new(found || err != nil)
	}
	return *t.HasAccessTombstones
}

// TakeAccessTombstone deletes the caller's tombstone of path and returns its entry, or nil if there is none.
func (t *Transaction) TakeAccessTombstone(path string) (*namespace.Entry, error) {
	if !t.mayHaveAccessTombstone() {
		return nil, nil
	}
	record, found, err := t.TakeTombstone(t.EncodeAccessTombstoneKey(path))
	if !found {
		return nil, err
	}
	return new(namespace.NewEntry(record.GetEntry())), err
}
