package download

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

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
