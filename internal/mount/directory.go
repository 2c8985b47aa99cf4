package mount

import (
	"context"
	"iter"
	"path"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// maxPrefetchedPageAge gives a current listing to a program that opens a directory long before it reads it.
const maxPrefetchedPageAge = time.Second

// directoryHandle lists a directory one page at a time. go-fuse serializes its calls.
type directoryHandle struct {
	node *node
	path string
	next func() (client.Entry, error, bool)
	stop func()
	last client.Entry
	// prefetchedAt is when OpendirHandle received the first page. It is zero once that is in use, or if there is none.
	prefetchedAt time.Time
	// errno repeats a failure, so that an incomplete listing never appears to end normally.
	errno syscall.Errno
}

var _ interface {
	fs.FileReaddirenter
	fs.FileLookuper
	fs.FileSeekdirer
	fs.FileReleasedirer
} = (*directoryHandle)(nil)

func (n *node) OpendirHandle(ctx context.Context, _ uint32) (fs.FileHandle, uint32, syscall.Errno) {
	handle := &directoryHandle{node: n, path: n.entry.Load().Path}
	if _, isConfirmed := n.fileSystem.directories.getConfirmedEntry(handle.path); !isConfirmed && !n.IsRoot() {
		if errno := handle.confirmByListing(); errno != syscall.ENOENT {
			return handle, 0, errno
		}
		// A file or symlink may have replaced the directory or an ancestor.
		if _, errno := n.fileSystem.confirmDirectory(ctx, handle.path); errno != fs.OK {
			return nil, 0, errno
		}
	}
	handle.startListing(client.ListOptions{})
	return handle, 0, fs.OK
}

// confirmByListing starts the listing and reads its first page, which spares a request to confirm
// the directory. It returns ENOENT if there is no directory at h.path. A failure stops the listing.
func (h *directoryHandle) confirmByListing() syscall.Errno {
	sentAt := time.Now()
	h.startListing(client.ListOptions{IncludeRoot: true})
	root, err, _ := h.next()
	if err == nil && root.Type != exnode.TypeDirectory {
		err = client.ErrNotFound
	}
	if err != nil {
		h.stop()
		return h.node.fileSystem.convertError("list", h.path, err)
	}
	h.node.fileSystem.directories.recordEntries([]client.Entry{root}, sentAt)
	h.prefetchedAt = time.Now()
	return fs.OK
}

// startListing makes a move between two pages an EIO. The C library would take ENOENT for the end of the directory.
func (h *directoryHandle) startListing(options client.ListOptions) {
	options.FailOnMove = true
	fileSystem := h.node.fileSystem
	h.next, h.stop = iter.Pull2(fileSystem.Client.List(fileSystem.ctx, h.path, options))
	h.errno, h.prefetchedAt = fs.OK, time.Time{}
}

func (h *directoryHandle) restartListing() {
	h.stop()
	h.startListing(client.ListOptions{})
}

func (h *directoryHandle) Readdirent(context.Context) (*fuse.DirEntry, syscall.Errno) {
	if !h.prefetchedAt.IsZero() && time.Since(h.prefetchedAt) > maxPrefetchedPageAge {
		h.restartListing()
	}
	h.prefetchedAt = time.Time{}
	entry, err, ok := h.next()
	if err != nil {
		h.errno = h.node.fileSystem.convertError("list", h.path, err)
	} else if entry.Path == h.path {
		h.errno = syscall.ENOTDIR // a file has replaced the directory
	}
	if !ok || h.errno != fs.OK {
		return nil, h.errno
	}
	h.last = entry
	identity := getIdentity(entry)
	return &fuse.DirEntry{Name: path.Base(entry.Path), Mode: identity.Mode, Ino: identity.Ino}, fs.OK
}

// Lookup answers READDIRPLUS from the listing, which spares a request per entry.
func (h *directoryHandle) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if name != path.Base(h.last.Path) { // go-fuse is replaying an interrupted read
		return h.node.Lookup(ctx, name, out)
	}
	h.node.fileSystem.fillLookupReply(out, &h.last)
	return h.node.getChildInode(ctx, h.last), fs.OK
}

func (h *directoryHandle) Seekdir(ctx context.Context, entryIndex uint64) syscall.Errno {
	h.restartListing()
	for range entryIndex {
		if entry, _ := h.Readdirent(ctx); entry == nil {
			break
		}
	}
	return h.errno
}

func (h *directoryHandle) Releasedir(context.Context, uint32) { h.stop() }
