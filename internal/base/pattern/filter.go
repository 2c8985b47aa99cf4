// Package pattern selects the entries of a tree by the patterns of --include and --exclude.
//
//   - "*", "?", "[a-z]" and "{a,b}" match within a name, and "**" spans directories.
//   - A pattern without a slash matches a name at any depth.
//   - A pattern with a slash, such as "plots/*.h5", "./plots" or "/plots", matches the path below the root. It may also
//     start with the path of the root itself, as in "/runs/42/*.h5".
//   - A pattern that ends in a slash matches only directories.
//   - A match on a directory covers its contents, and exclusion wins.
//   - Beside includes, the exclude "*" means "everything else", as in rsync. An include then selects only the files that
//     it matches itself, so that "*/" does not select every file in a subdirectory. "plots/***" still selects a subtree.
package pattern

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
)

// Filter selects entries by their names, which are clean, slash-separated paths relative to the root of a
// transfer. It remembers which includes have matched, and is safe for concurrent use.
type Filter struct {
	// Arguments are those of NewFilter, from which a manager can build the same filter.
	Arguments Arguments

	includes      []*include
	excludes      []pattern
	expandedBytes int // see cost.go
	// hasSelected means that some entry was selected.
	hasSelected atomic.Bool
}

type include struct {
	pattern
	// isFileOnly means that a match on a directory selects nothing.
	isFileOnly bool
	hasMatched atomic.Bool
}

func (i *include) selectsEntry(name string, isDirectory bool) bool {
	if i.isFileOnly {
		return !isDirectory && i.matchesEntry(name, false)
	}
	return i.matchesEntryOrAncestor(name, isDirectory)
}

// Arguments are the patterns and root paths of a filter.
type Arguments struct{ Includes, Excludes, RootPaths []string }

// NewFilter returns a filter that selects what matches one of includes, or everything if there are none, and
// matches none of excludes. rootPaths are the spellings of the root directory that a pattern may start with.
// The error has the code InvalidArgument.
func NewFilter(includes, excludes []string, rootPaths ...string) (*Filter, error) {
	rootPrefixes := listRootPrefixes(rootPaths)
	var patterns []pattern
	expandedBytes := 0
	for _, text := range slices.Concat(includes, excludes) {
		parsed, err := parsePattern(text, rootPrefixes, maxExpandedBytes-expandedBytes)
		if err != nil {
			return nil, newPatternError(text, err)
		}
		patterns, expandedBytes = append(patterns, parsed), expandedBytes+parsed.expandedBytes
	}
	filter := &Filter{Arguments: Arguments{includes, excludes, rootPaths}, excludes: patterns[len(includes):], expandedBytes: expandedBytes}
	excludesTheRest := len(includes) > 0 && slices.ContainsFunc(filter.excludes, pattern.isCatchAll)
	if excludesTheRest {
		filter.excludes = slices.DeleteFunc(filter.excludes, pattern.isCatchAll)
	}
	for _, parsed := range patterns[:len(includes)] {
		isFileOnly := excludesTheRest && !strings.HasSuffix(parsed.text, subtreeSuffix)
		filter.includes = append(filter.includes, &include{pattern: parsed, isFileOnly: isFileOnly})
	}
	return filter, nil
}

func listRootPrefixes(rootPaths []string) (rootPrefixes []string) {
	for _, rootPath := range rootPaths {
		rootPrefixes = append(rootPrefixes, strings.TrimSuffix(path.Clean(rootPath), "/")+"/")
	}
	return slices.Compact(rootPrefixes)
}

func newPatternError(text string, reason error) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("glob pattern %.200q %w", text, reason))
}

// IsSelected reports whether the entry is to be transferred. The root, ".", always is. A directory that is
// not selected may still contain selected entries; see [Filter.MayContainSelected].
func (f *Filter) IsSelected(name string, isDirectory bool) bool {
	if name == "." {
		return true
	}
	isIncluded := len(f.includes) == 0
	for _, include := range f.includes {
		if (!isIncluded || !include.hasMatched.Load()) && include.selectsEntry(name, isDirectory) {
			isIncluded = true
			include.hasMatched.Store(true)
		}
	}
	if !isIncluded || f.isExcluded(name, isDirectory) {
		return false
	}
	f.hasSelected.Store(true)
	return true
}

func (f *Filter) isExcluded(name string, isDirectory bool) bool {
	return slices.ContainsFunc(f.excludes, func(exclude pattern) bool { return exclude.matchesEntryOrAncestor(name, isDirectory) })
}

// MayContainSelected returns false only if nothing below the directory is selected, so that a walk can skip it.
func (f *Filter) MayContainSelected(directory string) bool {
	return directory == "." || !f.isExcluded(directory, true) && slices.ContainsFunc(f.ListPrefixes(), func(prefix string) bool {
		return strings.HasPrefix(directory, prefix) || strings.HasPrefix(prefix, directory+"/")
	})
}

// ListPrefixes returns strings of which every selected name starts with one. They may be empty, or end inside a component.
func (f *Filter) ListPrefixes() []string {
	if len(f.includes) == 0 {
		return []string{""}
	}
	var prefixes []string
	for _, include := range f.includes {
		prefixes = append(prefixes, include.listLiteralPrefixes()...)
	}
	return prefixes
}

// CheckMatches is called once the whole tree has passed through IsSelected. It fails with the code NotFound
// if an include has matched nothing, or if everything that was included was also excluded.
func (f *Filter) CheckMatches() error {
	var errs []error
	for _, include := range f.includes {
		// Beside the exclude "*", rsync needs patterns for the directories on the way, which select nothing here.
		if !include.hasMatched.Load() && (!include.isFileOnly || !include.isDirectoryOnly) {
			errs = append(errs, fmt.Errorf("include pattern %q matches nothing", include.text))
		}
	}
	if len(errs) == 0 && len(f.includes) > 0 && !f.hasSelected.Load() {
		errs = append(errs, errors.New("the exclude patterns remove everything that the include patterns match"))
	}
	if len(errs) == 0 {
		return nil
	}
	return connect.NewError(connect.CodeNotFound, errors.Join(errs...))
}
