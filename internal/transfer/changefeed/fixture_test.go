package changefeed

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

var errInjected = errors.New("injected failure")

// fixture is a real catalog in which alice writes, and a consumer by which bob copies the files of /run into a map.
type fixture struct {
	*catalogtest.Fixture
	t      testing.TB
	writer context.Context
	token  *pb.UploadToken
	files  *fileservicetest.Client
	feed   *Feed
	mutex  sync.Mutex // held in files.OnMessage

	copies       map[string]exnode.ContentID
	delivered    map[exnode.ContentID]int // how often
	losses       []string
	unreadable   []error
	messageBytes int
	// beforeDelivery fails the delivery with its error.
	beforeDelivery func(Delivery) error
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{
		Fixture: catalogtest.New(t), t: t, writer: catalogtest.WithUser(t.Context(), "alice"),
		copies: map[string]exnode.ContentID{}, delivered: map[exnode.ContentID]int{}, beforeDelivery: func(Delivery) error { return nil },
	}
	f.AddSites(3)
	f.token, f.files = f.MustOpenUpload(f.writer, nil), fileservicetest.NewClient(f.Catalog, "bob")
	f.files.OnMessage = func(message proto.Message) error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.messageBytes += proto.Size(message)
		return nil
	}
	f.feed = New(f.files, "/run", Position{})
	return f
}

func (f *fixture) saveFiles(paths ...string) []*pb.FileResult {
	updates := make([]*pb.FileUpdate, len(paths))
	for index, filePath := range paths {
		updates[index] = catalogtest.NewFile(filePath, 0)
	}
	return f.SaveFiles(f.writer, f.token, updates...)
}

func (f *fixture) removeTree(treePath string) error {
	_, err := f.files.Remove(f.writer, &pb.RemoveRequest{Path: []byte(treePath), Recursive: true})
	return err
}

func (f *fixture) moveTree(source, destination string) error {
	_, err := f.files.Move(f.writer, &pb.MoveRequest{Source: []byte(source), Destination: []byte(destination)})
	return err
}

func (f *fixture) setMode(entryPath string, mode uint32, isRecursive bool) error {
	_, err := f.files.ChangeAccess(f.writer, &pb.ChangeAccessRequest{
		Path: []byte(entryPath), Recursive: isRecursive, ModeChanges: []*pb.ModeChange{{ClearBits: 0o7777, SetBits: mode}},
	})
	return err
}

func (f *fixture) pollOnce() {
	_, err := f.feed.Poll(f.t.Context(), f, 0)
	require.NoError(f.t, err)
}

// pollFor requires a fake clock.
func (f *fixture) pollFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		_, err := f.feed.Poll(f.t.Context(), f, MaxPollWait)
		require.NoError(f.t, err)
	}
}

func (f *fixture) restartFeed() {
	encoded, err := json.Marshal(f.feed.GetPosition())
	require.NoError(f.t, err)
	var position Position
	require.NoError(f.t, json.Unmarshal(encoded, &position))
	position.Records.Tail = f.feed.GetPosition().Records.Tail
	f.feed = New(f.files, "/run", position)
}

func (*fixture) IsRequired(entryPath string, _ bool) bool {
	return !strings.Contains(entryPath, "excluded")
}

func (f *fixture) FindUnit(entryPath string, isDirectory bool) string {
	if isDirectory || !f.IsRequired(entryPath, false) {
		return ""
	}
	return entryPath
}

func (f *fixture) IsSelected(entryPath string, _ bool) bool    { return f.IsRequired(entryPath, false) }
func (*fixture) FollowsAttributes() bool                       { return false }
func (*fixture) GetPatterns() listing.Options                  { return listing.Options{} }
func (*fixture) SetWriterSites([]exnode.Site)                  {}
func (*fixture) AddDirectory(context.Context, listing.Entry)   {}
func (*fixture) Prefetch(context.Context, Offer)               {}
func (*fixture) WasDeleted(_, _ string, _ exnode.Version) bool { return false }
func (*fixture) WaitForDeliveries()                            {}
func (*fixture) ReportRestore()                                {}
func (*fixture) DiscardUnit(string)                            {}
func (f *fixture) ReportLoss(lostPath string, _ bool)          { f.losses = append(f.losses, lostPath) }
func (f *fixture) ReportUnreadable(err error)                  { f.unreadable = append(f.unreadable, err) }

func (f *fixture) StartDelivery(_ context.Context, delivery Delivery) {
	err := f.beforeDelivery(delivery)
	if err == nil && *delivery.Digest != delivery.Previous.Digest {
		f.copies[delivery.Path] = delivery.Content
		f.delivered[delivery.Content]++
	}
	f.feed.FinishDelivery(delivery, err)
}

func (f *fixture) RetireCopy(directory string, _ exnode.Version) error {
	maps.DeleteFunc(f.copies, func(copyPath string, _ exnode.ContentID) bool { return exnode.IsWithin(copyPath, directory) })
	return nil
}

func (f *fixture) ListSubdirectories(directory string) (paths []string, hasCopy bool) {
	for copyPath := range f.copies {
		relativePath, isBelow := strings.CutPrefix(copyPath, directory+"/")
		if name, _, isDirectory := strings.Cut(relativePath, "/"); isBelow && isDirectory {
			paths = append(paths, path.Join(directory, name))
		}
		hasCopy = hasCopy || isBelow
	}
	slices.Sort(paths)
	return slices.Compact(paths), hasCopy
}

func (f *fixture) MoveCopy(move Move) bool {
	source, destination, isDirectory := move.Source, move.Destination, move.IsDirectory
	if move.IsOutdated {
		return false
	} else if isDirectory {
		require.NoError(f.t, f.RetireCopy(destination, move.Revision))
	}
	for copyPath := range f.copies {
		if isDirectory && exnode.IsWithin(copyPath, destination) { // as rename(2) refuses
			return false
		}
	}
	for copyPath, content := range maps.Clone(f.copies) {
		if exnode.IsWithin(copyPath, source) {
			delete(f.copies, copyPath)
			f.copies[path.Join(destination, copyPath[len(source):])] = content
		}
	}
	return true
}
