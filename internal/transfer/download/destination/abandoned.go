package destination

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"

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
	directory, err := t.openDirectory(directoryName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer directory.Close()
	keptPrefixes := map[string]bool{}
	for _, name := range keptNames {
		keptPrefixes[formatHiddenPrefix(name)] = true
	}
	names, err := directory.Readdirnames(-1)
	for _, name := range names {
		if match := incompletePattern.FindStringSubmatch(name); match != nil && match[2]+match[3] == t.getOwnerTag() && !keptPrefixes[match[1]] {
			err = cmp.Or(err, t.removeTree(path.Join(directoryName, name)))
		}
	}
	return err
}

// RemoveOrphanedPartials deletes the abandoned partial files and pieces below the directory name, except those of keptNames.
func (t *Tree) RemoveOrphanedPartials(name string, keptNames map[string]bool) {
	isKept := map[string]bool{} // by the hidden prefix, with its directory
	for keptName := range keptNames {
		isKept[path.Join(path.Dir(keptName), formatPartialPrefix(path.Base(keptName)))] = true
	}
	for directories := []string{name}; len(directories) > 0; directories = directories[1:] {
		children, _ := t.readChildren(directories[0]) // what stays only takes space
		for _, child := range children {
			switch prefix := findPartialPrefix(child.Name()); {
			case prefix == "" && child.IsDir():
				directories = append(directories, path.Join(directories[0], child.Name()))
			case prefix != "" && !isKept[path.Join(directories[0], prefix)]:
				t.removeOrphan(path.Join(directories[0], child.Name()), child.Name()[len(prefix):])
			}
		}
	}
}

// removeOrphan takes a hidden entry, and the part of its name after the partial prefix.
func (t *Tree) removeOrphan(name, suffix string) {
	_ = t.withParent(name, func(hidden entry) error {
		if strings.HasPrefix(suffix, piecesSuffix) {
			t.removeFlatDirectory(hidden)
		} else if !strings.HasPrefix(suffix, temporarySuffix) {
			file, _ := t.unlinkAbandoned(hidden)
			file.Close()
		}
		return nil
	})
}
