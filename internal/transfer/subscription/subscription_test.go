package subscription

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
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
	"github.com/suvela/depotfs/internal/transfer/download"
)

const processingTime = 8 * time.Second

// fixture subscribes to /run of a real catalog, whose files are empty. Its tests sleep on the fake clock.
type fixture struct {
	*catalogtest.Fixture
	t      *testing.T
	writer context.Context
	files  *fileservicetest.Client
	// processed has the base name of each argument of Process, followed by the names in it.
	processed []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: catalogtest.New(t), t: t, writer: catalogtest.WithUser(t.Context(), "alice")}
	f.AddSites(3)
	f.files = fileservicetest.NewClient(f.Catalog, "alice")
	return f
}

func (f *fixture) saveFiles(paths ...string) {
	token := f.MustOpenUpload(f.writer, nil)
	for _, filePath := range paths {
		require.NotZero(f.t, f.SaveFiles(f.writer, token, catalogtest.NewFile(filePath, 0))[0].GetVersion())
		time.Sleep(time.Second)
	}
}

func (f *fixture) moveEntry(source, destination string) {
	_, err := f.files.Move(f.writer, &pb.MoveRequest{Source: []byte(source), Destination: []byte(destination)})
	require.NoError(f.t, err)
}

// processOutput ends by deleting the output, as the guide's program does.
func (f *fixture) processOutput(_ context.Context, localPath string) error {
	names, _ := filepath.Glob(localPath + "/*")
	for _, name := range append([]string{localPath}, names...) {
		f.processed = append(f.processed, filepath.Base(name))
	}
	time.Sleep(processingTime)
	_ = os.RemoveAll(localPath)
	return nil
}

func (f *fixture) subscribeDuring(config Config, change func()) {
	network := fetchtest.NewNetwork(3)
	config.Downloads = download.NewEngine(download.Config{Depots: network, Files: f.files, Timeout: time.Minute, Network: network.NewLinkNetwork(f.t.Context(), "")})
	defer config.Downloads.Close()
	config.Files, config.RemoteRoot, config.LocalDirectory = f.files, "/run", cmp.Or(config.LocalDirectory, f.t.TempDir())
	config.Process, config.OnDelivered, config.OnNotice = f.processOutput, func(string) error { return nil }, func(notice string) { f.t.Log(notice) }
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return Run(ctx, config) })
	synctest.Wait()
	change()
	time.Sleep(8 * processingTime)
	cancel()
	require.NoError(f.t, group.Wait())
}

func TestVersionThatArrivesDuringProcessingIsProcessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.subscribeDuring(Config{Include: []string{"plt*"}}, func() { f.saveFiles("/run/plt1/a", "/run/plt1/b") })
		require.Equal(t, []string{"plt1", "a", "plt1", "a", "b"}, f.processed)
	})
}

func TestOutputThatIsRenamedOntoAProcessedOneIsProcessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.subscribeDuring(Config{}, func() {
			f.saveFiles("/run/log", "/run/next")
			f.moveEntry("/run/next", "/run/log")
		})
		require.Equal(t, 2, strings.Count(strings.Join(f.processed, " "), "log"))
	})
}

func TestQueuedOutputsAreProcessedOnceAfterARename(t *testing.T) {
	for _, destination := range []string{"/run/42/done", "/run/43/active"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.subscribeDuring(Config{Include: []string{"*/active/plt*"}}, func() {
				f.saveFiles("/run/41/active/plt1", "/run/42/active/plt2", "/run/42/active/plt3")
				f.moveEntry("/run/42/active", destination)
			})
			require.Equal(t, []string{"plt1", "plt2", "plt3"}, f.processed)
		})
	}
}

func TestLongPathBlocksNoAnnouncement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, directory := newFixture(t), "/run"+strings.Repeat("/"+strings.Repeat("d", 200), 21)
		f.subscribeDuring(Config{}, func() { f.saveFiles(directory[:exnode.MaxPathLength-len("/deep")]+"/deep", "/run/ordinary") })
		require.Equal(t, []string{"deep", "ordinary"}, f.processed)
	})
}

func TestFromNowDeliversWhatIsSavedBeforeTheManagersAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveFiles("/run/before")
		outageEnd := time.Now().Add(10 * time.Second)
		f.files.OnMessage = func(proto.Message) error {
			if time.Now().Before(outageEnd) {
				return os.ErrDeadlineExceeded
			}
			return nil
		}
		f.subscribeDuring(Config{FromNow: true}, func() {
			time.Sleep(time.Second)
			f.saveFiles("/run/after")
		})
		require.Equal(t, []string{"after"}, f.processed)
	})
}

func TestQueuedOutputIsNotProcessedThroughASymlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, outside := newFixture(t), t.TempDir()
		require.NoError(t, os.WriteFile(outside+"/thesis", nil, 0o600))
		f.subscribeDuring(Config{}, func() {
			f.saveFiles("/run/first", "/run/a/thesis")
			f.moveEntry("/run/a", "/run/b")
			link := catalogtest.NewFile("/run/a", 0)
			link.Commit.Attributes.Type, link.Commit.Attributes.LinkTarget = pb.FileType_FILE_TYPE_SYMLINK, []byte(outside)
			f.SaveFiles(f.writer, f.MustOpenUpload(f.writer, nil), link)
		})
		require.Contains(t, f.processed, "a")
		require.FileExists(t, outside+"/thesis")
	})
}

func (f *fixture) removeTree(remotePath string) {
	_, err := f.files.Remove(f.writer, &pb.RemoveRequest{Path: []byte(remotePath), Recursive: true})
	require.NoError(f.t, err)
}

func TestStateGrowsLinearlyWithTheReplacementsOfTheRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versionCount = 7 // all are saved while the first is processed
		f, config := newFixture(t), Config{LocalDirectory: t.TempDir()}
		f.subscribeDuring(config, func() {
			for range versionCount - 1 {
				f.saveFiles("/run/header")
				f.removeTree("/run")
			}
			f.saveFiles("/run/header")
			stateDirectory := filepath.Join(config.LocalDirectory, download.StateDirectoryName)
			dirtyRecords, err := os.ReadDir(stateDirectory + "/dirty")
			require.NoError(t, err)
			require.LessOrEqual(t, len(dirtyRecords), versionCount)
			position, err := os.ReadFile(stateDirectory + "/position.json")
			require.NoError(t, err)
			require.LessOrEqual(t, strings.Count(string(position), "header"), versionCount+1)
		})
		require.Len(t, f.processed, 3, "the first version under both of its names, and the last")
	})
}

func TestQueuedOutputsAreProcessedAfterARenameAndARemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var isCutOff atomic.Bool
		f.files.OnMessage = func(message proto.Message) error {
			if _, isPoll := message.(*pb.PollChangesResponse); isPoll && isCutOff.Load() {
				return os.ErrDeadlineExceeded
			}
			return nil
		}
		f.subscribeDuring(Config{}, func() {
			f.saveFiles("/run/first", "/run/a/second", "/run/a/third")
			time.Sleep(time.Second / 2) // so that no poll coincides with the end of a processing
			isCutOff.Store(true)
			f.moveEntry("/run/a", "/run/b")
			f.removeTree("/run/b")
			synctest.Wait()
			isCutOff.Store(false)
		})
		require.Subset(t, f.processed, []string{"second", "third"})
	})
}
