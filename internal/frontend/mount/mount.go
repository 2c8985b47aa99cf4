// Package mount serves a remote directory as a read-only FUSE file system. It
// has no transfer logic: reads, verification and read-ahead are those of
// [client.File], names come from a [client.TreeCache], and bytes are kept in the kernel's page cache.
package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const maxReadSize = 1 << 20

// unmountCommands are those of FUSE 3, FUSE 2 and macOS. The first that is installed has also made the mount.
var unmountCommands = [][]string{{"fusermount3", "-uz", "--"}, {"fusermount", "-uz", "--"}, {"umount", "-f"}}

// Config configures a mount.
type Config struct {
	Client     *client.Client
	RemotePath string
	Directory  string
	// NameCacheTime is how long an acknowledged change may stay invisible. With zero, every stat and open sees it.
	NameCacheTime time.Duration
	// Partial shows what is saved instead of placeholders, so that a copy of an unfinished tree succeeds.
	Partial bool
	// Soft makes a system call fail with EIO once the catalog has not answered for the client's timeout. Otherwise it waits.
	Soft bool
	// Logger gets the cause of each EIO, such as the missing extents.
	Logger *slog.Logger
}

// fileSystem is the state that all nodes share.
type fileSystem struct {
	Config
	// ctx ends after the unmount. Client calls use it instead of their FUSE request's context, which any signal
	// cancels: programs take EINTR from stat for a missing file, and during a page fault it is a SIGBUS.
	ctx   context.Context
	space poolSpace
	names *client.TreeCache
	// kernelCacheTime is how long the kernel may reuse a lookup.
	kernelCacheTime time.Duration
	outageReports   rate.Sometimes
	// staleOpenTimes has the last time at which an open of each path found its content replaced.
	staleOpenTimes *lru.Cache[string, time.Time]
}

// Run mounts the file system, and serves it until ctx ends or it is unmounted.
// It does not wait for processes that still use the mount: their calls fail once this process has ended.
func Run(ctx context.Context, config Config) error {
	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	root, err := config.Client.ResolvePath(ctx, config.RemotePath)
	if err != nil {
		return err
	}
	// The kernel may cache what the tree cache has already kept for a while, so each gets half of the time.
	names, err := config.Client.OpenTreeCache(ctx, root, client.TreeCacheOptions{MaxStaleness: config.NameCacheTime / 2, IncludeMarkers: !config.Partial})
	if err != nil {
		return err
	}
	defer names.Close()
	entry, err := config.Client.Stat(ctx, root)
	if err != nil {
		return err
	}
	if entry.Type != exnode.TypeDirectory {
		return fmt.Errorf("%q is a %s; only a directory can be mounted", entry.Path, entry.Type)
	}
	if _, err := os.Stat(config.Directory + "/"); err != nil {
		return fmt.Errorf("mount point: %w", err)
	}
	shared := &fileSystem{Config: config, ctx: serveCtx, names: names, kernelCacheTime: config.NameCacheTime / 2}
	shared.outageReports.Interval = time.Minute
	shared.staleOpenTimes, _ = lru.New[string, time.Time](maxStaleOpenPaths) // it fails only for a size below 1
	server, err := fs.Mount(config.Directory, newNode(shared, entry), &fs.Options{
		MountOptions: fuse.MountOptions{
			Name: "depotfs", FsName: "depotfs", Options: []string{"ro"},
			MaxWrite: maxReadSize, ExplicitDataCacheControl: true,
			DisableSplice: true, // replies come from memory, and a full one does not fit in a pipe
		},
		RootStableAttr: new(getIdentity(entry)), NullPermissions: true, UID: uint32(os.Getuid()), GID: uint32(os.Getgid()),
	})
	if err != nil {
		return fmt.Errorf("mount %s (this needs /dev/fuse and fusermount3): %s", config.Directory, strings.TrimSpace(err.Error()))
	}
	config.Logger.Info("mounted", "remote", entry.Path, "directory", config.Directory)
	unmounted := make(chan struct{})
	go func() {
		server.Wait()
		close(unmounted)
	}()
	select {
	case <-unmounted:
		return nil
	case <-ctx.Done():
		return detachMount(config.Directory)
	}
}

// detachMount frees the mount point at once, even if the mount is in use.
func detachMount(directory string) error {
	var err error
	for _, program := range unmountCommands {
		command := exec.Command(program[0], append(program[1:], directory)...)
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // a second interrupt at the terminal must not reach it
		var output []byte
		if output, err = command.CombinedOutput(); err == nil {
			return nil
		} else if !errors.Is(err, exec.ErrNotFound) {
			return fmt.Errorf("unmount %s: %w: %s", directory, err, bytes.TrimSpace(output))
		}
	}
	return err
}

// convertError logs what an error number cannot express.
func (f *fileSystem) convertError(operation, remotePath string, err error) syscall.Errno {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return syscall.ENOENT
	case errors.Is(err, client.ErrPermission):
		return syscall.EACCES
	case errors.Is(err, client.ErrInvalid):
		return syscall.ENAMETOOLONG
	case errors.Is(err, context.Canceled): // by the unmount, or because the caller was killed
		return syscall.EIO
	}
	f.Logger.Error(operation+" failed", "path", remotePath, "error", err)
	if errors.As(err, new(*client.UnfinishedError)) {
		return syscall.ENODATA
	}
	return syscall.EIO
}
