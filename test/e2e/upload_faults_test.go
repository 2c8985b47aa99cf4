package e2e

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
	"github.com/suvela/depotfs/test/harness"
)

// interceptedUploads passes each request that commits a file through onCommit, which may call send. If it
// does not, all extents but the last are still registered, as if the client had failed just before its commit.
type interceptedUploads struct {
	pbconnect.UploadServiceClient
	onCommit func(send func() error) error
}

func (u interceptedUploads) SaveFiles(ctx context.Context, request *pb.SaveFilesRequest) (response *pb.SaveFilesResponse, err error) {
	if request.GetFiles()[0].GetCommit() == nil {
		return u.UploadServiceClient.SaveFiles(ctx, request)
	}
	isSent := false
	err = u.onCommit(func() (err error) {
		if response, err = u.UploadServiceClient.SaveFiles(ctx, request); err == nil && isSent {
			response.MinLeaseRemainingNanos = 0 // as from a manager that does not know the clock of the first proposer
		}
		isSent = true
		return err
	})
	if update := request.GetFiles()[0]; !isSent && len(update.GetExtents()) > 1 {
		registration := &pb.FileUpdate{Path: update.GetPath(), Extents: update.GetExtents()[:len(update.GetExtents())-1]}
		_, registrationErr := u.UploadServiceClient.SaveFiles(ctx, &pb.SaveFilesRequest{Token: request.GetToken(), Files: []*pb.FileUpdate{registration}})
		err = errors.Join(err, registrationErr)
	}
	return response, err
}

// newInterceptedEngine returns an engine whose commits pass through onCommit.
func newInterceptedEngine(t *testing.T, cluster *harness.Cluster, onCommit func(send func() error) error) *upload.Engine {
	return newUploadEngine(t, cluster, func(services *session.Cluster) { services.Uploads = interceptedUploads{services.Uploads, onCommit} })
}

// newUploadEngine returns an engine whose clients wrapServices has replaced.
func newUploadEngine(t *testing.T, cluster *harness.Cluster, wrapServices func(*session.Cluster)) *upload.Engine {
	connection, err := cluster.Connect("site-01")
	require.NoError(t, err)
	depots := depotclient.New(connection.Dialer)
	services := session.Cluster{
		Uploads:     managerclient.NewService(connection.Managers, pbconnect.NewUploadServiceClient),
		Files:       managerclient.NewService(connection.Managers, pbconnect.NewFileServiceClient),
		Maintenance: managerclient.NewService(connection.Managers, pbconnect.NewMaintenanceServiceClient),
		Depots:      depots, Site: "site-01", Timeout: 5 * time.Second,
		Network: link.NewNetwork(t.Context(), link.Config{Site: "site-01", ProbeDepot: depots.Ping, MaxProbeBackoff: time.Second}),
	}
	wrapServices(&services)
	engine := upload.NewEngine(services)
	t.Cleanup(engine.Close)
	return engine
}

// putIntercepted saves the file at localPath as /file.
func putIntercepted(t *testing.T, cluster *harness.Cluster, localPath string, onCommit func(send func() error) error) error {
	_, err := newInterceptedEngine(t, cluster, onCommit).Put(t.Context(), []string{localPath}, upload.Destination{Path: "/file"}, upload.Options{})
	return err
}

var errInjectedOutage = connect.NewError(connect.CodeUnavailable, errors.New("injected outage"))

func TestInterruptedPutResumesOnlyMatchingExtents(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()+"/file"
	interrupt := func(data []byte) {
		require.NoError(t, os.WriteFile(source, data, 0o644))
		require.ErrorIs(t, putIntercepted(t, cluster, source, func(func() error) error { return errInjectedOutage }), errInjectedOutage)
	}
	data := sampledata.GenerateBytes("resumed", 9<<20)
	interrupt(data)
	cluster.MustRun("rm", "-r", "/file") // discards the interrupted upload
	cluster.Run("rm", "-r", "/file").RequireExitCode(3)
	interrupt(data)
	cluster.Run("stat", "/file").RequireExitCode(3)
	require.Less(t, runPut(cluster.User, source, "/file").TransferredBytes, int64(len(data)))
	requireRemoteContent(t, cluster.User, "/file", data)

	for name, change := range map[string]func([]byte) []byte{
		"overwrite": func(data []byte) []byte { data[5]++; return data },
		"truncate":  func(data []byte) []byte { return data[:1<<20] },
		"append":    func(data []byte) []byte { return append(data, 1) },
	} {
		data = sampledata.GenerateBytes(name, 5<<20)
		interrupt(data)
		data = change(data)
		require.NoError(t, os.WriteFile(source, data, 0o644))
		runPut(cluster.User, source, "/file")
		requireRemoteContent(t, cluster.User, "/file", data)
	}
}

func TestLostCommitReplyLeavesAWholeFile(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()+"/file"
	data := harness.WriteRandomFile(t, source, 1000)
	err := putIntercepted(t, cluster, source, func(send func() error) error { return errors.Join(send(), errInjectedOutage) })
	require.ErrorIs(t, err, errInjectedOutage)
	cluster.MustRun("verify", "/file")
	requireRemoteContent(t, cluster.User, "/file", data)

	// If the reply to a repeated request carries no lease, the client checks the depots again.
	data = harness.WriteRandomFile(t, source, 2000)
	require.NoError(t, putIntercepted(t, cluster, source, func(send func() error) error { return errors.Join(send(), send()) }))
	requireRemoteContent(t, cluster.User, "/file", data)

	harness.WriteRandomFile(t, source, 3000)
	err = putIntercepted(t, cluster, source, func(send func() error) error {
		return errors.Join(send(), cluster.Cluster.Kill(cluster.Depots()[:2]...), send())
	})
	require.ErrorContains(t, err, "was committed, but")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

func TestFileLostBeforeItsCommitIsCountedAsRepeated(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 2, Managers: 1, Replicas: 1}), t.TempDir()+"/file"
	data := harness.WriteRandomFile(t, source, 1000)
	first, second := cluster.Depots()[0], cluster.Depots()[1]
	cluster.Pause(second)
	swapDepots := sync.OnceValue(func() error { return errors.Join(cluster.Cluster.Kill(first), cluster.Cluster.Resume(second)) })
	engine := newInterceptedEngine(t, cluster, func(send func() error) error { return errors.Join(swapDepots(), send()) })
	result, err := engine.Put(t.Context(), []string{source}, upload.Destination{Path: "/file"}, upload.Options{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, result.RepeatedBytes, int64(len(data)))
	require.EqualValues(t, len(data), result.TransferredBytes-result.RepeatedBytes)
	requireRemoteContent(t, cluster.User, "/file", data)
}

func TestSourceThatChangesDuringPutIsSavedInItsNewVersion(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()+"/file"
	harness.WriteRandomFile(t, source, 5<<20)
	overwrite := sync.OnceValue(func() error { return os.WriteFile(source, make([]byte, 5<<20), 0) })
	// With so many extents, some are registered, and so reported, before the commit.
	_, err := cluster.NewClient("site-01").Put(t.Context(), source, "/file", client.PutOptions{ExtentSize: 1 << 10, OnProgress: func(progress client.PutProgress) {
		if progress.Bytes > 0 {
			_ = overwrite()
		}
	}})
	require.NoError(t, overwrite())
	require.NoError(t, err)
	requireRemoteContent(t, cluster.User, "/file", make([]byte, 5<<20))
}

func TestStreamOutlivesLeasesAndReplacesLostReplicas(t *testing.T) {
	t.Parallel()
	const lease = 6 * time.Second
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 5, DepotsPerSite: 1, MaxLease: lease})
	c, data := cluster.NewClient("site-01"), sampledata.GenerateBytes("stream", 10<<20)
	input, output := io.Pipe()
	var registeredBytes atomic.Int64
	var group errgroup.Group
	group.Go(func() error {
		options := client.PutOptions{OnProgress: func(progress client.PutProgress) { registeredBytes.Store(progress.Bytes) }}
		_, err := c.PutStream(t.Context(), io.MultiReader(bytes.NewReader(data), input), "/file", client.PutStreamOptions{Options: options})
		return err
	})
	t.Cleanup(func() {
		_ = output.Close()
		t.Logf("the stream has registered %d bytes, and ended with %v", registeredBytes.Load(), group.Wait())
	})
	harness.WaitUntil(t, "the full extents are registered", func() bool { return registeredBytes.Load() == 8<<20 })
	time.Sleep(lease + time.Second)
	cluster.Kill(cluster.Depots()[0])
	cluster.Pause(cluster.Depots()[1])
	require.NoError(t, output.Close())
	require.NoError(t, group.Wait())

	// Three sites were left, so any one of them must hold the whole file.
	cluster.Kill(cluster.Depots()[1:4]...)
	requireRemoteContent(t, cluster.User, "/file", data)
}

func TestPutSendsAFileThatIsNoLongerSaved(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()+"/file"
	data := harness.WriteRandomFile(t, source, 1<<20)
	runPut(cluster.User, source, "/file")
	for _, depot := range cluster.Depots() {
		paths, err := filepath.Glob(depot.DataDirectory() + "/allocations/*")
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, 10))
		}
	}
	runPut(cluster.User, source, "/file")
	requireRemoteContent(t, cluster.User, "/file", data)

	cluster.Wipe(cluster.Depots()...)
	cluster.Start(cluster.Depots()...)
	runPut(cluster.User, source, "/file")
	requireRemoteContent(t, cluster.User, "/file", data)
}

func TestPutWaitsForSpace(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1, Capacity: 3 << 20}), t.TempDir()+"/file"
	data := harness.WriteRandomFile(t, source, 2<<20)
	runPut(cluster.User, source, "/first")
	require.Contains(t, cluster.Run("put", source, "/second", "--timeout", "3s").RequireExitCode(4).Stderr, "space")
	cluster.Run("stat", "/second").RequireExitCode(3)

	waiting := cluster.Command("put", source, "/second").Start()
	cluster.MustRun("rm", "/first")
	waiting.Wait().RequireExitCode(0)
	requireRemoteContent(t, cluster.User, "/second", data)
}

func TestFollowerFailsUntilAnIncompletePutIsRedone(t *testing.T) {
	t.Parallel()
	cluster, source, other := harness.StartCluster(t, localcluster.Options{}), t.TempDir(), t.TempDir()
	follow := func(remotePath, timeout string) harness.Result {
		return cluster.Run("get", "--follow", "--timeout", timeout, remotePath, t.TempDir())
	}
	harness.WriteRandomFile(t, source+"/blocked", 10)
	runPut(cluster.User, source+"/blocked", "/runs/1/blocked/")
	require.Contains(t, cluster.Run("put", source, "/runs/1").RequireExitCode(1).Stderr, "is a directory")
	require.NotZero(t, follow("/runs", "1s").ExitCode)
	cluster.MustRun("rm", "-r", "/runs/1")
	follow("/runs", "1m").RequireExitCode(0)

	c, options := cluster.NewClient("site-01"), client.PutStreamOptions{FailsFollowers: true}
	_, err := c.PutStream(t.Context(), io.MultiReader(bytes.NewReader(make([]byte, 5<<20)), iotest.ErrReader(errInjectedOutage)), "/runs/log", options)
	require.ErrorIs(t, err, errInjectedOutage)
	require.NotZero(t, follow("/runs", "1s").ExitCode)
	cluster.MustRun("put", "-", "/runs/log")
	follow("/runs", "1m").RequireExitCode(0)

	// Another source supersedes an interrupted upload only if it saves the files that are pending.
	harness.WriteRandomFile(t, source+"/file", 5<<20)
	require.Error(t, putIntercepted(t, cluster, source+"/file", func(func() error) error { return errInjectedOutage }))
	runPut(cluster.User, other+"/", "/")
	require.NotZero(t, follow("/", "1s").ExitCode)
	harness.WriteRandomFile(t, other+"/file", 10)
	runPut(cluster.User, other+"/", "/")
	follow("/", "1m").RequireExitCode(0)
}
