package trees

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxMergedEntries bounds the work of a move into an existing directory, whose entries move one by one.
// A subdirectory that only the source has counts as one entry, whatever its size.
const maxMergedEntries = 1 << 15

// levelsPerMergedEntry is the number of ancestors whose update costs as much as one more merged entry.
const levelsPerMergedEntry = 32

// MoveTree executes the command that moves a file or a tree.
func (t *Transaction) MoveTree(request *pb.MoveRequest) (*pb.MoveResponse, error) {
	source, err := t.Access.RequireEntry(string(request.GetSource()))
	destinationPath := string(request.GetDestination())
	if err := cmp.Or(err, core.ValidatePath(destinationPath), t.CheckRequiredDirectory(string(request.GetRequiredDirectory()))); err != nil {
		return nil, err
	}
	if exnode.IsWithin(destinationPath, source.Path) || source.IsDirectory() && exnode.IsWithin(source.Path, destinationPath) {
		return nil, core.Reject(connect.CodeInvalidArgument, "cannot move %q to %q: one contains the other", source.Path, destinationPath)
	}
	if t.IsFormat1Command {
		return t.moveFormat1Batch(source, destinationPath, string(request.GetCursor()))
	}
	if version := exnode.Version(request.GetIfSourceVersion()); version != 0 {
		if err := t.CheckUnchangedSince(source.Path, &source, version); err != nil {
			return nil, err
		}
	}
	totals, err := t.CountListableTree(source)
	if err := cmp.Or(err, t.Access.Check(namespace.RightUnlink, source), t.Access.CheckNotShared(source, "move")); err != nil {
		return nil, err
	}
	if err := cmp.Or(t.CheckPathLengths(source, destinationPath), t.AbortUploadsInto(source)); err != nil {
		return nil, err
	}
	mover := TreeMover{Transaction: t}
	if !source.IsDirectory() { // only a file that is moved by itself replaces another
		mover.DisplaceFile = func(file namespace.Entry) error {
			return cmp.Or(t.Access.Check(namespace.RightUnlink, file), t.DiscardOverwrittenFile(file))
		}
	}
	if err = mover.MoveEntry(source, destinationPath); err == nil && source.IsFile() && !t.PredatesFormat(4) {
		err = t.PropagateChanges()
		err = cmp.Or(err, t.AdmitChange(t.Space, t.Charges.Space.Live)) // the file may have inherited more replicas
	}
	return &pb.MoveResponse{Entries: totals.CountEntries(), RestrictedEntries: t.RestrictedCount}, err
}

// TreeMover executes one move. After an error, some of the entries may have moved.
type TreeMover struct {
	*Transaction
	DisplaceFile func(namespace.Entry) error                            // without it, a file at the destination is a conflict
	Inherit      func(existing, source namespace.Entry) namespace.Entry // if set, it returns source as the successor of a displaced file
	mergedCount  int
}

// MoveEntry moves source to destinationPath, or merges it into the directory there.
func (m *TreeMover) MoveEntry(source namespace.Entry, destinationPath string) error {
	m.WriteTombstone(source, m.Caller.GetName())
	destination, err := m.FindTarget(destinationPath)
	err = cmp.Or(err, m.CheckSymlinkPath(source, destinationPath))
	switch existing := destination.Existing; {
	case err != nil:
		return err
	case existing == nil:
	case existing.IsDirectory() != source.IsDirectory():
		return privacy.NewTypeConflictError(*existing)
	case existing.IsDirectory():
		return m.mergeDirectory(source, *existing)
	case m.DisplaceFile == nil:
		return core.Reject(connect.CodeFailedPrecondition, "%q already exists", destinationPath)
	default:
		if err := m.DisplaceFile(*existing); err != nil {
			return err
		} else if err := m.InheritPolicies(*existing, source); err != nil {
			return err
		} else if m.Inherit != nil {
			source = m.Inherit(*existing, source)
		}
	}
	if err := cmp.Or(m.RecordRemoval(source, destinationPath), m.AttachEntry(source, destination)); err != nil {
		return err
	}
	// A merge confirms nothing: it would make a tree of two uploads' files read as the whole of one.
	if !source.IsDirectory() && m.mergedCount == 0 && !m.PredatesFormat(6) {
		if err := m.ConfirmPath(pending.Upload{}, destinationPath); err != nil {
			return err
		}
	}
	return m.MoveOpenName(source, destinationPath, destination.Existing)
}

// mergeDirectory moves the children and marks of source into destination, which keeps its owner and attributes.
func (m *TreeMover) mergeDirectory(source, destination namespace.Entry) error {
	if err := m.Access.CheckRead(source); err != nil {
		return err
	} else if source.Output.GetIsPublished() && destination.Output.GetIsPublished() {
		return core.Reject(connect.CodeFailedPrecondition, "%q and %q are published outputs, which never merge; remove the second first",
			source.Path, destination.Path)
	}
	// The children's names go too, so a class that may search source but not list it counts as excluded.
	for child, err := range m.ScanChildren(source.WithoutUnlistedSearch().WithParent(source.Above), "") {
		m.mergedCount++
		if !m.PredatesFormat(3) {
			m.mergedCount += (strings.Count(source.Path, "/") + strings.Count(destination.Path, "/")) / levelsPerMergedEntry
		}
		if m.mergedCount > maxMergedEntries {
			return core.Reject(connect.CodeFailedPrecondition, "%q exists, and a move merges at most %d entries into existing directories, or fewer in a deep tree", destination.Path, maxMergedEntries)
		}
		if err == nil {
			err = m.Access.Check(namespace.RightUnlink, child)
		}
		if err == nil && !m.PredatesFormat(4) {
			err = m.Access.CheckNotShared(child, "move")
		}
		if err == nil && child.IsStagingDirectory() && !m.PredatesFormat(6) {
			err = m.mergeStagingDirectory(child, destination)
		} else if err == nil {
			err = m.MoveEntry(child, core.JoinPath(destination.Path, child.Name))
		}
		if err != nil {
			return err
		}
	}
	m.GetTreeChange(source.Parent).HasMove, m.GetTreeChange(destination.Directory).HasMove = true, true
	if err := m.RecordRemoval(source, destination.Path); err != nil {
		return err
	}
	if !m.IsStagedPath(source.Path) { // otherwise RecordRemoval has recorded no change
		m.Changes[len(m.Changes)-1].Removal.IsMerge = true
	}
	if m.WriteMoveTombstone(source, destination); source.GetProtection().HidesAnything() {
		m.WriteDeletedTombstone(source)
	}
	return cmp.Or(m.CopyDirectMarks(source.Directory, destination.Directory), m.DeleteEntry(source))
}

// mergeStagingDirectory moves the outputs of source into the staging directory of the same name in parent, which it creates if needed.
// Each output is restricted by itself, because it will leave that directory when its run closes.
func (m *TreeMover) mergeStagingDirectory(source, parent namespace.Entry) error {
	destination, exists, err := m.GetChild(parent, source.Name, true)
	if err != nil {
		return err
	} else if !exists {
		destination = m.CreateEntry(parent, source.Name, namespace.Entry{Attributes: source.Attributes, Owner: source.Owner, Group: source.Group, Output: source.Output})
	}
	for output, err := range m.ScanChildren(source, "") {
		_, isTaken, lookupErr := m.GetChild(destination, output.Name, true)
		if m.mergedCount++; isTaken {
			return core.Reject(connect.CodeFailedPrecondition, `%q and %q both have an unpublished output %q; run "depotfs uploads abort" on one of them first`,
				source.Above.Path, parent.Path, output.Name)
		} else if err := cmp.Or(err, lookupErr); err != nil {
			return err
		} else if err := m.AttachEntry(output, privacy.Target{Path: core.JoinPath(destination.Path, output.Name), Ancestor: destination}); err != nil {
			return err
		}
	}
	return m.DeleteEntry(source)
}
