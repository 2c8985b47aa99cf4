package download

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

func TestFollowerKeepsAnEditedFileThatIsReplaced(t *testing.T) {
	for script, expected := range map[string]string{
		"edit a; put /run/a":                       "a a.~N~=user b",
		"edit a; mv /run/b /run/a":                 "a a.~N~=user",
		"edit c; put /run/c":                       "a b c c.~N~=user",
		"edit b; mv /run/b /run/c; put /run/c":     "a c c.~N~=user",
		"put /run/a; put /run/a; mv /run/b /run/a": "a",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			require.NoError(t, f.followDuring("put /run/a /run/b;"+script, "/run", f.localRoot))
			f.requireEntries(expected)
		})
	}
}

func TestFollowerReplacesTheFilesOfAnEarlierDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.runScript("put /run/a; edit a; edit b")
		var lastWrite, probe unix.Stat_t
		require.NoError(t, unix.Stat(f.localRoot+"/b", &lastWrite))
		for probe = lastWrite; probe.Ctim == lastWrite.Ctim; { // until the file system's clock advances
			require.NoError(t, os.Chmod(f.localRoot, 0o700))
			require.NoError(t, unix.Stat(f.localRoot, &probe))
			probe.Ctim = unix.NsecToTimespec(max(probe.Ctim.Nano(), lastWrite.Ctim.Nano()))
		}
		require.NoError(t, f.followDuring("put /run/b", "/run", f.localRoot))
		f.requireEntries("a b")
	})
}

// observedSyncer calls onSync instead of a sync.
type observedSyncer struct {
	destination.DeferredSyncer
	onSync func(name string)
}

func (s observedSyncer) Sync(file *os.File) error {
	s.onSync(filepath.Base(file.Name()))
	return nil
}

func TestSubscriberKeepsAFileThatIsEditedDuringTheSyncOfItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.engine.syncer = observedSyncer{onSync: func(name string) {
			if isPartial, _ := filepath.Match("*.partial-*", name); isPartial {
				_ = os.WriteFile(f.localRoot+"/a", []byte("user"), 0o600)
			}
		}}
		f.subscribeDuring("put /run/a", changefeed.Position{})
		f.requireEntries("a a.~N~=user")
	})
}
