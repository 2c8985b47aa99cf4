package download

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

func TestRenameAfterOtherChangesRepeatsNoDeletedOutput(t *testing.T) {
	for name, script := range map[string]string{
		"two renames":    "put /run/a/plt3/x; mv /run/a /run/c; mv /run/c /run/b",
		"removal inside": "put /run/a/plt3/x; rm /run/a/plt2; mv /run/a /run/b",
		"rename inside":  "put /run/a/plt3/x; mv /run/a/plt2 /run/a/plt4; mv /run/a /run/b",
	} {
		t.Run(name, func(t *testing.T) {
			var statErr error
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				position := f.subscribeDuring("put /run/a/plt1/x /run/a/plt2/x", changefeed.Position{}, "plt*")
				require.NoError(t, os.RemoveAll(f.localRoot+"/a/plt1"))
				f.runScript(script)
				f.subscribeDuring("wait", position, "plt*")
				require.FileExists(t, f.localRoot+"/b/plt3/x")
				_, statErr = os.Stat(f.localRoot + "/b/plt1")
			})
			knownbug.ExpectFailure(t, os.IsNotExist(statErr), "subscribe repeats the outputs of a renamed run")
		})
	}
}
