package destination

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"

	"golang.org/x/sys/unix"
)

// incompletePattern matches the partial files and staging directories of a tree with an owner, and captures their hidden
// prefix and the owner. It does not match the former version of an output, which may hold files of the user.
var incompletePattern = regexp.MustCompile(`^(\.depotfs-[0-9a-f]{24})(?:\.partial-[0-9a-f]{16,32}(-[0-9a-f]+)|(-[0-9a-f]+)\.staging)$`)

// getOwnerTag returns what tells this tree's incomplete entries from those of other downloads.
func (t *Tree) getOwnerTag() string {
	if t.options.Owner == "" {
		return ""
	}
	return fmt.Sprintf("-%.4x", sha256.Sum256([]byte(t.options.Owner)))
}

// RemoveAbandoned deletes the incomplete entries that [Options.Owner] has in one directory, except those that belong to a base name in keptNames.
func (t *Tree) RemoveAbandoned(directoryName string, keptNames []string) error {
	children, err := t.readChildren(directoryName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	keptPrefixes := map[string]bool{}
	for _, name := range keptNames {
		keptPrefixes[formatHiddenPrefix(name)] = true
	}
	for _, child := range children {
		if match := incompletePattern.FindStringSubmatch(child.Name()); match != nil && match[2]+match[3] == t.getOwnerTag() && !keptPrefixes[match[1]] {
			err = cmp.Or(err, t.removeTree(path.Join(directoryName, child.Name())))
		}
	}
	return err
}

// RemoveOrphanedPartials deletes the abandoned partial files and pieces below the directory name, except those of keptNames.
func (t *Tree) RemoveOrphanedPartials(name string, keptNames map[string]bool) {
	isKept := map[string]bool{} // by the partial prefix, with its directory
	for keptName := range keptNames {
		isKept[path.Join(path.Dir(keptName), formatPartialPrefix(path.Base(keptName)))] = true
	}
	t.walkTree(name, func(childName string, _ bool) bool {
		prefix := parseHiddenName(path.Base(childName)).prefix
		if prefix != "" && !isKept[path.Join(path.Dir(childName), prefix)] {
			t.removeHidden(childName)
		}
		return prefix == ""
	})
}

// removeHidden deletes an abandoned partial file, or a directory of pieces. What stays only takes space.
func (t *Tree) removeHidden(name string) {
	_ = t.withParent(name, func(hidden entry) error {
		switch parseHiddenName(hidden.name).kind {
		case piecesSuffix:
			t.removeFlatDirectory(hidden)
		case partialKind:
			file, _ := t.unlinkAbandoned(hidden)
			file.Close()
		}
		return nil
	})
}
