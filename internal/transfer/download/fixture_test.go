package download

import (
	"context"
	"errors"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	testTimeout = 20 * time.Second
	// fakePageSize is small, so that every test pages through extents.
	fakePageSize = 3
)

var errFakeNotFound = connect.NewError(connect.CodeNotFound, errors.New("not found"))

// fixture is an Engine on simulated depots and an in-memory catalog.
type fixture struct {
	*fetchtest.Network
	pbconnect.FileServiceClient
	t         *testing.T
	engine    *Engine
	localRoot string

	mutex       sync.Mutex
	files       map[string]*fakeFile
	contents    map[exnode.ContentID]*fakeFile
	lastContent exnode.ContentID
	changes     []*pb.File
	uploadState *pb.PollChangesResponse
}

type fakeFile struct {
	exnode.File
	extents      []exnode.Extent
	linkRevision uint64
}

type fakeMaintenance struct {
	pbconnect.MaintenanceServiceClient
}

func (fakeMaintenance) ReportReplicas(context.Context, *pb.ReportReplicasRequest) (*pb.ReportReplicasResponse, error) {
	return &pb.ReportReplicasResponse{}, nil
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			Network: fetchtest.NewNetwork(3), t: t, localRoot: filepath.Join(t.TempDir(), "output"),
			files: map[string]*fakeFile{}, contents: map[exnode.ContentID]*fakeFile{},
		}
		f.engine = NewEngine(Config{Depots: f.Network, Files: f, Maintenance: fakeMaintenance{}, Timeout: testTimeout, Network: f.NewLinkNetwork(t.Context(), "")})
		test(t, f)
		f.engine.Close()
		time.Sleep(time.Second) // lets cancelled read-ahead end, on the fake clock
	})
}

// storeContent puts data on the depots without making it visible.
func (f *fixture) storeContent(remotePath string, data []byte, extentSize int) *fakeFile {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastContent++
	attributes := exnode.Attributes{Type: exnode.TypeFile, Mode: 0o440, ModTime: time.Unix(1e9, 5)}
	file := &fakeFile{File: exnode.File{Path: remotePath, Attributes: attributes, Content: f.lastContent}}
	for part := range slices.Chunk(data, extentSize) {
		file.extents = append(file.extents, f.StoreExtent(file.Size, part, f.Depots...))
		file.Size += int64(len(part))
	}
	f.contents[file.Content] = file
	return file
}

// commitFile creates missing parents, and frees the content that it replaces.
func (f *fixture) commitFile(file *fakeFile) {
	if parent := path.Dir(file.Path); parent != "/" && f.files[parent] == nil {
		f.saveEntry(parent, exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o750, ModTime: time.Unix(1e8, 0)})
	}
	f.removeFile(file.Path)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file.linkRevision = uint64(len(f.changes) + 2)
	f.files[file.Path], f.changes = file, append(f.changes, f.encodeFile(file))
}

func (f *fixture) removeFile(remotePath string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if old := f.files[remotePath]; old != nil {
		delete(f.files, remotePath)
		delete(f.contents, old.Content)
		for _, extent := range old.extents {
			f.FreeReplicas(extent.Replicas...)
		}
	}
}

func (f *fixture) saveFile(remotePath string, data []byte, extentSize int) *fakeFile {
	file := f.storeContent(remotePath, data, extentSize)
	f.commitFile(file)
	return file
}

func (f *fixture) saveEntry(remotePath string, attributes exnode.Attributes) {
	f.commitFile(&fakeFile{File: exnode.File{Path: remotePath, Attributes: attributes}})
}

func (f *fixture) registerExtents(file *fakeFile, extents ...exnode.Extent) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change := f.encodeFile(file)
	change.Pending, change.Size, change.Extents = true, 0, f.encodeExtents(extents)
	f.changes = append(f.changes, change)
}

func (f *fixture) setUploadState(state *pb.PollChangesResponse) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.uploadState = state
}

func (f *fixture) getRun(options Options) (Result, error) {
	return f.engine.Get(f.t.Context(), "/run", f.localRoot, options)
}

// requireLocalFiles checks every regular file below localRoot, hidden ones included, except those directly in the state directory.
func (f *fixture) requireLocalFiles(expected map[string][]byte) {
	f.t.Helper()
	var names []string
	require.NoError(f.t, filepath.WalkDir(f.localRoot, func(localPath string, entry os.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && filepath.Dir(localPath) != filepath.Join(f.localRoot, StateDirectoryName) {
			names = append(names, localPath[len(f.localRoot)+1:])
		}
		return err
	}))
	require.ElementsMatch(f.t, slices.Collect(maps.Keys(expected)), names)
	for name, data := range expected {
		actual, err := os.ReadFile(filepath.Join(f.localRoot, name))
		require.NoError(f.t, err)
		require.Equal(f.t, exnode.ComputeDigest(data), exnode.ComputeDigest(actual), name)
	}
}

func (f *fixture) encodeFile(file *fakeFile) *pb.File {
	return &pb.File{
		Path: []byte(file.Path), Attributes: pbconv.EncodeAttributes(file.Attributes), Size: file.Size, ContentId: uint64(file.Content),
		LinkRevision: file.linkRevision,
		ExtentCount:  int64(len(file.extents)), Extents: f.encodeExtents(file.extents[:min(len(file.extents), fakePageSize)]),
	}
}

func (f *fixture) encodeExtents(extents []exnode.Extent) (messages []*pb.Extent) {
	for _, extent := range extents {
		message := &pb.Extent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest[:]}
		for _, replica := range extent.Replicas {
			message.Replicas = append(message.Replicas, &pb.Replica{
				DepotNumber: uint32(slices.Index(f.Depots, replica.Depot)), ReadKey: replica.ReadKey[:], State: pbconv.EncodeReplicaState(replica.State),
			})
		}
		messages = append(messages, message)
	}
	return messages
}

func (f *fixture) encodeDepots() (messages []*pb.Depot) {
	for index, depot := range f.Depots {
		messages = append(messages, &pb.Depot{Number: uint32(index), Id: depot.ID[:], Site: string(depot.Site)})
	}
	return messages
}

func (f *fixture) Stat(_ context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.files[string(request.GetPath())]
	if file == nil {
		return nil, errFakeNotFound
	}
	return &pb.StatResponse{File: f.encodeFile(file), Depots: f.encodeDepots()}, nil
}

func (f *fixture) StatBatch(ctx context.Context, request *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	response := &pb.StatBatchResponse{Depots: f.encodeDepots()}
	for _, remotePath := range request.GetPaths() {
		stat, _ := f.Stat(ctx, &pb.StatRequest{Path: remotePath})
		response.Files = append(response.Files, stat.GetFile())
	}
	return response, nil
}

func (f *fixture) List(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	root, err := f.Stat(ctx, &pb.StatRequest{Path: request.GetPath()})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	response := &pb.ListResponse{Root: root.GetFile(), Depots: root.GetDepots()}
	for _, remotePath := range slices.Sorted(maps.Keys(f.files)) {
		if exnode.IsWithin(path.Dir(remotePath), string(request.GetPath())) && remotePath > string(request.GetStartAfter()) {
			response.Files = append(response.Files, f.encodeFile(f.files[remotePath]))
		}
	}
	return response, err
}

func (f *fixture) ListExtents(_ context.Context, request *pb.ListExtentsRequest) (*pb.ListExtentsResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.contents[exnode.ContentID(request.GetContentId())]
	if file == nil {
		return nil, errFakeNotFound
	}
	rest := file.extents[sort.Search(len(file.extents), func(index int) bool { return file.extents[index].End() > request.GetOffset() }):]
	page := rest[:min(len(rest), fakePageSize)]
	return &pb.ListExtentsResponse{Extents: f.encodeExtents(page), Depots: f.encodeDepots(), More: len(page) < len(rest)}, nil
}

func (*fixture) ListPending(context.Context, *pb.ListPendingRequest) (*pb.ListPendingResponse, error) {
	return &pb.ListPendingResponse{}, nil
}

func (*fixture) ListStagedTrees(context.Context, *pb.ListStagedTreesRequest) (*pb.ListStagedTreesResponse, error) {
	return &pb.ListStagedTreesResponse{}, nil
}

// PollChanges numbers changes[i] as revision i+2.
func (f *fixture) PollChanges(ctx context.Context, request *pb.PollChangesRequest) (*pb.PollChangesResponse, error) {
	time.Sleep(min(time.Duration(request.GetWaitNanos()), 100*time.Millisecond))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	response := &pb.PollChangesResponse{
		Revision: uint64(len(f.changes) + 1), Depots: f.encodeDepots(),
		ActiveUploads: f.uploadState.GetActiveUploads(), InterruptedUploads: f.uploadState.GetInterruptedUploads(),
	}
	if request.GetAfterRevision() == 0 {
		response.ChangedTrees = [][]byte{request.GetPath()}
	} else {
		response.Files = f.changes[request.GetAfterRevision()-1:]
	}
	return response, ctx.Err()
}
