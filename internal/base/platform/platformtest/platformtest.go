// Package platformtest provides small file systems for tests of a full disk.
package platformtest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/platform"
)

// MountFileSystem returns the root of a new tmpfs of sizeBytes, a multiple of the page size, which any process
// of this user can access until the test ends. It needs no root, and skips the test without Linux user namespaces.
func MountFileSystem(t testing.TB, sizeBytes int64) string {
	t.Helper()
	// The child process keeps its private mount namespace alive until its standard input is closed.
	const script = `mount -t tmpfs -o "size=$1" tmpfs "$2" && echo && exec cat`
	mountPoint := t.TempDir()
	child := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", fmt.Sprint(sizeBytes), mountPoint)
	var stderr bytes.Buffer
	child.Stderr = &stderr
	stdin, err := child.StdinPipe()
	require.NoError(t, err)
	stdout, err := child.StdoutPipe()
	require.NoError(t, err)
	if err := child.Start(); err != nil {
		t.Skipf("cannot create a mount namespace: %v", err)
	}
	if _, err := stdout.Read(make([]byte, 1)); err != nil {
		t.Skipf("cannot mount a tmpfs: %v: %s", child.Wait(), &stderr)
	}
	t.Cleanup(func() {
		require.NoError(t, stdin.Close())
		require.NoError(t, child.Wait())
	})
	root := fmt.Sprintf("/proc/%d/root%s", child.Process.Pid, mountPoint)
	if _, totalBytes, err := platform.GetDiskSpace(root); totalBytes != sizeBytes {
		t.Skipf("cannot access the tmpfs at %s: its size is %d bytes, expected %d (error: %v)", root, totalBytes, sizeBytes, err)
	}
	return root
}

// FillFileSystem creates a file that takes all the free space below a root from MountFileSystem, and returns its path.
func FillFileSystem(t testing.TB, root string) string {
	t.Helper()
	file, err := os.CreateTemp(root, "filler")
	require.NoError(t, err)
	defer file.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	return file.Name()
}
