//go:build interop

package interop

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// serveFileSystem mounts fileSystem for all users, whose permissions the kernel checks.
func serveFileSystem(t *testing.T, fileSystem fuse.RawFileSystem) (mountPoint string) {
	mountPoint = makeDirectory(t, 0o777)
	server, err := fuse.NewServer(fileSystem, mountPoint, &fuse.MountOptions{
		AllowOther: true, DirectMount: true, DisableReadDirPlus: true, ExplicitDataCacheControl: true, Options: []string{"default_permissions"},
	})
	require.NoError(t, err)
	go server.Serve()
	require.NoError(t, server.WaitMount())
	t.Cleanup(func() { require.NoError(t, server.Unmount()) })
	return mountPoint
}

func (f sourceFixture) testCachedEmptyStatus(t *testing.T) {
	backing := makeDirectory(t, 0o777)
	scratch := mountFileSystem(t, "bindfs", "-o", "attr_timeout=600,entry_timeout=600", backing)
	require.NoError(t, os.WriteFile(backing+"/chk1", nil, 0o644))
	waitForSize(t, scratch+"/chk1", 0)
	require.NoError(t, os.WriteFile(backing+"/chk1", []byte("data"), 0o644))
	f.upload(t, scratch+"/chk1", "/cached-status/", "--watch", "--until-file", ".", "--output", "next:chk#")
	require.Equal(t, "data", f.readRemoteFile(t, "/cached-status/chk1"))
}

// rewrittenFile has other bytes at each read that reaches its server.
type rewrittenFile struct {
	fs.Inode
	size      int
	readCount atomic.Int32
}

func (r *rewrittenFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o644, uint64(r.size)
	return 0
}

func (*rewrittenFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, 0, 0
}

func (r *rewrittenFile) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultData(bytes.Repeat([]byte{byte(r.readCount.Add(1))}, max(0, min(len(buffer), r.size-int(offset))))), 0
}

func (f sourceFixture) testRewriteBehindThePageCache(t *testing.T) {
	for _, size := range []int{8 << 10, 1 << 20} { // a snapshot of the first is buffered
		root := &fs.Inode{}
		scratch := serveFileSystem(t, fs.NewNodeFS(root, &fs.Options{OnAdd: func(ctx context.Context) {
			root.AddChild("state", root.NewPersistentInode(ctx, &rewrittenFile{size: size}, fs.StableAttr{}), false)
		}}))
		require.Contains(t, f.newUpload(t, scratch+"/state", "/torn").Run().RequireExitCode(1).Stderr, "changed")
	}
}

// laggingFileSystem is a file server whose clock is two minutes behind.
type laggingFileSystem struct{ fuse.RawFileSystem }

func delayTimes(attributes *fuse.Attr, status fuse.Status) fuse.Status {
	attributes.Mtime, attributes.Ctime = attributes.Mtime-120, attributes.Ctime-120
	return status
}

func (l laggingFileSystem) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return delayTimes(&out.Attr, l.RawFileSystem.Lookup(cancel, header, name, out))
}

func (l laggingFileSystem) GetAttr(cancel <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return delayTimes(&out.Attr, l.RawFileSystem.GetAttr(cancel, input, out))
}

func (f sourceFixture) testServerClockInGroupDirectory(t *testing.T) {
	backing, untilFile := makeDirectory(t, 0o770), makeDirectory(t, 0o755)+"/DONE"
	require.NoError(t, os.WriteFile(backing+"/log", []byte("log"), 0o644))
	root, err := fs.NewLoopbackRoot(backing)
	require.NoError(t, err)
	scratch := serveFileSystem(t, laggingFileSystem{fs.NewNodeFS(root, &fs.Options{})})
	watch := f.newUpload(t, scratch, "/lagging", "--watch", "--min-age", "100ms", "--until-file", untilFile, "--output", "next:chk#").Start()
	harness.WaitUntil(t, "the log is saved", func() bool { return strings.Contains(f.cluster.Run("ls", "/lagging").Stdout, "log") })
	require.NoError(t, os.WriteFile(backing+"/chk1", []byte("whole"), 0o644))
	require.NoError(t, os.WriteFile(untilFile, []byte("0\n"), 0o644))
	watch.Wait().RequireExitCode(0)
	require.Equal(t, "whole", f.readRemoteFile(t, "/lagging/chk1"))
}

// lookupHook calls onLookup before it answers.
type lookupHook struct {
	fuse.RawFileSystem
	onLookup func(name string)
}

func (h lookupHook) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	h.onLookup(name)
	return h.RawFileSystem.Lookup(cancel, header, name, out)
}

// The job writes its last file and its marker during each lookup of that marker in turn.
func (f sourceFixture) testMarkerDuringASurvey(t *testing.T) {
	for lastLookup := range int32(4) {
		backing, remotePath := makeDirectory(t, 0o777), fmt.Sprint("/survey-", lastLookup)
		require.NoError(t, os.Mkdir(backing+"/chk", 0o755))
		require.NoError(t, os.WriteFile(backing+"/chk/rank0", nil, 0o644))
		root, err := fs.NewLoopbackRoot(backing)
		require.NoError(t, err)
		var lookupCount atomic.Int32
		scratch := serveFileSystem(t, lookupHook{fs.NewNodeFS(root, &fs.Options{}), func(name string) {
			if name == "chk.done" && lookupCount.Add(1) == lastLookup+1 {
				_ = os.WriteFile(backing+"/chk/rank1", nil, 0o644) // a failure leaves the output without its marker or this file
				_ = os.WriteFile(backing+"/chk.done", nil, 0o644)
			}
		}})
		f.upload(t, scratch, remotePath, "--partial", "--output", "marker:chk")
		if listed := f.cluster.Run("ls", remotePath+"/chk"); listed.ExitCode != 3 {
			require.Equal(t, []string{"rank0", "rank1"}, strings.Fields(listed.Stdout), "lookup %d", lastLookup)
		}
	}
}
