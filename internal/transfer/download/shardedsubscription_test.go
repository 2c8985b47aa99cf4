package download

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

// runSubscriberShard lets one of two shards catch up from position, and returns the new position.
func (f *scriptFixture) runSubscriberShard(index int, position changefeed.Position, includes []string) changefeed.Position {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	feed, options := changefeed.New(f.files, "/run", position), Options{Include: includes, Shard: shard.Shard{Index: index, Count: 2}}
	err := f.engine.FollowOutputs(ctx, feed, "/run", fmt.Sprint(f.localRoot, "/", index), options, fakeReceiver{feed, f.addAnnounced})
	require.ErrorIs(f.t, err, context.DeadlineExceeded)
	return feed.GetPosition()
}

func TestShardsDeliverEveryFileOfAnOutputThatIsModifiedWhileItsOwnerIsBehind(t *testing.T) {
	for _, change := range []string{"put /run/plt/note", "rm /run/plt/extra", "mv /run/plt/extra /run/moved"} {
		for _, includes := range [][]string{nil, {"*.h5"}} {
			t.Run(fmt.Sprint(change, includes), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f, ownerIndex, script := newScriptFixture(t), 0, "publish /run/plt/extra=x"
					if (shard.Shard{Index: 1, Count: 2}).Owns("/run/plt") {
						ownerIndex = 1
					}
					for index := range 8 {
						script += fmt.Sprintf(" /run/plt/%d.h5=x", index)
					}
					f.runScript(script)
					position := f.runSubscriberShard(1-ownerIndex, changefeed.Position{}, includes)
					f.runScript(change)
					f.runSubscriberShard(1-ownerIndex, position, includes)
					f.runSubscriberShard(ownerIndex, changefeed.Position{}, includes)
					names, err := filepath.Glob(f.localRoot + "/*/plt/*.h5")
					require.NoError(t, err)
					require.Len(t, names, 8)
				})
			})
		}
	}
}

func TestShardWithAPositionOfAnEarlierReleaseCoversAModifiedOutput(t *testing.T) {
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		ownerIndex := 0
		if (shard.Shard{Index: 1, Count: 2}).Owns("/run/plt") {
			ownerIndex = 1
		}
		f.runScript("publish /run/plt/a=x /run/plt/b=x /run/plt/c=x /run/plt/d=x /run/plt/e=x /run/plt/f=x")
		position := f.runSubscriberShard(1-ownerIndex, changefeed.Position{}, nil)
		position.HasSkipRecords, position.Records = false, changefeed.RecordLog{}
		f.runScript("put /run/plt/note")
		f.runSubscriberShard(1-ownerIndex, position, nil)
		f.runSubscriberShard(ownerIndex, changefeed.Position{}, nil)
		require.ElementsMatch(t, strings.Fields("plt/a plt/b plt/c plt/d plt/e plt/f plt/note"), f.announced)
	})
}
