package catalog_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func newEmptyFiles(directory string, count int) (updates []*pb.FileUpdate) {
	for index := range count {
		updates = append(updates, catalogtest.NewFile(fmt.Sprint(directory, "/", index), 0))
	}
	return updates
}

// newRenameChain renames parent/0 to parent/1, that to parent/2, and so on.
func newRenameChain(parent string, count int) (updates []*pb.FileUpdate) {
	for index := range count {
		updates = append(updates, &pb.FileUpdate{RenamedFrom: fmt.Append(nil, parent, "/", index), Path: fmt.Append(nil, parent, "/", index+1)})
	}
	return updates
}

func TestWorkOfAllUpdatesOfACommandIsLimited(t *testing.T) {
	for name, limits := range map[string]struct{ rowCount, byteCount int }{"rows": {20_000, math.MaxInt}, "bytes": {math.MaxInt, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			s, parent := startFormat4Session(t), "/"+strings.Repeat("d", 250)
			s.SaveFiles(s.ctx, s.token, newEmptyFiles(parent+"/0", 100)...)
			require.NoError(t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(parent + "/0"), Recursive: true, ModeChanges: newModeAssignment(0o700)}))
			catalog.SetWorkLimits(t, limits.rowCount, limits.byteCount)

			expected := s.listSortKeys()
			err := s.propose(s.NewSaveCommand(s.ctx, s.token, newRenameChain(parent, 300)...))
			require.ErrorContains(t, err, "split it")
			require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
			require.Equal(t, expected, s.listSortKeys())

			s.AdvanceTime(time.Minute)
			s.SaveFiles(s.ctx, s.token, newRenameChain(parent, 2)...)
			require.Contains(t, s.listSortKeys(), parent+"/2/99")
		})
	}
}

func TestWorkOfACommandOfFormat3IsNotLimited(t *testing.T) {
	catalog.SetWorkLimits(t, 1, 1)
	fixture := catalogtest.New(t)
	for format, expected := range []connect.Code{0, connect.CodeFailedPrecondition} {
		path := fmt.Append(nil, "/", format)
		command, err := proto.Marshal(&pb.Command{
			Format: uint32(3 + format), RequestId: path, Caller: &pb.Caller{Name: "alice"},
			Operation: &pb.Command_MakeDirectory{MakeDirectory: &pb.MakeDirectoryRequest{Path: path, Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY}}},
		})
		require.NoError(t, err)
		result, err := fixture.Log.Propose(t.Context(), command)
		require.NoError(t, err)
		require.EqualValues(t, expected, result.Value.(*pb.CommandResult).GetErrorCode(), result.Value)
	}
}

func TestWorkOfSavingBesideManyMarksIsNotTheirProduct(t *testing.T) {
	const uploadCount, fileCount = 100, 500
	s := startSession(t)
	for index := range uploadCount {
		names := splitNames(fmt.Sprint("0 ", index, " task-", index%2))
		s.startDeclaredTree("/results", fmt.Sprint(index), "").declare("/results", &pb.Declaration{Names: names}).closeUpload(true)
	}
	s = s.startDeclaredTree("/results", "last", "")
	catalog.SetWorkLimits(t, uploadCount*fileCount/4, math.MaxInt)
	// The command's own mark and missing names arrive after it has indexed the others.
	declaration := &pb.FileUpdate{Path: []byte("/results"), Declaration: &pb.Declaration{Names: splitNames("late unsaved"), ConfirmedNames: splitNames("task-0")}}
	s.SaveFiles(s.ctx, s.token, append(newEmptyFiles("/results", fileCount), declaration, catalogtest.NewFile("/results/late", 0))...)
	require.Equal(t, []string{"/results/task-1", "/results/unsaved"}, s.listMissingPaths("/results"))
}

func newNumberedNames(count int) (names [][]byte) {
	for index := range count {
		names = append(names, fmt.Append(nil, index))
	}
	return names
}

func TestCollectionOfManyMissingNamesTakesSeveralCommands(t *testing.T) {
	s := startSession(t)
	for index := range 10 {
		s.startDeclaredTree("/run", fmt.Sprint(index), "").declare("/run", &pb.Declaration{Names: newNumberedNames(100)})
	}
	require.NoError(t, s.purgeTree("/run"))
	catalog.SetWorkLimits(t, 1000, math.MaxInt)
	commandCount := 0
	for hasEntries, err := true, error(nil); hasEntries; commandCount++ {
		require.Less(t, commandCount, 20)
		s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}})
		hasEntries, err = s.GetView().HasPurgedEntries()
		require.NoError(t, err)
		checkInvariants(t, s.GetView())
	}
	require.GreaterOrEqual(t, commandCount, 10)
}

func TestExpiryOfManyPendingFilesTakesSeveralTicks(t *testing.T) {
	s := startSession(t)
	for index := range 100 {
		s.saveFile(newRegistration(fmt.Sprint("/", index), catalogtest.NewExtent(0, 1, 2, 3)))
	}
	catalog.SetWorkLimits(t, 1000, math.MaxInt)
	tickCount := 0
	for ; len(slices.Collect(s.GetView().ScanUploads())) > 0; tickCount++ {
		require.Less(t, tickCount, 100)
		s.AdvanceTime(24 * time.Hour)
		_, err := s.GetView().RequireUpload(s.token, "alice")
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
		checkInvariants(t, s.GetView())
	}
	require.Greater(t, tickCount, 2)
}

func TestMarkWithMoreMissingNamesThanTheLimitCanBeAborted(t *testing.T) {
	s := startSession(t)
	s.startDeclaredTree("/run", "source", "").declare("/run", &pb.Declaration{Names: newNumberedNames(1 << 14)})
	catalog.SetWorkLimits(t, 1000, math.MaxInt)
	require.NoError(t, s.abortUploads("/run"))
	require.Empty(t, s.listMarks("/run"))
	require.NoError(t, s.Store.VerifyRows(t.Context(), 1))
}

func TestTickLeavesTheMarksOfASupersededUploadIfTheyAreTooMany(t *testing.T) {
	for _, directoryCount := range []int{5, 50} {
		catalog.SetWorkLimits(t, 1<<22, 256<<10)
		s := startSession(t).startDeclaredTree("/run", "killed", "").declare("/run", opened)
		for index := range directoryCount {
			s.declare(fmt.Sprint("/run/", index), &pb.Declaration{Names: splitNames("missing")})
		}
		repeat := s.startDeclaredTree("/run", "repeat", "")
		repeat.completeUpload()
		s.AdvanceTime(time.Minute)
		_, err := s.GetView().RequireUpload(s.token, "alice")
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
		s = s.startDeclaredTree("/run", "rest", "some")
		for index := range directoryCount {
			s.mustSaveFile(catalogtest.NewFile(fmt.Sprint("/run/", index, "/missing"), 0))
		}
		s.completeUpload()
		require.Equal(t, directoryCount == 50, len(s.listUnfinished()) > 0, "%d directories", directoryCount)
	}
}
