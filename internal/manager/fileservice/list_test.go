package fileservice

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

func (f fixture) saveEmptyFiles(paths ...string) {
	updates := make([]*pb.FileUpdate, len(paths))
	for index, path := range paths {
		updates[index] = catalogtest.NewFile(path, 0)
	}
	f.SaveFiles(f.ctx, f.token, updates...)
}

func (f fixture) move(source, destination string) {
	_, err := f.service.Move(f.ctx, &pb.MoveRequest{Source: []byte(source), Destination: []byte(destination)})
	require.NoError(f.t, err)
}

func (f fixture) removeTree(path string) {
	_, err := f.service.Remove(f.ctx, &pb.RemoveRequest{Path: []byte(path), Recursive: true})
	require.NoError(f.t, err)
}

func TestPrunedListingSelectsWhatTheFilterDoes(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	joinRandomNames := func(names ...string) string {
		elements := make([]string, 1+random.IntN(3))
		for index := range elements {
			elements[index] = names[random.IntN(len(names))]
		}
		return strings.Join(elements, "/")
	}
	for range 100 {
		f.saveEmptyFiles("/run/" + joinRandomNames("a", "a.b", "ab", "b", "a0") + []string{"", ".h5"}[random.IntN(2)])
	}
	all := f.listSortKeys(&pb.ListRequest{Path: []byte("/run"), Recursive: true})
	for range 300 {
		var patterns [2][]string
		for range 1 + random.IntN(3) {
			index := random.IntN(3) / 2
			patterns[index] = append(patterns[index], joinRandomNames("a", "a.b", "b", "a*", "*.h5", "ab.h5", "**"))
		}
		filter, err := pattern.NewFilter(patterns[0], patterns[1], "/run")
		require.NoError(t, err)
		isUnselected := func(sortKey string) bool {
			name, isDirectory := strings.CutSuffix(strings.TrimPrefix(sortKey, "/run/"), "/")
			return !filter.IsSelected(name, isDirectory)
		}
		include, exclude := pbconv.ConvertStrings[[]byte](patterns[0]), pbconv.ConvertStrings[[]byte](patterns[1])
		listed := f.listSortKeys(&pb.ListRequest{Path: []byte("/run"), Recursive: true, Include: include, Exclude: exclude, Limit: random.Uint32N(5)})
		require.False(t, slices.ContainsFunc(listed, func(sortKey string) bool { return isUnselected(sortKey) && !strings.HasSuffix(sortKey, "/") }), patterns)
		require.Equal(t, slices.DeleteFunc(slices.Clone(all), isUnselected), slices.DeleteFunc(listed, isUnselected), patterns)
	}
}

func TestListingOmitsUnchangedSubtrees(t *testing.T) {
	f := newFixture(t)
	f.saveEmptyFiles("/run/a/sub/1", "/run/b/1", "/other/sub/2")
	revision := uint64(f.GetView().Revision())
	listChanged := func() []string {
		return f.listSortKeys(&pb.ListRequest{Path: []byte("/run"), Recursive: true, ChangedAfter: revision})
	}
	require.Empty(t, listChanged())
	f.removeTree("/run/a")
	f.move("/other", "/run/a")
	require.Equal(t, []string{"/run/a/", "/run/a/sub/", "/run/a/sub/2"}, listChanged())
}

func TestStreamIsOneSnapshotAndEndsIfItsClientStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		paths := make([]string, firstStreamPageFiles+2*maxPageFiles)
		for index := range paths {
			paths[index] = fmt.Sprintf("/run/%05d", index)
		}
		f.saveEmptyFiles(paths...)
		request := &pb.ListRequest{Path: []byte("/run"), Brief: true}
		readStream := func(onFirstPage func()) (fileCount int, last *pb.ListResponse) {
			require.NoError(t, f.service.streamPages(f.ctx, request, func(page *pb.ListResponse) error {
				if last == nil {
					onFirstPage()
				}
				fileCount, last = fileCount+len(page.GetFiles()), page
				return nil
			}))
			return fileCount, last
		}
		fileCount, stalled := readStream(func() { time.Sleep(2 * maxStreamDuration) })
		require.Equal(t, paths[fileCount-1], string(stalled.GetNextStartAfter()))

		fileCount, last := readStream(func() { f.move(paths[len(paths)-1], "/run/0") })
		require.Equal(t, len(paths), fileCount)
		require.Empty(t, last.GetNextStartAfter())

		request.StartAfter, request.ContinuesRevision = stalled.GetNextStartAfter(), stalled.GetRevision()
		_, err := f.service.List(f.ctx, request)
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
	})
}

func TestFollowerLearnsOfRemovalsThatCostItFiles(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(fixture)
		expected []string
	}{
		"reported file removed": {func(f fixture) { f.removeTree("/project/run/old") }, nil},
		"new file renamed":      {func(f fixture) { f.move("/project/run/sub/new", "/project/run/final") }, nil},
		"new file removed":      {func(f fixture) { f.removeTree("/project/run/sub") }, []string{"/project/run/sub"}},
		"ancestor moved":        {func(f fixture) { f.move("/project", "/archive") }, []string{"/project/run"}},
		"renamed and removed": {func(f fixture) {
			f.move("/project/run/sub", "/project/run/final")
			f.removeTree("/project/run/final/new")
		}, []string{"/project/run/final/new"}},
	} {
		f := newFixture(t)
		f.saveEmptyFiles("/project/run/old")
		revision := f.pollChanges("/project/run", 0, 0).GetRevision()
		f.saveEmptyFiles("/project/run/sub/new")
		test.change(f)
		var removed []string
		for _, removal := range f.pollChanges("/project/run", revision, 0).GetRemovals() {
			if removal.GetIsIncomplete() && removal.GetDestination() == nil {
				removed = append(removed, string(removal.GetPath()))
			}
		}
		require.Equal(t, test.expected, removed, name)
	}
}
