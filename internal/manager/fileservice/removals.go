package fileservice

import (
	"path"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// addUnknownRemovals is for a follower that is behind the change log. It says whether anything may have left the tree after a revision.
func (f *changeFeed) addUnknownRemovals(after catalog.Revision) error {
	entry, found, err := f.access.GetEntry(f.root)
	var tree catalog.Tree
	if found && entry.IsDirectory() {
		tree, err = f.view.GetTree(entry)
	}
	// The publication of an output counts as a move, not as a removal: it loses nothing, but a copy may be its predecessor's.
	isIncomplete := !found || tree.LastRemoval > after && entry.GetOutputPath() == ""
	if after != 0 && (isIncomplete || tree.LastMove > after) {
		f.response.Removals = []*pb.Removal{{Path: []byte(f.root), IsDirectory: true, IsIncomplete: isIncomplete, IsApproximate: true}}
	}
	return err
}

// listRemovals describes the removals from the tree at root. Those that exceed a page are merged into one that is approximate.
func listRemovals(access *catalog.Access, root string, changes []catalog.Change) (removals []*pb.Removal) {
	names, pathBytes := newPastNames(access, root, changes), 0
	hadNewData, hadArrived := findRemovalsOfNewData(root, changes)
	merged := &pb.Removal{Path: []byte(root), IsDirectory: true, IsApproximate: true}
	for index, change := range slices.Backward(changes) {
		if !affectsTree(change, root) {
			continue
		}
		if change.Kind == catalog.EntryRemoved {
			removal := describeRemoval(names, index, hadNewData[index])
			removal.WasInPlace = removal.GetDestination() != nil && !hadArrived[index]
			if pathBytes += len(removal.GetPath()) + len(removal.GetDestination()); pathBytes <= maxPageFileBytes {
				removals = append(removals, removal)
			} else {
				merged.Revision, merged.Version = removal.GetRevision(), max(merged.GetVersion(), removal.GetVersion())
				merged.IsIncomplete = merged.GetIsIncomplete() || removal.GetIsIncomplete() && removal.GetDestination() == nil
			}
		}
	}
	if pathBytes > maxPageFileBytes {
		removals = append(removals, merged)
	}
	slices.Reverse(removals)
	return removals
}

func describeRemoval(names pastNames, index int, hadNewData bool) *pb.Removal {
	change := names.changes[index]
	removed := change.Removal
	visible, isHidden := names.findVisiblePrefix(change.Path, index)
	removal := &pb.Removal{
		Path: []byte(visible), IsDirectory: removed.IsDirectory || isHidden, IsApproximate: isHidden,
		Revision: uint64(change.Revision), Version: uint64(removed.Version), IsIncomplete: hadNewData && !removed.IsWithdrawal || removed.WasUnfinished,
	}
	if !isHidden {
		removal.IsReplacement = removed.IsReplacement
		if !exnode.IsWithin(names.present.root, change.Path) {
			removal.OutputPath = []byte(removed.OutputPath)
		}
	}
	if removed.Destination == "" || !exnode.IsWithin(removed.Destination, names.present.root) {
		return removal
	}
	if _, isDestinationHidden := names.findVisiblePrefix(removed.Destination, index); isHidden || isDestinationHidden {
		removal.Version, removal.IsIncomplete = 0, false // nothing is lost: the follower gets the destination as a new entry
	} else {
		removal.Destination, removal.IsIncomplete, removal.IsMerge = []byte(removed.Destination), hadNewData, removed.IsMerge
	}
	return removal
}

// findRemovalsOfNewData returns the indexes of the removals that took away data which an earlier one of changes had brought.
// arrivalIndexes are those for which that change had brought the removed entry itself, or a directory above it.
func findRemovalsOfNewData(root string, changes []catalog.Change) (indexes, arrivalIndexes map[int]bool) {
	indexes, arrivalIndexes = map[int]bool{}, map[int]bool{}
	containsNewData, hasArrived := map[string]bool{}, map[string]bool{}
	for index, change := range changes {
		switch {
		case !affectsTree(change, root) || exnode.IsStagedPath(change.Path):
		case change.HasNewData || change.Kind == catalog.TreeArrived:
			hasArrived[change.Path] = true
			for ancestor := change.Path; !containsNewData[ancestor]; ancestor = path.Dir(ancestor) {
				containsNewData[ancestor] = true
			}
		case change.Kind == catalog.EntryRemoved:
			for ancestor := change.Path; ancestor != "/" && !arrivalIndexes[index]; ancestor = path.Dir(ancestor) {
				arrivalIndexes[index] = hasArrived[ancestor]
			}
			indexes[index] = containsNewData[change.Path] || arrivalIndexes[index]
		}
	}
	return indexes, arrivalIndexes
}
