package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// runOnSmallFileSystem reruns the test in a child process that mounts a private 4 MiB tmpfs.
func runOnSmallFileSystem(t *testing.T, test func(t *testing.T, directory string)) {
	const variable = "DEPOTFS_TEST_MOUNT_POINT"
	if directory := os.Getenv(variable); directory != "" {
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=4m"); err != nil {
			t.Skipf("cannot mount a tmpfs: %v", err)
		}
		synctest.Test(t, func(t *testing.T) { test(t, directory) })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+t.TempDir())
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := child.CombinedOutput()
	if child.Process == nil || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("user namespaces are unavailable: %v %s", err, output)
	}
	require.NoError(t, err, "%s", output)
}

func TestFullDiskStillReadsRefreshesRestartsAndFrees(t *testing.T) {
	runOnSmallFileSystem(t, func(t *testing.T, directory string) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		small, large := s.storeAllocations(2000, 100, 0), s.storeAllocations(4, largeLength, 0)
		all := slices.Concat(small, large)
		require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 4<<20), 0o600), syscall.ENOSPC)
		require.Zero(t, s.GetUsage().FreeBytes)

		results, _ := s.buildBatch(slices.Concat(s.generateAllocations(1, largeLength), s.generateAllocations(1, 10_000))...).Commit(0)
		for _, err := range results {
			require.ErrorIs(t, err, depoterr.ErrNoSpace)
		}
		for range 10_000 { // enough to fill both journal files
			time.Sleep(time.Millisecond)
			_, err := s.Refresh(collectIDs(large), 0, nil)
			require.NoError(t, err)
		}
		s.restart(func() {})
		s.requireReadable(all...)
		require.Equal(t, testMaxLease, time.Until(s.Describe(collectIDs(large))[0].Deadline))

		require.NoError(t, s.Free(collectIDs(large)))
		time.Sleep(time.Second)
		s.requireReadable(s.storeAllocations(1, largeLength, 0)...)
	})
}

func TestAllocationsLeaveDiskSpaceForOtherPrograms(t *testing.T) {
	runOnSmallFileSystem(t, func(t *testing.T, directory string) {
		s := newTestStore(t, filepath.Join(directory, "depot"), 1<<30)
		allocations := slices.Concat(s.generateAllocations(4<<20/largeLength, largeLength), s.generateAllocations(100, 10_000))
		var results []error
		for _, allocation := range allocations {
			batchResults, _ := s.buildBatch(allocation).Commit(0)
			results = append(results, batchResults...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, "other"), make([]byte, 256<<10), 0o600))

		require.NoError(t, results[0])
		require.ErrorIs(t, results[len(results)-1], depoterr.ErrNoSpace)
		for index, err := range results {
			if err == nil {
				s.requireReadable(allocations[index])
			} else {
				s.requireReadError(depoterr.ErrAbsent, allocations[index])
			}
		}
	})
}
