package saving

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/catalog/trees"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// checkNotFromFormat4Watch rejects a whole command, which ends its client. After the rejection
// of single updates, that would go on saving into directories that have no mark.
func (r *Reader) checkNotFromFormat4Watch(updates []*pb.FileUpdate) error {
	if !r.PredatesFormat(5) && slices.ContainsFunc(updates, func(update *pb.FileUpdate) bool {
		expectation := update.GetDeclaration().GetExpectation()
		return expectation == pb.Expectation_EXPECTATION_FORMAT4_OPEN || expectation == pb.Expectation_EXPECTATION_SHARED ||
			len(update.GetDeclaration().GetOtherUploadIds()) > 0 || len(update.GetRenamedFrom()) > 0
	}) {
		return core.Reject(connect.CodeFailedPrecondition, "this client guesses the outputs of a run; upgrade depotfs, and name them with --output")
	}
	return nil
}

// Up to format 4, a watch replayed the renames in its source.
// Only such log entries, and the access tombstones that they have left, need this file.

// maxSearchedEntries bounds the search of a tree for only copies. A larger tree is taken to hold one.
const maxSearchedEntries, maxFormat3SearchedEntries = 1 << 20, 1 << 13

// renameEntry repeats a rename in the upload's source. Unlike a move, it ends no upload.
func (s *fileSaver) renameEntry(oldPath, newPath string, mergesDirectory bool) error {
	if err := core.ValidatePath(oldPath); err != nil {
		return err
	} else if !exnode.IsWithin(oldPath, s.upload.Root) || exnode.IsWithin(newPath, oldPath) || exnode.IsWithin(oldPath, newPath) {
		return core.Reject(connect.CodeInvalidArgument, "cannot rename %q to %q in the upload of %q", oldPath, newPath, s.upload.Root)
	}
	source, err := s.Access.RequireEntry(oldPath)
	if err != nil {
		return err
	}
	destination, err := s.FindTarget(newPath)
	if err := cmp.Or(err, s.CheckDetachable(source), s.CheckPathLengths(source, newPath), s.CheckSymlinkPath(source, newPath)); err != nil {
		return err
	}
	renamed := source
	if existing := destination.Existing; existing != nil && mergesDirectory && existing.IsDirectory() && source.IsDirectory() {
		mover := trees.TreeMover{Transaction: s.lower.Transaction, DisplaceFile: s.displaceEntry, Inherit: s.inheritAccess}
		return cmp.Or(s.ReviewMarks(source.Parent), mover.MoveEntry(source, newPath), s.applyAccessTombstones(newPath))
	} else if existing != nil {
		if err := s.displaceEntry(*existing); err != nil {
			return err
		} else if err := cmp.Or(s.writeAccessTombstones(*existing), s.InheritPolicies(*existing, source)); err != nil {
			return err
		}
		s.WriteTombstone(*existing, s.Caller.GetName())
		renamed = s.inheritAccess(*existing, source)
	}
	s.WriteTombstone(renamed, s.Caller.GetName())
	if err := cmp.Or(s.ReviewMarks(source.Parent), s.RecordRemoval(source, newPath)); err != nil {
		return err
	}
	s.Changes[len(s.Changes)-1].Removal.MayWidenAccess = renamed.Group != source.Group || renamed.Attributes.GetMode()&^source.Attributes.GetMode() != 0
	if err := s.AttachEntry(renamed, destination); err != nil {
		return err
	}
	return cmp.Or(s.writeAccessTombstones(source), s.applyAccessTombstones(newPath), s.settleProvisionalGroups(newPath, destination.Existing))
}

// inheritAccess returns source with the group and mode that a commit over existing would give it. If source is another
// user's, or its mode is not that of its own source, it keeps its group and only loses bits.
func (s *fileSaver) inheritAccess(existing, source namespace.Entry) namespace.Entry {
	if existing.IsDirectory() && source.IsDirectory() && existing.ModePendingFrom == 0 || existing.IsFile() && source.IsFile() {
		if source.Owner != s.Caller.GetName() || !source.HasSourceMode() && !source.HasProvisionalGroup {
			allowed := existing.Attributes.GetMode()
			if source.Group != existing.Group {
				allowed = allowed&0o007<<3 | allowed&0o007
			}
			return source.WithMode(source.Attributes.GetMode() & filemode.LimitReplacement(source.Attributes.GetMode(), allowed, source.IsDirectory()))
		}
		if source.Group, source.HasProvisionalGroup = existing.Group, false; !existing.HasSourceMode() || existing.Owner != s.Caller.GetName() {
			source.ModeSentBy = 0
		}
		if !s.IsSourceChmodOf(source, existing) {
			source = source.WithMode(filemode.LimitReplacement(source.Attributes.GetMode(), existing.Attributes.GetMode(), source.IsDirectory()))
		}
	}
	return source
}

// displaceEntry takes an entry out of the way of a rename. It writes nothing if it is rejected.
func (s *fileSaver) displaceEntry(entry namespace.Entry) error {
	if err := cmp.Or(s.CheckDetachable(entry), s.ReviewMarks(entry.Parent)); err != nil {
		return err
	}
	if isPreserved, err := s.mayContainOnlyCopy(entry); err != nil {
		return err
	} else if isPreserved {
		return s.MoveToNumberedName(entry)
	} else if err := s.Access.CheckRemoveDescendants(entry); err != nil {
		return err
	} else if entry.IsDirectory() { // followers must not merge its successor into their copy
		return cmp.Or(s.RecordRemoval(entry, ""), s.MoveToTrash(entry, true))
	}
	return s.MoveToTrash(entry, true)
}

func (t *Transaction) mayContainOnlyCopy(root namespace.Entry) (bool, error) {
	if !root.IsDirectory() {
		return t.MayBeOnlyCopy(&root), nil
	}
	entryCount, limit := 0, maxSearchedEntries
	if t.PredatesFormat(4) {
		limit = maxFormat3SearchedEntries
	}
	for entry, err := range t.ScanDescendants(root, namespace.Walk{}) {
		if entryCount++; err != nil || entryCount > limit || t.MayBeOnlyCopy(&entry) {
			return true, err
		}
	}
	return false, nil
}

// An upload's rename takes a whole tree from its paths, and the next version of each entry may arrive by another rename, or
// by a commit much later. What chmod or chown has set waits for it in an access tombstone, which is keyed by owner and path.

// A tree with more than namespace.MaxSuccessionEntries entries, or more that need a tombstone, is succeeded by a private one.
const maxAccessTombstones = 1 << 15

// writeAccessTombstones takes a tree that a rename has taken from root.Path.
func (t *Transaction) writeAccessTombstones(root namespace.Entry) error {
	var kept []namespace.Entry
	entryCount := 0
	for entry, err := range t.ScanTree(root, namespace.Walk{}) {
		if err != nil {
			return err
		} else if entryCount++; entryCount > namespace.MaxSuccessionEntries || len(kept) == maxAccessTombstones {
			root.ModeSentBy = 0
			kept = []namespace.Entry{root.WithMode(root.Attributes.GetMode() &^ 0o077)}
			break
		}
		hasMode := entry.IsFile() || entry.IsDirectory() && entry.ModePendingFrom == 0
		if hasMode && entry.Owner == t.Caller.GetName() && (!entry.HasSourceMode() || entry.Group != root.Above.Group) {
			kept = append(kept, entry)
		}
	}
	for _, entry := range kept {
		t.HasAccessTombstones = new(true)
		t.SetTombstone(t.EncodeAccessTombstoneKey(entry.Path), &pb.TombstoneRecord{Entry: t.EncodeEntry(entry)})
	}
	return nil
}

// applyAccessTombstones takes the path to which a rename has moved a tree.
func (s *fileSaver) applyAccessTombstones(rootPath string) error {
	pathOffset := len(s.EncodeAccessTombstoneKey("")) - 1
	paths, _, err := core.Collect(rowstore.ScanRange(&s.Rows, rowstore.WithPrefix(s.EncodeAccessTombstoneKey(exnode.DirectoryPrefix(rootPath))),
		func(suffix, _ []byte) (string, error) { return string(suffix[pathOffset:]), nil }), -1)
	for _, path := range append(paths, rootPath) {
		err = cmp.Or(err, s.applyAccessTombstone(path))
	}
	return err
}

func (s *fileSaver) applyAccessTombstone(path string) error {
	successor, found, err := s.GetEntry(path)
	if !found || successor.Owner != s.Caller.GetName() || successor.ModePendingFrom != 0 { // see findRecreatedDirectory for that
		return err
	}
	former, err := s.TakeAccessTombstone(path)
	if former == nil {
		return err
	}
	if !s.PredatesFormat(4) {
		if err := cmp.Or(s.PropagateChanges(), s.Access.CheckNotShared(successor, "change the mode of")); err != nil {
			return core.IgnoreRefusal(err)
		}
	}
	s.UpdateEntry(successor, s.inheritAccess(*former, successor))
	return err
}

// settleProvisionalGroups takes the path to which a rename has moved a tree, and the entry that it has replaced, or nil. Each
// descendant that still has a provisional group gets that of its counterpart there, or else of its parent.
func (t *Transaction) settleProvisionalGroups(path string, replaced *namespace.Entry) error {
	if t.PredatesFormat(4) {
		return nil
	}
	root, found, err := t.GetEntry(path)
	if !found || root.HasProvisionalGroup {
		return err
	}
	entryCount := 0
	for entry, err := range t.ScanDescendants(root, namespace.Walk{}) {
		if entryCount++; err != nil || entryCount > namespace.MaxSuccessionEntries || t.Budget.ExceedsFraction(2) {
			return err
		} else if !entry.HasProvisionalGroup || entry.Owner != t.Caller.GetName() {
			continue
		}
		updated := entry
		updated.Group, updated.HasProvisionalGroup = entry.Above.Group, false
		if replaced != nil {
			if counterpart, found, err := t.GetDescendant(*replaced, entry.Path[len(root.SortKey()):]); err != nil {
				return err
			} else if found {
				updated.Group = counterpart.Group
			}
		}
		t.UpdateEntry(entry, updated)
	}
	return nil
}
