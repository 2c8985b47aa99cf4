package localsource

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

// unknownInode is that of a directory in the catalog, which has the inode numbers of files only.
const unknownInode = 0

// Rename says that a file or a directory has got another relative path.
type Rename struct {
	OldPath, NewPath string
	// ObsoleteInode, if set, is that of a file whose saved version must only leave OldPath. NewPath is saved anew.
	ObsoleteInode uint64
}

// RenameFinder infers renames from what has left one path and appeared at another. An inode number alone is no evidence,
// because a filesystem may give it to the next entry at once. It takes either a file with the same size and modification
// time too, no other hard link and no later creation, or a name that has only lost a word, as "plt10.temp" has in "plt10"; see isRenamedTo.
type RenameFinder struct {
	goneFiles                       map[fingerprint.Identity]goneEntry
	goneByInode                     map[uint64][]goneEntry
	goneDirectories, newDirectories map[string]uint64 // the inode by the path
	newFiles                        map[string]uint64 // the same, of the unrecognized files whose inode has left a path
	renames                         map[string]string // the new path by the old
	order                           []string          // of the old paths
	// childRenames has, by the old path of a renamed directory, the renames of the entries in it.
	childRenames map[string][]Rename
	// newInodes has the inode of each new file by its path, and obsoleteInodes has [Rename.ObsoleteInode] by the old path.
	newInodes, obsoleteInodes map[string]uint64
}

type goneEntry struct {
	relativePath string
	fingerprint.Identity
	changeTime int64 // zero if it is unknown
}

// NewRenameFinder returns a finder to which the caller adds all that is gone, and then all that is new.
func NewRenameFinder() *RenameFinder {
	return &RenameFinder{
		goneFiles: map[fingerprint.Identity]goneEntry{}, goneByInode: map[uint64][]goneEntry{}, goneDirectories: map[string]uint64{}, newDirectories: map[string]uint64{},
		renames: map[string]string{}, childRenames: map[string][]Rename{}, newFiles: map[string]uint64{},
		newInodes: map[string]uint64{}, obsoleteInodes: map[string]uint64{},
	}
}

// AddGone records that an entry has left relativePath. Of a directory's identity only the inode counts.
func (f *RenameFinder) AddGone(relativePath string, identity fingerprint.Identity, changeTime int64, isDirectory bool) {
	gone := goneEntry{relativePath, identity, changeTime}
	f.goneByInode[identity.Inode] = append(f.goneByInode[identity.Inode], gone)
	if isDirectory {
		f.goneDirectories[relativePath] = identity.Inode
	} else {
		f.goneFiles[identity] = gone
	}
}

// IsEmpty reports whether nothing is gone.
func (f *RenameFinder) IsEmpty() bool { return len(f.goneByInode) == 0 }

// AddNew takes each directory before its contents.
func (f *RenameFinder) AddNew(entry *Entry) {
	newPath, inode := entry.RelativePath, entry.version.Inode
	if len(f.goneDirectories) > 0 && !entry.IsDir() {
		f.newInodes[newPath] = inode
	}
	if entry.IsDir() {
		f.newDirectories[newPath] = inode
		f.addExchange(entry)
	} else if gone, isMoved := f.goneFiles[entry.GetIdentity()]; isMoved && !entry.isHardLinked && (gone.changeTime == 0 || readBirthTime(entry.Path) <= gone.changeTime) {
		oldPath := gone.relativePath
		for path.Base(oldPath) == path.Base(newPath) && f.mayBeSameDirectory(GetParent(oldPath), GetParent(newPath)) {
			if _, isReused := f.goneDirectories[GetParent(newPath)]; isReused { // otherwise the directory is in no cycle
				f.childRenames[GetParent(oldPath)] = append(f.childRenames[GetParent(oldPath)], Rename{OldPath: oldPath, NewPath: newPath})
			}
			oldPath, newPath = GetParent(oldPath), GetParent(newPath)
		}
		f.addRename(oldPath, newPath)
		return
	} else if len(f.goneByInode[inode]) > 0 {
		f.newFiles[newPath] = inode
	}
	for _, gone := range slices.Concat(f.goneByInode[inode], f.goneByInode[unknownInode]) {
		if _, isDirectory := f.goneDirectories[gone.relativePath]; isDirectory == entry.IsDir() && gone.isRenamedTo(entry) {
			f.addRename(gone.relativePath, newPath)
		}
	}
}

// addExchange takes a new directory, and finds a sibling with which it has exchanged its name, even if all their files have changed.
// The creation time must show that the inode numbers were not reused.
func (f *RenameFinder) addExchange(entry *Entry) {
	newPath := entry.RelativePath
	for _, gone := range f.goneByInode[entry.version.Inode] {
		if inode, isNew := f.newDirectories[gone.relativePath]; !isNew || inode != f.goneDirectories[newPath] || GetParent(gone.relativePath) != GetParent(newPath) {
			continue
		} else if birthTime := readBirthTime(entry.Path); birthTime > 0 && birthTime <= gone.changeTime {
			f.addRename(gone.relativePath, newPath)
			f.addRename(newPath, gone.relativePath)
		}
	}
}

func (f *RenameFinder) mayBeSameDirectory(oldPath, newPath string) bool {
	oldInode, isGone := f.goneDirectories[oldPath]
	newInode, isNew := f.newDirectories[newPath]
	return isGone && isNew && newPath != "" && (oldInode == newInode || oldInode == unknownInode)
}

// affixesPattern matches what a temporary name has before and after the final one, joined by a slash.
var affixesPattern = regexp.MustCompile(`^(\.?|\.?[A-Za-z]+[._-])/([._-][A-Za-z].*)?$`)

// temporaryWordPattern tells the affixes of a temporary name from those of a backup, such as ".bak" and ".old".
var temporaryWordPattern = regexp.MustCompile(`(?i)^\.?(` + TemporaryWord + `[._-])?/([._-]` + TemporaryWord + `[._0-9-]*)?$`)

// TemporaryWord is a regular expression for the words by which a name says that its entry is incomplete.
const TemporaryWord = `(te?mp|part(ial)?|new|in.?progress|incomplete|writing)`

// isRenamedTo takes an entry that may have g's inode number. If that was created after g was last modified, the
// number has been reused. Where this cannot be known, g's name must say that it is temporary.
func (g goneEntry) isRenamedTo(entry *Entry) bool {
	prefix, suffix, isContained := strings.Cut(path.Base(g.relativePath), path.Base(entry.RelativePath))
	if !isContained || GetParent(g.relativePath) != GetParent(entry.RelativePath) || !affixesPattern.MatchString(prefix+"/"+suffix) {
		return false
	} else if g.Inode == unknownInode { // the name is the only evidence, and "spectra_new" may be unrelated to "spectra"
		return prefix == "" && (suffix == ".tmp" || suffix == ".temp")
	} else if birthTime := readBirthTime(entry.Path); birthTime > 0 {
		return birthTime <= g.ModificationTime
	}
	return temporaryWordPattern.MatchString(prefix + "/" + suffix)
}

func (f *RenameFinder) addRename(oldPath, newPath string) {
	if _, isKnown := f.renames[oldPath]; !isKnown && oldPath != newPath && oldPath != "" && newPath != "" {
		f.renames[oldPath], f.order = newPath, append(f.order, oldPath)
	}
}

// splitCycles replaces the renames of each cycle, such as an exchange, by those of the entries in its directories.
// It returns the renames that it has replaced.
func (f *RenameFinder) splitCycles() (newPathByOld map[string]string) {
	newPathByOld = map[string]string{}
	isVisited := map[string]bool{}
	for index := 0; index < len(f.order); index++ { //nolint:intrange // addRename appends to f.order
		var chain []string
		current := f.order[index]
		for ; f.renames[current] != "" && !isVisited[current]; current = f.renames[current] {
			chain, isVisited[current] = append(chain, current), true
		}
		if start := slices.Index(chain, current); start >= 0 && !f.breakMixedCycle(chain[start:]) {
			for _, oldPath := range chain[start:] {
				newPathByOld[oldPath] = f.renames[oldPath]
				delete(f.renames, oldPath)
				for _, child := range f.childRenames[oldPath] {
					f.addRename(child.OldPath, child.NewPath)
					if f.mayBeSameDirectory(child.NewPath, child.OldPath) { // a subdirectory that both have, even if all files of one have changed
						f.addRename(child.NewPath, child.OldPath)
					}
				}
			}
		}
	}
	return newPathByOld
}

// breakMixedCycle makes the files of a cycle obsolete if it has a directory too, whose entries could not move below a file. It reports whether it has.
func (f *RenameFinder) breakMixedCycle(oldPaths []string) bool {
	files := slices.DeleteFunc(slices.Clone(oldPaths), f.isGoneDirectory)
	if len(files) == 0 || len(files) == len(oldPaths) {
		return false
	}
	for _, oldPath := range files {
		f.obsoleteInodes[oldPath] = f.newInodes[f.renames[oldPath]]
	}
	return true
}

func (f *RenameFinder) isGoneDirectory(relativePath string) bool {
	_, isDirectory := f.goneDirectories[relativePath]
	return isDirectory
}

// addReplacedFiles takes the result of splitCycles, and makes each file obsolete that has another one at its path below the renamed directory.
func (f *RenameFinder) addReplacedFiles(newPathByOld map[string]string) {
	for _, gone := range f.goneFiles {
		for parent := GetParent(gone.relativePath); parent != "" && f.renames[parent] == ""; parent = GetParent(parent) {
			newParent, isSplit := newPathByOld[parent]
			newPath := newParent + gone.relativePath[len(parent):]
			if inode, isNew := f.newInodes[newPath]; isSplit && isNew && inode != gone.Inode && f.renames[gone.relativePath] == "" {
				f.addRename(gone.relativePath, newPath)
				f.obsoleteInodes[gone.relativePath] = gone.Inode
			}
		}
	}
}

// addRemainingFiles takes the result of splitCycles, and adds the renames of the files that AddNew has not recognized,
// because they have changed or have other hard links. Each has its inode at the same path below the renamed directory.
func (f *RenameFinder) addRemainingFiles(newPathByOld map[string]string) {
	for newPath, inode := range f.newFiles {
		for _, gone := range f.goneByInode[inode] {
			for parent := GetParent(gone.relativePath); parent != ""; parent = GetParent(parent) {
				if newParent, isSplit := newPathByOld[parent]; isSplit && newPath == newParent+gone.relativePath[len(parent):] {
					f.addRename(gone.relativePath, newPath)
				}
			}
		}
	}
}

// TakeRenames returns the renames in an order in which each path is left before it is used again. It omits files in a cycle, which has no such order.
func (f *RenameFinder) TakeRenames() (renames []Rename) {
	if newPathByOld := f.splitCycles(); len(newPathByOld) > 0 {
		f.addRemainingFiles(newPathByOld)
		f.addReplacedFiles(newPathByOld)
		f.splitCycles()
	}
	taken := map[string]string{}
	var takeRename func(oldPath string)
	takeRename = func(oldPath string) {
		if newPath, isFound := f.renames[oldPath]; isFound {
			delete(f.renames, oldPath)
			obsoleteInode := f.obsoleteInodes[oldPath]
			if obsoleteInode == 0 {
				takeRename(newPath)
			}
			taken[oldPath] = newPath
			for parent := GetParent(oldPath); parent != ""; parent = GetParent(parent) {
				if newParent, isTaken := taken[parent]; isTaken { // its directory has been renamed too
					oldPath = newParent + oldPath[len(parent):]
					break
				}
			}
			if oldPath != newPath {
				renames = append(renames, Rename{OldPath: oldPath, NewPath: newPath, ObsoleteInode: obsoleteInode})
			}
		}
	}
	for _, oldPath := range f.order {
		takeRename(oldPath)
	}
	return renames
}
