package e2e

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// repeatInBackground calls change again and again, until stop returns.
func repeatInBackground(t *testing.T, change func(index int) error) (stop func()) {
	stopped := make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		for index := 0; assert.NoError(t, change(index)); index++ {
			select {
			case <-stopped:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(stopped)
		writer.Wait()
	})
	t.Cleanup(stop)
	return stop
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write(data)
	return err
}

func testPutGrowingLog(t *testing.T, user harness.User, _ *client.Client) {
	source := t.TempDir()
	sizes := map[string]int{"short.log": 10, "long.log": 9 << 20}
	for name, size := range sizes {
		harness.WriteRandomFile(t, source+"/"+name, size)
	}
	stop := repeatInBackground(t, func(index int) error {
		line := fmt.Appendln(nil, "step", index)
		return cmp.Or(appendToFile(source+"/short.log", line), appendToFile(source+"/long.log", line))
	})
	runPut(user, source, "/growing")
	stop()
	for name, size := range sizes {
		final, err := os.ReadFile(source + "/" + name)
		require.NoError(t, err)
		saved := user.MustRun("cat", "/growing/"+name).Stdout
		require.GreaterOrEqual(t, len(saved), size)
		require.True(t, bytes.HasPrefix(final, []byte(saved)), name)
	}
	runPut(user, source, "/growing")
	requireRemoteTree(t, user, "/growing", source)
}

// putWithChangeAfterScan calls change once the sources have been scanned, and before any is read.
func putWithChangeAfterScan(t *testing.T, c *client.Client, localPath, remotePath string, change func()) (notices string, err error) {
	changeOnce := sync.OnceFunc(change)
	_, err = c.Put(t.Context(), localPath, remotePath, client.PutOptions{
		OnProgress: func(client.PutProgress) { changeOnce() }, OnNotice: func(message string) { notices += message + "\n" },
	})
	return notices, err
}

func testPutChangedAfterScan(t *testing.T, user harness.User, c *client.Client) {
	source := t.TempDir()
	for _, name := range []string{"header", "shrinks", "removed", "checkpoint.tmp", "output.tmp/data"} {
		harness.WriteRandomFile(t, source+"/"+name, 300<<10)
	}
	notices, err := putWithChangeAfterScan(t, c, source, "/changed", func() {
		assert.NoError(t, errors.Join(
			os.WriteFile(source+"/header", sampledata.GenerateBytes("longer", 400<<10), 0), os.Truncate(source+"/shrinks", 5),
			os.Remove(source+"/removed"), os.Rename(source+"/checkpoint.tmp", source+"/checkpoint"), os.Rename(source+"/output.tmp", source+"/output"),
		))
	})
	require.NoError(t, err)
	require.Contains(t, notices, "skipped "+source+"/removed")
	for _, name := range []string{"header", "shrinks", "checkpoint", "output/data"} {
		expected, err := os.ReadFile(source + "/" + name)
		require.NoError(t, err)
		requireRemoteContent(t, user, "/changed/"+name, expected)
	}

	_, err = putWithChangeAfterScan(t, c, source, "/purged", func() { assert.NoError(t, os.RemoveAll(source)) })
	require.ErrorContains(t, err, source)
}

// A version of the file has one value in its first and last bytes, or the next value in the first.
func testPutOverwrittenFile(t *testing.T, user harness.User, _ *client.Client) {
	const size, counterLength = 9 << 20, 8
	path := t.TempDir() + "/checkpoint"
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	writeCounters := func(index int) error {
		counter := fmt.Appendf(nil, "%08d", index)
		_, firstErr := file.WriteAt(counter, 0)
		_, lastErr := file.WriteAt(counter, size-counterLength)
		return errors.Join(firstErr, lastErr)
	}
	require.NoError(t, writeCounters(0))
	stop := repeatInBackground(t, writeCounters)
	result := user.Run("put", path, "/overwritten")
	stop()
	if result.ExitCode != 0 {
		require.Contains(t, result.RequireExitCode(1).Stderr, "source changed")
		user.Run("stat", "/overwritten").RequireExitCode(3)
		return
	}
	saved := user.MustRun("cat", "/overwritten").Stdout
	var first, last int
	_, err = fmt.Sscanf(saved[:counterLength]+" "+saved[size-counterLength:], "%d %d", &first, &last)
	require.NoError(t, err)
	require.Contains(t, []int{last, last + 1}, first)
}

func testImportFromPipe(t *testing.T, user harness.User, _ *client.Client) {
	source := t.TempDir()
	harness.WriteRandomFile(t, source+"/file", 300<<10)
	require.Contains(t, user.MustRun("put", source, "/piped", "--extent-size", "64").Stderr, "64 bytes, which cuts 300 KiB into 4800 extents")
	runPut(user, source, "/exported")
	exported := strings.ReplaceAll(user.MustRun("export", "/exported", "-").Stdout, "\n", "\r\n") + "\r\n"
	user.Command("import", "-", "/from-pipe").WithStdin(strings.NewReader(exported)).Run().RequireExitCode(0)
	requireRemoteTree(t, user, "/from-pipe", source)
	require.Contains(t, user.Command("import", "-", "/from-pipe").WithStdin(strings.NewReader("")).Run().RequireExitCode(1).Stderr, "empty")
}

// The put is suspended while it waits for paused nodes, for longer than its timeout, and wakes before they do.
func TestSuspendedPutContinues(t *testing.T) {
	t.Parallel()
	const timeout = 8 * time.Second
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	data := sampledata.GenerateBytes("suspended", 20<<20)
	input, output := io.Pipe()
	put := cluster.Command("put", "-", "/file", "--timeout", timeout.String()).WithStdin(input).Start()
	_, err := output.Write(data[:12<<20])
	require.NoError(t, err)
	cluster.Pause(cluster.Nodes()...)
	go func() {
		_, err := output.Write(data[12<<20:])
		output.CloseWithError(err)
	}()
	time.Sleep(500 * time.Millisecond)
	require.NoError(t, put.Process.Signal(syscall.SIGSTOP))
	cluster.Resume(cluster.Managers()...)
	time.Sleep(timeout + time.Second)
	require.NoError(t, put.Process.Signal(syscall.SIGCONT))
	time.Sleep(500 * time.Millisecond)
	cluster.Resume(cluster.Depots()...)
	put.Wait().RequireExitCode(0)
	requireRemoteContent(t, cluster.User, "/file", data)
}
