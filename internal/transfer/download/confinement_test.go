package download

import (
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

// followDuring returns the result of a follower that runs during the script.
func (f *scriptFixture) followDuring(script, remotePath, localPath string) error {
	var group errgroup.Group
	group.Go(func() error {
		_, err := f.engine.Get(f.t.Context(), remotePath, localPath, Options{Follow: true, Partial: true, Linger: time.Minute, Exclude: []string{"*.old"}})
		return err
	})
	synctest.Wait()
	f.runScript(script)
	return group.Wait()
}

func TestFollowerOfAFileThatBecomesADirectoryStaysInItsDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		require.NoError(t, f.followDuring("edit profile; put /run/result; rm /run; put /run/result/profile", "/run/result", f.localRoot+"/result"))
		f.requireEntries("profile=user result/profile")
	})
}

func TestGetNeverWritesTheStateOfASubscription(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range []string{"data", ".depotfs-subscription/position.json", "sub/.Depotfs-Subscription/position.json"} {
			f.saveFile("/run/"+name, []byte("{}"), 64)
		}
		_, err := f.getRun(Options{})
		require.ErrorContains(t, err, "reserved for the state of a subscription")
		f.requireLocalFiles(map[string][]byte{"data": []byte("{}")})
		_, err = f.getRun(Options{Exclude: []string{".[dD]epotfs-*"}})
		require.NoError(t, err)
	})
}

func TestDanglingSymlinkAsRootIsNotFound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveEntry("/run/latest", exnode.Attributes{Type: exnode.TypeSymlink, LinkTarget: "absent"})
		f.localRoot = t.TempDir()
		require.NoError(t, os.WriteFile(f.localRoot+"/copy", []byte("user"), 0o600))
		_, err := f.engine.Get(t.Context(), "/run/latest", f.localRoot+"/copy", Options{})
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
		f.requireLocalFiles(map[string][]byte{"copy": []byte("user")})
		_, err = f.engine.Export(t.Context(), io.Discard, exnode.PortableHeader{Root: "/run/latest"})
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	})
}

func TestSubscriberKeepsAnEditedFileOutput(t *testing.T) {
	for script, expected := range map[string]string{
		"mv /run/a /run/b":          "b/1=user b/2",
		"mv /run/a/1 /run/a/3":      "a/3=user a/2",
		"mv /run/a/2 /run/a/1":      "a/1 a/1.~N~=user",
		"put /run/a/1 /run/a/2":     "a/1 a/1.~N~=user a/2",
		"put /run/a/1;put /run/a/1": "a/1 a/1.~N~=user a/2",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			f.subscribeDuring("put /run/a/1 /run/a/2; edit a/1;"+script, changefeed.Position{})
			f.requireEntries(expected)
		})
	}
}

func TestFollowerKeepsAnEditedFileWhoseModeChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		require.NoError(t, f.followDuring("put /run/a; edit a; hide /run/a", "/run", f.localRoot))
		f.requireEntries("a=user")
	})
}

func TestReplacedRootLeavesExcludedDirectoriesInPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.subscribeDuring("edit notes.old; put /run/a /run/notes.old/a /run/.depotfs-subscription/a.old; rm /run; put /run/b", changefeed.Position{})
		f.requireEntries("b notes.old=user .~replaced-N~/a")
	})
}

func TestFollowerRetiresItsRootWithoutATemporaryDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		t.Setenv("TMPDIR", f.localRoot+"/absent")
		require.NoError(t, f.followDuring("put /run/a /run/b; rm /run; put /run/a /run/c", "/run", f.localRoot))
		f.requireEntries("a c .~replaced-N~/b")
	})
}
