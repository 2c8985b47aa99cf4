package download

import (
	"bytes"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

// backUpCatalog returns a function that takes the catalog back to its present state, in a new epoch.
func (f *scriptFixture) backUpCatalog() (restore func()) {
	principal := &pb.Principal{Name: "alice", Role: string(identity.RoleUser), Site: "site-01", Devices: []*pb.Device{{Name: identity.InitialDevice}}}
	f.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: principal}})
	return f.backUpCatalogForEpoch(1)
}

// backUpCatalogForEpoch is like backUpCatalog, but does not enroll the user, and takes the epoch that the restore starts.
func (f *scriptFixture) backUpCatalogForEpoch(epoch uint64) (restore func()) {
	var backup bytes.Buffer
	snapshot, err := f.Store.Snapshot()
	require.NoError(f.t, err)
	defer snapshot.Close()
	_, err = snapshot.WriteTo(&backup)
	require.NoError(f.t, err)
	return func() {
		require.NoError(f.t, f.Store.Restore(&backup))
		_, err := f.Store.Apply([]consensus.Entry{{Index: epoch*consensus.EpochLength + 1}})
		require.NoError(f.t, err)
	}
}

func TestFollowerFailsOnlyIfARestoreUndoesWhatItGot(t *testing.T) {
	for script, isAffected := range map[string]bool{"put /run/a": true, "put /other/a": false} {
		synctest.Test(t, func(t *testing.T) {
			f, pendingRestores := newScriptFixture(t), make(chan func(), 1)
			f.files.OnMessage = func(message proto.Message) error { // a manager serves no request during a restore
				if _, isPoll := message.(*pb.PollChangesRequest); isPoll && len(pendingRestores) > 0 {
					(<-pendingRestores)()
				}
				return nil
			}
			var group errgroup.Group
			group.Go(func() error {
				_, err := f.engine.Get(t.Context(), "/run", f.localRoot, Options{Follow: true, Linger: time.Minute})
				return err
			})
			f.runScript("put /run/a")
			restore := f.backUpCatalog()
			f.runScript(script)
			pendingRestores <- restore
			if err := group.Wait(); isAffected {
				require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestSubscriberGetsBackRestoredContentButNoDeletedOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, savedAt := newScriptFixture(t), time.Now()
		position := f.subscribeDuring("put /run/replaced /run/deleted", changefeed.Position{})
		require.NoError(t, os.Remove(f.localRoot+"/deleted"))
		restore := f.backUpCatalog()
		position = f.subscribeDuring("put /run/replaced /run/out/first", position)
		restore()
		f.subscribeDuring("wait; put /run/out/second", position)
		f.requireEntries("replaced out/second out.~replaced-N~/first")
		info, err := os.Stat(f.localRoot + "/replaced")
		require.NoError(t, err)
		require.Equal(t, savedAt.Unix(), info.ModTime().Unix())
	})
}

func TestSubscriberThatBeganAfterTheBackupGetsRelistedOutputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.runScript("put /run/kept /run/removed")
		restore := f.backUpCatalog()
		f.runScript("rm /run/removed")
		position := f.subscribeDuring("wait", changefeed.Position{})
		restore()
		f.subscribeDuring("wait", position)
		f.requireEntries("kept removed")
	})
}

func TestSubscriberGetsOutputsOfANewerBackupThatIsRestoredSecond(t *testing.T) {
	for _, firstEpoch := range []uint64{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			position := f.subscribeDuring("put /run/first /run/deleted", changefeed.Position{})
			require.NoError(t, os.Remove(f.localRoot+"/deleted"))
			f.backUpCatalog()
			restoreOlder := f.backUpCatalogForEpoch(firstEpoch)
			f.runScript("put /run/second")
			restoreNewer := f.backUpCatalogForEpoch(2)
			restoreOlder()
			position = f.subscribeDuring("wait", position)
			restoreNewer()
			f.subscribeDuring("wait; put /run/third", position)
			f.requireEntries("first second third")
		})
	}
}

func TestSubscriberRepeatsNoOutputAfterABackupOfAnEarlierEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("put /run/first", changefeed.Position{})
		require.NoError(t, os.Remove(f.localRoot+"/first"))
		restoreOlder := f.backUpCatalog()
		restoreOlderAgain := f.backUpCatalogForEpoch(3)
		restoreOlder()
		position = f.subscribeDuring("wait", position)
		f.backUpCatalogForEpoch(2)()
		position = f.subscribeDuring("wait", position)
		require.NoFileExists(t, f.localRoot+"/first")
		restoreOlderAgain()
		f.subscribeDuring("wait", position)
		require.NoFileExists(t, f.localRoot+"/first")
	})
}

func TestSubscriberGetsOutputsOfANewerBackupOfAnEarlierEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("put /run/first /run/deleted", changefeed.Position{})
		require.NoError(t, os.Remove(f.localRoot+"/deleted"))
		restoreOlder := f.backUpCatalog()
		f.runScript("put /run/second")
		restoreNewer := f.backUpCatalogForEpoch(3)
		restoreOlder()
		position = f.subscribeDuring("wait", position)
		f.backUpCatalogForEpoch(2)()
		position = f.subscribeDuring("wait", position)
		restoreNewer()
		f.subscribeDuring("wait", position)
		f.requireEntries("first second")
	})
}

func TestSubscriberGetsARestoredOutputThatWasRemovedBeforeItsDelivery(t *testing.T) {
	for _, earlierRestoreCount := range []uint64{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			position := f.subscribeDuring("put /run/first", changefeed.Position{})
			f.runScript("put /run/result")
			f.backUpCatalog()
			restoreOldest := f.backUpCatalogForEpoch(earlierRestoreCount + 1)
			f.runScript("rm /run/result")
			position = f.subscribeDuring("wait", position)
			for index := range earlierRestoreCount {
				f.backUpCatalogForEpoch(index + 1)()
				position = f.subscribeDuring("wait", position)
			}
			f.requireEntries("first")
			restoreOldest()
			f.subscribeDuring("wait", position)
			f.requireEntries("first result")
		})
	}
}

func TestSubscriberRepeatsNoOutputIfItsLossPrecedesTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("put /run/first /run/deleted", changefeed.Position{})
		require.NoError(t, os.Remove(f.localRoot+"/deleted"))
		f.runScript("put /run/lost; rm /run/lost")
		restore := f.backUpCatalog()
		position = f.subscribeDuring("put /run/later", position)
		restore()
		f.subscribeDuring("wait", position)
		f.requireEntries("first later")
	})
}

func TestSubscriberRepeatsNoOutputIfTheBackupLacksTheLostOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("put /run/first /run/deleted", changefeed.Position{})
		require.NoError(t, os.Remove(f.localRoot+"/deleted"))
		restore := f.backUpCatalog()
		f.runScript("put /run/lost; rm /run/lost")
		position = f.subscribeDuring("put /run/later", position)
		restore()
		f.subscribeDuring("wait; put /run/last", position)
		require.FileExists(t, f.localRoot+"/last")
		require.NoFileExists(t, f.localRoot+"/deleted")
		require.ElementsMatch(t, []string{"first", "deleted", "later", "last"}, f.announced)
	})
}

func TestSubscriberGetsARestoredOutputThatWasReplacedBeforeItsDelivery(t *testing.T) {
	for name, script := range map[string]string{"put": "put /run/result", "mv": "put /temporary; mv /temporary /run/result"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				position := f.subscribeDuring("put /run/first", changefeed.Position{})
				f.runScript("put /run/result")
				restore := f.backUpCatalog()
				f.runScript(script)
				position = f.subscribeDuring("wait", position)
				require.NoError(t, os.Remove(f.localRoot+"/result"))
				restore()
				f.subscribeDuring("wait; put /run/last", position)
				require.FileExists(t, f.localRoot+"/last")
				require.FileExists(t, f.localRoot+"/result")
			})
		})
	}
}

func TestRestoreReplacesAVersionThatAKilledSubscriberDidNotRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("publish /run/chk/a=1 /run/chk/b=1; publish /run/log=1; put /run/other", changefeed.Position{})
		restore := f.backUpCatalog()
		position = f.subscribeDuring("put /run/other", position)
		f.subscribeDuring("publish /run/chk/a=2 /run/chk/b=2; publish /run/log=2", position)
		restore()
		f.subscribeDuring("wait", position)
		f.requireEntries("chk/a=1 chk/b=1 log=1 other")
	})
}

func TestSecondRestoreKeepsTheScanOfTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("put /run/deleted", changefeed.Position{})
		require.NoError(t, os.Remove(f.localRoot+"/deleted"))
		f.runScript("put /run/removed")
		restore := f.backUpCatalog()
		f.runScript("rm /run/removed")
		position = f.subscribeDuring("wait", position)
		restore()
		f.files.OnMessage = func(message proto.Message) error {
			if _, isListing := message.(*pb.ListRequest); isListing {
				return os.ErrDeadlineExceeded
			}
			return nil
		}
		position = f.subscribeDuring("wait", position)
		require.NotEmpty(t, position.Scans)
		f.backUpCatalogForEpoch(2)()
		f.files.OnMessage = func(proto.Message) error { return nil }
		f.subscribeDuring("wait", position)
		f.requireEntries("removed")
	})
}
