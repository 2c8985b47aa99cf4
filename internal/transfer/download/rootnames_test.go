package download

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

func TestReplacedRootIsRetiredAfterTheDeliveryLogIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("edit notes; put /run/out/first", changefeed.Position{})
		require.NoError(t, os.Truncate(f.localRoot+"/"+StateDirectoryName+"/delivered", 0))
		f.subscribeDuring("rm /run; put /run/out/second", position)
		f.requireEntries("notes=user out/second .~replaced-N~/out/first")
	})
}

func TestRootNamesOfAnEarlierReleaseSurviveTheDeliveryLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position, logPath := f.subscribeDuring("edit notes; put /run/out/first", changefeed.Position{}), f.localRoot+"/"+StateDirectoryName+"/delivered"
		require.NoError(t, os.Rename(logPath+"-names", logPath))
		position = f.subscribeDuring("wait", position)
		require.NoError(t, os.Truncate(logPath, 0))
		f.subscribeDuring("rm /run; put /run/out/second", position)
		f.requireEntries("notes=user out/second .~replaced-N~/out/first")
	})
}

func TestRootNameIsSyncedBeforeItsEntryExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, syncCount := newScriptFixture(t), 0
		f.engine.syncer = observedSyncer{onSync: func(name string) {
			if name == "delivered-names" {
				entries, _ := filepath.Glob(f.localRoot + "/[a-z]")
				assert.Len(t, entries, syncCount)
				syncCount++
			}
		}}
		f.subscribeDuring("put /run/a; put /run/b/1; put /run/b/2; link /run/c a; put /run/a", changefeed.Position{})
		require.Equal(t, 3, syncCount)
	})
}
