package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/pattern"
)

// FindOptions are conditions that must all hold. A zero field is no condition. A directory stands for its whole tree.
type FindOptions struct {
	// Names are glob patterns, one of which must match the last component of the path.
	Names []string
	Type  exnode.FileType
	// LargerThan and SmallerThan compare the size of a file, or the total of a directory's files.
	LargerThan, SmallerThan *int64
	// OlderThan and NewerThan compare the modification time of the entry and of every descendant.
	OlderThan, NewerThan time.Duration
	// UnreadFor is the least time since the end of [exnode.File.LastReadDay].
	UnreadFor time.Duration
}

// Find yields the entries below remotePath that match options, or remotePath itself if it is a file that does. It omits
// the descendants of a match, so each result can be removed by itself. A directory with entries that the caller may not
// list never matches; the sequence then ends with [ErrPermission], as that of [Client.List] does.
func (c *Client) Find(ctx context.Context, remotePath string, options FindOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		search, err := newTreeSearch(options, clock.Wall())
		if err != nil {
			yield(Entry{}, err)
			return
		}
		search.run(c.List(ctx, remotePath, ListOptions{Recursive: true, Prefetch: true, FailOnMove: true, ResolveSymlinks: true}), yield)
	}
}

// treeSearch evaluates FindOptions on a recursive listing.
type treeSearch struct {
	FindOptions
	names *pattern.Filter
	now   time.Time
	// pending has the matches so far, in order. The first is a directory whose later descendants may still disprove it.
	pending []Entry
}

func newTreeSearch(options FindOptions, now time.Time) (*treeSearch, error) {
	if !slices.Contains([]exnode.FileType{"", exnode.TypeFile, exnode.TypeDirectory, exnode.TypeSymlink}, options.Type) {
		return nil, fmt.Errorf("%w: type is %q, expected file, directory or symlink", ErrInvalid, options.Type)
	} else if index := slices.IndexFunc(options.Names, func(name string) bool { return strings.Contains(name, "/") }); index >= 0 {
		return nil, fmt.Errorf(`%w: name pattern %q has a "/", which no name has`, ErrInvalid, options.Names[index])
	} else if duration := min(options.OlderThan, options.NewerThan, options.UnreadFor); duration < 0 {
		return nil, fmt.Errorf("%w: duration %v is negative", ErrInvalid, duration)
	}
	names, err := pattern.NewFilter(options.Names, nil)
	return &treeSearch{FindOptions: options, names: names, now: now}, classifyError(err)
}

func (s *treeSearch) run(entries iter.Seq2[Entry, error], yield func(Entry, error) bool) {
	for entry, err := range entries {
		if err != nil {
			if !errors.Is(err, ErrPermission) { // which follows the last entry
				s.pending = nil
			}
			if s.yieldDecided("", yield) {
				yield(Entry{}, err)
			}
			return
		}
		hasAge := s.hasAge(entry)
		if !hasAge {
			s.pending = slices.DeleteFunc(s.pending, func(match Entry) bool { return exnode.IsWithin(entry.Path, match.Path) })
		}
		if len(s.pending) > 0 && !exnode.IsWithin(entry.Path, s.pending[0].Path) && !s.yieldDecided(entry.Path, yield) {
			return
		}
		mayBeOutermost := len(s.pending) == 0 || s.OlderThan > 0 || s.NewerThan > 0
		if hasAge && mayBeOutermost && s.isMatch(entry) {
			s.pending = append(s.pending, entry)
		}
	}
	s.yieldDecided("", yield)
}

// yieldDecided yields the outermost pending matches, up to the first that contains currentPath.
func (s *treeSearch) yieldDecided(currentPath string, yield func(Entry, error) bool) bool {
	for len(s.pending) > 0 && !exnode.IsWithin(currentPath, s.pending[0].Path) {
		match := s.pending[0]
		for len(s.pending) > 0 && exnode.IsWithin(s.pending[0].Path, match.Path) {
			s.pending = s.pending[1:]
		}
		if !yield(match, nil) {
			return false
		}
	}
	return true
}

func (s *treeSearch) hasAge(entry Entry) bool {
	age := s.now.Sub(entry.ModTime)
	return (s.OlderThan == 0 || age > s.OlderThan) && (s.NewerThan == 0 || age < s.NewerThan)
}

// isMatch checks every condition but the age.
func (s *treeSearch) isMatch(entry Entry) bool {
	size, isDirectory := entry.Size+entry.Tree.Bytes, entry.Type == exnode.TypeDirectory
	return (!isDirectory || !entry.Unreadable && !entry.Tree.HasUncountedEntries) &&
		(s.Type == "" || entry.Type == s.Type) &&
		(s.LargerThan == nil || size > *s.LargerThan) && (s.SmallerThan == nil || size < *s.SmallerThan) &&
		(s.UnreadFor == 0 || entry.LastReadDay != 0 && s.now.Sub(entry.LastReadDay.GetEnd()) >= s.UnreadFor) &&
		s.names.IsSelected(path.Base(entry.Path), isDirectory)
}
