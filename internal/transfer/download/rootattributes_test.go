package download

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

func TestResumedGetSetsTheAttributesOfTheRootThatItCreated(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		cancelledRoot, killedRoot := f.localRoot, t.TempDir()
		f.changeDuringDownload(func() {
			assert.NoError(t, os.CopyFS(killedRoot, os.DirFS(cancelledRoot)))
			cancel()
		})
		_, err := f.engine.Get(ctx, "/run", cancelledRoot, Options{})
		require.ErrorIs(t, err, context.Canceled)
		for _, f.localRoot = range []string{cancelledRoot, killedRoot} {
			_, err := f.getRun(Options{})
			require.NoError(t, err)
			f.requireLocalFiles(map[string][]byte{"a": fetchtest.GenerateData(1, 1000)})
			info, err := os.Stat(f.localRoot)
			require.NoError(t, err)
			require.Equal(t, f.files["/run"].Mode, info.Mode().Perm())
			require.True(t, f.files["/run"].ModTime.Equal(info.ModTime()))
		}
	})
}
