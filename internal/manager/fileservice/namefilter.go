package fileservice

import (
	"path"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// nameFilter decides which paths of the change log a caller may be told: those that a recursive listing of root
// shows at present.
type nameFilter struct {
	access     *catalog.Access
	root       string
	isListable map[string]bool
}

func newNameFilter(access *catalog.Access, root string) nameFilter {
	return nameFilter{access: access, root: root, isListable: map[string]bool{}}
}

// findVisiblePrefix returns entryPath, or else the outermost directory that hides it. An ancestor of the root becomes the root.
func (f nameFilter) findVisiblePrefix(entryPath string) (visible string, isHidden bool) {
	return findListedPrefix(f.root, entryPath, f.mayList)
}

func findListedPrefix(root, entryPath string, mayList func(directory string) bool) (visible string, isHidden bool) {
	if exnode.IsWithin(root, entryPath) {
		return root, false
	}
	parent, isHidden := findListedPrefix(root, path.Dir(entryPath), mayList)
	if isHidden || !mayList(parent) {
		return parent, true
	}
	return entryPath, false
}

func (f nameFilter) mayList(directory string) bool {
	if _, isKnown := f.isListable[directory]; !isKnown {
		entry, found, _ := f.access.GetEntry(directory) // a failed lookup hides the directory's entries
		f.isListable[directory] = found && entry.IsDirectory() && f.access.MayRead(entry)
	}
	return f.isListable[directory]
}

// maxTracedMoves bounds the work for one directory. One that has been moved more often counts as unlistable.
const maxTracedMoves = 16

// pastNames is a [nameFilter] for the time of each change. It follows the moves within its root. Unless it says otherwise, a move only
// restricts a directory's mode, so one that may be listed at its present path could be listed before.
// The log has no past permissions, so the present ones count only back to the last change that replaced the directory or changed its access.
type pastNames struct {
	present nameFilter
	changes []catalog.Change
	// indexes has, by path, the indexes of the changes that replace a tree or may change the caller's access to it.
	indexes map[string][]int
}

func newPastNames(access *catalog.Access, root string, changes []catalog.Change) pastNames {
	names := pastNames{present: newNameFilter(access, root), changes: changes, indexes: map[string][]int{}}
	for index, change := range changes {
		keepsAccess := change.Kind == catalog.TreeExposed && (access.IsAdmin || change.Exposure != nil && !slices.Contains(change.Exposure.Users, access.User))
		if affectsTree(change, root) && change.AffectsEntries() && change.AffectsDescendants() && !keepsAccess {
			names.indexes[change.Path] = append(names.indexes[change.Path], index)
		}
	}
	return names
}

// findVisiblePrefix is [nameFilter.findVisiblePrefix] just after the change at index.
func (n pastNames) findVisiblePrefix(entryPath string, index int) (visible string, isHidden bool) {
	return findListedPrefix(n.present.root, entryPath, func(directory string) bool { return n.mayList(directory, index) })
}

func (n pastNames) mayList(directory string, index int) bool {
	for range maxTracedMoves {
		if index = n.findNextChange(directory, index); index == len(n.changes) {
			return n.present.mayList(directory)
		}
		move := n.changes[index]
		if move.Kind != catalog.EntryRemoved || move.Removal.IsMerge || move.Removal.MayWidenAccess || move.Removal.Destination == "" ||
			exnode.IsWithin(n.present.root, move.Path) || !exnode.IsWithin(move.Removal.Destination, n.present.root) {
			return false
		}
		destination := move.Removal.Destination
		if index = n.findNextChange(destination, index); index == len(n.changes) {
			return false
		} else if arrival := n.changes[index]; arrival.Kind != catalog.TreeArrived || arrival.Revision != move.Revision || arrival.Path != destination {
			return false
		}
		directory = destination + directory[len(move.Path):]
	}
	return false
}

// findNextChange returns the first of indexes after index for directory or an ancestor, or else len(n.changes).
func (n pastNames) findNextChange(directory string, index int) int {
	for next := len(n.changes); ; directory = path.Dir(directory) {
		indexes := n.indexes[directory]
		if position, _ := slices.BinarySearch(indexes, index+1); position < len(indexes) {
			next = min(next, indexes[position])
		}
		if directory == "/" {
			return next
		}
	}
}
