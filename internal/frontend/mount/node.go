package mount

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	// fileAttributeCacheTime affects only fstat, because each lookup of a file replaces its attributes.
	fileAttributeCacheTime = time.Second
	statBlockSize          = 512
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

	openMutex sync.Mutex // guards the fields below
	wasOpened bool
	extents   []exnode.Extent // with which the content can be read from the trash
}

var _ interface {
	fs.NodeLookuper
	fs.NodeGetattrer
	fs.NodeGetxattrer
	fs.NodeReadlinker
	fs.NodeOpener
	fs.NodeOpendirHandler
	fs.NodeStatfser
	fs.NodeAccesser
	fs.NodeFsyncer
} = (*node)(nil)

func newNode(fileSystem *fileSystem, entry client.Entry) *node {
	n := &node{fileSystem: fileSystem, fillPlan: fillPlan{fileSize: entry.Size}}
	n.entry.Store(&entry)
	return n
}

// getIdentity gives each content of a path its own inode, and so its own page
// cache. An open file therefore never sees a byte of the file that replaces it.
// Each directory that arrives at a path gets its own inode too.
func getIdentity(entry client.Entry) fs.StableAttr {
	hash, generation := fnv.New64a(), uint64(entry.Content)
	if entry.Type == exnode.TypeDirectory {
		generation = uint64(entry.LinkRevision)
	}
	fmt.Fprint(hash, generation, entry.Path, "\x00", entry.LinkTarget)
	return fs.StableAttr{Mode: typeBits[entry.Type], Ino: hash.Sum64() >> 1, Gen: generation}
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	childPath := path.Join(n.entry.Load().Path, name)
	entry, err := n.fileSystem.statForCaller(ctx, childPath)
	// Each child of a directory that has replaced this one has a LinkRevision above all of this one's versions.
	if own := n.entry.Load(); errors.Is(err, client.ErrNotFound) || entry.LinkRevision > max(own.LinkRevision, own.Tree.Version) {
		if _, errno := n.getCurrentEntry(ctx); errno != fs.OK {
			return nil, errno
		}
	}
	if entry.IsUnknownName() { // if it was a file, a path through it would get ENOTDIR, which readers take for absence
		err = client.CheckFinished(entry)
	}
	if err != nil {
		return nil, n.fileSystem.convertError("lookup", childPath, err)
	}
	n.fileSystem.fillLookupReply(out, &entry)
	return n.getChildInode(ctx, entry), fs.OK
}

func (n *node) getChildInode(ctx context.Context, entry client.Entry) *fs.Inode {
	if child := n.updateChild(entry); child != nil {
		return child
	}
	return n.NewInode(ctx, newNode(n.fileSystem, entry), getIdentity(entry))
}

// updateChild stores entry in the child that has its identity, and returns that child or nil.
func (n *node) updateChild(entry client.Entry) *fs.Inode {
	child := n.GetChild(path.Base(entry.Path))
	if child == nil || child.StableAttr() != getIdentity(entry) {
		return nil
	}
	child.Operations().(*node).entry.Store(&entry)
	return child
}

// getCurrentEntry looks a directory up again, because no lookup precedes a call on "." or on the mount point.
// It fails if another directory has taken the path, except that of the mount point.
func (n *node) getCurrentEntry(ctx context.Context) (client.Entry, syscall.Errno) {
	entry := *n.entry.Load()
	if !n.IsDir() {
		return entry, fs.OK
	}
	current, err := n.fileSystem.statForCaller(ctx, entry.Path)
	if err != nil {
		return entry, n.fileSystem.convertError("stat", entry.Path, err)
	}
	if current.Type != exnode.TypeDirectory {
		return entry, syscall.ENOENT
	}
	if current.LinkRevision != entry.LinkRevision && !n.IsRoot() {
		return entry, syscall.ESTALE
	}
	return current, fs.OK
}

func (n *node) Getattr(ctx context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	entry, errno := n.getCurrentEntry(ctx)
	fillAttributes(&out.Attr, &entry)
	out.SetTimeout(n.fileSystem.getAttributeCacheTime(entry.Type))
	return errno
}

// Access answers for the cluster's user, to whom the mode of the local owner need not apply.
func (n *node) Access(ctx context.Context, mask uint32) syscall.Errno {
	entry, errno := n.getCurrentEntry(ctx)
	if errno == fs.OK && (mask&unix.R_OK != 0 && entry.Unreadable || mask&unix.X_OK != 0 && !n.IsDir() && entry.Mode&0o111 == 0) {
		return syscall.EACCES
	}
	return errno
}

// Getxattr makes "ls -l" stop asking for ACLs, at one more lookup per file. After ENOSYS, the
// kernel would instead report that the one file has no ACL.
func (n *node) Getxattr(context.Context, string, []byte) (uint32, syscall.Errno) {
	return 0, syscall.ENOTSUP
}

func (f *fileSystem) getAttributeCacheTime(fileType exnode.FileType) time.Duration {
	if fileType == exnode.TypeDirectory {
		return f.kernelCacheTime
	}
	return fileAttributeCacheTime
}

func (f *fileSystem) fillLookupReply(out *fuse.EntryOut, entry *client.Entry) {
	fillAttributes(&out.Attr, entry)
	out.SetAttrTimeout(f.getAttributeCacheTime(entry.Type))
	out.SetEntryTimeout(f.kernelCacheTime)
	if entry.Type == exnode.TypeDirectory && f.kernelCacheTime == 0 {
		// This spares a request for each component of a path. The directory's attributes and entries are still asked for.
		out.SetEntryTimeout(f.names.GetDirectoryCacheTime(*entry))
	}
}

func fillAttributes(out *fuse.Attr, entry *client.Entry) {
	out.Mode, out.Nlink = typeBits[entry.Type]|pbconv.EncodeMode(entry.Mode), 1
	out.Size = uint64(max(entry.Size, int64(len(entry.LinkTarget))))
	out.Blksize, out.Blocks = exnode.BlockSize, (out.Size+statBlockSize-1)/statBlockSize
	changeTime := entry.GetChangeTime()
	if entry.IsPlaceholder() {
		changeTime = time.Now() // so that an incremental backup tries it, and fails
	}
	out.SetTimes(&entry.ModTime, new(getModTime(entry)), &changeTime)
}

// getModTime adds a microsecond for each entry of an unfinished directory. Its upload has
// already saved the source's mtime, and a reader that caches a listing until that changes would miss the rest.
func getModTime(entry *client.Entry) time.Time {
	if entry.Type != exnode.TypeDirectory || len(entry.Tree.GetDirectMarks()) == 0 {
		return entry.GetEffectiveModTime()
	}
	return entry.GetEffectiveModTime().Add(time.Duration(1+entry.Tree.Files+entry.Tree.Directories) * time.Microsecond)
}

func (n *node) Readlink(context.Context) ([]byte, syscall.Errno) {
	return []byte(n.entry.Load().LinkTarget), fs.OK
}

// Fsync succeeds, as on any read-only file system: nothing is waiting to be written.
func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return fs.OK }
