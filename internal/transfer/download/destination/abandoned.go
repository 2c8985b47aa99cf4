package destination

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"regexp"
	"time"

	"golang.org/x/sys/unix"
)

// incompletePattern matches partial files, temporary entries and staging directories, and captures their hidden
// prefix. It does not match the former version of an output, which may hold files of the user.
var incompletePattern = regexp.MustCompile(`^(\.depotfs-[0-9a-f]{24})\.(?:partial-.*|staging)$`)

// RemoveAbandoned deletes the incomplete entries of one directory, except those that belong to a base name in keptNames,
// were modified within minAge, or are locked by another download. It returns how many it has kept.
func (t *Tree) RemoveAbandoned(directoryName string, keptNames []string, minAge time.Duration) (keptCount int, _ error) {
	directory, err := t.openDirectory(directoryName, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer directory.Close()
	keptPrefixes := map[string]bool{}
	for _, name := range keptNames {
		keptPrefixes[formatHiddenPrefix(name)] = true
	}
	names, err := directory.Readdirnames(-1)
	for _, name := range names {
		switch match := incompletePattern.FindStringSubmatch(name); {
		case match == nil:
		case keptPrefixes[match[1]] || isInUse(entry{parent: directory, name: name}, minAge):
			keptCount++
		default:
			err = cmp.Or(err, t.removeIncomplete(path.Join(directoryName, name)))
		}
	}
	return keptCount, err
}

func isInUse(hidden entry, minAge time.Duration) bool {
	if stat, err := hidden.stat(); err != nil || time.Since(time.Unix(stat.Mtim.Unix())).Abs() < minAge {
		return true
	}
	file, err := hidden.open(os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return errors.Is(err, fs.ErrPermission) // it belongs to another user
	}
	defer file.Close()
	_, isLocked := lockPartial(hidden, file, unix.LOCK_SH)
	return !isLocked
}

func (t *Tree) removeIncomplete(name string) error {
	if _, isDirectory := t.statDirectory(name); isDirectory {
		return t.pruneTree(name, RootName, func(string) bool { return true })
	}
	return t.withParent(name, func(hidden entry) error { return t.changeParent(hidden, hidden.remove) })
}
