package download

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

// fillBacklog returns the position of a subscriber that has seen the directory outputs of the script, and delivered none.
func (f *scriptFixture) fillBacklog(script string, includes ...string) changefeed.Position {
	onMessage := f.files.OnMessage
	f.files.OnMessage = func(message proto.Message) error {
		if request, isListing := message.(*pb.ListRequest); isListing && !request.GetAllowsMoves() {
			return errors.New("injected failure")
		}
		return nil
	}
	f.runScript(script)
	position := f.subscribeDuring("wait", changefeed.Position{}, includes...)
	require.NotEmpty(f.t, position.Backlog)
	f.files.OnMessage, f.notices, f.localRoot = onMessage, nil, f.t.TempDir()
	return position
}

func TestSubscriberReportsWhatLeftBeforeItsDelivery(t *testing.T) {
	for script, expectedPattern := range map[string]string{
		"rm /run/new/plt1/a":                         `^Not delivered: "/run/new/plt1/a" was moved`,
		"mv /run/new/plt1/a /run/a":                  `^Not delivered: "/run/new/plt1/a" was moved`,
		"rm /run/new/plt1/a; chmod /run":             `^Not delivered: something in "/run"`,
		"mv /run/new/plt1 /run/new/plt1.old":         `^Not delivered: "/run/new/plt1" was moved`,
		"mv /run/new/plt1 /run/new/other":            `^Not delivered: "/run/new/plt1" was moved`,
		"mv /run/new /run/done":                      `^Not delivered: "/run/new/plt1" was moved`,
		"put /run/new/plt2/a; mv /run/new /run/done": `Not delivered: "/run/new/plt2" was moved`,
		"mv /run/new/plt1/a /run/new/plt1/c":         `^$`,
		"mv /run/new/plt1 /run/new/plt2":             `^$`,
	} {
		t.Run(script, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				position := f.fillBacklog("put /run/new/plt1/a /run/new/plt1/b", "**/new/plt*")
				f.runScript(script)
				f.subscribeDuring("wait", position, "**/new/plt*")
				require.Regexp(t, expectedPattern, strings.Join(f.notices, "\n"))
			})
		})
	}
}

func TestRestartedSubscriberKeepsAParentPrivate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.subscribeDuring("wait", f.fillBacklog("put /run/private/plt1/a; hide /run/private", "plt*"), "plt*")
		f.requireEntries("private/plt1/a")
		info, err := os.Stat(f.localRoot + "/private")
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o700), info.Mode().Perm())
	})
}

func TestSubscriberRemembersARemovalThatNoManagerNames(t *testing.T) {
	for script, expected := range map[string]string{
		"put /run/a/out/second":                   "a/kept a/out/second a/out.~replaced-N~/first",
		"mv /run/a /run/b; put /run/b/out/second": "b/kept b/out/second b/out.~replaced-N~/first",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			position := f.subscribeDuring("put /run/a/out/first /run/a/kept", changefeed.Position{})
			f.runScript("rm /run/a/out; chmod /run")
			f.subscribeDuring(script, f.subscribeDuring("wait", position))
			f.requireEntries(expected)
		})
	}
}

func TestRenameAfterASaveRepeatsNoDeletedOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("put /run/a/sub/plt1/x /run/a/sub/plt2/x /other/plt4/x", changefeed.Position{}, "plt*")
		require.NoError(t, os.RemoveAll(f.localRoot+"/a/sub"))
		f.runScript("put /run/a/sub/plt2/y /run/a/sub/plt3/x; mv /other /run/a/moved; mv /run/a /run/b")
		f.subscribeDuring("wait", position, "plt*")
		f.requireEntries("b/sub/plt2/x b/sub/plt2/y b/sub/plt3/x b/moved/plt4/x")
	})
}

func TestRepeatedMoveKeepsARemovedSubdirectoryApart(t *testing.T) {
	for stored, unstored := range map[string]string{"wait": "rm /run/a/out", "rm /run/a/out": "wait"} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			position := f.subscribeDuring("put /run/a/out/first /run/a/log;"+stored, changefeed.Position{})
			f.subscribeDuring(unstored+"; mv /run/a /run/b", position) // it is killed before it stores its position
			f.subscribeDuring("wait; put /run/b/out/second", position)
			require.FileExists(t, f.localRoot+"/b/log")
			require.FileExists(t, f.localRoot+"/b/out/second")
			require.NoFileExists(t, f.localRoot+"/b/out/first")
		})
	}
}

func TestOutputThatHasLostAFileDoesNotGetItsName(t *testing.T) {
	for script, expected := range map[string]string{
		"rm /run/a/plt1/x":                    "a/plt1.~incomplete~/y",
		"rm /run/a/plt1/x; chmod /run":        "a/plt1.~incomplete~/y",
		"rm /run/a/plt1/x; mv /run/a /run/b":  "b/plt1.~incomplete~/y",
		"rm /run/a/plt1/x; put /run/a/plt1/z": "a/plt1/y a/plt1/z",
	} {
		t.Run(script, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				position := f.fillBacklog("put /run/a/plt1/x /run/a/plt1/y", "plt*")
				f.runScript(script)
				f.subscribeDuring("wait", position, "plt*")
				f.requireEntries(expected)
				require.NotEmpty(t, f.notices)
				require.Equal(t, strings.Contains(expected, "incomplete"), len(f.announced) == 0, f.announced)
			})
		})
	}
}
