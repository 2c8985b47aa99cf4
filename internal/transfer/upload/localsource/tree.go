package localsource

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/pattern"
)

// Tree is what one upload saves: a regular file, a directory, or several of them as the contents of a
// directory. Its methods are safe for concurrent use.
type Tree struct {
	DirectoryModes // as they were last seen

	sources []*source
	byName  map[string][]*source
	filter  *pattern.Filter

	filesystems sync.Map // by device number
	// writers has the files with a writable descriptor, and mappings those with a shared writable mapping.
	writers     processScan[map[string][]string]
	mappings    processScan[map[string][]fileMapping]
	directories directoryTable
	// hasWholeSeconds means that the ctime of a source has no fraction.
	hasWholeSeconds bool
	hasOverlap      bool
}

// source is one path that the user has named. Only there is a symbolic link followed.
type source struct {
	tree           *Tree
	path           string
	name           string // its relative path in the tree; empty if it is the root
	isDirectory    bool
	isFollowedLink bool        // nothing at or below it is removed
	isRemoved      atomic.Bool // by [Remove], so its absence is no error
}

// OpenTree returns the entries at and below paths that the patterns select. Of several paths, each goes below
// the root under its [GetOwnName].
func OpenTree(paths, includes, excludes []string) (*Tree, error) {
	return openTree(paths, includes, excludes, false)
}

// OpenContents is like [OpenTree], but even a single regular file goes below the root.
func OpenContents(paths, includes, excludes []string) (*Tree, error) {
	return openTree(paths, includes, excludes, true)
}

func openTree(paths, includes, excludes []string, requiresDirectory bool) (*Tree, error) {
	t := &Tree{byName: map[string][]*source{}}
	var rootPaths []string
	for _, localPath := range paths {
		info, err := os.Stat(localPath)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() && !info.Mode().IsRegular() {
			return nil, fmt.Errorf(`%s is neither a regular file nor a directory; to save a pipe, make it standard input and pass "-"`, localPath)
		}
		t.hasWholeSeconds = t.hasWholeSeconds || getFileVersion(info).ChangeTime%int64(time.Second) == 0
		added := &source{tree: t, path: localPath, isDirectory: info.IsDir()}
		if len(paths) > 1 || requiresDirectory && !info.IsDir() {
			added.name = GetOwnName(localPath)
		}
		isRepeated := func(other *source) bool {
			otherInfo, err := os.Stat(other.path)
			return err == nil && os.SameFile(info, otherInfo)
		}
		if !slices.ContainsFunc(t.byName[added.name], isRepeated) {
			t.sources, t.byName[added.name] = append(t.sources, added), append(t.byName[added.name], added)
		}
		if !info.IsDir() {
			localPath = filepath.Dir(localPath)
		}
		absolutePath, _ := filepath.Abs(localPath) // without it, only relative patterns match
		rootPaths = append(rootPaths, localPath, absolutePath)
	}
	slices.Sort(rootPaths)
	var err error
	if t.filter, err = pattern.NewFilter(includes, excludes, slices.Compact(rootPaths)...); err != nil {
		return nil, err
	}
	return t, cmp.Or(t.detectAliases(), t.checkCollisions())
}

// GetOwnName returns the name under which a path goes into a directory. It is empty for the
// spellings that mean a directory's contents: "DIR/", "DIR/.", "." and "..".
func GetOwnName(localPath string) string {
	if _, name := filepath.Split(localPath); name != "." && name != ".." {
		return name
	}
	return ""
}

// IsDirectory reports whether the root is a directory.
func (t *Tree) IsDirectory() bool { return t.sources[0].isDirectory || t.sources[0].name != "" }

// HasRootEntry reports whether a local entry stands for the root. None does if each source has a name of its own.
func (t *Tree) HasRootEntry() bool { return t.byName[""] != nil }

// ListSourceNames returns the distinct relative paths of the sources, in order.
func (t *Tree) ListSourceNames() []string { return slices.Sorted(maps.Keys(t.byName)) }

// checkCollisions fails if two sources have an entry at the same relative path, unless both are directories.
func (t *Tree) checkCollisions() error {
	if len(t.sources) == 1 || len(t.byName) == len(t.sources) && !t.HasRootEntry() {
		return nil
	}
	for entry, err := range t.Entries() {
		if err != nil {
			continue // the upload reports it
		}
		for _, other := range t.findSources(entry.RelativePath) {
			if other == entry.source {
				continue
			}
			if second, err := other.lookup(entry.RelativePath); err == nil && (!entry.IsDir() || !second.IsDir()) {
				return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s and %s would both be saved as %q", entry.Path, second.Path, entry.RelativePath))
			}
		}
	}
	return nil
}

// findSources returns the sources that may have an entry at relativePath.
func (t *Tree) findSources(relativePath string) []*source {
	if name, _, _ := strings.Cut(relativePath, "/"); name != "" && t.byName[name] != nil {
		return slices.Concat(t.byName[name], t.byName[""])
	}
	return t.byName[""]
}

// Lookup returns the current version of the entry at relativePath, which is empty for the root.
func (t *Tree) Lookup(relativePath string) (entry *Entry, err error) {
	err = fs.ErrNotExist
	for _, source := range t.findSources(relativePath) {
		if entry, err = source.lookup(relativePath); !IsAbsent(err) {
			break
		}
	}
	return entry, err
}

// FindFile returns the regular file at relativePath, even if the patterns leave it out, or nil.
func (t *Tree) FindFile(relativePath string) *Entry {
	for _, source := range t.findSources(relativePath) {
		if entry, err := source.statEntry(relativePath); err == nil && entry.mode.IsRegular() {
			return entry
		}
	}
	return nil
}

// IsExcluded reports whether the patterns leave out a file at relativePath, which need not exist.
func (t *Tree) IsExcluded(relativePath string) bool {
	return !slices.ContainsFunc(t.findSources(relativePath), func(s *source) bool { return s.isSelected(relativePath, false) })
}

// IsArgument reports whether relativePath is that of one of the paths that the tree was opened with.
func (t *Tree) IsArgument(relativePath string) bool { return t.byName[relativePath] != nil }

// ListRootPaths returns the spellings of the sources with which a pattern may begin.
func (t *Tree) ListRootPaths() []string { return t.filter.Arguments.RootPaths }

// CheckSources fails if one of the paths that the tree was opened with no longer exists.
func (t *Tree) CheckSources() error {
	for _, source := range t.sources {
		if _, err := os.Stat(source.path); err != nil && !source.isRemoved.Load() {
			return err
		}
	}
	return nil
}

// CheckMatches fails with the code NotFound if an include pattern has matched nothing in the walks so far.
func (t *Tree) CheckMatches() error { return t.filter.CheckMatches() }

// lookup treats an entry that the patterns leave out as absent.
func (s *source) lookup(relativePath string) (*Entry, error) {
	entry, err := s.statEntry(relativePath)
	if err == nil && !s.isSelected(relativePath, entry.IsDir()) && (!entry.IsDir() || !s.mayContainSelected(relativePath)) {
		return nil, fs.ErrNotExist
	}
	return entry, err
}

func (s *source) statEntry(relativePath string) (*Entry, error) {
	localPath, info, err := s.readStatus(relativePath)
	if err != nil {
		return nil, err
	}
	entry := newEntry(s, localPath, relativePath, info)
	if entry.IsDir() {
		for _, other := range s.tree.findSources(relativePath) { // directories that are merged get the strictest of their modes
			if other == s {
				continue
			} else if otherPath, otherInfo, err := other.readStatus(relativePath); err == nil && otherInfo.IsDir() {
				entry.mode &^= ^limitModeByACL(otherPath, otherInfo.Mode()) & 0o077
			}
		}
		s.tree.SetDirectory(relativePath, entry.mode)
	}
	return entry, nil
}

func (s *source) readStatus(relativePath string) (localPath string, info fs.FileInfo, err error) {
	if relativePath == s.name {
		info, err = os.Stat(s.path)
		return s.path, info, err
	}
	// filepath.Join would resolve ".." lexically, which is wrong after a symbolic link.
	localPath = strings.TrimSuffix(s.path, "/") + "/" + s.getFilterName(relativePath)
	info, err = os.Lstat(localPath)
	return localPath, info, err
}

// getFilterName returns the name that patterns match: the path below a directory, or the name of a lone file.
func (s *source) getFilterName(relativePath string) string {
	switch {
	case relativePath != s.name:
		return strings.TrimPrefix(relativePath[len(s.name):], "/")
	case s.isDirectory:
		return "."
	default:
		return path.Base(s.path)
	}
}

func (s *source) isSelected(relativePath string, isDirectory bool) bool {
	return s.tree.filter.IsSelected(s.getFilterName(relativePath), isDirectory)
}

func (s *source) mayContainSelected(relativePath string) bool {
	return s.tree.filter.MayContainSelected(s.getFilterName(relativePath))
}
