package download

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// scriptFixture follows /run of a real catalog, whose files are empty unless they are staged.
type scriptFixture struct {
	*catalogtest.Fixture
	t           *testing.T
	files       *fileservicetest.Client
	engine      *Engine
	localRoot   string
	notices     []string
	network     *fetchtest.Network
	run         *pb.OpenUploadResponse    // opened by the first staging
	stagedFiles map[string]map[string]int // by output, the size of each

	mutex     sync.Mutex
	announced []string
}

func newScriptFixture(t *testing.T) *scriptFixture {
	f := &scriptFixture{Fixture: catalogtest.New(t), t: t, localRoot: t.TempDir()}
	network := fetchtest.NewNetwork(3)
	f.RegisterDepots(network.Depots...)
	f.network = network
	f.files = fileservicetest.NewClient(f.Catalog, "alice")
	f.engine = NewEngine(Config{Depots: network, Files: f.files, Timeout: testTimeout, Network: network.NewLinkNetwork(t.Context(), "")})
	t.Cleanup(f.engine.Close)
	return f
}

// runScript runs commands that semicolons separate. After each, the follower catches up on the fake clock.
func (f *scriptFixture) runScript(script string) {
	writer := catalogtest.WithUser(f.t.Context(), "alice")
	token := f.MustOpenUpload(writer, nil)
	for command := range strings.SplitSeq(script, ";") {
		var err error
		switch words := strings.Fields(command); words[0] {
		case "put":
			for _, remotePath := range words[1:] {
				file := catalogtest.NewFile(remotePath, 0)
				file.Commit.Attributes.ModTimeSeconds = time.Now().Unix()
				f.SaveFiles(writer, token, file)
			}
		case "link":
			link := catalogtest.NewFile(words[1], 0)
			link.Commit.Attributes.Type, link.Commit.Attributes.LinkTarget = pb.FileType_FILE_TYPE_SYMLINK, []byte(words[2])
			f.SaveFiles(writer, token, link)
		case "rm":
			_, err = f.files.Remove(writer, &pb.RemoveRequest{Path: []byte(words[1]), Recursive: true})
		case "mv":
			_, err = f.files.Move(writer, &pb.MoveRequest{Source: []byte(words[1]), Destination: []byte(words[2])})
		case "chmod":
			_, err = f.files.ChangeAccess(writer, &pb.ChangeAccessRequest{Path: []byte(words[1]), ModeChanges: []*pb.ModeChange{{ClearBits: 0o002}}})
		case "hide":
			_, err = f.files.ChangeAccess(writer, &pb.ChangeAccessRequest{Path: []byte(words[1]), ModeChanges: []*pb.ModeChange{{ClearBits: 0o077}}})
		case "stage", "register", "seal", "publish":
			f.runOutputCommand(words)
		case "edit":
			err = os.WriteFile(f.localRoot+"/"+words[1], []byte("user"), 0o644)
		}
		require.NoError(f.t, err, command)
		time.Sleep(2 * changefeed.MaxPollWait)
	}
}

// subscribeDuring returns the position at the end of the script.
func (f *scriptFixture) subscribeDuring(script string, position changefeed.Position, includes ...string) changefeed.Position {
	ctx, cancel := context.WithCancel(f.t.Context())
	feed := changefeed.New(f.files, "/run", position)
	var group errgroup.Group
	group.Go(func() error {
		options := Options{Include: includes, Exclude: []string{"*.old"}, OnNotice: func(notice string) { f.notices = append(f.notices, notice) }}
		return f.engine.FollowOutputs(ctx, feed, "/run", f.localRoot, options, fakeReceiver{feed, f.addAnnounced})
	})
	f.runScript(script)
	cancel()
	require.ErrorIs(f.t, group.Wait(), context.Canceled)
	return feed.GetPosition()
}

func (f *scriptFixture) addAnnounced(localNames []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.announced = append(f.announced, localNames...)
}

// requireEntries takes the files and empty directories, with N for each version, and "=CONTENT" after a file that has any.
func (f *scriptFixture) requireEntries(expected string) {
	var names []string
	localFS := os.DirFS(f.localRoot)
	require.NoError(f.t, fs.WalkDir(localFS, ".", func(name string, _ fs.DirEntry, err error) error {
		content, _ := fs.ReadFile(localFS, name)
		if children, _ := fs.ReadDir(localFS, name); len(children) == 0 && !strings.HasPrefix(name, StateDirectoryName) {
			name = regexp.MustCompile(`([-~])[0-9a-f]+~`).ReplaceAllString(name, "${1}N~")
			names = append(names, strings.TrimSuffix(name+"="+string(content), "="))
		}
		return err
	}))
	require.ElementsMatch(f.t, strings.Fields(expected), names)
}

const twoDirectoriesScript = "put /run/out/both /run/out/first /run/new/both /run/new/second /other/both /other/second;"

func TestCopyNeverMixesADirectoryWithItsSuccessor(t *testing.T) {
	const replaced, untouched = "out/both out/second out.~replaced-N~/first ", "new/both new/second "
	for name, test := range map[string]struct{ script, expected string }{
		"move":               {"rm /run/out; mv /run/new /run/out", replaced},
		"move from outside":  {"rm /run/out; mv /other /run/out", replaced + untouched},
		"upload":             {"rm /run/out; put /run/out/both /run/out/second", replaced + untouched},
		"excluded rotation":  {"mv /run/out /run/out.old; mv /run/new /run/out", replaced},
		"move of each file":  {"rm /run/out; mv /run/new/both /run/out/both; mv /run/new /run/out", replaced},
		"move of the parent": {"mv /run/out /run/a/out; rm /run/a/out; mv /run/a /run/b; mv /other /run/b/out", untouched + "b/out/both b/out/second b/out.~replaced-N~/first"},
		"file as successor":  {"rm /run/out; put /run/out", untouched + "out out.~replaced-N~/both out.~replaced-N~/first"},
		"no successor":       {"rm /run/out", untouched + "out/both out/first"},
		"merge":              {"rm /run/out/both; mv /run/new /run/out", "out/both out/first out/second"},
		"empty merge":        {"rm /run/new/both; rm /run/new/second; mv /run/new /run/out", "out/both out/first new.~replaced-N~/second"},
		"merge without a removed file": {
			"put /run/new/both; rm /run/new/both; mv /run/new /run/out",
			"out/both out/first out/second new.~replaced-N~/both",
		},
		"files of the user": {
			"edit out/both; edit out/second; edit new/notes; rm /run/out; mv /run/new /run/out",
			replaced + "out/notes=user out.~replaced-N~/both=user out.~replaced-N~/second=user",
		},
		"root": {
			"edit notes; rm /run; mv /other /run/out",
			"notes=user out/both out/second .~replaced-N~/out/first .~replaced-N~/new/both .~replaced-N~/new/second",
		},
	} {
		t.Run("follower/"+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				var group errgroup.Group
				group.Go(func() error {
					_, err := f.engine.Get(t.Context(), "/run", f.localRoot, Options{Follow: true, Partial: true, Linger: time.Minute, Exclude: []string{"*.old"}})
					return err
				})
				f.runScript(twoDirectoriesScript + test.script)
				require.NoError(t, group.Wait())
				f.requireEntries(test.expected)
			})
		})
		t.Run("subscriber/"+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptFixture(t)
				f.subscribeDuring(twoDirectoriesScript+test.script, changefeed.Position{})
				f.requireEntries(test.expected)
			})
		})
	}
}

func TestSubscriberReportsARetiredCopyOnceIfItRemains(t *testing.T) {
	for script, expectedPattern := range map[string]string{
		"rm /run; put /run/third; wait; wait": `^The local copy .* is now "\.~replaced-\d+~"$`,
		"rm /run/new; mv /other /run/new":     `^$`,
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			f.subscribeDuring(twoDirectoriesScript+script, changefeed.Position{})
			require.Regexp(t, expectedPattern, strings.Join(f.notices, "\n"))
		})
	}
}

func TestSubscriberRemembersARemovalAndMayRepeatAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring(twoDirectoriesScript+"rm /run/out", changefeed.Position{})
		// Both processes start at one position, as they do if the first is killed before it has stored its own.
		for _, script := range []string{"mv /run/new /run/out; put /run/new/third", "wait"} {
			f.subscribeDuring("wait;"+script, position)
			f.requireEntries("out/both out/second out.~replaced-N~/first new/third")
		}
	})
}

func TestReplacedOutputKeepsTheChangesOfTheUser(t *testing.T) {
	for source, expected := range map[string]string{
		"/other":   "out/both out/second out.~N~/both=user out.~N~/first new/both new/second",
		"/run/new": "out/both out/second out.~replaced-N~/both=user out.~replaced-N~/first",
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptFixture(t)
			f.subscribeDuring(twoDirectoriesScript+"edit out/both; rm /run/out; mv "+source+" /run/out", changefeed.Position{}, "out", "new")
			f.requireEntries(expected)
		})
	}
}

// A manager names no removal that precedes a change of the parent's mode, as it names none that has left its log.
func TestSubscriberInfersAReplacementThatNoManagerNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring(twoDirectoriesScript+"wait", changefeed.Position{})
		f.runScript("rm /run/out; mv /other /run/out; chmod /run")
		f.subscribeDuring("wait", position)
		f.requireEntries("out/both out/second out.~replaced-N~/first new/both new/second")
	})
}

func TestSubscriberCatchesUpWithRenames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		position := f.subscribeDuring(twoDirectoriesScript+"put /run/log.tmp", changefeed.Position{})
		f.runScript("rm /run/out; mv /run/new /run/out; put /run/log.tmp; mv /run/log.tmp /run/log")
		f.subscribeDuring("wait", position)
		f.requireEntries("log out/both out/second out.~replaced-N~/first")
	})
}

func TestMergeOutOfAnOutputLeavesItsCopyWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptFixture(t)
		f.subscribeDuring("put /run/out/part/a /run/rest/b; mv /run/out/part /run/rest", changefeed.Position{}, "out")
		f.requireEntries("out/part/a")
	})
}

// changeRandomly removes only directories, so a copy may have no extra file in a directory that still exists.
func (f *scriptFixture) changeRandomly(random *rand.Rand, token *pb.UploadToken) {
	writer := catalogtest.WithUser(f.t.Context(), "alice")
	choosePath := func() []byte {
		return []byte([]string{"/run/a", "/run/b", "/run/c", "/other/a"}[random.IntN(4)] + []string{"", "", "/a"}[random.IntN(3)])
	}
	switch random.IntN(5) { // a command that does not fit the tree is rejected
	case 0:
		request := &pb.RemoveRequest{Path: choosePath(), Recursive: true}
		_, err := f.files.Remove(writer, request)
		f.t.Log("rm", request, err)
	case 1, 2:
		request := &pb.MoveRequest{Source: choosePath(), Destination: choosePath()}
		_, err := f.files.Move(writer, request)
		f.t.Log("mv", request, err)
	default:
		filePath := fmt.Sprintf("%s/%d", choosePath(), random.IntN(4))
		f.t.Log("put", filePath, f.SaveFiles(writer, token, catalogtest.NewFile(filePath, 0)))
	}
}

func (f *scriptFixture) requireExactDirectories() {
	expected := map[string][]string{}
	for entry, err := range f.engine.catalog.List(f.t.Context(), "/run", listing.Options{Recursive: true}) {
		if require.NoError(f.t, err); entry.Type == exnode.TypeFile {
			name := strings.TrimPrefix(entry.Path, "/run/")
			expected[path.Dir(name)] = append(expected[path.Dir(name)], name)
		}
	}
	for directory, names := range expected {
		actual, err := fs.Glob(os.DirFS(f.localRoot), directory+"/[0-9]")
		require.NoError(f.t, err)
		require.Equal(f.t, names, actual)
	}
}

func runRandomChanges(t *testing.T, seed uint64) {
	f, random := newScriptFixture(t), rand.New(rand.NewPCG(seed, 0))
	f.engine.syncer = destination.DeferredSyncer{}
	token, position := f.MustOpenUpload(catalogtest.WithUser(t.Context(), "alice"), nil), f.subscribeDuring("put /run/0", changefeed.Position{})
	for range 4 {
		remainingPollCount := 3
		t.Log("start at revision", position.Revision)
		f.files.OnMessage = func(message proto.Message) error {
			if response, isPoll := message.(*pb.PollChangesResponse); isPoll {
				t.Log("poll up to revision", response.GetRevision(), response.GetRemovals())
			}
			if _, isPoll := message.(*pb.PollChangesRequest); isPoll && remainingPollCount > 0 {
				for remainingPollCount--; random.IntN(4) > 0; {
					f.changeRandomly(random, token)
				}
			}
			return nil
		}
		if next := f.subscribeDuring("wait; wait", position); random.IntN(4) > 0 { // otherwise the process is killed before it stores that
			position = next
		}
		f.requireExactDirectories()
	}
}

var seedCount = flag.Uint64("seeds", 32, "number of seeded sequences")

func TestCopyIsExactAfterRandomChangesOfDirectories(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runRandomChanges(t, seed) })
		})
	}
}
