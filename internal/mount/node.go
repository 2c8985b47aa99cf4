package mount

import (
	"context"
	"fmt"
	"hash/fnv"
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
	fillPlan   fillPlan // shared by the open files, as the page cache is
}

var _ interface {
	fs.NodeLookuper
	fs.NodeGetattrer
	fs.NodeReadlinker
	fs.NodeOpener
	fs.NodeOpendirHandler
} = (*node)(nil)

func newNode(fileSystem *fileSystem, entry client.Entry) *node {
	n := &node{fileSystem: fileSystem, fillPlan: fillPlan{fileSize: entry.Size}}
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
	// The first extent is all of a small file, so reading one takes no second catalog request.
	entry, err := n.fileSystem.Client.StatRange(ctx, childPath, 0, 1)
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
