package upload

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

// maxSelectionPatterns bounds the work of the manager for each entry that it lists.
const maxSelectionPatterns = 256

// plainName matches the names that mean the same as a pattern.
var plainName = regexp.MustCompile(`^[\w.+=@-]+$`)

// selectRemoteEntries returns include patterns that cover every path of the source, so that a small upload into a large tree
// does not list that tree. It returns nil if everything has to be listed.
func (u *treeUpload) selectRemoteEntries() []string {
	if u.options.Watch != nil || u.options.RemoveSource { // their sources may appear after the comparison
		return nil
	}
	leaves := map[string]bool{}
	for entry, err := range u.tree.Entries() {
		if err != nil || len(leaves) > maxSelectionPatterns {
			return nil
		}
		if name := path.Clean(entry.RelativePath); name != "." {
			delete(leaves, path.Dir(name))
			leaves[name] = true
		}
	}
	patterns := slices.Sorted(maps.Keys(leaves))
	for index, name := range patterns {
		patterns[index] = toCoveringPattern(name)
	}
	return patterns
}

// toCoveringPattern returns a pattern that matches a relative path, and perhaps others.
func toCoveringPattern(relativePath string) string {
	names := strings.Split(relativePath, "/")
	for index, name := range names {
		if !plainName.MatchString(name) {
			names[index] = "*"
		}
	}
	return "./" + strings.Join(names, "/")
}
