package download

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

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
