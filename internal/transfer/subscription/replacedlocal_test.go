package subscription

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/transfer/download"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

func TestSubscriptionStoresNoPositionInACopyThatReplacesItsDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, parent, network := newFixture(t), t.TempDir(), fetchtest.NewNetwork(3)
		downloads := download.NewEngine(download.Config{Depots: network, Files: f.files, Timeout: time.Minute, Network: network.NewLinkNetwork(t.Context(), "")})
		defer downloads.Close()
		var announced []string
		ctx, cancel := context.WithCancel(t.Context())
		var group errgroup.Group
		group.Go(func() error {
			return Run(ctx, Config{
				Files: f.files, Downloads: downloads, RemoteRoot: "/run", LocalDirectory: parent + "/local", OnNotice: func(string) {},
				OnDelivered: func(localPath string) error { announced = append(announced, localPath); return nil },
			})
		})
		f.saveFiles("/run/plt1")
		synctest.Wait()
		require.NoError(t, os.CopyFS(parent+"/copy", os.DirFS(parent+"/local")))
		require.NoError(t, os.Rename(parent+"/local", parent+"/former"))
		require.NoError(t, os.Rename(parent+"/copy", parent+"/local"))
		f.saveFiles("/run/plt2")
		cancel()
		require.ErrorIs(t, group.Wait(), destination.ErrReplaced)
		require.Equal(t, []string{parent + "/local/plt1"}, announced)
		f.subscribeDuring(Config{LocalDirectory: parent + "/local"}, func() {})
		require.Equal(t, []string{"plt2"}, f.processed)
	})
}

func TestSubscriptionStoresNoPositionAfterItsStateMovesToANewDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, parent, network := newFixture(t), t.TempDir(), fetchtest.NewNetwork(3)
		downloads := download.NewEngine(download.Config{Depots: network, Files: f.files, Timeout: time.Minute, Network: network.NewLinkNetwork(t.Context(), "")})
		defer downloads.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var group errgroup.Group
		group.Go(func() error {
			return Run(ctx, Config{
				Files: f.files, Downloads: downloads, RemoteRoot: "/run", LocalDirectory: parent + "/local",
				OnNotice: func(string) {}, OnDelivered: func(string) error { return nil },
			})
		})
		f.saveFiles("/run/plt1")
		synctest.Wait()
		require.NoError(t, os.Rename(parent+"/local", parent+"/former"))
		require.NoError(t, os.Mkdir(parent+"/local", 0o755))
		require.NoError(t, os.Rename(parent+"/former/"+download.StateDirectoryName, parent+"/local/"+download.StateDirectoryName))
		f.saveFiles("/run/plt2")
		cancel()
		require.ErrorIs(t, group.Wait(), destination.ErrReplaced)
		f.subscribeDuring(Config{LocalDirectory: parent + "/local"}, func() {})
		require.Equal(t, []string{"plt2"}, f.processed)
	})
}

func TestSubscriptionCreatesNoStateThroughADownloadedSymlink(t *testing.T) {
	parent, target := t.TempDir(), t.TempDir()
	tree, err := destination.OpenTree(parent, destination.Options{Syncer: destination.DeferredSyncer{}})
	require.NoError(t, err)
	require.NoError(t, tree.MakeSymlink("out", exnode.Attributes{Type: exnode.TypeSymlink, LinkTarget: target, ModTime: time.Unix(1, 0)}))
	require.NoError(t, tree.Finish())
	_, _, err = openStore(Config{RemoteRoot: "/run/out", LocalDirectory: parent + "/out"})
	require.ErrorContains(t, err, "is a symlink with a name from")
	require.NoDirExists(t, target+"/"+download.StateDirectoryName)
}
