package activity_test

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/activity"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type logLine struct {
	User, Action, Path, Destination string
	Name, Site                      string
	Files, Bytes                    int64
	TrashedBytes                    int64 `json:"trashed_bytes"`
	IsRetry                         bool  `json:"is_retry"`
	DroppedCount                    int64 `json:"line_count"`
}

func openCatalog(t *testing.T, recorder *activity.Recorder) *catalogtest.Fixture {
	f := catalogtest.Open(t, catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem(), OnOwnCommand: recorder.RecordCommand})
	f.AddSites(3)
	return f
}

func takeLines(t *testing.T, recorder *activity.Recorder) (lines []logLine) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var output bytes.Buffer
	recorder.RunLog(ctx, slog.New(slog.NewJSONHandler(&output, nil)))
	for text := range bytes.Lines(output.Bytes()) {
		var line logLine
		require.NoError(t, json.Unmarshal(text, &line))
		lines = append(lines, line)
	}
	return lines
}

func newRemoval(path string) *pb.Command {
	return &pb.Command{RequestId: []byte(path), Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte(path), Recursive: true}}}
}

// applyForeignCommand applies a command that another manager, or this one before a restart, has proposed.
func applyForeignCommand(t *testing.T, f *catalogtest.Fixture, command *pb.Command) *pb.CommandResult {
	command.Format, command.ProposerId = catalog.FormatVersion, 1
	encoded, err := proto.Marshal(command)
	require.NoError(t, err)
	results, err := f.Store.Apply([]consensus.Entry{{Index: f.Store.AppliedIndex() + 1, Command: encoded}})
	require.NoError(t, err)
	return results[0].(*pb.CommandResult)
}

func TestEachChangeIsLoggedOnceAndItsRetryIsMarked(t *testing.T) {
	recorder, ctx := activity.NewRecorder(), catalogtest.WithUser(t.Context(), "mira")
	f := openCatalog(t, recorder)
	token := f.MustOpenUpload(ctx, nil)
	f.SaveFiles(ctx, token, catalogtest.NewFile("/run/a/1", 1), catalogtest.NewFile("/run/ab/2", 2), catalogtest.NewFile("invalid", 1))
	f.SaveFiles(ctx, token, catalogtest.NewFile("/run/a/1", 3))
	f.MustPropose(ctx, &pb.Command{Operation: &pb.Command_Move{Move: &pb.MoveRequest{Source: []byte("/run"), Destination: []byte("/old")}}})
	task := &pb.StartTaskRequest{Kind: pb.TaskKind_TASK_KIND_AUGMENT, Path: []byte("/old/ab"), Change: &pb.PolicyChange{Replicas: 3}}
	f.MustPropose(ctx, &pb.Command{Operation: &pb.Command_StartTask{StartTask: task}})
	f.MustPropose(ctx, newRemoval("/old/a"))
	require.True(t, f.MustPropose(ctx, newRemoval("/old/a")).GetReplayed())
	_, err := f.Propose(ctx, newRemoval("/absent"))
	require.Error(t, err)

	foreign := newRemoval("/old")
	foreign.Caller = &pb.Caller{Name: "mira"}
	require.EqualValues(t, 200, applyForeignCommand(t, f, foreign).GetRemove().GetBytes())

	require.Equal(t, []logLine{
		{User: "mira", Action: "save_files", Path: "/run", Files: 2, Bytes: 300},
		{User: "mira", Action: "save_files", Path: "/run/a/1", Files: 1, Bytes: 300, TrashedBytes: 100},
		{User: "mira", Action: "move", Path: "/run", Destination: "/old", Bytes: 500},
		{User: "mira", Action: "start_task", Path: "/old/ab", Bytes: 200},
		{User: "mira", Action: "remove", Path: "/old/a", Bytes: 300, TrashedBytes: 300},
		{User: "mira", Action: "remove", Path: "/old/a", Bytes: 300, IsRetry: true},
	}, takeLines(t, recorder))
}

func TestRetryLogsTheChangeOfAManagerThatCrashed(t *testing.T) {
	recorder, ctx := activity.NewRecorder(), catalogtest.WithUser(t.Context(), "mira")
	f := openCatalog(t, recorder)
	f.SaveFiles(ctx, f.MustOpenUpload(ctx, nil), catalogtest.NewFile("/run/a", 1))
	takeLines(t, recorder)
	move := &pb.Command_Move{Move: &pb.MoveRequest{Source: []byte("/run"), Destination: []byte("/old")}}
	for _, command := range []*pb.Command{{RequestId: []byte("move"), Operation: move}, newRemoval("/old"), newRemoval("/absent")} {
		command.Caller = &pb.Caller{Name: "mira"}
		firstResult := applyForeignCommand(t, f, command)
		_, err := f.Propose(ctx, command)
		require.Equal(t, firstResult.GetErrorCode() == 0, err == nil, err)
	}
	require.Equal(t, []logLine{
		{User: "mira", Action: "move", Path: "/run", Destination: "/old", IsRetry: true},
		{User: "mira", Action: "remove", Path: "/old", Bytes: 100, IsRetry: true},
	}, takeLines(t, recorder))
}

func TestExpiryIsLoggedForEachDirectory(t *testing.T) {
	recorder, ctx := activity.NewRecorder(), catalogtest.WithUser(t.Context(), "mira")
	f := openCatalog(t, recorder)
	token := f.MustOpenUpload(ctx, &pb.Policy{RetentionNanos: int64(time.Second)})
	f.SaveFiles(ctx, token, catalogtest.NewFile("/run/a", 1), catalogtest.NewFile("/run/b", 2), catalogtest.NewFile("/other/c", 4))
	takeLines(t, recorder)
	f.AdvanceTime(time.Minute)
	expiry := &pb.ExpireFilesCommand{}
	for id, err := range f.GetView().ScanExpired() {
		require.NoError(t, err)
		expiry.Contents = append(expiry.Contents, uint64(id))
	}
	f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ExpireFiles{ExpireFiles: expiry}})
	require.Equal(t, []logLine{
		{Action: "expire_files", Path: "/other/c", Bytes: 400, TrashedBytes: 400},
		{Action: "expire_files", Path: "/run", Bytes: 300, TrashedBytes: 300},
	}, takeLines(t, recorder))
}

func TestLoggedPathIsPrintableAndLossless(t *testing.T) {
	const path = "/a\n\x1b[2J\u009b\u202e\xff\"\\"
	recorder := activity.NewRecorder()
	recorder.RecordReads(t.Context(), []activity.Read{{Path: path}})
	logged := takeLines(t, recorder)[0].Path
	require.Regexp(t, `^[ -~]+$`, logged)
	decoded, err := strconv.Unquote(`"` + logged + `"`)
	require.NoError(t, err)
	require.Equal(t, path, decoded)
}

func TestBlockedLogDropsAndCountsLines(t *testing.T) {
	const lineCount = 10_000
	recorder := activity.NewRecorder()
	for range lineCount {
		recorder.RecordReads(t.Context(), []activity.Read{{Path: "/a"}})
	}
	lines := takeLines(t, recorder)
	index := slices.IndexFunc(lines, func(line logLine) bool { return line.DroppedCount > 0 })
	require.NotEqual(t, -1, index)
	require.EqualValues(t, lineCount, lines[index].DroppedCount+int64(len(lines)-1))
}

func requireTraffic(t *testing.T, f *catalogtest.Fixture, now time.Time, expectedSaved, expectedRead int64) {
	t.Helper()
	savedBytes, readBytes, err := f.GetView().GetTraffic("mira", now)
	require.NoError(t, err)
	require.Equal(t, []int64{expectedSaved, expectedRead}, []int64{savedBytes, readBytes})
}

func TestReadsTakeFewCommandsAndSurviveAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, ctx := activity.NewRecorder(), catalogtest.WithUser(t.Context(), "mira")
		f := openCatalog(t, recorder)
		flushCtx, stop := context.WithCancel(t.Context())
		go recorder.RunFlush(flushCtx, f.Catalog)
		firstIndex := f.Store.AppliedIndex()
		for range 120 {
			recorder.RecordReads(ctx, []activity.Read{{Path: "/a", ByteCount: 1}})
			time.Sleep(100 * time.Millisecond)
		}
		stop()
		synctest.Wait()
		require.EqualValues(t, 4, f.Store.AppliedIndex()-firstIndex)
		f.SaveFiles(ctx, f.MustOpenUpload(ctx, nil), catalogtest.NewFile("/a", 1))
		requireTraffic(t, f, time.Now(), 100, 120)
	})
}

func TestTrafficCoversEightDays(t *testing.T) {
	f, start := catalogtest.New(t), time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	for day := range int64(10) {
		now := start.AddDate(0, 0, int(day))
		reads := &pb.RecordReadsCommand{BytesByUser: map[string]int64{"mira": 1}}
		applyForeignCommand(t, f, &pb.Command{
			RequestId: []byte{byte(day)}, ProposeTimeUnixNanos: now.UnixNano(), Operation: &pb.Command_RecordReads{RecordReads: reads},
		})
		requireTraffic(t, f, now, 0, min(day+1, 8))
	}
	requireTraffic(t, f, start.AddDate(0, 0, 16), 0, 1)
	requireTraffic(t, f, start.AddDate(0, 0, 17), 0, 0)
}

func TestDrainAndManagerRemovalNameTheirNodes(t *testing.T) {
	recorder := activity.NewRecorder()
	admin := &pb.Caller{Name: "admin", Admin: true}
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-03"}}
	openCatalog(t, recorder).MustPropose(t.Context(), &pb.Command{Caller: admin, Operation: &pb.Command_SetDraining{SetDraining: drain}})
	recorder.RecordManagerRemoval(admin, "manager-05")
	expected := []logLine{{User: "admin", Action: "set_draining", Site: "site-03"}, {User: "admin", Action: "remove_manager", Name: "manager-05"}}
	require.Equal(t, expected, takeLines(t, recorder))
}
