package fileservice

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type fixture struct {
	*catalogtest.Fixture
	t       testing.TB
	ctx     context.Context
	token   *pb.UploadToken
	service *Service
}

func newFixture(t testing.TB) fixture {
	f := fixture{Fixture: catalogtest.New(t), t: t, ctx: catalogtest.WithUser(t.Context(), "alice")}
	f.AddSites(3)
	f.token = f.MustOpenUpload(f.ctx, nil)
	f.service = &Service{Catalog: f.Catalog, Resolver: &renewal.Resolver{Directory: directory.New(slog.Default(), &identity.Revocations{}), Leases: lease.NewTable()}}
	return f
}

func (f fixture) saveFile(update *pb.FileUpdate) *pb.FileResult {
	return f.SaveFiles(f.ctx, f.token, update)[0]
}

func (f fixture) registerExtents(path string, extentCount int) {
	f.saveFile(&pb.FileUpdate{Path: []byte(path), Extents: catalogtest.NewFile(path, extentCount).GetExtents()})
}

func (f *fixture) openTreeUpload(root string) {
	response, err := f.OpenUpload(f.ctx, &pb.OpenUploadRequest{Root: []byte(root), Kind: pb.UploadKind_UPLOAD_KIND_TREE}, 1<<30)
	require.NoError(f.t, err)
	f.token = response.GetToken()
}

func (f fixture) closeUpload() {
	f.MustPropose(f.ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{Token: f.token, Completed: true}}})
}

func (f fixture) listSortKeys(request *pb.ListRequest) []string {
	sortKeys := []string{}
	for {
		response, err := f.service.List(f.ctx, request)
		require.NoError(f.t, err)
		for _, file := range response.GetFiles() {
			sortKey := string(file.GetPath())
			if file.GetAttributes().GetType() == pb.FileType_FILE_TYPE_DIRECTORY {
				sortKey += "/"
			}
			sortKeys = append(sortKeys, sortKey)
		}
		if request.StartAfter = response.GetNextStartAfter(); len(request.StartAfter) == 0 {
			return sortKeys
		}
	}
}

func (f fixture) pollChanges(root string, after uint64, wait time.Duration) *pb.PollChangesResponse {
	response, err := f.service.PollChanges(f.ctx, &pb.PollChangesRequest{Path: []byte(root), AfterRevision: after, WaitNanos: int64(wait)})
	require.NoError(f.t, err)
	return response
}

func TestListMatchesASortedList(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	choosePath := func() string {
		names := make([]string, 1+random.IntN(4))
		for index := range names {
			names[index] = []string{"a", "a.b", "ab", "a0", "a\x01", "\xff"}[random.IntN(6)]
		}
		return "/" + path.Join(names...)
	}
	saved, directories := map[string]bool{}, []string{"/"}
	for range 150 {
		if filePath := choosePath(); f.saveFile(catalogtest.NewFile(filePath, 0)).GetVersion() != 0 {
			saved[filePath] = true
			for parent := path.Dir(filePath); parent != "/"; parent = path.Dir(parent) {
				saved[parent+"/"], directories = true, append(directories, parent)
			}
		}
	}
	for range 500 {
		root, recursive := directories[random.IntN(len(directories))], random.IntN(2) == 0
		startAfter := []string{"", choosePath(), root + choosePath(), root + choosePath() + "/"}[random.IntN(4)]
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(saved)), func(sortKey string) bool {
			entryPath := path.Clean(sortKey)
			return sortKey <= startAfter || entryPath == root || !exnode.IsWithin(entryPath, root) || !recursive && path.Dir(entryPath) != root
		})
		request := &pb.ListRequest{Path: []byte(root), Recursive: recursive, StartAfter: []byte(startAfter), Limit: random.Uint32N(3)}
		require.Equal(t, expected, f.listSortKeys(request), "root %q, start_after %q, recursive %v", root, startAfter, recursive)
	}
}

func TestExtentPagesBelongToOneContent(t *testing.T) {
	f := newFixture(t)
	f.saveFile(catalogtest.NewFile("/file", maxPageExtents+1))
	stat, err := f.service.Stat(f.ctx, &pb.StatRequest{Path: []byte("/file"), IncludeExtents: true, SkipLeaseWait: true})
	require.NoError(t, err)
	require.Less(t, int64(len(stat.GetFile().GetExtents())), stat.GetFile().GetExtentCount())
	require.Len(t, stat.GetDepots(), 3)

	const lastOffset = maxPageExtents * catalogtest.ExtentLength
	request := &pb.ListExtentsRequest{ContentId: stat.GetFile().GetContentId(), Limit: 1, SkipLeaseWait: true}
	for offset, expectedOffset := range map[int64]int64{0: 0, 99: 0, 100: 100, 101: 100, lastOffset + 99: lastOffset} {
		request.Offset = offset
		response, err := f.service.ListExtents(f.ctx, request)
		require.NoError(t, err)
		require.Equal(t, expectedOffset, response.GetExtents()[0].GetOffset())
		require.Equal(t, expectedOffset < lastOffset, response.GetMore())
	}

	f.saveFile(catalogtest.NewFile("/file", 1))
	_, err = f.service.ListExtents(f.ctx, request)
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
}

func TestStatBatchReturnsTheExtentsOfARange(t *testing.T) {
	f := newFixture(t)
	f.saveFile(catalogtest.NewFile("/file", 3))
	for byteRange, expectedOffsets := range map[[2]int64][]int64{
		{0, 0}: {0, 100, 200}, {0, 100}: {0}, {99, 2}: {0, 100}, {100, 100}: {100}, {150, math.MaxInt64}: {100, 200}, {300, 1}: nil, {-1, 5}: nil,
	} {
		extentRange := &pb.StatBatchRequest_ByteRange{Offset: byteRange[0], Length: byteRange[1]}
		response, err := f.service.StatBatch(f.ctx, &pb.StatBatchRequest{
			Paths: [][]byte{[]byte("/file"), []byte("/"), []byte("/absent"), []byte("/file")}, IncludeExtents: true,
			ExtentRanges: []*pb.StatBatchRequest_ByteRange{extentRange, extentRange, extentRange},
		})
		require.NoError(t, err)
		var offsets []int64
		for _, extent := range response.GetFiles()[0].GetExtents() {
			offsets = append(offsets, extent.GetOffset())
		}
		require.Equal(t, expectedOffsets, offsets, "offset and length %v", byteRange)
		require.Len(t, response.GetFiles()[3].GetExtents(), 3)
	}
}

func TestBriefListingIdentifiesContents(t *testing.T) {
	f := newFixture(t)
	saved := f.saveFile(catalogtest.NewFile("/file", 3))
	response, err := f.service.List(f.ctx, &pb.ListRequest{Path: []byte("/"), Brief: true})
	require.NoError(t, err)
	file := response.GetFiles()[0]
	require.Equal(t, saved.GetContentId(), file.GetContentId())
	require.EqualValues(t, 3*catalogtest.ExtentLength, file.GetSize())
	require.Nil(t, file.GetPolicy())
}

func TestDirectoryHasTheTotalsOfItsTree(t *testing.T) {
	f := newFixture(t)
	f.SaveFiles(f.ctx, f.token, catalogtest.NewFile("/run/a", 1), catalogtest.NewFile("/run/ab/c", 2), catalogtest.NewFile("/run2", 4))
	for root, expected := range map[string][]int64{"/": {3, 2, 700}, "/run": {2, 1, 300}} {
		response, err := f.service.Stat(f.ctx, &pb.StatRequest{Path: []byte(root)})
		require.NoError(t, err)
		usage := response.GetFile().GetTree()
		require.Equal(t, expected, []int64{usage.GetFiles(), usage.GetDirectories(), usage.GetBytes()}, root)
	}
}

func TestListPendingPagesAcrossUploads(t *testing.T) {
	f := newFixture(t)
	var expected, listed []string
	for index := range 5 {
		if index == 3 {
			f.token = f.MustOpenUpload(f.ctx, nil)
		}
		expected = append(expected, fmt.Sprint("/run/", (index+2)%5))
		f.registerExtents(expected[index], maxPageExtents/2)
	}
	f.registerExtents("/other", 1)
	require.Empty(t, f.listSortKeys(&pb.ListRequest{Path: []byte("/")}))

	for request := (&pb.ListPendingRequest{Path: []byte("/run")}); len(listed) == 0 || len(request.Cursor) > 0; {
		response, err := f.service.ListPending(f.ctx, request)
		require.NoError(t, err)
		for _, file := range response.GetFiles() {
			listed = append(listed, string(file.GetPath()))
		}
		request.Cursor = response.GetNextCursor()
	}
	require.Equal(t, expected, listed)
}

func TestPollChangesWaitsForAChangeInItsTree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		otherToken := f.token
		f.openTreeUpload("/run")
		initial := f.pollChanges("/run", 0, time.Minute)
		require.Equal(t, [][]byte{[]byte("/run")}, initial.GetChangedTrees())
		time.AfterFunc(time.Second, func() { f.SaveFiles(f.ctx, otherToken, catalogtest.NewFile("/run2", 1)) })
		time.AfterFunc(2*time.Second, func() { f.registerExtents("/run/file", 2) })

		start := time.Now()
		registered := f.pollChanges("/run", initial.GetRevision(), time.Minute)
		require.Equal(t, 2*time.Second, time.Since(start))
		require.EqualValues(t, 1, registered.GetActiveUploads())
		require.Equal(t, "/run", string(registered.GetFiles()[0].GetPath()))
		require.True(t, registered.GetFiles()[1].GetPending())
		require.Len(t, registered.GetFiles()[1].GetExtents(), 2)

		f.AdvanceTime(time.Minute)
		require.EqualValues(t, 1, f.pollChanges("/run", registered.GetRevision(), time.Minute).GetInterruptedUploads())

		f.saveFile(&pb.FileUpdate{Path: []byte("/run/file"), Commit: catalogtest.NewCommit(200)})
		f.closeUpload()
		saved := f.pollChanges("/run/file", initial.GetRevision(), time.Minute)
		require.Len(t, saved.GetFiles(), 1)
		require.False(t, saved.GetFiles()[0].GetPending())
		require.Zero(t, saved.GetActiveUploads()+saved.GetInterruptedUploads())
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

func TestRevocationEndsAWaitingPollChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		request := &pb.PollChangesRequest{Path: []byte("/run"), AfterRevision: f.pollChanges("/run", 0, 0).GetRevision(), WaitNanos: int64(time.Minute)}
		time.AfterFunc(time.Second, func() { f.RevokeUser("bob") })
		start := time.Now()
		_, err := f.service.PollChanges(catalogtest.WithUser(t.Context(), "bob"), request)
		require.ErrorContains(t, err, "bob is revoked")
		require.Equal(t, time.Second, time.Since(start))
		synctest.Wait() // RevokeUser must return before the catalog closes
	})
}

func TestPollChangesNamesTheTreeOfWhatExceedsItsPage(t *testing.T) {
	f := newFixture(t)
	revision := f.pollChanges("/", 0, 0).GetRevision()
	for index := range 40 {
		f.saveFile(catalogtest.NewFile(fmt.Sprintf("/run/output/%d/data", index), maxPageExtents/16))
	}
	response := f.pollChanges("/", revision, 0)
	require.Len(t, response.GetFiles(), 3+2*16)
	require.Equal(t, [][]byte{[]byte("/run/output")}, response.GetChangedTrees())
}

func BenchmarkListWithExtents(b *testing.B) {
	const batchCount, batchSize = 200, 1000
	f := newFixture(b)
	for batch := range batchCount {
		updates := make([]*pb.FileUpdate, batchSize)
		for index := range updates {
			updates[index] = catalogtest.NewFile(fmt.Sprintf("/%03d-%03d", batch, index), 1)
		}
		f.SaveFiles(f.ctx, f.token, updates...)
	}
	for b.Loop() {
		require.Len(b, f.listSortKeys(&pb.ListRequest{Path: []byte("/"), Recursive: true, IncludeExtents: true, SkipLeaseWait: true}), batchCount*batchSize)
	}
	b.ReportMetric(float64(b.N*batchCount*batchSize)/b.Elapsed().Seconds(), "files/s")
}
