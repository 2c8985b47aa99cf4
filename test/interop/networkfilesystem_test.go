//go:build interop

package interop

import (
	"context"
	"fmt"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// networkNode belongs to a file system without fsync or locks, which discards writes beyond maxFileSize and reports that at close.
type networkNode struct {
	*fs.LoopbackNode
	maxFileSize int64
}

// networkFile has only the methods that writing needs, so the kernel cannot bypass it.
type networkFile struct {
	fs.FileReader
	fs.FileReleaser
	fs.FileGetattrer
	writer       fs.FileWriter
	maxFileSize  int64
	hasLostWrite atomic.Bool
}

func (n *networkNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &networkNode{child.(*fs.LoopbackNode), n.maxFileSize}
}

func (n *networkNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (
	*fs.Inode, fs.FileHandle, uint32, syscall.Errno,
) {
	inode, handle, _, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	return inode, &networkFile{
		FileReader: handle.(fs.FileReader), FileReleaser: handle.(fs.FileReleaser), FileGetattrer: handle.(fs.FileGetattrer),
		writer: handle.(fs.FileWriter), maxFileSize: n.maxFileSize,
	}, fuse.FOPEN_DIRECT_IO, 0
}

func (*networkNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return syscall.EINVAL
}

// Setlk grants every lock, as a file system does whose locks hold only on each host.
func (*networkNode) Setlk(context.Context, fs.FileHandle, uint64, *fuse.FileLock, uint32) syscall.Errno {
	return 0
}

func (f *networkFile) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	if offset+int64(len(data)) > f.maxFileSize {
		f.hasLostWrite.Store(true)
		return uint32(len(data)), 0
	}
	return f.writer.Write(ctx, data, offset)
}

func (f *networkFile) Flush(context.Context) syscall.Errno {
	if f.hasLostWrite.Load() {
		return syscall.EDQUOT
	}
	return 0
}

func mountNetworkFileSystem(t *testing.T, maxFileSize int64) string {
	root, err := fs.NewLoopbackRoot(makeDirectory(t, 0o777))
	require.NoError(t, err)
	mountPoint, options := makeDirectory(t, 0o777), &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true, EnableLocks: true}}
	server, err := fs.Mount(mountPoint, &networkNode{root.(*fs.LoopbackNode), maxFileSize}, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Unmount()) })
	return mountPoint
}

func (f destinationFixture) testQuotaErrorAtClose(t *testing.T) {
	cluster, share := f.cluster.ForTest(t), mountNetworkFileSystem(t, 1)
	for _, arguments := range [][]string{{"get", "/old/a"}, {"get", "--no-sync", "/old/a"}, {"export", "/old"}, {"catalog", "backup"}} {
		cluster.Command(append(arguments, share+"/output")...).Run().RequireExitCode(1)
		require.NoFileExists(t, share+"/output")
	}
	for index, arguments := range [][]string{{"cat", "/old/a"}, {"checksum", "/old"}, {"export", "/old", "-"}, {"ls", "/old"}} {
		command := cluster.Command(arguments...)
		script := fmt.Sprintf(`exec "$@" > %s/%d`, share, index) // this process must not open a file that it serves
		shell := exec.Command("sh", append([]string{"-c", script, "sh", command.Path}, command.Args[1:]...)...)
		shell.Env = command.Env
		output, err := shell.CombinedOutput()
		require.Error(t, err, arguments)
		require.Contains(t, string(output), "disk quota exceeded", arguments)
	}
}

func (f destinationFixture) testConcurrentDownloadsWithoutLocks(t *testing.T) {
	sizes := map[string]int{"large": 8 << 20}
	for index := range 100 {
		sizes[fmt.Sprint("sub/", index)] = 1000
	}
	tree, output := f.exportTree(t, "concurrent", sizes), mountNetworkFileSystem(t, 1<<30)+"/run"
	var downloads []*harness.Command
	for range 6 {
		downloads = append(downloads, f.cluster.ForTest(t).Command("get", "/concurrent", output).Start())
	}
	for _, download := range downloads {
		download.Wait().RequireExitCode(0)
	}
	runProgram(t, "diff", "--recursive", "--brief", tree.source, output)
}
