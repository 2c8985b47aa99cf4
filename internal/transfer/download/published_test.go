package download

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// runOutputCommand takes "stage", "register" or "publish" with PATH=CONTENT, or "seal" with paths. An output is a child of /run.
// "register" leaves the files pending, and "publish" is "stage" and "seal" at once.
func (f *scriptFixture) runOutputCommand(words []string) {
	if f.run == nil {
		f.openRun()
	}
	outputs := map[string]bool{}
	for _, word := range words[1:] {
		filePath, content, _ := strings.Cut(word, "=")
		output := strings.Join(strings.Split(filePath, "/")[:3], "/")
		if outputs[output] = true; words[0] == "seal" {
			continue
		}
		file := f.storeFile(exnode.FormatStagedPath(output, string(f.run.GetStagingName()))+filePath[len(output):], content)
		if f.stagedFiles[output] == nil {
			f.stagedFiles[output] = map[string]int{}
		}
		for directory := path.Dir(filePath); len(directory) >= len(output); directory = path.Dir(directory) {
			f.stagedFiles[output][directory] = 0
		}
		if f.stagedFiles[output][filePath] = len(content); words[0] == "register" {
			f.commitDirectory(path.Dir(string(file.GetPath())))
			file.Commit = nil
		}
		f.saveInRun(file)
	}
	for output := range outputs {
		if words[0] == "seal" || words[0] == "publish" {
			f.sealOutput(output)
		}
	}
}

func (f *scriptFixture) saveInRun(update *pb.FileUpdate) *pb.FileResult {
	result := f.SaveFiles(catalogtest.WithUser(f.t.Context(), "alice"), f.run.GetToken(), update)[0]
	require.Empty(f.t, result.GetErrorMessage())
	return result
}

func (f *scriptFixture) openRun() {
	request := &pb.OpenUploadRequest{
		Root: []byte("/run"), Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true, Run: &pb.RunRequest{AttemptId: []byte("job")},
	}
	var err error
	f.run, err = f.OpenUpload(catalogtest.WithUser(f.t.Context(), "alice"), request, 1<<40)
	require.NoError(f.t, err)
	f.stagedFiles = map[string]map[string]int{}
}

func (f *scriptFixture) commitDirectory(stagedPath string) {
	if staged, _ := exnode.ParseStagedPath(stagedPath); staged.FinalPath != "" {
		commit := &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o755}}
		f.saveInRun(&pb.FileUpdate{Path: []byte(stagedPath), Commit: commit})
	}
}

func (f *scriptFixture) storeFile(remotePath, content string) *pb.FileUpdate {
	file, digest := catalogtest.NewFile(remotePath, 1), exnode.ComputeDigest([]byte(content))
	file.Commit.Size, file.Commit.Attributes.ModTimeSeconds = int64(len(content)), time.Now().Unix()
	file.Extents[0].Length, file.Extents[0].Digest = int64(len(content)), digest[:]
	for _, replica := range file.Extents[0].GetReplicas() {
		key := exnode.KeySeed(replica.GetKeySeed()).DeriveManageKey(f.run.GetToken().GetGeneration(), remotePath, 0)
		f.network.StoreAllocation(key.ReadKey(), []byte(content))
	}
	return file
}

func (f *scriptFixture) sealOutput(output string) {
	seal := &pb.Seal{EntryCount: int64(len(f.stagedFiles[output])), Declaration: pb.WholeDeclaration_WHOLE_DECLARATION_SIGNAL}
	for _, size := range f.stagedFiles[output] {
		seal.ByteCount += int64(size)
	}
	delete(f.stagedFiles, output)
	result := f.saveInRun(&pb.FileUpdate{Path: []byte(output), Seal: seal})
	require.Equal(f.t, pb.OutputState_OUTPUT_STATE_PUBLISHED, result.GetSeal().GetState(), result)
}

func (f *scriptFixture) countFetchedBytes() int {
	return int(f.network.GetTraffic(f.network.Depots...).ByteCount)
}

// listVisibleNames leaves out the hidden names in the root.
func (f *scriptFixture) listVisibleNames() []string {
	names, err := fs.Glob(os.DirFS(f.localRoot), "[^.]*")
	require.NoError(f.t, err)
	return names
}

// runForEachReader runs test with a function that starts a follower or a subscriber of remotePath, and returns one that stops it.
func runForEachReader(t *testing.T, test func(t *testing.T, f *scriptFixture, start func(remotePath string) (stop func()))) {
	for _, reader := range []string{"follower", "subscriber"} {
		t.Run(reader, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				f.openRun()
				test(t, f, func(remotePath string) func() { return f.startReader(remotePath, reader == "follower") })
			})
		})
	}
}

func (f *scriptFixture) startReader(remotePath string, isFollower bool) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group errgroup.Group
	group.Go(func() (err error) {
		if feed := changefeed.New(f.files, remotePath, changefeed.Position{}); !isFollower {
			return f.engine.FollowOutputs(ctx, feed, remotePath, f.localRoot, Options{}, fakeReceiver{feed, f.addAnnounced})
		}
		_, err = f.engine.Get(ctx, remotePath, f.localRoot, Options{Follow: true, Linger: time.Hour})
		return err
	})
	time.Sleep(time.Second)
	return func() {
		cancel()
		require.ErrorIs(f.t, group.Wait(), context.Canceled)
	}
}

func TestStagedBytesArriveEarlyAndGetTheirNamesAtThePublication(t *testing.T) {
	for name, test := range map[string]struct{ remotePath, expected string }{
		"run":          {"/run", "chk=33 plt/a=1 plt/sub/b=22"},
		"output":       {"/run/plt", "a=1 sub/b=22"},
		"subdirectory": {"/run/plt/sub", "b=22"},
	} {
		for _, startsLate := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " late=", startsLate), func(t *testing.T) {
				runForEachReader(t, func(t *testing.T, f *scriptFixture, start func(string) func()) {
					if !startsLate {
						defer start(test.remotePath)()
					}
					if f.runScript("stage /run/plt/a=1 /run/chk=33; register /run/plt/sub/b=22"); startsLate {
						defer start(test.remotePath)()
					}
					expectedBytes := len(regexp.MustCompile(`\d`).FindAllString(test.expected, -1))
					require.Equal(t, expectedBytes, f.countFetchedBytes())
					require.Empty(t, f.listVisibleNames())

					f.runOutputCommand(strings.Fields("stage /run/plt/sub/b=22"))
					f.runOutputCommand(strings.Fields("seal /run/plt /run/chk"))
					time.Sleep(100 * time.Millisecond)
					f.requireEntries(test.expected)
					require.Equal(t, expectedBytes, f.countFetchedBytes())
				})
			})
		}
	}
}

func TestReplacedOutputIsOneVersionAtEveryMoment(t *testing.T) {
	runForEachReader(t, func(t *testing.T, f *scriptFixture, start func(string) func()) {
		defer start("/run")()
		f.runScript("publish /run/chk/a=1 /run/chk/old=1; stage /run/chk/a=2 /run/chk/new=2")
		require.Equal(t, 4, f.countFetchedBytes())
		require.NoFileExists(t, f.localRoot+"/chk/new")
		content, err := os.ReadFile(f.localRoot + "/chk/a")
		require.NoError(t, err)
		require.Equal(t, "1", string(content))
		f.runScript("seal /run/chk")
		f.requireEntries("chk/a=2 chk/new=2 chk.~N~/old=1")
		require.Equal(t, 4, f.countFetchedBytes())
	})
}

func TestReplacedRootOutputIsNotMixedWithItsSuccessor(t *testing.T) {
	runForEachReader(t, func(t *testing.T, f *scriptFixture, start func(string) func()) {
		defer start("/run/chk")()
		f.runScript("publish /run/chk/a=1 /run/chk/sub/old=1; edit notes; stage /run/chk/a=2 /run/chk/sub/new=2; seal /run/chk")
		f.requireEntries("a=2 sub/new=2 notes=user .~replaced-N~/sub/old=1")
		require.Equal(t, 4, f.countFetchedBytes())
	})
}

func TestRestartedReaderKeepsWhatItStagedAndLeavesACurrentCopyAlone(t *testing.T) {
	runForEachReader(t, func(t *testing.T, f *scriptFixture, start func(string) func()) {
		stop := start("/run")
		f.runScript("publish /run/plt1/a=1; edit plt1/notes; stage /run/plt2/sub/a=2")
		stop()
		f.runScript("seal /run/plt2")
		start("/run")()
		f.requireEntries("plt1/a=1 plt1/notes=user plt2/sub/a=2")
		require.Equal(t, 2, f.countFetchedBytes())
	})
}

func TestMoreStagedFilesThanDescriptorsAreFetchedEarly(t *testing.T) {
	runForEachReader(t, func(t *testing.T, f *scriptFixture, start func(string) func()) {
		f.engine.syncer = destination.DeferredSyncer{}
		defer start("/run")()
		var files []string
		for index := range maxPendingFiles + 50 {
			files = append(files, fmt.Sprintf("/run/rank%d=x", index))
		}
		f.runScript("stage " + strings.Join(files, " "))
		require.Equal(t, len(files), f.countFetchedBytes())
		f.runScript("seal " + strings.Join(files, " "))
		f.requireEntries(strings.ReplaceAll(strings.Join(files, " "), "/run/", ""))
		require.Equal(t, len(files), f.countFetchedBytes())
	})
}

func TestSubscriberAnnouncesThePublishedOutputOrTheMatchesInIt(t *testing.T) {
	for include, test := range map[string]struct{ announced, entries string }{
		"":     {"plt log", "plt/a.h5=1 plt/sub/b.h5=2 plt/Header=3 log"},
		"plt":  {"plt", "plt/a.h5=1 plt/sub/b.h5=2 plt/Header=3"},
		"*.h5": {"plt/a.h5 plt/sub/b.h5", "plt/a.h5=1 plt/sub/b.h5=2"},
		"log":  {"log", "log"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			const script = "stage /run/plt/a.h5=1 /run/plt/sub/b.h5=2 /run/plt/Header=3; seal /run/plt; chmod /run/plt/a.h5; put /run/log"
			f.subscribeDuring(script, changefeed.Position{}, strings.Fields(include)...)
			require.Equal(t, strings.Fields(test.announced), f.announced)
			f.requireEntries(test.entries)
		})
	}
}

func TestPublishedOutputThatIsChangedBeforeItsDelivery(t *testing.T) {
	for script, expected := range map[string]string{
		"rm /run/plt/a":            "plt.~incomplete~/b=2",
		"put /run/plt/c":           "plt/a=1 plt/b=2 plt/c",
		"mv /run/plt/a /run/plt/c": "plt/b=2 plt/c=1",
		"mv /run/plt /run/new":     "new/a=1 new/b=2",
	} {
		for _, isInBacklog := range []bool{false, true} {
			t.Run(fmt.Sprint(script, " backlog=", isInBacklog), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const publication = "publish /run/plt/a=1 /run/plt/b=2"
					f := newScriptFixture(t)
					f.openRun()
					position := f.subscribeDuring("wait", changefeed.Position{})
					if isInBacklog {
						position = f.fillBacklog(publication)
					} else {
						f.runScript(publication)
					}
					f.runScript(script)
					f.subscribeDuring("wait", position)
					f.requireEntries(expected)
				})
			})
		}
	}
}

func TestFollowerAppliesANewModeInAPublishedOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		defer f.startReader("/run", true)()
		f.runScript("publish /run/plt/sub/a=1; edit plt/notes; hide /run/plt/sub/a; hide /run/plt/sub")
		f.requireEntries("plt/sub/a=1 plt/notes=user")
		for name, expected := range map[string]fs.FileMode{"/plt/sub/a": 0o600, "/plt/sub": 0o700} {
			info, err := os.Stat(f.localRoot + name)
			require.NoError(t, err)
			require.Equal(t, expected, info.Mode().Perm(), name)
		}
	})
}

func TestFollowerFailsAndLeavesOutAnOutputWithAnUnreadableFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.runScript("publish /run/plt/a=1 /run/plt/b=2; hide /run/plt/b")
		f.engine.catalog.Files = fileservicetest.NewClient(f.Catalog, "bob")
		_, err := f.engine.Get(t.Context(), "/run/plt", f.localRoot, Options{Follow: true})
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), err)
		require.Empty(t, f.listVisibleNames())
	})
}

func TestPartialGetReadsStagedOutputsBesideThePublishedOnes(t *testing.T) {
	for remotePath, expected := range map[string]string{
		"/run":         "chk/a=1 chk.~incomplete-N~/b=2 plt/sub/c=3",
		"/run/chk":     "a=1",
		"/run/plt":     "sub/c=3",
		"/run/plt/sub": "c=3",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			f.runScript("publish /run/chk/a=1; stage /run/chk/b=2 /run/plt/sub/c=3")
			_, err := f.engine.Get(t.Context(), remotePath, f.localRoot, Options{Partial: true})
			require.NoError(t, err)
			f.requireEntries(expected)
		})
	}
}

func TestGetShowsNoStagedOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.runScript("publish /run/chk/a=1; stage /run/chk/b=2 /run/plt/c=3")
		_, err := f.engine.Get(t.Context(), "/run", f.localRoot, Options{})
		require.ErrorAs(t, err, new(*exnode.UnfinishedError))
		f.requireEntries("chk/a=1")
		_, err = f.engine.Get(t.Context(), "/run/plt", f.localRoot, Options{})
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	})
}

func TestRepeatedGetNeverMixesTwoVersionsOfAnOutput(t *testing.T) {
	const replacement = "publish /run/chk/a=2 /run/chk/b/c=2"
	for name, test := range map[string]struct{ remotePath, script, expected string }{
		"unchanged":      {"/run", "edit chk/notes", "chk/a=1 chk/b=1 chk/sub/old=1 chk/notes=user"},
		"replaced":       {"/run", replacement, "chk/a=2 chk/b/c=2 chk.~N~/b=1 chk.~N~/sub/old=1"},
		"unchanged root": {"/run/chk", "edit notes", "a=1 b=1 sub/old=1 notes=user"},
		"grown root":     {"/run/chk", "publish /run/chk/a=2 /run/chk/b=2 /run/chk/sub/old=2 /run/chk/c=2", "a=2 b=2 c=2 sub/old=2"},
		"replaced root":  {"/run/chk", replacement, "a=1 b=1 sub/old=1"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				f.runScript("publish /run/chk/a=1 /run/chk/b=1 /run/chk/sub/old=1")
				_, err := f.engine.Get(t.Context(), test.remotePath, f.localRoot, Options{Partial: true})
				require.NoError(t, err)
				f.runScript(test.script)
				if _, err = f.engine.Get(t.Context(), test.remotePath, f.localRoot, Options{Partial: true}); name == "replaced root" {
					require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
				} else {
					require.NoError(t, err)
				}
				f.requireEntries(test.expected)
			})
		})
	}
}

func TestPublicationDuringAListingFailsItOnlyIfThatReplacesAnOutput(t *testing.T) {
	for output, isAborted := range map[string]bool{"/run/plt": false, "/run/chk": true} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			f.runScript("publish /run/chk/a=1 /run/chk/b=1 /run/chk/c=1; stage " + output + "/a=2 " + output + "/c=2")
			var publication sync.Once
			f.files.OnMessage = func(message proto.Message) error {
				if request, isListing := message.(*pb.ListRequest); isListing {
					if request.Limit = 2; len(request.GetStartAfter()) > 0 {
						publication.Do(func() { f.sealOutput(output) })
					}
				}
				return nil
			}
			_, err := f.engine.Get(t.Context(), "/run", f.localRoot, Options{Partial: true})
			require.Equal(t, isAborted, connect.CodeOf(err) == connect.CodeAborted, err)
			require.Equal(t, isAborted, err != nil, err)
		})
	}
}

func TestGetSeparatesVersionsByTheListingThatItDownloads(t *testing.T) {
	for _, remotePath := range []string{"/run/", "/run/chk"} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			getOutput := func() {
				localPath := map[string]string{"/run/": f.localRoot, "/run/chk": f.localRoot + "/"}[remotePath]
				_, err := f.engine.Get(t.Context(), path.Clean(remotePath), localPath, Options{Partial: true})
				require.NoError(t, err)
			}
			f.runScript("publish /run/chk/a=1 /run/chk/old=1")
			getOutput()
			f.runScript("publish /run/chk/a=2 /run/chk/new=2")
			var publication sync.Once
			f.files.OnMessage = func(message proto.Message) error {
				if _, isPage := message.(*pb.ListResponse); isPage {
					publication.Do(func() { f.runOutputCommand(strings.Fields("publish /run/chk/a=3 /run/chk/old=3")) })
				}
				return nil
			}
			getOutput()
			f.requireEntries("chk/a=2 chk/new=2 chk.~N~/old=1")
		})
	}
}

func TestGetOfAnExportNeverMixesTwoVersionsOfAnOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		for _, script := range []string{"publish /run/chk/old=1", "publish /run/chk/new=2"} {
			f.runScript(script)
			var exported bytes.Buffer
			_, err := f.engine.Export(t.Context(), &exported, exnode.PortableHeader{Root: "/run", Authority: []byte("authority")})
			require.ErrorAs(t, err, new(*exnode.UnfinishedError))
			portable, err := exnode.OpenPortable(bytes.NewReader(exported.Bytes()))
			require.NoError(t, err)
			_, err = f.engine.GetPortable(t.Context(), portable, f.localRoot, Options{Partial: true})
			require.NoError(t, err)
		}
		f.requireEntries("chk/new=2 chk.~N~/old=1")
	})
}

func TestSubscriberAnnouncesNothingOfAnOutputThatWasNeverCompleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring("publish /run/whole=1; stage /run/half=2 /run/plt/a=3 /run/plt/b=4", changefeed.Position{})
		finish := &pb.Command_FinishRun{FinishRun: &pb.FinishRunRequest{Token: f.run.GetToken()}}
		f.MustPropose(catalogtest.WithUser(t.Context(), "alice"), &pb.Command{Operation: finish})
		f.subscribeDuring("wait", position)
		require.FileExists(t, f.localRoot+"/.half.~incomplete~")
		require.FileExists(t, f.localRoot+"/.plt.~incomplete~/b")
		require.Equal(t, []string{"whole"}, f.announced)
		require.Contains(t, strings.Join(f.notices, "\n"), `".plt.~incomplete~" was never completed`)
	})
}

func TestReplacementIsNoLossBehindTheChangeLog(t *testing.T) {
	for script, isLoss := range map[string]bool{"publish /run/chk/a=2": false, "rm /run/log; publish /run/chk/a=2": true} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			position := f.subscribeDuring("publish /run/chk/a=1 /run/chk/b=1 /run/log=1", changefeed.Position{})
			f.runScript(script)
			f.backUpCatalog()() // this discards the log, and undoes nothing
			f.subscribeDuring("wait", position)
			f.requireEntries("chk/a=2 chk.~N~/b=1 log=1")
			require.Equal(t, isLoss, len(f.notices) > 0, f.notices)
		})
	}
}

func requireExtendedAttributes(t *testing.T) {
	if err := unix.Setxattr(t.TempDir(), "user.probe", []byte("1"), 0); err != nil {
		t.Skip("the temporary directory has no extended attributes: ", err)
	}
}

func (f *scriptFixture) getOutput(isFollower bool) error {
	_, err := f.engine.Get(f.t.Context(), "/run/chk", f.localRoot, Options{Partial: true, Follow: isFollower})
	return err
}

func TestRepeatedGetDetectsAVersionThatChangesNoFile(t *testing.T) {
	requireExtendedAttributes(t)
	for _, isFollower := range [][2]bool{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprint(isFollower), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				f.runScript("publish /run/chk/old=1")
				require.NoError(t, f.getOutput(isFollower[0]))
				f.runScript("edit notes; chmod /run/chk")
				require.NoError(t, f.getOutput(isFollower[1]))

				f.runScript("publish /run/chk/new=2")
				err := f.getOutput(isFollower[1])
				require.ErrorIs(t, err, errOtherVersion)
				require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
				require.Equal(t, []string{"notes", "old"}, f.listVisibleNames())

				require.NoError(t, errors.Join(os.Remove(f.localRoot+"/old"), os.Remove(f.localRoot+"/notes")))
				require.NoError(t, f.getOutput(isFollower[1]))
				f.runScript("edit notes")
				require.NoError(t, f.getOutput(isFollower[1]))
				f.requireEntries("new=2 notes=user")
			})
		})
	}
}

func TestOutputsMergeIntoADirectoryThatHadOtherEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		for _, script := range []string{"edit notes; publish /run/chk/old=1", "publish /run/chk/new=2"} {
			f.runScript(script)
			require.NoError(t, f.getOutput(false))
		}
		f.requireEntries("notes=user old=1 new=2")
	})
}

func TestRepeatedGetDetectsAVersionThatChangesNoFileWithoutExtendedAttributes(t *testing.T) {
	for _, isFollower := range []bool{false, true} {
		runWithScriptFixture(t, fmt.Sprint(isFollower), func(t *testing.T, f *scriptFixture) {
			f.engine.avoidsExtendedAttributes = true
			f.runScript("publish /run/chk/a=1 /run/chk/old=1")
			require.NoError(t, f.getOutput(false))
			f.runScript("edit notes")
			require.NoError(t, f.getOutput(false))
			f.runScript("publish /run/chk/new=2")
			require.ErrorIs(t, f.getOutput(false), errOtherVersion)

			f.localRoot = t.TempDir()
			require.NoError(t, f.getPartialRun(Options{}))
			f.runScript("publish /run/chk/last=3")
			f.finishRun()
			require.NoError(t, f.getPartialRun(Options{Follow: isFollower}))
			require.NoFileExists(t, f.localRoot+"/chk/new")
			labels, _ := filepath.Glob(f.localRoot + "/*/.depotfs-*/*")
			require.Len(t, labels, 1)
		})
	}
}

func TestPartialFilesOfAReplacedVersionAreRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		isFollower   bool
		partialNames []string
	}{
		"get":                {false, []string{"old", "sub/old"}},
		"only partial files": {false, []string{"old"}},
		"follower":           {true, []string{"old", "sub/old"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				killed, err := destination.OpenTree(f.localRoot, destination.Options{Syncer: destination.DeferredSyncer{}})
				require.NoError(t, err)
				for _, name := range test.partialNames {
					partial := killed.NewPartial("chk/"+name, "content", 0o644)
					require.NoError(t, partial.Write(0, []byte("1")))
					partial.Close()
				}
				require.NoError(t, killed.Finish())
				f.runScript("publish /run/chk/a=2 /run/chk/sub/new=2")
				if test.isFollower {
					f.startReader("/run", true)()
				} else {
					_, err = f.engine.Get(t.Context(), "/run", f.localRoot, Options{Partial: true})
					require.NoError(t, err)
				}
				f.requireEntries("chk/a=2 chk/sub/new=2")
			})
		})
	}
}
