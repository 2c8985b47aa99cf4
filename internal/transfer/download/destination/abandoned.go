package destination

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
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
	directory, err := t.openDirectory(directoryName, os.O_RDONLY)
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
