package mount

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	// attributeCacheTime also applies to the names of directories. Neither can
	// make a read stale, because each file name is looked up by its full path.
	attributeCacheTime = time.Second
	statBlockSize      = 512
)

var typeBits = map[exnode.FileType]uint32{
	exnode.TypeFile: syscall.S_IFREG, exnode.TypeDirectory: syscall.S_IFDIR, exnode.TypeSymlink: syscall.S_IFLNK,
}

// node is a directory, a symlink, or one content of a file.
type node struct {
	fs.Inode
	fileSystem *fileSystem
	entry      atomic.Pointer[client.Entry]
}

var _ interface {
	fs.NodeLookuper
	fs.NodeGetattrer
	fs.NodeReadlinker
	fs.NodeOpener
	fs.NodeOpendirHandler
} = (*node)(nil)

func newNode(fileSystem *fileSystem, entry client.Entry) *node {
	n := &node{fileSystem: fileSystem}
	n.entry.Store(&entry)
	return n
}

// getIdentity gives each content of a path its own inode, and so its own page
// cache. An open file therefore never sees a byte of the file that replaces it.
func getIdentity(entry client.Entry) fs.StableAttr {
	hash := fnv.New64a()
	fmt.Fprint(hash, entry.Content, entry.Path)
	return fs.StableAttr{Mode: typeBits[entry.Type], Ino: hash.Sum64() >> 1, Gen: uint64(entry.Content)}
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	childPath := path.Join(n.entry.Load().Path, name)
	entry, err := n.fileSystem.Client.Stat(ctx, childPath)
	if err != nil {
		return nil, n.fileSystem.convertError("lookup", childPath, err)
	}
	return n.getChildInode(ctx, entry, out), fs.OK
}

func (n *node) getChildInode(ctx context.Context, entry client.Entry, out *fuse.EntryOut) *fs.Inode {
	fillAttributes(&out.Attr, &entry)
	out.SetAttrTimeout(attributeCacheTime)
	out.SetEntryTimeout(n.fileSystem.NameCacheTime)
	if entry.Type == exnode.TypeDirectory {
		out.SetEntryTimeout(max(n.fileSystem.NameCacheTime, attributeCacheTime))
	}
	if child := n.GetChild(path.Base(entry.Path)); child != nil && child.StableAttr() == getIdentity(entry) {
		child.Operations().(*node).entry.Store(&entry)
		return child
	}
	return n.NewInode(ctx, newNode(n.fileSystem, entry), getIdentity(entry))
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	fillAttributes(&out.Attr, n.entry.Load())
	out.SetTimeout(attributeCacheTime)
	return fs.OK
}

func fillAttributes(out *fuse.Attr, entry *client.Entry) {
	out.Mode, out.Nlink = typeBits[entry.Type]|uint32(entry.Mode), 1
	out.Size = uint64(max(entry.Size, int64(len(entry.LinkTarget))))
	out.Blksize, out.Blocks = exnode.BlockSize, (out.Size+statBlockSize-1)/statBlockSize
	out.SetTimes(&entry.ModTime, &entry.ModTime, &entry.ModTime)
}

func (n *node) Readlink(context.Context) ([]byte, syscall.Errno) {
	return []byte(n.entry.Load().LinkTarget), fs.OK
}

func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	entry := n.entry.Load()
	file, err := n.fileSystem.Client.OpenEntry(n.fileSystem.ctx, *entry)
	if err != nil {
		return nil, 0, n.fileSystem.convertError("open", entry.Path, err)
	}
	return &fileHandle{fileSystem: n.fileSystem, file: file}, fuse.FOPEN_KEEP_CACHE, fs.OK
}

type fileHandle struct {
	fileSystem *fileSystem
	file       *client.File
}

var _ interface {
	fs.FileReader
	fs.FileReleaser
} = (*fileHandle)(nil)

// Read ignores interrupts, because EINTR during a page fault would be a SIGBUS.
// It never returns a short read before the end, which the kernel would fill with zeros.
func (h *fileHandle) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	length, err := h.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, h.fileSystem.convertError("read", h.file.Entry().Path, err)
	}
	return fuse.ReadResultData(buffer[:length]), fs.OK
}

func (h *fileHandle) Release(context.Context) syscall.Errno { return fs.ToErrno(h.file.Close()) }
