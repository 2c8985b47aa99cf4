package download

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

type fakeReceiver struct {
	feed     *changefeed.Feed
	announce func(localNames []string)
}

func (r fakeReceiver) AcceptOutputs(delivery changefeed.Delivery, localNames []string) {
	r.announce(localNames)
	r.feed.FinishDelivery(delivery, nil)
}

func (fakeReceiver) RenameOutputs(_, _ string) int { return 0 }

func (fakeReceiver) LockOutputs(string) (bool, func()) { return false, func() {} }

// startSubscriber returns a function that stops the subscriber, and leaves in f.localRoot what a kill would have left.
func (f *fixture) startSubscriber() (kill func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	feed, localRoot := changefeed.New(f, "/run", changefeed.Position{}), f.localRoot
	var group errgroup.Group
	group.Go(func() error {
		receiver := fakeReceiver{feed, func([]string) {}}
		return f.engine.FollowOutputs(ctx, feed, "/run", localRoot, Options{Include: []string{"plt*"}}, receiver)
	})
	time.Sleep(time.Second + time.Millisecond) // on the fake clock, this ends between two polls
	return func() {
		f.localRoot = f.t.TempDir()
		require.NoError(f.t, os.CopyFS(f.localRoot, os.DirFS(localRoot)))
		cancel()
		require.ErrorIs(f.t, group.Wait(), context.Canceled)
	}
}

func (f *fixture) requireIncompleteCount(expected int) {
	f.t.Helper()
	names, err := filepath.Glob(f.localRoot + "/sub/.depotfs-*")
	require.NoError(f.t, err)
	require.Len(f.t, names, expected)
}

// uploadWithoutCommit makes a running subscriber prefetch a file output and a directory output.
func (f *fixture) uploadWithoutCommit() {
	f.setUploadState(&pb.PollChangesResponse{ActiveUploads: 1})
	for _, remotePath := range []string{"/run/sub/plt1", "/run/sub/plt2/data"} {
		file := f.storeContent(remotePath, fetchtest.GenerateData(1, 300), 100)
		f.registerExtents(file, file.extents...)
	}
	time.Sleep(time.Second)
	f.requireIncompleteCount(2)
}

func TestSubscriberRemovesWhatAKilledOneAbandoned(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		kill := f.startSubscriber()
		f.uploadWithoutCommit()
		kill()
		f.setUploadState(nil)
		require.NoError(t, os.WriteFile(f.localRoot+"/sub/.notes", []byte("user"), 0o600))
		defer f.startSubscriber()()
		f.requireIncompleteCount(0)
		f.requireLocalFiles(map[string][]byte{"sub/.notes": []byte("user")})
	})
}

func TestSubscriberKeepsPrefetchesUntilTheirTimeout(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		defer f.startSubscriber()()
		f.uploadWithoutCommit()
		f.setUploadState(&pb.PollChangesResponse{InterruptedUploads: 1})
		time.Sleep(prefetchTimeout - time.Minute)
		f.requireIncompleteCount(2)
		time.Sleep(prefetchTimeout / 2)
		f.requireIncompleteCount(0)
		f.requireLocalFiles(nil)
	})
}

// A writer has renamed both outputs, so their uploads have been discarded.
func TestSubscriberRemovesPrefetchesThatNoUploadCanSave(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		kill := f.startSubscriber()
		f.uploadWithoutCommit()
		kill()
		f.changes = nil
		defer f.startSubscriber()()
		f.requireIncompleteCount(0)

		f.uploadWithoutCommit()
		f.setUploadState(nil)
		time.Sleep(time.Second)
		f.requireIncompleteCount(0)
	})
}

// The other download holds no lock, as on a file system whose locks do not reach other hosts.
func TestSubscriberKeepsThePartialFilesOfOtherDownloads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		kill := f.startSubscriber()
		f.uploadWithoutCommit()
		kill()
		f.setUploadState(nil)
		tree, err := destination.OpenTree(f.localRoot, destination.Options{Syncer: destination.DeferredSyncer{}})
		require.NoError(t, err)
		partial := tree.NewPartial("sub/other", "content", 0o600)
		require.NoError(t, partial.Write(0, []byte("data")))
		partial.Close()
		require.NoError(t, tree.Finish())
		defer f.startSubscriber()()
		time.Sleep(2 * prefetchTimeout)
		f.requireIncompleteCount(1)
	})
}

// quotaSyncer refuses each file above a size, as NFS reports an exceeded quota.
type quotaSyncer struct {
	destination.DeferredSyncer
	maxBytes, refusalCount atomic.Int64
}

func (s *quotaSyncer) Sync(file *os.File) error {
	if info, err := file.Stat(); err != nil || info.IsDir() || info.Size() <= s.maxBytes.Load() {
		return err
	}
	s.refusalCount.Add(1)
	return syscall.EDQUOT
}

func TestOutputsAboveTheQuotaBlockNoOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		syncer, large, small := &quotaSyncer{}, fetchtest.GenerateData(1, 300), []byte("small")
		syncer.maxBytes.Store(100)
		f.engine.syncer = syncer
		expected := map[string][]byte{"plt0": large, "plt1/data": large, "plt2": large, "plt3/data": small}
		for name, data := range expected {
			f.saveFile("/run/"+name, data, 100)
		}
		defer f.startSubscriber()()
		time.Sleep(time.Minute)
		f.saveFile("/run/plt4", small, 100)
		time.Sleep(time.Second)
		names, err := fs.Glob(os.DirFS(f.localRoot), "plt*")
		require.NoError(t, err)
		require.Equal(t, []string{"plt3", "plt4"}, names)
		require.Less(t, syncer.refusalCount.Load(), int64(15), "the attempts back off")

		syncer.maxBytes.Store(300)
		time.Sleep(2 * time.Minute)
		for name := range expected {
			require.FileExists(t, f.localRoot+"/"+name)
		}
	})
}
