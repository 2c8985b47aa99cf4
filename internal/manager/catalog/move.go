package catalog

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxMergedEntries bounds the work of a move into an existing directory, whose entries move one by one.
// A subdirectory that only the source has counts as one entry, whatever its size.
const maxMergedEntries = 1 << 15

// levelsPerMergedEntry is the number of ancestors whose update costs as much as one more merged entry.
const levelsPerMergedEntry = 32

func (t *transaction) moveTree(request *pb.MoveRequest) (*pb.MoveResponse, error) {
	source, err := t.access.RequireEntry(string(request.GetSource()))
	destinationPath := string(request.GetDestination())
	if err := cmp.Or(err, ValidatePath(destinationPath), t.checkRequiredDirectory(string(request.GetRequiredDirectory()))); err != nil {
		return nil, err
	}
	if exnode.IsWithin(destinationPath, source.Path) || source.IsDirectory() && exnode.IsWithin(source.Path, destinationPath) {
		return nil, reject(connect.CodeInvalidArgument, "cannot move %q to %q: one contains the other", source.Path, destinationPath)
	}
	if t.isFormat1Command {
		return t.moveFormat1Batch(source, destinationPath, string(request.GetCursor()))
	}
	if version := exnode.Version(request.GetIfSourceVersion()); version != 0 {
		if err := t.checkUnchangedSince(source.Path, &source, version); err != nil {
			return nil, err
		}
	}
	totals, err := t.countListableTree(source)
	if err := cmp.Or(err, t.access.Check(RightUnlink, source), t.access.checkNotShared(source, "move")); err != nil {
		return nil, err
	}
	if err := cmp.Or(t.checkPathLengths(source, destinationPath), t.abortUploadsInto(source)); err != nil {
		return nil, err
	}
	mover := treeMover{transaction: t}
	if !source.IsDirectory() { // only a file that is moved by itself replaces another
		mover.displaceFile = func(file Entry) error {
			return cmp.Or(t.access.Check(RightUnlink, file), t.discardOverwrittenFile(file))
		}
	}
	if err = mover.moveEntry(source, destinationPath); err == nil && source.IsFile() && !t.predatesFormat(4) {
		err = t.propagateChanges()
		err = cmp.Or(err, t.admitChange(t.space, t.charges.space.live)) // the file may have inherited more replicas
	}
	return &pb.MoveResponse{Entries: totals.CountEntries(), RestrictedEntries: t.restrictedCount}, err
}

// countTree counts an entry and its descendants.
func (r *reader) countTree(root Entry) (Totals, error) {
	if !root.IsDirectory() {
		return root.getOwnTotals(), nil
	}
	tree, err := r.GetTree(root)
	return tree.add(root.getOwnTotals(), 1), err
}

// checkPathLengths rejects moving a tree to a path below which one of its entries could not be named.
func (r *reader) checkPathLengths(root Entry, destinationPath string) error {
	limit := exnode.MaxPathLength - len(destinationPath) + len(root.Path)
	mayExceedLimit := func(entry Entry) (bool, error) {
		directory, err := r.getDirectory(entry.Directory)
		return err == nil && len(entry.Path)+directory.maxPathLength > limit, err
	}
	for entry, err := range r.ScanDescendants(root, Walk{Descend: mayExceedLimit}) {
		if err != nil {
			return err
		}
		if excess := len(entry.Path) - limit; excess > 0 {
			return reject(connect.CodeInvalidArgument, "a path below %q would have %d bytes, the limit is %d", destinationPath, exnode.MaxPathLength+excess, exnode.MaxPathLength)
		}
	}
	return nil
}

// treeMover executes one move. After an error, some of the entries may have moved.
type treeMover struct {
	*transaction
	displaceFile func(Entry) error                  // without it, a file at the destination is a conflict
	inherit      func(existing, source Entry) Entry // if set, it returns source as the successor of a displaced file
	mergedCount  int
}

func (m *treeMover) moveEntry(source Entry, destinationPath string) error {
	m.writeTombstone(source, m.caller.GetName())
	destination, err := m.findTarget(destinationPath)
	err = cmp.Or(err, m.checkSymlinkPath(source, destinationPath))
	switch existing := destination.existing; {
	case err != nil:
		return err
	case existing == nil:
	case existing.IsDirectory() != source.IsDirectory():
		return newTypeConflictError(*existing)
	case existing.IsDirectory():
		return m.mergeDirectory(source, *existing)
	case m.displaceFile == nil:
		return reject(connect.CodeFailedPrecondition, "%q already exists", destinationPath)
	default:
		if err := m.displaceFile(*existing); err != nil {
			return err
		} else if err := m.inheritPolicies(*existing, source); err != nil {
			return err
		} else if m.inherit != nil {
			source = m.inherit(*existing, source)
		}
	}
	if err := cmp.Or(m.recordRemoval(source, destinationPath), m.attachEntry(source, destination)); err != nil {
		return err
	}
	return m.moveOpenName(source, destinationPath, destination.existing)
}

// attachEntry moves an entry, which may be in the trash, to a target that is unused by now.
func (t *transaction) attachEntry(entry Entry, destination target) error {
	_, name := splitPath(destination.path)
	parent := t.createParents(destination, entry.Attributes.GetModTimeSeconds())
	entry, err := t.restrictMovedEntry(entry, parent)
	if err != nil {
		return err
	}
	t.writeMoveTombstone(entry, parent)
	moved, err := t.relinkEntry(entry, parent, name)
	if err == nil {
		t.recordArrival(moved)
	}
	return err
}

// mergeDirectory moves the children and marks of source into destination, which keeps its owner and attributes.
func (m *treeMover) mergeDirectory(source, destination Entry) error {
	if err := m.access.CheckRead(source); err != nil {
		return err
	} else if source.output.GetIsPublished() && destination.output.GetIsPublished() {
		return reject(connect.CodeFailedPrecondition, "%q and %q are published outputs, which never merge; remove the second first",
			source.Path, destination.Path)
	}
	// The children's names go too, so a class that may search source but not list it counts as excluded.
	for child, err := range m.scanChildren(source.withoutUnlistedSearch().withParent(source.above), "") {
		m.mergedCount++
		if !m.predatesFormat(3) {
			m.mergedCount += (strings.Count(source.Path, "/") + strings.Count(destination.Path, "/")) / levelsPerMergedEntry
		}
		if m.mergedCount > maxMergedEntries {
			return reject(connect.CodeFailedPrecondition, "%q exists, and a move merges at most %d entries into existing directories, or fewer in a deep tree", destination.Path, maxMergedEntries)
		}
		if err == nil {
			err = m.access.Check(RightUnlink, child)
		}
		if err == nil && !m.predatesFormat(4) {
			err = m.access.checkNotShared(child, "move")
		}
		if err == nil {
			err = m.moveEntry(child, joinPath(destination.Path, child.name))
		}
		if err != nil {
			return err
		}
	}
	m.getTreeChange(source.parent).hasMove, m.getTreeChange(destination.Directory).hasMove = true, true
	if err := m.recordRemoval(source, destination.Path); err != nil {
		return err
	}
	m.changes[len(m.changes)-1].Removal.IsMerge = true
	if m.writeMoveTombstone(source, destination); source.getProtection().hidesAnything() {
		m.writeDeletedTombstone(source)
	}
	return cmp.Or(m.copyDirectMarks(source.Directory, destination.Directory), m.deleteEntry(source))
}
