package download

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

func TestRenameInARunThatGrewAndWasRenamedRepeatsNoDeletedOutput(t *testing.T) {
	var statErr error
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("put /run/a/plt1/x", changefeed.Position{}, "plt*")
		require.NoError(t, os.RemoveAll(f.localRoot+"/a/plt1"))
		f.runScript("put /run/a/plt2/x; mv /run/a /run/b; mv /run/b/plt1 /run/b/plt3")
		f.subscribeDuring("wait", position, "plt*")
		require.FileExists(t, f.localRoot+"/b/plt2/x")
		_, statErr = os.Stat(f.localRoot + "/b/plt3")
	})
	knownbug.ExpectFailure(t, os.IsNotExist(statErr), "subscribe repeats an output that was renamed after its run")
}

func TestOutputThatHasLostAFileDoesNotGetItsName(t *testing.T) {
	var statErr error
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.fillBacklog("put /run/plt1/a /run/plt1/b", "plt*")
		f.runScript("rm /run/plt1/a")
		f.subscribeDuring("wait", position, "plt*")
		require.NotEmpty(t, f.notices)
		_, statErr = os.Stat(f.localRoot + "/plt1")
	})
	knownbug.ExpectFailure(t, os.IsNotExist(statErr), "subscribe delivers the rest of an output that is being removed file by file")
}

func TestFollowerReplacesAVersionThatOnlyAnotherDownloadHasSeen(t *testing.T) {
	var keptPaths []string
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFile("/run/a", []byte("1"), 64)
		var group errgroup.Group
		group.Go(func() error {
			_, err := f.getRun(Options{Follow: true, Linger: time.Minute})
			return err
		})
		time.Sleep(time.Second)
		synctest.Wait()
		f.saveFile("/run/a", []byte("22"), 64)
		f.mutex.Lock()
		f.changes = f.changes[:len(f.changes)-1] // a follower that lags never sees this version
		f.mutex.Unlock()
		_, err := f.getRun(Options{})
		require.NoError(t, err)
		f.saveFile("/run/a", []byte("333"), 64)
		require.NoError(t, group.Wait())
		keptPaths, _ = filepath.Glob(f.localRoot + "/a.~*")
	})
	knownbug.ExpectFailure(t, len(keptPaths) == 0, "a follower keeps another download's file as the user's")
}
