package destination

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"
)

// directoryContents is what a download needs to know of the entries in a directory.
type directoryContents struct {
	// names are those that the directory had at first, and those claimed since.
	names nameSet
	// hiddenNames are those of the hidden entries that it had at first.
	hiddenNames map[hiddenKey][]string
}

// hiddenKey is the partial prefix of a hidden entry, and its kind: partialKind, or one of the suffixes that follow the prefix.
type hiddenKey struct{ prefix, kind string }

const partialKind = ""

// parseHiddenName returns the zero key unless baseName is reserved for incomplete downloads.
func parseHiddenName(baseName string) hiddenKey {
	if !strings.HasPrefix(baseName, ".") { // the pattern would take much longer
		return hiddenKey{}
	}
	prefix := partialPrefixPattern.FindString(baseName)
	for _, kind := range []string{stagingSuffix, piecesSuffix, temporarySuffix} {
		if prefix != "" && strings.HasPrefix(baseName[len(prefix):], kind) {
			return hiddenKey{prefix, kind}
		}
	}
	return hiddenKey{prefix, partialKind}
}

// readContents takes a directory that may be written but not listed, such as a drop box, to be empty.
func (t *Tree) readContents(directoryName string, isNew bool) (directoryContents, error) {
	const namesPerRead = 1024
	contents := directoryContents{names: newNameSet(), hiddenNames: map[hiddenKey][]string{}}
	if isNew {
		return contents, nil
	}
	directory, err := t.openDirectory(directoryName)
	if err == nil {
		defer directory.Close()
	}
	for err == nil {
		var names []string
		names, err = directory.Readdirnames(namesPerRead)
		for _, name := range names {
			if key := parseHiddenName(name); key.prefix == "" {
				contents.names.addName(name)
			} else {
				contents.hiddenNames[key] = append(contents.hiddenNames[key], name)
			}
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrPermission) {
		return contents, nil
	}
	return contents, err
}

// listHiddenNames returns the hidden siblings of one kind that name had when its directory was read, or that this tree has left since.
func (t *Tree) listHiddenNames(name, kind string) (baseNames []string) {
	t.withHiddenNames(name, func(hiddenNames map[hiddenKey][]string) {
		if len(hiddenNames) > 0 {
			baseNames = hiddenNames[hiddenKey{formatPartialPrefix(path.Base(name)), kind}]
		}
	})
	return baseNames
}

// withHiddenNames does nothing after an error, which ClaimName reports.
func (t *Tree) withHiddenNames(name string, use func(map[hiddenKey][]string)) {
	if parent, err := t.ensureDirectory(path.Dir(name)); err == nil {
		contents, _ := parent.getContents()
		parent.contentsMutex.Lock()
		defer parent.contentsMutex.Unlock()
		use(contents.hiddenNames)
	}
}

// walkTree visits the entries below the directory name, as far as they can be read. visit reports whether to enter a directory.
func (t *Tree) walkTree(name string, visit func(name string, isDirectory bool) bool) {
	children, _ := t.readChildren(name)
	for _, child := range children {
		if childName := path.Join(name, child.Name()); visit(childName, child.IsDir()) && child.IsDir() {
			t.walkTree(childName, visit)
		}
	}
}

func (t *Tree) readChildren(name string) ([]fs.DirEntry, error) {
	directory, err := t.openDirectory(name)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.ReadDir(-1)
}

// ListSubdirectories returns the base names of the directories in name, as far as that can be read.
func (t *Tree) ListSubdirectories(name string) (names []string) {
	children, _ := t.readChildren(name)
	for _, child := range children {
		if child.IsDir() {
			names = append(names, child.Name())
		}
	}
	return names
}
