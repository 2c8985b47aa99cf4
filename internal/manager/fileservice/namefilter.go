package fileservice

import (
	"path"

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
