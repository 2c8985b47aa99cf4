package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// maxSymlinkCount is the number of symlinks that Linux follows in one path.
const maxSymlinkCount = 40

var errSymlinkEscapes = errors.New("a symlink points outside the file system")

// FS returns the remote directory root as a read-only file system, whose
// operations fail once ctx ends. It implements [fs.StatFS], [fs.GlobFS] and [fs.ReadLinkFS],
// and follows relative symlinks that stay within root. Those in root itself are resolved once. Regular files are of
// type *[File], and the Sys method of a FileInfo returns its [Entry].
//
// Whatever is unfinished is a placeholder, and opening that fails with an [UnfinishedError]; see [exnode.File.IsPlaceholder].
// A program that reads every file, as [os.CopyFS] does, or the matches of a pattern, thus never takes a part of a tree for the whole.
func (c *Client) FS(ctx context.Context, root string) fs.FS {
	return &fileSystem{ctx: ctx, client: c, root: root}
}

type fileSystem struct {
	ctx    context.Context
	client *Client
	root   string
	// resolvedRoot is set once root has been found, so that a symlink to it selects one tree for good.
	resolvedRoot atomic.Pointer[string]
}

func (f *fileSystem) resolveRoot() (string, error) {
	if resolved := f.resolvedRoot.Load(); resolved != nil {
		return *resolved, nil
	}
	resolved, exists, err := listing.Reader{Files: f.client.files}.ResolveEntry(f.ctx, f.root, true)
	if exists && !f.resolvedRoot.CompareAndSwap(nil, &resolved) {
		return *f.resolvedRoot.Load(), nil
	}
	return resolved, classifyError(err)
}

func (f *fileSystem) Open(name string) (fs.File, error) {
	entry, err := f.lookUp("open", name, true)
	if err != nil {
		return nil, err
	}
	targetPath := entry.Path
	entry.Path = path.Join(f.root, name)
	if entry.Type == exnode.TypeDirectory {
		next, stop := iter.Pull2(f.client.List(f.ctx, targetPath, ListOptions{FailOnMove: true, IncludeMarkers: true}))
		return &directoryFile{entry: entry, next: next, stop: stop}, nil
	}
	file, err := f.client.OpenEntry(f.ctx, entry)
	if err != nil {
		return nil, newPathError("open", name, err)
	}
	return file, nil
}

// Glob ignores only what is absent or, as a shell does, private. The generic [fs.Glob] would ignore an outage too.
func (f *fileSystem) Glob(pattern string) ([]string, error) {
	recorder := &errorRecorder{fileSystem: f}
	matches, err := fs.Glob(recorder, pattern)
	if err := cmp.Or(err, recorder.err); err != nil {
		return nil, err
	}
	return matches, nil
}

// errorRecorder keeps the first error that [fs.Glob] must not ignore, and fails every later call with it.
type errorRecorder struct {
	fileSystem *fileSystem
	err        error
}

func (r *errorRecorder) Open(name string) (fs.File, error) { return r.fileSystem.Open(name) }

func (r *errorRecorder) Stat(name string) (fs.FileInfo, error) {
	if r.err != nil {
		return nil, r.err
	}
	info, err := r.fileSystem.Stat(name)
	return info, r.recordError(err)
}

func (r *errorRecorder) ReadDir(name string) ([]fs.DirEntry, error) {
	if info, err := r.Stat(name); err != nil || !info.IsDir() {
		return nil, err
	}
	entries, err := fs.ReadDir(r.fileSystem, name)
	return entries, r.recordError(err)
}

func (r *errorRecorder) recordError(err error) error {
	ignored := []error{fs.ErrNotExist, fs.ErrPermission, fs.ErrInvalid, syscall.ELOOP, errSymlinkEscapes}
	if !slices.ContainsFunc(ignored, func(kind error) bool { return errors.Is(err, kind) }) {
		r.err = err
	}
	return err
}

func (f *fileSystem) Stat(name string) (fs.FileInfo, error)  { return f.getInfo("stat", name, true) }
func (f *fileSystem) Lstat(name string) (fs.FileInfo, error) { return f.getInfo("lstat", name, false) }

func (f *fileSystem) getInfo(operation, name string, followsLast bool) (fs.FileInfo, error) {
	entry, err := f.lookUp(operation, name, followsLast)
	if err != nil {
		return nil, err
	}
	entry.Path = path.Join(f.root, name)
	return fileInfo{entry}, nil
}

func (f *fileSystem) ReadLink(name string) (string, error) {
	entry, err := f.lookUp("readlink", name, false)
	if err == nil && entry.Type != exnode.TypeSymlink {
		err = newPathError("readlink", name, fs.ErrInvalid)
	}
	return entry.LinkTarget, err
}

func (f *fileSystem) lookUp(operation, name string, followsLast bool) (Entry, error) {
	if !fs.ValidPath(name) {
		return Entry{}, newPathError(operation, name, fs.ErrInvalid)
	}
	// The catalog has no entries below a symlink, so one request resolves any path without one.
	entry, err := f.statEntry(name, operation == "open")
	if errors.Is(err, ErrNotFound) || followsLast && entry.Type == exnode.TypeSymlink {
		entry, err = f.walkPath(name, followsLast)
	}
	if err != nil {
		return Entry{}, newPathError(operation, name, err)
	}
	return entry, nil
}

// statEntry with includesExtents returns an entry that stays readable after the file is replaced.
func (f *fileSystem) statEntry(name string, includesExtents bool) (Entry, error) {
	root, err := f.resolveRoot()
	if err != nil {
		return Entry{}, err
	} else if includesExtents {
		return f.client.StatRangeInPlace(f.ctx, path.Join(root, name), 0, 0)
	}
	return f.client.StatInPlace(f.ctx, path.Join(root, name))
}

// walkPath resolves name one element at a time.
func (f *fileSystem) walkPath(name string, followsLast bool) (entry Entry, err error) {
	resolved, remaining := ".", strings.Split(name, "/")
	for symlinkCount := 0; len(remaining) > 0; {
		next := path.Join(resolved, remaining[0])
		if !fs.ValidPath(next) {
			return Entry{}, errSymlinkEscapes
		}
		entry, err = f.statEntry(next, false)
		remaining = remaining[1:]
		switch {
		case err != nil:
			return Entry{}, err
		case entry.Type != exnode.TypeSymlink || len(remaining) == 0 && !followsLast:
			resolved = next
		case path.IsAbs(entry.LinkTarget):
			return Entry{}, errSymlinkEscapes
		case symlinkCount == maxSymlinkCount:
			return Entry{}, syscall.ELOOP
		default:
			remaining = append(strings.Split(entry.LinkTarget, "/"), remaining...)
			symlinkCount++
		}
	}
	return entry, nil
}

func newPathError(operation, name string, err error) error {
	switch { // os.IsNotExist and os.IsPermission do not unwrap
	case errors.Is(err, ErrNotFound):
		err = fs.ErrNotExist
	case errors.Is(err, ErrPermission):
		err = fs.ErrPermission
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

// directoryFile implements [fs.ReadDirFile], listing one page at a time.
type directoryFile struct {
	entry Entry
	next  func() (Entry, error, bool)
	stop  func()
	err   error // ends the listing for good
}

func (d *directoryFile) Stat() (fs.FileInfo, error) { return fileInfo{d.entry}, nil }

func (d *directoryFile) Read([]byte) (int, error) {
	return 0, newPathError("read", d.entry.Path, syscall.EISDIR)
}

func (d *directoryFile) ReadDir(limit int) (entries []fs.DirEntry, _ error) {
	if d.err != nil {
		return nil, newPathError("readdir", d.entry.Path, d.err)
	}
	for limit <= 0 || len(entries) < limit {
		switch entry, err, ok := d.next(); {
		case err != nil:
			d.err = err
			return entries, newPathError("readdir", d.entry.Path, err)
		case !ok && limit > 0 && len(entries) == 0:
			return nil, io.EOF
		case !ok:
			return entries, nil
		default:
			entries = append(entries, fs.FileInfoToDirEntry(fileInfo{entry}))
		}
	}
	return entries, nil
}

func (d *directoryFile) Close() error {
	d.stop()
	d.err = fs.ErrClosed
	return nil
}

var typeModes = map[exnode.FileType]fs.FileMode{exnode.TypeDirectory: fs.ModeDir, exnode.TypeSymlink: fs.ModeSymlink}

// fileInfo implements [fs.FileInfo].
type fileInfo struct{ entry Entry }

func (i fileInfo) Name() string       { return path.Base(i.entry.Path) }
func (i fileInfo) Size() int64        { return i.entry.Size }
func (i fileInfo) Mode() fs.FileMode  { return i.entry.Mode | typeModes[i.entry.Type] }
func (i fileInfo) ModTime() time.Time { return i.entry.ModTime }
func (i fileInfo) IsDir() bool        { return i.entry.Type == exnode.TypeDirectory }
func (i fileInfo) Sys() any           { return i.entry }
