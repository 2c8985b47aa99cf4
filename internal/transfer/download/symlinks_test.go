package download

import (
	"os"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestGetReplacesADownloadedSymlinkAtTheNameOfItsRoot(t *testing.T) {
	for _, options := range []Options{{Partial: true}, {Partial: true, Follow: true}} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			f.runScript("edit profile; link /run/out " + f.localRoot)
			_, err := f.engine.Get(t.Context(), "/run", f.localRoot+"/copy", options)
			require.NoError(t, err)
			f.runScript("rm /run/out; put /run/out/profile")
			_, err = f.engine.Get(t.Context(), "/run/out", f.localRoot+"/copy/", options)
			require.NoError(t, err)
			f.requireEntries("profile=user copy/out/profile")
		})
	}
}

func TestGetDoesNotFollowADownloadedSymlinkThatIsGivenAsLocalPath(t *testing.T) {
	for _, test := range []struct{ savedPath, remotePath, localPath string }{
		{"/run/out/profile", "/run/out", "/copy/out"},
		{"/run/out/profile", "/run/out", "/copy/out/."},
		{"/run/out/profile", "/run/out/profile", "/copy/out/"},
		{"/run/out/profile", "/run/out/profile", "/copy/out/profile"},
		{"/run/out/sub/a", "/run/out/sub", "/copy/out/"},
		{"/run/out", "/run/out", "/copy/out"},
	} {
		for _, options := range []Options{{Partial: true}, {Partial: true, Follow: true}} {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				f.runScript("edit profile; link /run/out " + f.localRoot)
				_, err := f.engine.Get(t.Context(), "/run", f.localRoot+"/copy", options)
				require.NoError(t, err)
				f.runScript("rm /run/out; put " + test.savedPath)
				_, err = f.engine.Get(t.Context(), test.remotePath, f.localRoot+test.localPath, options)
				require.ErrorContains(t, err, "is a symlink with a name from", test)
				require.NoError(t, os.Remove(f.localRoot+"/copy/out"))
				f.requireEntries("profile=user copy")
			})
		}
	}
}

func TestGetFollowsADownloadedSymlinkWhoseNameIsNotInRemotePath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, parent := newScriptFixture(t), t.TempDir()
		f.runScript("put /run/out/a; link /run/scratch " + f.localRoot)
		_, err := f.engine.Get(t.Context(), "/run", parent, Options{Partial: true})
		require.NoError(t, err)
		_, err = f.engine.Get(t.Context(), "/run/out", parent+"/scratch", Options{Partial: true})
		require.NoError(t, err)
		f.requireEntries("a")
	})
}

func TestDryRunDoesNotFollowASymlinkAtTheNameOfItsRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, target := newScriptFixture(t), t.TempDir()
		f.runScript("put /run/a")
		require.NoError(t, os.WriteFile(target+"/a", nil, 0o600))
		require.NoError(t, os.Symlink(target, f.localRoot+"/run"))
		var paths []string
		_, err := f.engine.Get(t.Context(), "/run", f.localRoot+"/", Options{Partial: true, OnDryRun: func(remotePath string, _ int64) { paths = append(paths, remotePath) }})
		require.NoError(t, err)
		require.Equal(t, []string{"/run/a"}, paths)
		require.FileExists(t, f.localRoot+"/run/a")
	})
}

func TestGetFollowsASymlinkWithARemoteNameOnlyOnRequest(t *testing.T) {
	for localPath, expected := range map[string]string{"/run": "a", "/run/.": "a", "/run/": "run/a", "/run/sub": "sub/a"} {
		synctest.Test(t, func(t *testing.T) {
			f, parent := newScriptFixture(t), t.TempDir()
			f.runScript("put /run/a")
			require.NoError(t, os.Symlink(f.localRoot, parent+"/run"))
			_, err := f.engine.Get(t.Context(), "/run", parent+localPath, Options{Partial: true})
			require.ErrorContains(t, err, "--follow-local-links")
			f.requireEntries(".")
			_, err = f.engine.Get(t.Context(), "/run", parent+localPath, Options{Partial: true, FollowLocalLinks: true})
			require.NoError(t, err)
			f.requireEntries(expected)
		})
	}
}

func TestFollowerNeverMakesItsRootASymlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		err := f.followDuring("put /run/a; link /run/link ..; mv /run/link /run/a", "/run/a", f.localRoot+"/a")
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
		f.requireEntries("a")
	})
}

func TestExportedSymlinkNeverBecomesLocalPath(t *testing.T) {
	link, parent := exnode.File{Path: "/link", Attributes: exnode.Attributes{Type: exnode.TypeSymlink}}, t.TempDir()
	_, _, err := resolveFileDestination(parent+"/copy", link)
	require.ErrorContains(t, err, "is a symlink")
	_, name, err := resolveFileDestination(parent, link)
	require.NoError(t, err)
	require.Equal(t, "link", name)
}

func TestGetOfAStateDirectoryDoesNotCreateOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.runScript("put /run/" + StateDirectoryName + "/position.json")
		_, err := f.engine.Get(t.Context(), "/run/"+StateDirectoryName, f.localRoot+"/", Options{Partial: true})
		require.ErrorContains(t, err, "reserved for the state of a subscription")
	})
}

func TestGetDoesNotFollowACopyOfADownloadedSymlinkThatIsGivenAsLocalPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, original, duplicate := newScriptFixture(t), t.TempDir(), t.TempDir()
		f.runScript("edit profile; link /run/out " + f.localRoot)
		_, err := f.engine.Get(t.Context(), "/run", original, Options{Partial: true})
		require.NoError(t, err)
		target, err := os.Readlink(original + "/out")
		require.NoError(t, err)
		require.NoError(t, os.Symlink(target, duplicate+"/out"))
		f.runScript("rm /run/out; put /run/out/profile")
		_, err = f.engine.Get(t.Context(), "/run/out", duplicate+"/out", Options{Partial: true})
		require.ErrorContains(t, err, "is a symlink with a name from")
		f.requireEntries("profile=user")
	})
}
