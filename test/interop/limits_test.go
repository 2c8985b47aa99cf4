//go:build interop && linux

package interop

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

const (
	// limitedUser runs nothing else, since the limit on threads counts all of a user's processes.
	limitedUser = 61003
	// maxResidentBytes allows for the program, its connections and some garbage, beside 320 MiB of buffers.
	maxResidentBytes = 640 << 20
)

func TestTransfersFitLowLimits(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	t.Parallel()
	cluster, home := harness.StartCluster(t, localcluster.Options{}), makeDirectory(t, 0o777)
	runProgram(t, "install", "-m", "755", cluster.Command().Path, home+"/depotfs")
	source := home + "/source"
	require.NoError(t, sampledata.Generate(source, sampledata.PlanUniform(2000, 10_000), 1))
	harness.WriteRandomFile(t, source+"/large", 400<<20)
	runProgram(t, "chmod", "-R", "a+rX", source)
	run := func(limit string, arguments ...string) {
		command := harness.NewCommand(t, home, arguments...)
		command.Path, command.Dir = home+"/depotfs", home
		command.Env = append(command.Env, "GOMAXPROCS=128") // as on a login node
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: limitedUser, Gid: limitedUser}}
		command.WithShellPrelude("ulimit " + limit).Run().RequireExitCode(0)
	}
	run("-c 0", "login", strings.TrimSpace(cluster.MustRun("user", "add", "limited", "--site", "site-01").Stdout))
	for index, limit := range []string{"-u 64", "-d 262144", "-v 4194304", "-n 128 -u 64 -d 262144"} {
		remotePath, output := fmt.Sprint("/run-", index), fmt.Sprint(home, "/output-", index)
		for range 2 { // the second pass compares instead of transferring
			run(limit, "put", source, remotePath)
			run(limit, "get", remotePath, output)
		}
		require.NoError(t, sampledata.Compare(source, output), limit)
		require.NoError(t, os.RemoveAll(output))
	}
}

func requireBoundedMemory(t *testing.T, processID int) {
	process, err := procfs.NewProc(processID)
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	t.Logf("the resident peak was %d MiB", status.VmHWM>>20)
	require.Less(t, status.VmHWM, uint64(maxResidentBytes))
}

func TestManyReadersShareOneMemoryBudget(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	// Readers of the same bytes share their memory, so each starts in a region of its own.
	const regionSize, regionCount = 6 << 20, 300
	expected := bytes.Repeat(sampledata.GenerateBytes("region", regionSize), 4)
	large, err := os.Create(source + "/large")
	require.NoError(t, err)
	for range regionCount/4 + 1 {
		_, err := large.Write(expected)
		require.NoError(t, err)
	}
	require.NoError(t, large.Close())
	cluster.MustRun("put", "--replicas", "1", source, "/run")
	requestRegion := func(address string, index int) (*http.Response, error) {
		request, err := http.NewRequest(http.MethodGet, address, nil)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", index*regionSize, index*regionSize+len(expected)-1))
		return (&http.Client{Timeout: 3 * time.Minute}).Do(request)
	}

	t.Run("slow S3 readers", func(t *testing.T) {
		gateway := cluster.ForTest(t).StartGateway("--timeout", "3m")
		address := gateway.PresignGet("run/large")
		var bodies []io.Reader
		for index := range regionCount {
			response, err := requestRegion(address, index)
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.CopyN(io.Discard, response.Body, 1<<20)
			require.NoError(t, err)
			bodies = append(bodies, response.Body)
		}
		for _, body := range []io.Reader{bodies[0], bodies[len(bodies)-1]} {
			rest, err := io.ReadAll(body)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected[1<<20:], rest))
		}
		requireBoundedMemory(t, gateway.GetProcessID())
	})

	t.Run("open files of a mount", func(t *testing.T) {
		mount := startMount(t, cluster.ForTest(t))
		buffer := make([]byte, regionSize)
		for index := range 500 {
			// Direct reads bypass the page cache, so that each descriptor reads like a file of its own.
			file, err := os.OpenFile(mount.directory+"/large", os.O_RDONLY|syscall.O_DIRECT, 0)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.ReadAt(buffer, int64(index%regionCount)*regionSize)
			require.NoError(t, err)
			require.True(t, bytes.HasPrefix(expected, buffer))
		}
		requireBoundedMemory(t, mount.command.Process.Pid)
		mount.stop()
	})

	t.Run("more S3 readers than descriptors", func(t *testing.T) {
		address := cluster.ForTest(t).StartGatewayAfter("ulimit -n 128 -d 262144").PresignGet("run/large")
		var readers errgroup.Group
		for index := range 200 {
			readers.Go(func() error {
				response, err := requestRegion(address, index)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				length, err := io.Copy(io.Discard, response.Body)
				if err == nil && length != int64(len(expected)) {
					err = fmt.Errorf("status %d with %d bytes", response.StatusCode, length)
				}
				return err
			})
		}
		require.NoError(t, readers.Wait())
	})
}

func TestEndingSignalsDetachABusyMount(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	harness.WriteRandomFile(t, source+"/file", 1000)
	cluster.MustRun("put", source, "/run")
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGTERM} {
		mount := startMount(t, cluster.User)
		file, err := os.Open(mount.directory + "/file")
		require.NoError(t, err)
		require.NoError(t, mount.command.Process.Signal(signal))
		if signal == syscall.SIGTERM {
			mount.command.Wait().RequireExitCode(0)
		} else {
			mount.command.RequireEndBySignal(signal)
		}
		file.Close()
		require.NoError(t, exec.Command("rmdir", mount.directory).Run(), "the mount point is not free")
	}
}
