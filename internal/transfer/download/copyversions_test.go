package download

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/shard"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// getPartialRun downloads /run, whose run is open.
func (f *scriptFixture) getPartialRun(options Options) error {
	options.Partial = true
	_, err := f.engine.Get(f.t.Context(), "/run", f.localRoot, options)
	return err
}

func (f *scriptFixture) getExportedRun(localPath string) {
	var exported bytes.Buffer
	_, _ = f.engine.Export(f.t.Context(), &exported, exnode.PortableHeader{Root: "/run", Authority: []byte("authority")}) // the run is unfinished
	portable, err := exnode.OpenPortable(bytes.NewReader(exported.Bytes()))
	require.NoError(f.t, err)
	_, err = f.engine.GetPortable(f.t.Context(), portable, localPath, Options{Partial: true})
	require.NoError(f.t, err)
}

func runWithScriptFixture(t *testing.T, name string, test func(*testing.T, *scriptFixture)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, newScriptFixture(t)) }) })
}

func TestCopyOfTheSameVersionKeepsItsOtherEntries(t *testing.T) {
	requireExtendedAttributes(t)
	for _, reader := range []string{"get", "follower", "export"} {
		runWithScriptFixture(t, reader, func(t *testing.T, f *scriptFixture) {
			f.runScript("publish /run/chk/sub/a=1 /run/chk/sub/b=1")
			require.NoError(t, f.getPartialRun(Options{Include: []string{"a"}}))
			require.NoFileExists(t, f.localRoot+"/chk/sub/b")
			if f.runScript("edit chk/notes"); reader == "export" {
				f.getExportedRun(f.localRoot)
			} else if reader == "get" {
				require.NoError(t, f.getPartialRun(Options{Include: []string{"b"}}))
				require.NoError(t, os.Remove(f.localRoot+"/chk/sub/b"))
				require.NoError(t, f.getPartialRun(Options{}))
			} else {
				f.finishRun()
				require.NoError(t, f.getPartialRun(Options{Follow: true, Include: []string{"b"}}))
			}
			f.requireEntries("chk/sub/a=1 chk/sub/b=1 chk/notes=user")
		})
	}
}

func TestExportGoesIntoADirectoryUnderItsOwnName(t *testing.T) {
	runWithScriptFixture(t, "", func(_ *testing.T, f *scriptFixture) {
		f.runScript("put /run/a")
		f.getExportedRun(f.localRoot + "/")
		f.requireEntries("run/a")
	})
}

func TestShardsNeverMixADirectoryWithItsSuccessor(t *testing.T) {
	for _, lastShard := range []shard.Shard{{Index: 1, Count: 2}, {}} {
		runWithScriptFixture(t, lastShard.String(), func(t *testing.T, f *scriptFixture) {
			f.runScript("put /run/chk/a /run/chk/b /run/chk/c /run/chk/d /run/chk/e /next/new")
			require.NoError(t, f.getPartialRun(Options{Shard: shard.Shard{Index: 0, Count: 2}}))
			f.runScript("rm /run/chk; mv /next /run/chk")
			require.NoError(t, f.getPartialRun(Options{Shard: lastShard}))
			names, _ := filepath.Glob(f.localRoot + "/chk/*")
			require.Equal(t, []string{f.localRoot + "/chk/new"}, names)
			names, _ = filepath.Glob(f.localRoot + "/chk.~*~/*")
			require.NotEmpty(t, names)
		})
	}
}

func TestLastShardSeparatesWhatASlowShardHasAddedToALabelledCopy(t *testing.T) {
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		f.runScript("publish /run/chk/a=1 /run/chk/b=1")
		require.NoError(t, f.getPartialRun(Options{Shard: shard.Shard{Index: 0, Count: 3}}))
		f.runScript("publish /run/chk/new=2")
		require.NoError(t, f.getPartialRun(Options{Shard: shard.Shard{Index: 1, Count: 3}}))
		f.runScript("edit chk/a") // as shard 0 would, if it were still running
		require.NoError(t, f.getPartialRun(Options{Shard: shard.Shard{Index: 2, Count: 3}}))
		require.NoFileExists(t, f.localRoot+"/chk/a")
		require.FileExists(t, f.localRoot+"/chk/new")
	})
}

func TestPartialGetNeverMixesAStagedOutputWithAnotherCopy(t *testing.T) {
	requireExtendedAttributes(t)
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		f.runScript("publish /run/chk/old=1")
		require.NoError(t, f.getPartialRun(Options{}))
		f.runScript("rm /run/chk; stage /run/chk/new=2 /run/plt/a=2")
		for range 2 {
			require.NoError(t, f.getPartialRun(Options{}))
			f.requireEntries("chk/old=1 chk.~incomplete-N~/new=2 plt/a=2")
		}
		_, err := f.engine.Get(t.Context(), "/run/chk", f.localRoot+"/chk", Options{Partial: true})
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
	})
}

func TestPartialGetDeliversAnOutputThatIsPublishedMeanwhile(t *testing.T) {
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		f.runScript("publish /run/chk/a=1; stage /run/plt/b=2")
		var publication sync.Once
		f.files.OnMessage = func(message proto.Message) error {
			if page, isPage := message.(*pb.ListResponse); isPage && string(page.GetRoot().GetPath()) == "/run" {
				publication.Do(func() { f.sealOutput("/run/plt") })
			}
			return nil
		}
		require.NoError(t, f.getPartialRun(Options{}))
		f.requireEntries("chk/a=1 plt/b=2")
	})
}

func TestNewVersionLacksAnEditOfAFileThatItSharesWithTheCopy(t *testing.T) {
	runForEachReader(t, func(t *testing.T, f *scriptFixture, start func(string) func()) {
		f.runScript("publish /run/chk/inputs=1 /run/chk/state=1")
		start("/run")()
		f.runScript("publish /run/chk/inputs=1 /run/chk/state=2")
		f.network.SetBehavior(fetchtest.Behavior{Latency: 2 * time.Second}, f.network.Depots...)
		defer start("/run")()
		require.NoError(t, os.WriteFile(f.localRoot+"/chk/inputs", []byte("user"), 0o644))
		time.Sleep(time.Minute)
		f.requireEntries("chk/inputs=1 chk/state=2 chk.~N~/inputs=user")
	})
}

func TestRestartedFollowerKeepsAnEditedFile(t *testing.T) {
	requireExtendedAttributes(t)
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		f.runScript("put /run/a; publish /run/log=1")
		require.NoError(t, f.getPartialRun(Options{}))
		f.startReader("/run", true)()
		f.runScript("edit a; publish /run/log=22")
		waitForLaterChangeTime(t, f.localRoot+"/a")
		f.startReader("/run", true)()
		f.requireEntries("a a.~N~=user log=22")
	})
}

func TestFollowerDeliversAnOutputThatItFailedToPrefetchInAnOutage(t *testing.T) {
	runWithScriptFixture(t, "", func(_ *testing.T, f *scriptFixture) {
		f.openRun()
		defer f.startReader("/run", true)()
		f.network.SetBehavior(fetchtest.Behavior{IsUnreachable: true}, f.network.Depots...)
		f.runScript("stage /run/chk/a=1; wait")
		time.Sleep(testTimeout / 4)
		f.network.SetBehavior(fetchtest.Behavior{}, f.network.Depots...)
		f.runScript("seal /run/chk")
		f.requireEntries("chk/a=1")
	})
}

func TestConcurrentFollowersPublishTheSameOutputs(t *testing.T) {
	requireExtendedAttributes(t)
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		const outputCount, followerCount = 12, 3
		var expected []string
		errs := make(chan error, followerCount)
		f.openRun()
		for range followerCount {
			go func() { errs <- f.getPartialRun(Options{Follow: true}) }()
		}
		for version := range 3 {
			script := "publish"
			expected = nil
			for index := range outputCount {
				script, expected = fmt.Sprintf("%s /run/plt%d/a=%d", script, index, version), append(expected, fmt.Sprintf("plt%d/a=%d", index, version))
			}
			f.runScript(script)
		}
		f.finishRun()
		for range followerCount {
			require.NoError(t, <-errs)
		}
		f.requireEntries(strings.Join(expected, " "))
	})
}

func TestGetWithAPatternLabelsACopyOfAnotherVersionAsPartlyReplaced(t *testing.T) {
	requireExtendedAttributes(t)
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		f.runScript("publish /run/one/old=1 /run/one/old.tmp=1; publish /run/two/new=2")
		getOutput := func(remotePath string, excludes ...string) {
			require.NoError(t, os.RemoveAll(f.localRoot+"/"+path.Base(remotePath)))
			_ = os.Rename(f.localRoot+"/chk", f.localRoot+"/"+path.Base(remotePath)) // it is absent at first
			_, err := f.engine.Get(t.Context(), remotePath, f.localRoot+"/", Options{Partial: true, Exclude: excludes})
			require.NoError(t, errors.Join(err, os.Rename(f.localRoot+"/"+path.Base(remotePath), f.localRoot+"/chk")))
		}
		getOutput("/run/one")
		getOutput("/run/two", "*.tmp")
		f.runScript("edit chk/notes")
		getOutput("/run/two", "*.tmp")
		require.FileExists(t, f.localRoot+"/chk/notes")
		getOutput("/run/one")
		require.NoFileExists(t, f.localRoot+"/chk/new")
	})
}

func TestGetAfterAShardLeavesUserFilesInANewDirectory(t *testing.T) {
	runWithScriptFixture(t, "", func(t *testing.T, f *scriptFixture) {
		f.runScript("put /run/a /run/b")
		require.NoError(t, f.getPartialRun(Options{Shard: shard.Shard{Index: 0, Count: 2}}))
		require.NoError(t, os.Mkdir(f.localRoot+"/plots", 0o755))
		f.runScript("put /run/plots/new; edit plots/notes")
		require.NoError(t, f.getPartialRun(Options{}))
		f.requireEntries("a b plots/new plots/notes=user")
	})
}
