package catalog_test

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// format1Log is a fixture that the first release wrote: random commands of three users with
// their results, and four snapshots, of which the last is of the final state. Do not regenerate it.
type format1Log struct {
	snapshots [][]byte
	commands  [][]byte
	results   []*pb.CommandResult
}

func readFormat1Log(t *testing.T) (log format1Log) {
	archive, err := zip.OpenReader("testdata/format1-log.zip")
	require.NoError(t, err)
	defer archive.Close()
	for index := range 4 {
		snapshot, err := fs.ReadFile(archive, fmt.Sprint("snapshot", index))
		require.NoError(t, err)
		log.snapshots = append(log.snapshots, snapshot)
	}
	data, err := fs.ReadFile(archive, "log")
	require.NoError(t, err)
	for len(data) > 0 {
		command, commandLength := protowire.ConsumeBytes(data)
		encodedResult, resultLength := protowire.ConsumeBytes(data[commandLength:])
		result := &pb.CommandResult{}
		require.NoError(t, proto.Unmarshal(encodedResult, result))
		log.commands, log.results, data = append(log.commands, command), append(log.results, result), data[commandLength+resultLength:]
	}
	return log
}

func restoreSnapshot(t *testing.T, snapshot []byte) *catalogtest.Fixture {
	fixture := catalogtest.Open(t, catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	if snapshot != nil {
		require.NoError(t, fixture.Store.Restore(bytes.NewReader(snapshot)))
	}
	return fixture
}

// describeCatalog has all that a later command can depend on.
func describeCatalog(t *testing.T, view *catalog.View) (lines []string) {
	checkInvariants(t, view)
	for _, entry := range listEntries(t, view) {
		line := fmt.Sprintln(entry.Path, entry.Owner, entry.Revision, entry.Attributes)
		if entry.IsFile() {
			file, err := view.NewAccess(nil).RequireFile(entry.Content)
			require.NoError(t, err)
			line += fmt.Sprintln(file.ID, file.Version, file.PolicyVersion, file.Policy, file.ExpiresAt, file.Additions)
		}
		lines = append(lines, line)
	}
	for _, upload := range slices.Collect(view.ScanUploads()) {
		lines = append(lines, fmt.Sprintf("%+v", upload))
	}
	return append(lines, fmt.Sprint(view.Revision(), view.Counters(), collectAll(t, view.ScanGarbage())))
}

func omitMessages(result *pb.CommandResult) *pb.CommandResult {
	result = proto.CloneOf(result)
	for _, file := range result.GetSaveFiles().GetResults() {
		file.ErrorMessage = ""
	}
	if result.GetChangePolicy() != nil {
		result.Value = nil // its totals have other fields now
	}
	result.ErrorMessage = ""
	return result
}

// Managers are stopped for an upgrade at different points of the log.
func TestFormat1CommandsHaveTheirReleasedEffectFromAnyPoint(t *testing.T) {
	log := readFormat1Log(t)
	final := restoreSnapshot(t, log.snapshots[3])
	expected := describeCatalog(t, final.GetView())
	final.AdvanceTime(0)
	expectedAfterUpgrade := describeCatalog(t, final.GetView())

	for _, snapshot := range [][]byte{nil, log.snapshots[0], log.snapshots[1], log.snapshots[2]} {
		fixture := restoreSnapshot(t, snapshot)
		for index := fixture.Store.AppliedIndex(); index < uint64(len(log.commands)); index++ {
			results, err := fixture.Store.Apply([]consensus.Entry{{Index: index + 1, Command: log.commands[index]}})
			require.NoError(t, err)
			actual := results[0].(*pb.CommandResult)
			require.True(t, proto.Equal(omitMessages(log.results[index]), omitMessages(actual)), "expected %v, got %v", log.results[index], actual)
		}
		require.Equal(t, expected, describeCatalog(t, fixture.GetView()))
		fixture.AdvanceTime(0)
		require.Equal(t, expectedAfterUpgrade, describeCatalog(t, fixture.GetView()))
	}
}

func TestFirstFormat2CommandEndsTheOldRules(t *testing.T) {
	s := session{Fixture: restoreSnapshot(t, readFormat1Log(t).snapshots[3]), t: t}.switchUser("carol")
	require.NotEmpty(t, s.listMarks("/moved/large"), "an interrupted put")
	s.mustSaveFile(catalogtest.NewFile("/shared/carol", 1))
	s.requireRejected(connect.CodePermissionDenied, catalogtest.NewFile("/moved/carol", 1))

	late, err := proto.Marshal(&pb.Command{RequestId: []byte("late"), Caller: &pb.Caller{Name: "carol"}, Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/shared/carol")}}})
	require.NoError(t, err)
	result, err := s.Log.Propose(s.ctx, late)
	require.NoError(t, err)
	require.EqualValues(t, connect.CodeUnavailable, result.Value.(*pb.CommandResult).GetErrorCode())
	require.Contains(t, s.listSortKeys(), "/shared/carol")
}

func TestMigrationSurvivesACrashAtAnyStep(t *testing.T) {
	catalog.SetMigrationBatchSize(t, 100)
	snapshot := readFormat1Log(t).snapshots[2]
	expected := describeCatalog(t, restoreSnapshot(t, snapshot).GetView())
	for _, crashed := range migrateWithCrashClones(t, snapshot) {
		fixture := catalogtest.Open(t, catalog.StoreConfig{Directory: "catalog", FileSystem: crashed, Logger: slog.New(slog.DiscardHandler)})
		require.Equal(t, expected, describeCatalog(t, fixture.GetView()))
	}
}

// migrateWithCrashClones returns what a power loss would have left before each write or sync of a migration.
func migrateWithCrashClones(t *testing.T, snapshot []byte) (clones []*vfs.MemFS) {
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	config := catalog.StoreConfig{Directory: "catalog", FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, catalog.WriteRows(config, snapshot))
	var mutex sync.Mutex
	config.FileSystem = errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileSyncData {
			mutex.Lock()
			defer mutex.Unlock()
			clones = append(clones, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 70, 100, 100}[random.IntN(4)], RNG: random}))
		}
		return nil
	}))
	store, err := catalog.OpenStore(config)
	require.NoError(t, err)
	_, err = store.Apply(nil) // waits for the migration
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.Greater(t, len(clones), 10)
	return clones
}

func TestReadOnlyCatalogOfFormat1ServesRenewalButNotTheNamespace(t *testing.T) {
	config := catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem()}
	require.NoError(t, catalog.WriteRows(config, readFormat1Log(t).snapshots[3]))
	config.ReadOnly = true
	fixture := catalogtest.Open(t, config)
	view := fixture.OpenLocalView()
	defer view.Close()
	require.NotEmpty(t, collectAll(t, view.ScanDepotIndex(1, catalog.IndexRow{})))

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := fixture.OpenView(ctx)
	requireErrorCode(t, connect.CodeUnavailable, err)
}

// One iteration is 1,000 files.
func BenchmarkMigration(b *testing.B) {
	config := catalog.StoreConfig{Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(b, catalog.WriteFormat1Files(config, 1000*b.N))
	b.ResetTimer()
	view := catalogtest.Open(b, config).GetView()
	b.ReportMetric(float64(1000*b.N)/b.Elapsed().Seconds(), "files/s")
	root, err := view.RequireEntry("/")
	require.NoError(b, err)
	tree, err := view.GetTree(root)
	require.NoError(b, err)
	require.EqualValues(b, 1000*b.N, tree.Files)
}
