package localsource

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path"
	"strings"
	"sync"
)

const (
	// directoryPageSize is the number of names that a walk holds for each open directory.
	directoryPageSize = 1024
	namesPerGoroutine = 64
	// maxCachedEntries is the size of the largest tree that is walked only once.
	maxCachedEntries = 1 << 16
)

// Tree is a regular file, or a directory and everything below it.
type Tree struct {
	Root             *Entry
	cached           []walkResult // all entries, or nil
	isDeviceReliable sync.Map     // caches IsFingerprintReliable
}

type walkResult struct {
	entry *Entry
	err   error
}

// OpenTree returns the tree at path. Only there is a symbolic link followed.
func OpenTree(path string) (*Tree, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is neither a regular file nor a directory", path)
	}
	return &Tree{Root: newEntry(path, "", info)}, nil
}

// Lookup returns the entry at relativePath, which is empty for the root. It is safe for concurrent use.
func (t *Tree) Lookup(relativePath string) (*Entry, error) {
	if relativePath == "" {
		return t.Root, nil
	}
	return statDescendant(t.Root, relativePath)
}

// IsFingerprintReliable reports whether every write to a regular file that has been read changes
// its fingerprint. It is safe for concurrent use.
func (t *Tree) IsFingerprintReliable(entry *Entry) bool {
	isReliable, isKnown := t.isDeviceReliable.Load(entry.version.Device)
	if !isKnown {
		isReliable = tracksMappedWrites(entry.Path)
		t.isDeviceReliable.Store(entry.version.Device, isReliable)
	}
	return isReliable == true
}

// Entries yields each directory before its contents, in the order that the filesystem lists them.
// An entry or directory that cannot be read yields an error, and the walk continues.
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

func (t *Tree) walkAndCache(yield func(*Entry, error) bool) {
	var results []walkResult
	isComplete := walkResult{entry: t.Root}.walk(func(entry *Entry, err error) bool {
		if len(results) <= maxCachedEntries {
			results = append(results, walkResult{entry, err})
		}
		return yield(entry, err)
	})
	if isComplete && len(results) <= maxCachedEntries {
		t.cached = results
	}
}

func (r walkResult) walk(yield func(*Entry, error) bool) bool {
	return yield(r.entry, r.err) && (r.err != nil || !r.entry.IsDir() || walkChildren(r.entry, yield))
}

func walkChildren(parent *Entry, yield func(*Entry, error) bool) bool {
	directory, err := os.Open(parent.Path)
	if err != nil {
		return yield(nil, err)
	}
	defer directory.Close()
	for {
		names, err := directory.Readdirnames(directoryPageSize)
		for _, child := range statChildren(parent, names) {
			if !child.walk(yield) {
				return false
			}
		}
		if err != nil {
			return errors.Is(err, io.EOF) || yield(nil, err)
		}
	}
}

// statChildren overlaps the calls, each of which is a round trip on a network filesystem.
func statChildren(parent *Entry, names []string) []walkResult {
	children := make([]walkResult, len(names))
	var group sync.WaitGroup
	for start := 0; start < len(names); start += namesPerGoroutine {
		group.Go(func() {
			for index := start; index < min(start+namesPerGoroutine, len(names)); index++ {
				children[index].entry, children[index].err = statDescendant(parent, names[index])
			}
		})
	}
	group.Wait()
	return children
}

func statDescendant(ancestor *Entry, relativePath string) (*Entry, error) {
	// filepath.Join would resolve ".." lexically, which is wrong after a symbolic link.
	localPath := strings.TrimSuffix(ancestor.Path, "/") + "/" + relativePath
	info, err := os.Lstat(localPath)
	if err != nil {
		return nil, err
	}
	return newEntry(localPath, path.Join(ancestor.RelativePath, relativePath), info), nil
}
