package localsource

import (
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/suvela/depotfs/internal/base/budget"
)

const (
	// directoryPageSize is the number of names that a walk holds for each open directory.
	directoryPageSize = 1024
	namesPerGoroutine = 64
	// cachedEntryBytes is about the memory of one entry, with the garbage collector's share.
	cachedEntryBytes = 1 << 10
)

// maxCachedEntries is the size of the largest tree that is walked only once.
var maxCachedEntries = int(budget.Get().Buffers.GetAllowance(0) / cachedEntryBytes)

type walkResult struct {
	entry *Entry
	err   error
}

// Entries yields each directory before its contents, in the order that the filesystem lists them.
// An entry or directory that cannot be read yields an error, and the walk continues. For one that
// vanishes after its name was listed, the error satisfies [IsAbsent].
//
// It may repeat the result of an earlier walk, unless [Tree.ForgetEntries] was called since.
func (t *Tree) Entries() iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		if t.cached == nil {
			t.walkAndCache(yield)
			return
		}
		for _, result := range t.cached {
			if !yield(result.entry, result.err) {
				return
			}
		}
	}
}

// CacheEntries makes the walk that [Tree.Entries] will repeat. It gives up once ctx has ended, or the tree has proved too large.
func (t *Tree) CacheEntries(ctx context.Context) {
	entryCount := 0
	for range t.Entries() { //nolint:errcheck // the errors are cached too
		entryCount++
		if entryCount > maxCachedEntries || ctx.Err() != nil {
			return
		}
	}
}

// ForgetEntries makes the next walk read the filesystem.
func (t *Tree) ForgetEntries() { t.cached = nil }

func (t *Tree) walkAndCache(yield func(*Entry, error) bool) {
	var results []walkResult
	w := walker{yield: func(entry *Entry, err error) bool {
		if len(results) <= maxCachedEntries {
			results = append(results, walkResult{entry, err})
		}
		return yield(entry, err)
	}}
	for _, source := range t.sources {
		if !w.visitEntry(source.statEntry(source.name)) {
			return
		}
	}
	if len(results) <= maxCachedEntries {
		t.cached = results
	}
}

type walker struct {
	yield func(*Entry, error) bool
	// deferred are the open directories that no pattern selects. They are yielded before the first selected entry below them.
	deferred []*Entry
}

func (w *walker) visitEntry(entry *Entry, err error) (shouldContinue bool) {
	if err != nil {
		return w.yield(nil, err)
	}
	if entry.source.isSelected(entry.RelativePath, entry.IsDir()) {
		for _, selected := range append(w.deferred, entry) {
			if !w.yield(selected, nil) {
				return false
			}
		}
		w.deferred = w.deferred[:0]
		return !entry.IsDir() || w.visitChildren(entry)
	}
	if !entry.IsDir() || !entry.source.mayContainSelected(entry.RelativePath) {
		return true
	}
	w.deferred = append(w.deferred, entry)
	defer func() { w.deferred = w.deferred[:max(0, len(w.deferred)-1)] }()
	return w.visitChildren(entry)
}

func (w *walker) visitChildren(parent *Entry) (shouldContinue bool) {
	for names, err := range readNamePages(parent.Path) {
		if err != nil {
			return w.yield(nil, err)
		}
		if slices.Contains(names, EmptiedDirectoryName) && !w.visitEmptiedFiles(parent) {
			return false
		}
		for _, child := range parent.source.statChildren(parent.RelativePath, names) {
			if !w.visitEntry(child.entry, child.err) {
				return false
			}
		}
	}
	return true
}

// visitEmptiedFiles yields an error for each emptied file of parent that has been written since.
func (w *walker) visitEmptiedFiles(parent *Entry) (shouldContinue bool) {
	directory := strings.TrimSuffix(parent.Path, "/") + "/"
	parent.source.tree.emptiedParents.Store(directory, nil)
	for _, err := range listEmptiedFiles(directory) {
		if err != nil && !w.yield(nil, err) {
			return false
		}
	}
	return true
}

// readNamePages yields the names in a directory, a page at a time.
func readNamePages(directoryPath string) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		// O_DIRECTORY keeps the open from blocking if the path has been replaced by a FIFO.
		directory, err := os.OpenFile(directoryPath, os.O_RDONLY|syscall.O_DIRECTORY, 0)
		if err != nil {
			yield(nil, err)
			return
		}
		defer directory.Close()
		for err == nil {
			var names []string
			if names, err = directory.Readdirnames(directoryPageSize); !yield(names, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(nil, err)
		}
	}
}

// statChildren overlaps the calls, each of which is a round trip on a network filesystem. It leaves
// out the names that the patterns reject whatever their type.
func (s *source) statChildren(parentPath string, names []string) []walkResult {
	var paths []string
	for _, name := range names {
		if child := path.Join(parentPath, name); !isRemovalDirectory(name) && (s.mayContainSelected(child) || s.isSelected(child, false)) {
			paths = append(paths, child)
		}
	}
	children := make([]walkResult, len(paths))
	var group sync.WaitGroup
	for start := 0; start < len(paths); start += namesPerGoroutine {
		group.Go(func() {
			defer acquireCallSlot()()
			for index := start; index < min(start+namesPerGoroutine, len(paths)); index++ {
				children[index].entry, children[index].err = s.statEntry(paths[index])
			}
		})
	}
	group.Wait()
	return children
}
