package download

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

func TestRenameAfterOtherChangesRepeatsNoDeletedOutput(t *testing.T) {
	const save, rename = "put /run/a/plt3/x;", ";mv /run/a /run/b"
	for name, test := range map[string]struct{ script, expected string }{
		"two renames":              {save + "mv /run/a /run/c; mv /run/c /run/b", "b/plt2/x b/plt3/x"},
		"save between two renames": {"mv /run/a /run/c; put /run/c/plt3/x; mv /run/c /run/b", "b/plt2/x b/plt3/x"},
		"rename and back":          {save + "mv /run/a /run/c; mv /run/c /run/a", "a/plt2/x a/plt3/x"},
		"removal inside":           {save + "rm /run/a/plt2" + rename, "b/plt2/x b/plt3/x"},
		"rename inside":            {save + "mv /run/a/plt2 /run/a/plt4" + rename, "b/plt3/x b/plt4/x"},
		"rename of the deleted":    {save + "mv /run/a/plt1 /run/a/plt4" + rename, "b/plt2/x b/plt3/x"},
		"save after inner rename":  {"mv /run/a/plt1 /run/a/plt4; put /run/a/plt4/y" + rename, "b/plt2/x b/plt4/x b/plt4/y"},
		"rename in a renamed run":  {"mv /run/a /run/b; mv /run/b/plt1 /run/b/plt4", "b/plt2/x"},
		"arrival in a renamed run": {"mv /run/a /run/b; mv /other/plt1 /run/b/plt3; mv /run/b/plt3 /run/b/plt4", "b/plt2/x b/plt4/y"},
		"rename in a grown run":    {save + "mv /run/a /run/b; mv /run/b/plt1 /run/b/plt4", "b/plt2/x b/plt3/x"},
		"replaced between renames": {"mv /run/a /run/c; rm /run/c; mv /other /run/c; mv /run/c /run/b", "b/plt1/y c/plt2/x"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				position := f.subscribeDuring("put /run/a/plt1/x /run/a/plt2/x /other/plt1/y", changefeed.Position{}, "plt*")
				require.NoError(t, os.RemoveAll(f.localRoot+"/a/plt1"))
				f.runScript(test.script)
				f.subscribeDuring("wait", position, "plt*")
				f.requireEntries(test.expected)
			})
		})
	}
}
