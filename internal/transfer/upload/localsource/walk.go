package localsource

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"os"
	"path"
	"strings"
	"sync"
	"syscall"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

const (
	// directoryPageSize is the number of names that a walk holds for each open directory.
	directoryPageSize = 1024
	namesPerGoroutine = 64
)

// WalkError reports that a walk has not seen all that a directory has.
type WalkError struct {
	// Directory is a relative path, as in [Entry].
	Directory string
	Err       error
}

func (e *WalkError) Error() string { return e.Err.Error() }
func (e *WalkError) Unwrap() error { return e.Err }

// Entries yields each directory before its contents, in the order that the filesystem lists them.
// An entry or directory that cannot be read yields a [*WalkError], and the walk continues. For one that
// vanishes after its name was listed, the error satisfies [IsAbsent].
func (t *Tree) Entries() iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		w := walker{yield: yield}
		for _, source := range t.sources {
			entry, err := source.statEntry(source.name)
			if !source.isRemoved.Load() && !w.visitEntry("", walkResult{entry, err}) {
				return
			}
		}
	}
}

// EntriesAt is [Tree.Entries] for the part of the tree at and below relativePath, which need not exist.
func (t *Tree) EntriesAt(relativePath string) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		w := walker{yield: yield}
		for _, source := range t.findSources(relativePath) {
			if entry, err := source.statEntry(relativePath); !IsAbsent(err) && !w.visitEntry(GetParent(relativePath), walkResult{entry, err}) {
				return
			}
		}
	}
}

// GetParent returns the relative path of the directory that has the entry at relativePath.
func GetParent(relativePath string) string {
	return relativePath[:max(0, strings.LastIndexByte(relativePath, '/'))]
}

type walkResult struct {
	entry *Entry
	err   error
}

type walker struct {
	yield func(*Entry, error) bool
	// deferred are the open directories that no pattern selects. They are yielded before the first selected entry below them.
	deferred []*Entry
}

func (w *walker) visitEntry(parentPath string, status walkResult) (shouldContinue bool) {
	entry := status.entry
	if status.err != nil {
		return w.yield(nil, &WalkError{parentPath, status.err})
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
			return w.yield(nil, &WalkError{parent.RelativePath, err})
		}
		for _, child := range parent.source.statChildren(parent.RelativePath, names) {
			if !w.visitEntry(parent.RelativePath, child) {
				return false
			}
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
		if IsStale(err) {
			_, lookupErr := os.Stat(directoryPath)
			yield(nil, cmp.Or(lookupErr, err))
		} else if !errors.Is(err, io.EOF) {
			yield(nil, err)
		}
	}
}

// statChildren overlaps the calls, each of which is a round trip on a network filesystem. It leaves
// out the names that the patterns reject whatever their type.
func (s *source) statChildren(parentPath string, names []string) []walkResult {
	var paths []string
	for _, name := range names {
		isSkipped := isHiddenName(name) || name == fingerprint.OutputLabelName
		if child := path.Join(parentPath, name); !isSkipped && (s.mayContainSelected(child) || s.isSelected(child, false)) {
			paths = append(paths, child)
		}
	}
	children := make([]walkResult, len(paths))
	var group sync.WaitGroup
	for start := 0; start < len(paths); start += namesPerGoroutine {
		statRange := func() {
			defer acquireCallSlot()()
			for index := start; index < min(start+namesPerGoroutine, len(paths)); index++ {
				children[index].entry, children[index].err = s.statEntry(paths[index])
			}
		}
		if start+namesPerGoroutine < len(paths) {
			group.Go(statRange)
		} else {
			statRange()
		}
	}
	group.Wait()
	return children
}
