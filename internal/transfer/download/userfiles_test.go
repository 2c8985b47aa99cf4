package download

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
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

// waitForLaterChangeTime returns once the file system's clock has passed the ctime of localPath.
func waitForLaterChangeTime(t *testing.T, localPath string) {
	var stat, probe unix.Stat_t
	require.NoError(t, unix.Stat(localPath, &stat))
	for directory := t.TempDir(); probe.Ctim.Nano() <= stat.Ctim.Nano(); {
		require.NoError(t, os.Chmod(directory, 0o700))
		require.NoError(t, unix.Stat(directory, &probe))
	}
}

func TestFollowerKeepsAnEditThatPreservesSizeAndTime(t *testing.T) {
	for _, extentSize := range []int{64, 100, 1000} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			oldData, newData, editedData := bytes.Repeat([]byte("o"), 300), bytes.Repeat([]byte("n"), 300), bytes.Repeat([]byte("e"), 300)
			modTime := f.saveFile("/run/edited", oldData, extentSize).ModTime
			f.saveFile("/run/chmodded", oldData, extentSize)
			var group errgroup.Group
			group.Go(func() error {
				_, err := f.getRun(Options{Follow: true, Linger: time.Minute})
				return err
			})
			time.Sleep(time.Second)
			for _, name := range []string{"/edited", "/chmodded"} {
				waitForLaterChangeTime(t, f.localRoot+name)
				require.NoError(t, os.Chmod(f.localRoot+name, 0o600))
			}
			require.NoError(t, os.WriteFile(f.localRoot+"/edited", editedData, 0o600))
			require.NoError(t, os.Chtimes(f.localRoot+"/edited", modTime, modTime))
			f.saveFile("/run/edited", newData, extentSize)
			f.saveFile("/run/chmodded", newData, extentSize)
			require.NoError(t, group.Wait())
			f.requireLocalFiles(map[string][]byte{"edited": newData, "chmodded": newData, "edited.~0~": editedData})
		})
	}
}

func TestFollowerReplacesTheFilesOfAnEarlierDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.runScript("put /run/a; edit a; edit b")
		waitForLaterChangeTime(t, f.localRoot+"/b")
		require.NoError(t, f.followDuring("put /run/b", "/run", f.localRoot))
		f.requireEntries("a b")
	})
}

func TestFollowerKeepsTheFilesOfADirectoryThatIsMovedIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		for _, name := range []string{"/old/sub", "/outside/sub"} {
			require.NoError(t, os.MkdirAll(f.localRoot+name, 0o700))
		}
		f.runScript("edit old/sub/a; edit old/sub/b; edit outside/sub/a")
		waitForLaterChangeTime(t, f.localRoot+"/outside/sub/a")
		var group errgroup.Group
		group.Go(func() error {
			_, err := f.engine.Get(t.Context(), "/run", f.localRoot, Options{Follow: true, Partial: true, Linger: time.Hour})
			return err
		})
		f.runScript("wait; put /run/old/sub/a")
		require.NoError(t, os.Rename(f.localRoot+"/outside", f.localRoot+"/moved"))
		time.Sleep(5 * time.Minute) // the follower forgets its idle directories
		f.runScript("put /run/moved/sub/a /run/old/sub/b")
		require.NoError(t, group.Wait())
		f.requireEntries("old/sub/a old/sub/b moved/sub/a moved/sub/a.~N~=user")
	})
}

func TestFollowerKeepsTheFilesOfADirectoryThatReplacesOneInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		for _, name := range []string{"/plots", "/outside/sub"} {
			require.NoError(t, os.MkdirAll(f.localRoot+name, 0o700))
		}
		f.runScript("edit outside/b; edit outside/sub/c")
		waitForLaterChangeTime(t, f.localRoot+"/outside/sub/c")
		var group errgroup.Group
		group.Go(func() error {
			_, err := f.engine.Get(t.Context(), "/run", f.localRoot, Options{Follow: true, Partial: true, Linger: time.Hour})
			return err
		})
		f.runScript("wait; put /run/plots/a; wait")
		require.NoError(t, os.Rename(f.localRoot+"/plots", f.localRoot+"/previous"))
		require.NoError(t, os.Rename(f.localRoot+"/outside", f.localRoot+"/plots"))
		f.runScript("put /run/plots/b /run/plots/sub/c")
		require.NoError(t, group.Wait())
		f.requireEntries("previous/a plots/b plots/b.~N~=user plots/sub/c plots/sub/c.~N~=user")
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

func TestFollowerReplacesAVersionThatOnlyAnotherDownloadHasSeen(t *testing.T) {
	requireExtendedAttributes(t)
	for _, isEdited := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.saveFile("/run/a", []byte("1"), 64)
			waitForFollower := f.startFollow(time.Minute)
			synctest.Wait()
			modTime := f.saveFile("/run/a", []byte("22222"), 3).ModTime
			f.mutex.Lock()
			f.changes = f.changes[:len(f.changes)-1] // a follower that lags never sees this version
			f.mutex.Unlock()
			_, err := f.getRun(Options{})
			require.NoError(t, err)
			expected := map[string][]byte{"a": []byte("333")}
			if isEdited {
				expected["a.~0~"] = []byte("edit!")
				require.NoError(t, os.Chmod(f.localRoot+"/a", 0o600))
				require.NoError(t, os.WriteFile(f.localRoot+"/a", expected["a.~0~"], 0o600))
				require.NoError(t, os.Chtimes(f.localRoot+"/a", modTime, modTime))
			}
			f.saveFile("/run/a", expected["a"], 64)
			require.NoError(t, waitForFollower())
			f.requireLocalFiles(expected)
		})
	}
}

// replaceUnseenVersion has a follower deliver version 1 of /run/a and then version 3. In between, only another download sees version 2.
func (f *fixture) replaceUnseenVersion(saveVersion func(version string), afterOtherDownload func()) {
	saveVersion("1")
	waitForFollower := f.startFollow(time.Minute)
	synctest.Wait()
	saveVersion("22")
	f.mutex.Lock()
	f.changes = f.changes[:len(f.changes)-1]
	f.mutex.Unlock()
	_, err := f.getRun(Options{})
	require.NoError(f.t, err)
	afterOtherDownload()
	saveVersion("333")
	require.NoError(f.t, waitForFollower())
}

func TestFollowerReplacesASymlinkThatOnlyAnotherDownloadHasSeen(t *testing.T) {
	requireExtendedAttributes(t)
	for _, isEdited := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.replaceUnseenVersion(func(target string) {
				f.saveEntry("/run/a", exnode.Attributes{Type: exnode.TypeSymlink, LinkTarget: target, ModTime: time.Unix(1e9, 0)})
			}, func() {
				if isEdited {
					require.NoError(t, errors.Join(os.Remove(f.localRoot+"/a"), os.Symlink("user", f.localRoot+"/a")))
				}
			})
			target, _ := os.Readlink(f.localRoot + "/a")
			keptTarget, _ := os.Readlink(f.localRoot + "/a.~0~")
			require.Equal(t, "333", target)
			require.Equal(t, map[bool]string{true: "user"}[isEdited], keptTarget)
		})
	}
}

func TestFollowerReplacesAVersionThatOnlyAnotherDownloadHasSeenWithoutExtendedAttributes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.replaceUnseenVersion(func(content string) { f.saveFile("/run/a", []byte(content), 64) }, func() {
			require.NoError(t, os.Chmod(f.localRoot+"/a", 0o600))
			_ = unix.Removexattr(f.localRoot+"/a", "user.depotfs.content") // it fails on a file system that has none
		})
		_, err := os.Lstat(f.localRoot + "/a.~0~")
		knownbug.ExpectFailure(t, err != nil, "without extended attributes, a follower keeps another download's version as the user's")
	})
}

func TestFollowerKeepsAnIdenticalFileThatAppearsInItsOwnDirectory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFile("/run/a", []byte("1"), 64)
		waitForFollower := f.startFollow(time.Minute)
		synctest.Wait()
		require.NoError(t, os.WriteFile(f.localRoot+"/b", []byte("2"), 0o600))
		f.saveFile("/run/b", []byte("2"), 64)
		require.NoError(t, waitForFollower())
		f.requireLocalFiles(map[string][]byte{"a": []byte("1"), "b": []byte("2")})
	})
}
