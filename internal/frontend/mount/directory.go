package mount

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"path"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/suvela/depotfs/client"
)

// directoryHandle lists a directory one page at a time. go-fuse serializes its calls.
type directoryHandle struct {
	node *node
	next func() (client.Entry, error, bool)
	stop func()
	// cancel ends a call of next that waits.
	cancel context.CancelFunc
	last   client.Entry
	// dotEntries are those of "." and ".." that have not been returned yet.
	dotEntries []fuse.DirEntry
	// errno repeats a failure, so that an incomplete listing never appears to end normally.
	errno syscall.Errno
	// isIdentityChecked is set after the first page, which may be of another directory that has taken the path.
	isIdentityChecked bool
}

var _ interface {
	fs.FileReaddirenter
	fs.FileLookuper
	fs.FileSeekdirer
	fs.FileReleasedirer
} = (*directoryHandle)(nil)

func (n *node) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	handle := &directoryHandle{node: n}
	handle.startListing()
	return handle, 0, fs.OK
}

// startListing makes a move between two pages an EIO.
func (h *directoryHandle) startListing() {
	fileSystem := h.node.fileSystem
	ctx, cancel := context.WithCancel(fileSystem.ctx)
	next, stop := iter.Pull2(fileSystem.listDirectory(ctx, h.node.entry.Load().Path))
	h.next, h.cancel = next, cancel
	h.stop = func() {
		cancel()
		stop()
	}
	h.errno, h.isIdentityChecked = fs.OK, false
	_, parent := h.node.Parent()
	h.dotEntries = []fuse.DirEntry{
		{Name: ".", Mode: syscall.S_IFDIR, Ino: h.node.StableAttr().Ino},
		{Name: "..", Mode: syscall.S_IFDIR, Ino: cmp.Or(parent, &h.node.Inode).StableAttr().Ino},
	}
}

func (h *directoryHandle) Readdirent(ctx context.Context) (*fuse.DirEntry, syscall.Errno) {
	if len(h.dotEntries) > 0 {
		entry := &h.dotEntries[0]
		h.dotEntries = h.dotEntries[1:]
		return entry, fs.OK
	}
	entry, ok, err := h.readNextEntry(ctx)
	switch directoryPath := h.node.entry.Load().Path; {
	case errors.Is(err, client.ErrNotFound):
		h.errno = syscall.ESTALE // the C library would take ENOENT for the end of the directory
	case err != nil:
		h.errno = h.node.fileSystem.convertError("list", directoryPath, err)
	case entry.Path == directoryPath:
		h.errno = syscall.ENOTDIR // a file has replaced the directory
	case !h.isIdentityChecked && h.errno == fs.OK:
		h.isIdentityChecked = true
		if _, h.errno = h.node.getCurrentEntry(ctx); h.errno == syscall.ENOENT {
			h.errno = syscall.ESTALE
		}
	}
	if !ok || h.errno != fs.OK {
		return nil, h.errno
	}
	h.last = entry
	identity := getIdentity(entry)
	return &fuse.DirEntry{Name: path.Base(entry.Path), Mode: identity.Mode, Ino: identity.Ino}, fs.OK
}

// readNextEntry fails the listing if the caller of requestCtx is killed while it waits.
func (h *directoryHandle) readNextEntry(requestCtx context.Context) (_ client.Entry, ok bool, _ error) {
	ctx, cancel := newRequestContext(context.Background(), requestCtx)
	defer cancel()
	defer context.AfterFunc(ctx, h.cancel)()
	entry, err, ok := h.next()
	return entry, ok, err
}

// Lookup answers READDIRPLUS from the listing, which saves a request per entry.
func (h *directoryHandle) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if name != path.Base(h.last.Path) { // go-fuse is replaying an interrupted read
		return h.node.Lookup(ctx, name, out)
	}
	h.node.fileSystem.fillLookupReply(out, &h.last)
	return h.node.getChildInode(ctx, h.last), fs.OK
}

func (h *directoryHandle) Seekdir(ctx context.Context, entryIndex uint64) syscall.Errno {
	h.stop()
	h.startListing()
	for range entryIndex {
		if entry, _ := h.Readdirent(ctx); entry == nil {
			break
		}
	}
	return h.errno
}

func (h *directoryHandle) Releasedir(context.Context, uint32) { h.stop() }
