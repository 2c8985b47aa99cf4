package namespace

import (
	"bytes"
	"strings"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Walk selects a part of a tree.
type Walk struct {
	// Start is a sort key, which need not exist. The walk yields no smaller one.
	Start string
	// Descend, if set, reports whether to visit the children of a directory, including the root of the walk.
	Descend func(directory Entry) (bool, error)
	// Seek, if set, skips entries without reading them. It returns the least sort key that is not
	// below the given one and that may be of interest, or false if there is none.
	Seek func(sortKey string) (string, bool)
	// IncludesUnsaved adds a regular file without content for the unfinished marker of each marked
	// directory, and for each name that an upload has declared there and that has no entry.
	IncludesUnsaved bool
}

func (w Walk) shouldDescend(directory Entry) (bool, error) {
	if w.Descend == nil {
		return true, nil
	}
	return w.Descend(directory)
}

// ScanDescendants iterates over the entries below root in order of sort key, without any permission check.
func (r *Reader) ScanDescendants(root Entry, walk Walk) core.Scan[Entry] {
	return func(yield func(Entry, error) bool) {
		var walkErr error
		err := r.Rows.WithIterator(rowstore.WithPrefix(core.NewKey(core.TableEntry)), func(iterator *pebble.Iterator) error {
			_, walkErr = treeWalker{Walk: walk, reader: r, iterator: iterator, yield: yield}.visitDirectory(root)
			return nil
		})
		if err == nil {
			err = walkErr
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// treeWalker visits a tree depth first, with one iterator for all of its directories.
type treeWalker struct {
	Walk
	reader   *Reader
	iterator *pebble.Iterator
	yield    func(Entry, error) bool
}

// visitDirectory returns false if the walk is to end.
func (w treeWalker) visitDirectory(directory Entry) (bool, error) {
	prefix := directory.SortKey()
	if !directory.IsDirectory() || w.Start > prefix && !strings.HasPrefix(w.Start, prefix) {
		return true, nil
	}
	if shouldDescend, err := w.shouldDescend(directory); !shouldDescend || err != nil {
		return err == nil, err
	}
	unsaved, err := w.openUnsavedEntries(directory)
	if err != nil {
		return false, err
	}
	if shouldContinue, err := w.visitChildren(directory, unsaved); !shouldContinue {
		return false, err
	}
	return unsaved.yieldBefore("", w.yield)
}

// visitChildren returns false if the walk is to end.
func (w treeWalker) visitChildren(directory Entry, unsaved *unsavedEntries) (bool, error) {
	prefix, keyPrefix := directory.SortKey(), EncodeEntryKey(directory.Directory, "")
	isValid := w.seekChild(directory, max(prefix, w.Start))
	for isValid && bytes.HasPrefix(w.iterator.Key(), keyPrefix) {
		child, err := rowstore.DecodeCurrent(w.iterator, func(suffix, value []byte) (Entry, error) {
			w.reader.Rows.ReportRead(len(prefix) + len(suffix) + len(value))
			return DecodeEntry(suffix, value)
		})
		if err != nil {
			return false, rowstore.WrapError(err)
		}
		if child = child.PlaceBelow(directory); child.IsFile() {
			child.AccessChangeTimeUnixNanos = max(child.AccessChangeTimeUnixNanos, unsaved.revealTime)
		}
		if unsaved.hides(child) {
			isValid = w.iterator.Next()
			continue
		} else if shouldContinue, err := unsaved.yieldBefore(child.GetSortName(), w.yield); !shouldContinue {
			return false, err
		}
		sortKey := child.SortKey()
		if next, exists := w.findNextSortKey(sortKey); !exists {
			return false, nil
		} else if next != sortKey && (!child.IsDirectory() || !strings.HasPrefix(next, sortKey)) {
			isValid = strings.HasPrefix(next, prefix) && w.seekChild(directory, next)
			continue
		}
		if sortKey >= w.Start && !w.yield(child, nil) {
			return false, nil
		}
		if !child.IsDirectory() {
			isValid = w.iterator.Next()
			continue
		}
		if shouldContinue, err := w.visitDirectory(child); !shouldContinue {
			return false, err
		}
		isValid = w.iterator.SeekGE(EncodeEntryKey(directory.Directory, child.GetSortName()+"\x00"))
	}
	err := rowstore.WrapError(w.iterator.Error())
	return err == nil, err
}

func (w treeWalker) findNextSortKey(sortKey string) (string, bool) {
	if w.Seek == nil {
		return sortKey, true
	}
	return w.Seek(sortKey)
}

// seekChild moves to the child of directory that is or contains sortKey, or else to the next one.
func (w treeWalker) seekChild(directory Entry, sortKey string) bool {
	sortName := strings.TrimPrefix(sortKey, directory.SortKey())
	if end := strings.IndexByte(sortName, '/'); end >= 0 {
		sortName = sortName[:end+1]
	}
	return w.iterator.SeekGE(EncodeEntryKey(directory.Directory, sortName))
}

// ScanTree iterates over root, unless it is "/", and its descendants.
func (r *Reader) ScanTree(root Entry, walk Walk) core.Scan[Entry] {
	return func(yield func(Entry, error) bool) {
		if root.Path == core.RootPath || root.SortKey() < walk.Start || yield(root, nil) {
			r.ScanDescendants(root, walk)(yield)
		}
	}
}

// ScanTree iterates over root and its descendants in order of sort key, starting at the given one,
// which may be empty. It never yields "/". It fails at a directory that the caller may not list.
func (a *Access) ScanTree(root Entry, start string) core.Scan[Entry] {
	return a.Reader.ScanTree(root, Walk{Start: start, Descend: func(directory Entry) (bool, error) { return true, a.CheckRead(directory) }})
}

// File is a saved regular file. Its versions count the moves of its ancestors.
type File struct {
	replication.Content
	Entry Entry
}

// NewFile joins an entry to its content.
func NewFile(entry Entry, content replication.Content) File {
	content.Path = entry.Path
	content.Version, content.PolicyVersion = max(content.Version, entry.LinkRevision), max(content.PolicyVersion, entry.LinkRevision)
	return File{Content: content, Entry: entry}
}

// ScanFiles iterates in path order over the regular files at or below root, starting at
// firstPath. It fails at a file that the caller may not read, or a directory that it may not list.
func (a *Access) ScanFiles(root Entry, firstPath string) core.Scan[File] {
	return a.Reader.ScanSelectedFiles(root, Walk{Start: firstPath}, func(entry Entry) (bool, error) { return true, a.CheckRead(entry) })
}

// ScanReadableFiles is ScanFiles, but skips what the caller may not read, and then sets hasSkipped.
func (a *Access) ScanReadableFiles(root Entry, firstPath string, hasSkipped *bool) core.Scan[File] {
	return a.Reader.ScanSelectedFiles(root, Walk{Start: firstPath}, func(entry Entry) (bool, error) {
		isReadable := a.MayRead(entry)
		*hasSkipped = *hasSkipped || !isReadable
		return isReadable, a.GroupsErr
	})
}

// ScanSelectedFiles is ScanFiles for the files and directories that isSelected accepts. walk.Descend, if set, can skip more.
func (r *Reader) ScanSelectedFiles(root Entry, walk Walk, isSelected func(Entry) (bool, error)) core.Scan[File] {
	mayDescend := walk.shouldDescend
	walk.Descend = func(directory Entry) (bool, error) {
		if shouldDescend, err := mayDescend(directory); !shouldDescend || err != nil {
			return false, err
		}
		return isSelected(directory)
	}
	return func(yield func(File, error) bool) {
		contents := r.NewExtentReader()
		defer contents.Close()
		for entry, err := range r.ScanTree(root, walk) {
			isYielded := false
			if err == nil && entry.IsFile() {
				isYielded, err = isSelected(entry)
			}
			if err == nil && !isYielded {
				continue
			}
			var file File
			if err == nil {
				file, err = RequireFile(contents, entry)
			}
			if !yield(file, err) || err != nil {
				return
			}
		}
	}
}

// RequireFile returns the file of an entry that is a regular file.
func RequireFile(extentReader *replication.ExtentReader, entry Entry) (File, error) {
	content, found, err := extentReader.Contents.Get(core.NewKey(core.TableContent).WithContent(entry.Content))
	if err == nil && !found {
		err = core.Reject(connect.CodeNotFound, "content %d of %q does not exist", entry.Content, entry.Path)
	}
	return NewFile(entry, content), err
}
