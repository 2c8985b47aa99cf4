//go:build interop

package interop

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/harness"
)

func TestMountDistinguishesReplacements(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	originals := map[string][]byte{"large": harness.WriteRandomFile(t, source+"/large", 2<<20), "small": harness.WriteRandomFile(t, source+"/small", 1000)}
	for _, name := range []string{"first/Header", "first/cells", "second/Header", "modules/first", "old", "replacement"} {
		harness.WriteRandomFile(t, source+"/"+name, 10)
	}
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User)

	t.Run("open file", func(t *testing.T) {
		for name, original := range originals {
			file, err := os.Open(mount.directory + "/" + name)
			require.NoError(t, err)
			cluster.ForTest(t).MustRun("put", source+"/replacement", "/run/"+name)
			content, err := io.ReadAll(file)
			require.NoError(t, err)
			require.True(t, bytes.Equal(original, content), name)
			require.NoError(t, file.Close())
		}
	})
	t.Run("small file that both caches have dropped", func(t *testing.T) {
		user := cluster.ForTest(t)
		user.MustRun("put", source+"/small", "/run/evicted")
		file, err := os.Open(mount.directory + "/evicted")
		require.NoError(t, err)
		defer file.Close()
		user.MustRun("put", source+"/replacement", "/run/evicted")
		user.Command("put", "-", "/run/flood", "--replicas", "1").WithStdin(bytes.NewReader(make([]byte, 200<<20))).Run().RequireExitCode(0)
		_, err = os.ReadFile(mount.directory + "/flood")
		require.NoError(t, err)
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, originals["small"], content)
	})
	t.Run("replacement between lookup and open", func(t *testing.T) {
		user := cluster.ForTest(t)
		user.MustRun("put", source+"/large", "/run/raced")
		descriptor, err := unix.Open(mount.directory+"/raced", unix.O_PATH|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer unix.Close(descriptor)
		user.MustRun("put", source+"/small", "/run/raced")
		_, err = os.ReadFile(fmt.Sprint("/proc/self/fd/", descriptor))
		require.ErrorIs(t, err, unix.ESTALE, "only that makes the kernel look a path up again")
		harness.RequireFileContent(t, mount.directory+"/raced", originals["small"])
	})
	t.Run("kept version", func(t *testing.T) {
		cluster.ForTest(t).MustRun("put", source+"/first", "/run/kept/.first.~incomplete~")
		entries, err := os.ReadDir(mount.directory + "/kept")
		require.NoError(t, err)
		require.Empty(t, entries)
		require.NoError(t, sampledata.CompareContents(source+"/first", mount.directory+"/kept/.first.~incomplete~"))
	})
	t.Run("ctime", func(t *testing.T) {
		startTime := time.Now()
		cluster.ForTest(t).MustRun("put", source+"/replacement", "/run/old")
		var status unix.Stat_t
		require.NoError(t, unix.Stat(mount.directory+"/old", &status))
		require.Less(t, status.Mtim.Nano(), startTime.UnixNano())
		require.Greater(t, status.Ctim.Nano(), startTime.UnixNano())
	})
	t.Run("chmod advances ctime", func(t *testing.T) {
		for _, name := range []string{"/replacement", "/second"} {
			var before, after unix.Stat_t
			require.NoError(t, unix.Stat(mount.directory+name, &before))
			cluster.ForTest(t).MustRun("chmod", "710", "/run"+name)
			harness.WaitUntil(t, "the mount shows the mode", func() bool {
				return unix.Stat(mount.directory+name, &after) == nil && after.Mode != before.Mode
			})
			require.Greater(t, after.Ctim.Nano(), before.Ctim.Nano(), name)
		}
	})
	t.Run("directory mtime", func(t *testing.T) {
		readModTime := func(directory string) time.Time {
			_, err := os.ReadDir(directory)
			require.NoError(t, err)
			info, err := os.Stat(directory)
			require.NoError(t, err)
			return info.ModTime()
		}
		require.Equal(t, readModTime(source+"/modules"), readModTime(mount.directory+"/modules"))
		for _, command := range [][]string{
			{"put", source + "/old", "/run/modules/"}, {"rm", "/run/modules/old"}, {"mv", "/run/old", "/run/modules/old"},
			{"put", source + "/first/Header", source + "/first/cells", "/run/modules/"},
		} {
			previous := readModTime(mount.directory + "/modules")
			cluster.ForTest(t).MustRun(command...)
			require.Greater(t, readModTime(mount.directory+"/modules"), previous, command)
		}
	})
	t.Run("mtime of an unfinished directory", func(t *testing.T) {
		tree, sourceTime, modTimes := t.TempDir(), time.Unix(1e9, 0), map[int64]bool{}
		for index, flag := range []string{"--partial", "--partial", "--partial=false"} {
			harness.WriteRandomFile(t, tree+"/"+"abc"[index:index+1], 1)
			require.NoError(t, os.Chtimes(tree, sourceTime, sourceTime))
			cluster.ForTest(t).MustRun("put", flag, tree, "/run/growing")
			_, err := os.ReadDir(mount.directory + "/growing")
			require.NoError(t, err)
			info, err := os.Stat(mount.directory + "/growing")
			require.NoError(t, err)
			modTimes[info.ModTime().UnixNano()] = true
		}
		require.Len(t, modTimes, 3)
		require.Contains(t, modTimes, sourceTime.UnixNano())
	})
	t.Run("open directory", func(t *testing.T) {
		directory, err := os.Open(mount.directory + "/first")
		require.NoError(t, err)
		defer directory.Close()
		statChild := func(name string) error { return unix.Fstatat(int(directory.Fd()), name, new(unix.Stat_t), 0) }
		user := cluster.ForTest(t)
		user.MustRun("put", source+"/old", "/run/first/added")
		require.NoError(t, statChild("added"))
		user.MustRun("mv", "/run/first", "/run/moved")
		user.MustRun("mv", "/run/second", "/run/first")
		require.ErrorIs(t, statChild("Header"), unix.ESTALE)
		require.ErrorIs(t, statChild("cells"), unix.ESTALE)
		_, err = directory.ReadDir(0)
		require.ErrorIs(t, err, unix.ESTALE)
		entries, err := os.ReadDir(mount.directory + "/first")
		require.NoError(t, err)
		require.Len(t, entries, 1)
	})
	mount.stop()
}
