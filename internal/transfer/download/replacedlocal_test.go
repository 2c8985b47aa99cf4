package download

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

func TestFollowerFailsIfAnotherDirectoryTakesItsLocalPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.runScript("put /run/a")
		var group errgroup.Group
		group.Go(func() error {
			_, err := f.engine.Get(t.Context(), "/run", f.localRoot+"/copy", Options{Follow: true, Partial: true, Linger: time.Minute})
			return err
		})
		time.Sleep(time.Second)
		synctest.Wait()
		require.NoError(t, os.Rename(f.localRoot+"/copy", f.localRoot+"/moved"))
		require.NoError(t, os.Mkdir(f.localRoot+"/copy", 0o755))
		f.runScript("put /run/b")
		require.ErrorIs(t, group.Wait(), destination.ErrReplaced)
		require.FileExists(t, f.localRoot+"/moved/b")
	})
}
