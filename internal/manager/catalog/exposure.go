package catalog

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Only chown and chmod, of the entry or of its source, open it to more users. Every other command that gives an entry a
// path or a mode passes through this file, which makes the entry's own mode exclude whoever was excluded before.

// anyUpload is the modePendingFrom of a directory that is not private in the source of the upload that created it.
const anyUpload UploadID = math.MaxUint64

// protection is what decides who may search a directory.
type protection struct {
	owner, group    string
	mode            uint32
	modePendingFrom UploadID
}

func (e Entry) getProtection() protection {
	return protection{e.Owner, e.Group, e.Attributes.GetMode(), e.modePendingFrom}
}

func (p protection) newDirectory() Entry {
	return Entry{Owner: p.owner, Group: p.group, Attributes: newDirectoryAttributes(p.mode)}
}

// getClosedBits returns the bits that an entry with the given group must lack to exclude all whom p excludes.
func (p protection) getClosedBits(group string) (closedBits uint32) {
	if p.mode&0o001 == 0 {
		closedBits |= 0o007
	}
	if p.mode&0o010 == 0 && (p.group != "" || closedBits != 0) {
		closedBits |= 0o070
	}
	if closedBits != 0 && group != p.group {
		return 0o077
	}
	return closedBits
}

func (p protection) isPrivate() bool { return p.getClosedBits(p.group) != 0 }

// hidesAnything is also true of a directory that others may search but not list.
func (p protection) hidesAnything() bool { return p.isPrivate() || p.mode&0o004 == 0 }

// withoutUnlistedSearch returns a directory without the search permission of each class that may not list it.
func (e Entry) withoutUnlistedSearch() Entry {
	mode := e.Attributes.GetMode()
	return e.withMode(mode &^ (^mode >> 2 & 0o011))
}

// listProtections returns the distinct protections of the private ones among a directory and its ancestors.
func listProtections(directory *Entry) (protections []protection) {
	for ; directory != nil; directory = directory.above {
		if next := directory.getProtection(); next.isPrivate() && !slices.Contains(protections, next) {
			protections = append(protections, next)
		}
	}
	return protections
}

// getAccessOf returns the access of any user.
func (a *Access) getAccessOf(user string) (*Access, error) {
	if user == a.user {
		return a, nil
	}
	principal, _, err := a.reader.GetPrincipal(user)
	access := a.reader.NewAccess(&pb.Caller{Name: user, Admin: principal.GetRole() == string(identity.RoleAdmin)})
	access.groups, access.hasGroups, access.ignoresRestore = principal.GetGroups(), true, true
	return access, err
}

// isImplied reports whether one of protections excludes all whom former excludes, whoever joins a group later.
func (t *transaction) isImplied(former protection, protections []protection) (bool, error) {
	if slices.Contains(protections, former) {
		return true, nil
	}
	former.owner = cmp.Or(former.owner, t.caller.GetName()) // see listFormat2Ancestors
	for _, candidate := range protections {
		openBits := candidate.mode & 0o011
		if candidate.group == "" {
			openBits &= 0o001
		}
		if candidate.modePendingFrom == 0 && openBits&former.getClosedBits(candidate.group) == 0 {
			if owner, err := t.access.getAccessOf(candidate.owner); err != nil || owner.Permits(RightSearch, former.newDirectory()) {
				return true, err
			}
		}
	}
	return false, nil
}

// restrictEntry returns entry with a mode that, below parent, excludes all whom one of former excludes.
func (t *transaction) restrictEntry(entry, parent Entry, former []protection) (Entry, error) {
	if len(former) == 0 || !entry.IsFile() && !entry.IsDirectory() {
		return entry, nil
	}
	mode, protections := entry.Attributes.GetMode(), listProtections(parent.self)
	for _, next := range former {
		if isImplied, err := t.isImplied(next, protections); err != nil {
			return entry, err
		} else if !isImplied {
			mode &^= next.getClosedBits(entry.Group)
		}
	}
	return entry.withMode(mode), nil
}

// restrictMovedEntry is restrictEntry for an entry that is moved or restored into parent.
func (t *transaction) restrictMovedEntry(entry, parent Entry) (Entry, error) {
	// An upload's rename does not count a directory that is private only until its open mode arrives, or only as its source is.
	above := entry.above
	for upload := t.saving.upload; upload.IsResumable() && above.HasSourceMode() && above.Owner == upload.Owner && entry.modeSource == above.modeSource &&
		above.modeSource == crc32.ChecksumIEEE(upload.Source); {
		above = above.above
	}
	former := slices.DeleteFunc(listProtections(above), func(p protection) bool { return t.saving.result != nil && p.modePendingFrom == anyUpload })
	if len(former) == 0 || t.predatesFormat(3) {
		return entry, nil
	}
	// No mode excludes a directory's own owner from what others have saved in it.
	owner, err := t.access.getAccessOf(entry.Owner)
	if err == nil && entry.IsDirectory() && !owner.Permits(RightReach, entry) && owner.Permits(RightSearch, parent) {
		var directory *Directory
		if directory, err = t.getDirectory(entry.Directory); err == nil && directory.summary.hasOtherOwner(entry.Owner) {
			err = reject(connect.CodePermissionDenied, "%q belongs to %s, who may not reach it, and in %q would open other users' entries to that user; an admin can change its owner",
				entry.Path, entry.Owner, parent.Path)
		}
	}
	if err != nil {
		return entry, err
	}
	restricted, err := t.restrictEntry(entry, parent, former)
	if restricted.Attributes.GetMode() != entry.Attributes.GetMode() {
		if t.restrictedCount++; !t.predatesFormat(4) {
			err = cmp.Or(err, t.access.checkNotShared(entry, "take, out of a private directory,"))
		}
	}
	return restricted, err
}

// recordFormerAncestors is called for an upload that goes on, before a directory above its root is moved or removed.
func (t *transaction) recordFormerAncestors(upload Upload) error {
	parent, err := t.NewAccess(nil).getParent(Entry{Path: upload.Root})
	if !parent.IsDirectory() || t.predatesFormat(3) {
		return err
	}
	for _, next := range listProtections(parent.self) {
		upload.addFormerProtection(next)
		t.writeUpload(upload)
	}
	return nil
}

// recordTakenAncestors gives a new upload the protection of each private directory
// that the caller had at or above its root, and whose path an excluded user has taken since.
func (t *transaction) recordTakenAncestors(upload *Upload) error {
	deepest, err := t.access.findDeepestEntry(upload.Root, false)
	protections, listErr := t.access.listTakenPathProtections(cmp.Or(deepest.self, deepest.above))
	for _, next := range protections {
		upload.addFormerProtection(next)
	}
	return cmp.Or(ignoreRefusal(err), listErr)
}

func (u *Upload) addFormerProtection(former protection) {
	if former.modePendingFrom = 0; !slices.Contains(u.listFormerProtections(), former) {
		u.ancestors = append(slices.Clip(u.ancestors), &pb.Ancestor{Owner: former.owner, Group: former.group, Mode: former.mode})
	}
}

func (u Upload) listFormerProtections() (protections []protection) {
	for _, ancestor := range u.ancestors {
		protections = append(protections, protection{owner: ancestor.GetOwner(), group: ancestor.GetGroup(), mode: ancestor.GetMode()})
	}
	return protections
}

// maySearchFormerAncestors reports whether the caller could search the directories that have left the path of an upload's root.
func (a *Access) maySearchFormerAncestors(upload Upload) bool {
	return !slices.ContainsFunc(upload.listFormerProtections(), func(former protection) bool { return !a.Permits(RightSearch, former.newDirectory()) })
}

// savedFile is the update of a SaveFiles command that is being executed. It is zero in any other command.
type savedFile struct {
	upload     Upload
	closedBits uint32
	result     *pb.FileResult
	isStaged   bool // it may write below a staging directory
}

// choosePredecessor returns the entry whose mode limits that of a saved one, or nil, and gives entry its group.
func (t *transaction) choosePredecessor(entry *Entry, path string, replaced *Entry) (*Entry, error) {
	isNewDirectory := entry.IsDirectory() && (replaced == nil || replaced.modePendingFrom == t.saving.upload.ID || replaced.modePendingFrom == anyUpload)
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
		final = final.withMode(final.Attributes.GetMode() & replaced.Attributes.GetMode())
	}
	if entry.Group != final.Group {
		entry.Group, err = t.access.chooseNarrowerGroup(final.Group, entry.Group)
	}
	if entry.hasProvisionalGroup = entry.Group != final.Group; entry.hasProvisionalGroup {
		mode := final.Attributes.GetMode()
		final = final.withMode(mode &^ (^mode >> 3 & 0o007)) // members of its group may now count as others
	}
	return &final, err
}

// chooseFormerDirectory is choosePredecessor by the directories that have left path.
func (t *transaction) chooseFormerDirectory(entry *Entry, path string) (replaced *Entry, _ error) {
	recreated, hadOwnGroup, err := t.findRecreatedDirectory(path, entry.Group)
	if recreated.IsDirectory() && recreated.getProtection().hidesAnything() {
		replaced, entry.Group = &recreated, recreated.Group
	} else if hadOwnGroup {
		entry.Group = recreated.Group
	}
	return replaced, err
}

// restrictSavedEntry is restrictEntry for an entry whose attributes come from a client. It
// is at path in parent, where it succeeds replaced unless that is nil.
func (t *transaction) restrictSavedEntry(entry Entry, path string, parent Entry, replaced *Entry) (Entry, error) {
	if t.predatesFormat(3) {
		return entry, nil
	}
	upload, requestedMode := t.saving.upload, entry.Attributes.GetMode()
	entry.modeSentBy, entry.modeSource = upload.ID, crc32.ChecksumIEEE(upload.Source)
	var err error
	if t.saving.isStaged {
		if path, parent, replaced, err = t.resolveStagedSave(&entry, path, parent, replaced); err != nil {
			return entry, err
		}
	}
	replaced, err = t.choosePredecessor(&entry, path, replaced)
	if err := cmp.Or(err, t.checkSymlinkPath(entry, path)); err != nil {
		return entry, err
	}
	if replaced != nil && (entry.IsFile() && replaced.IsFile() || entry.IsDirectory()) {
		if !replaced.HasSourceMode() || replaced.Owner != t.caller.GetName() {
			entry.modeSentBy = 0
		}
		if !t.isSourceChmodOf(entry, *replaced) {
			entry = entry.withMode(filemode.LimitReplacement(requestedMode, replaced.Attributes.GetMode(), entry.IsDirectory()))
		}
	}
	isParentFixed, err := t.hasFixedMode(parent)
	if err != nil {
		return entry, err
	}
	var former []protection
	if !t.predatesFormat(4) { // an upload of the gateway or of Python has the root "/"
		if former, err = t.access.listTakenPathProtections(parent.self); err != nil {
			return entry, err
		}
	}
	if isParentFixed || path == upload.Root {
		former = append(former, upload.listFormerProtections()...)
	}
	if isParentFixed && t.saving.closedBits != 0 {
		former = append(former, protection{owner: t.caller.GetName(), group: entry.Group, mode: 0o777 &^ t.saving.closedBits})
	}
	entry, err = t.restrictEntry(entry, parent, former)
	if mode := entry.Attributes.GetMode(); mode != requestedMode && t.saving.result != nil {
		t.saving.result.Mode = new(mode)
	}
	return entry, err
}

// isSourceChmodOf reports whether a difference between two modes can only come from a chmod of
// their source: it appeared at one local path, during one upload or without a new modification time. A directory
// needs the latter, because one that was created anew would open the saved files of its predecessor.
func (t *transaction) isSourceChmodOf(e, replaced Entry) bool {
	isSameUpload := e.modeSentBy == replaced.modeSentBy && (!e.IsDirectory() || t.predatesFormat(4))
	hasSameTime := e.Attributes.GetModTimeSeconds() == replaced.Attributes.GetModTimeSeconds() && e.Attributes.GetModTimeNanos() == replaced.Attributes.GetModTimeNanos()
	return e.HasSourceMode() && e.modeSource != 0 && e.modeSource == replaced.modeSource && (isSameUpload || hasSameTime)
}

// hasFixedMode reports whether a directory keeps its mode when the caller saves another onto it. Besides another user's,
// that is a sticky one which holds other users' entries: a new mode would lock them out, or expose their entries to removal.
func (t *transaction) hasFixedMode(entry Entry) (bool, error) {
	if entry.Path == rootPath || !t.mayModify(entry.Owner) {
		return true, nil
	}
	if entry.Attributes.GetMode()&stickyBit == 0 || t.isFormat1Command {
		return false, nil
	}
	directory, err := t.getDirectory(entry.Directory)
	return err == nil && directory.summary.hasOtherOwner(entry.Owner), err
}
