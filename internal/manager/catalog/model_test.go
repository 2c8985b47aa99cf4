package catalog_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// recordingLog keeps the entries that it applies.
type recordingLog struct {
	*catalogtest.Log
	entries []consensus.Entry
}

func (l *recordingLog) Propose(ctx context.Context, command []byte) (consensus.Result, error) {
	result, err := l.Log.Propose(ctx, command)
	l.entries = append(l.entries, consensus.Entry{Index: result.Index, Command: command})
	return result, err
}

// modelRun applies random commands, and tracks in a map the files that their results imply.
type modelRun struct {
	session
	random *rand.Rand
	log    *recordingLog
	files  map[string]exnode.ContentID
}

func (m *modelRun) choosePath() string {
	var path strings.Builder
	for range 1 + m.random.IntN(3) {
		path.WriteString([]string{"/a", "/a.b", "/ab", "/\xff"}[m.random.IntN(4)])
	}
	return path.String()
}

func (m *modelRun) applyRandomCommand() {
	switch path := m.choosePath(); m.random.IntN(16) {
	case 0:
		if m.removeTree(path) == nil {
			maps.DeleteFunc(m.files, func(file string, _ exnode.ContentID) bool { return exnode.IsWithin(file, path) })
		}
	case 1, 2:
		m.moveRandomly(path)
	case 3:
		collectAllGarbage(m.t, m.Fixture)
	case 4:
		m.AdvanceTime(time.Duration(m.random.IntN(15)) * time.Second)
	case 5:
		_, err := m.log.Propose(m.ctx, m.log.entries[m.random.IntN(len(m.log.entries))].Command)
		require.NoError(m.t, err)
	case 6:
		m.closeUpload(false)
		m.token = m.MustOpenUpload(m.ctx, &pb.Policy{MinReplicas: 1 + m.random.Uint32N(3)})
	default:
		for range 1 + m.random.IntN(3) {
			m.updateRandomly(path)
		}
	}
}

func (m *modelRun) moveRandomly(source string) {
	destination := m.choosePath()
	if m.moveTree(source, destination) != nil {
		return
	}
	for file, content := range maps.Clone(m.files) {
		if exnode.IsWithin(file, source) {
			delete(m.files, file)
			m.files[destination+file[len(source):]] = content
		}
	}
}

func (m *modelRun) newRandomUpdate(path string) *pb.FileUpdate {
	update := &pb.FileUpdate{Path: []byte(path), Restart: m.random.IntN(8) == 0}
	for _, index := range m.random.Perm(3)[:min(3, m.random.IntN(6))] {
		first := m.random.Uint32N(5)
		update.Extents = append(update.Extents, catalogtest.NewExtent(index, 1+first, 1+(first+1)%5, 1+(first+2)%5))
	}
	if m.random.IntN(3) > 0 {
		update.Commit = catalogtest.NewCommit(3 * catalogtest.ExtentLength)
	}
	return update
}

func (m *modelRun) updateRandomly(path string) {
	update := m.newRandomUpdate(path)
	for range 1 + m.random.IntN(2) { // a client may repeat an update under a new request ID
		if result := m.saveFile(update, omitDepot(m.random.Uint32N(20))); result.GetVersion() != 0 {
			m.files[path] = exnode.ContentID(result.GetContentId())
		}
	}
}

func TestRandomCommandsMatchModelOnEveryManager(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			fixture := catalogtest.New(t)
			log := &recordingLog{Log: fixture.Log}
			fixture.Catalog = catalog.New(fixture.Store, log)
			fixture.AddSites(5)
			run := modelRun{session{Fixture: fixture, t: t}.switchUser("alice"), rand.New(rand.NewPCG(seed, 0)), log, map[string]exnode.ContentID{}}
			var midpointSnapshot []byte
			for step := range 200 {
				run.applyRandomCommand()
				view, files := fixture.GetView(), map[string]exnode.ContentID{}
				checkInvariants(t, view)
				for _, entry := range listEntries(t, view) {
					if entry.IsFile() {
						files[entry.Path] = entry.Content
					}
				}
				require.Equal(t, run.files, files)
				if step == 100 {
					midpointSnapshot = encodeSnapshot(t, fixture.Store)
				}
			}
			expected := encodeSnapshot(t, fixture.Store)
			require.True(t, bytes.Equal(expected, replayWithCrashes(t, run.random, nil, log.entries)), "replay from the start diverged")
			require.True(t, bytes.Equal(expected, replayWithCrashes(t, run.random, midpointSnapshot, log.entries)), "replay from a snapshot diverged")
		})
	}
}

// Only a large batch prefetches keys.
func TestBatchGivesTheSameResultsAsSingleUpdates(t *testing.T) {
	batched, single := startSession(t), startSession(t)
	run := modelRun{random: rand.New(rand.NewPCG(1, 0))}
	var updates []*pb.FileUpdate
	for range 5 {
		for range 40 { // each batch also repeats the earlier ones
			updates = append(updates, run.newRandomUpdate(run.choosePath()))
		}
		for index, actual := range batched.SaveFiles(batched.ctx, batched.token, updates...) {
			expected := single.saveFile(updates[index])
			require.Equal(t, expected.GetErrorMessage(), actual.GetErrorMessage())
			require.Equal(t, expected.GetVersion() != 0, actual.GetVersion() != 0)
		}
		require.Equal(t, single.GetView().Counters(), batched.GetView().Counters())
	}
}

// replayWithCrashes applies a log on another manager, which repeatedly loses
// its unsynced writes, and returns the snapshot of its final state.
func replayWithCrashes(t *testing.T, random *rand.Rand, snapshot []byte, entries []consensus.Entry) []byte {
	fileSystem := vfs.NewCrashableMem()
	for syncedIndex := uint64(0); ; {
		store, err := catalog.OpenStore(catalog.StoreConfig{Directory: "catalog", FileSystem: fileSystem})
		require.NoError(t, err)
		require.GreaterOrEqual(t, store.AppliedIndex(), syncedIndex)
		if snapshot != nil {
			require.NoError(t, store.Restore(bytes.NewReader(snapshot)))
			snapshot, syncedIndex = nil, store.AppliedIndex()
		}
		remaining := entries[store.AppliedIndex():]
		if len(remaining) == 0 {
			final := encodeSnapshot(t, store)
			require.NoError(t, store.Close())
			return final
		}
		_, err = store.Apply(remaining[:min(len(remaining), 1+random.IntN(200))])
		require.NoError(t, err)
		if random.IntN(2) == 0 {
			require.NoError(t, store.Sync())
			syncedIndex = store.AppliedIndex()
		}
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, store.Close())
	}
}

// A command that made one manager fail would make them all fail, at every restart.
func FuzzUserCommandNeverStopsAManager(f *testing.F) {
	seeds := startSession(f)
	source := &pb.ConcatenateRequest_Source{Path: []byte("/a/b"), ContentId: 3}
	for _, command := range []*pb.Command{
		seeds.NewSaveCommand(seeds.ctx, seeds.token, catalogtest.NewFile("/a/b", 2), newCommitUpdate("/pending", 2, catalogtest.NewExtent(0, 1, 2, 3))),
		{Operation: &pb.Command_Move{Move: &pb.MoveRequest{Source: []byte("/a"), Destination: []byte("/c/d"), Cursor: []byte("/a/a")}}},
		{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/a"), Recursive: true, Cursor: []byte("/a/b")}}},
		{Operation: &pb.Command_MakeDirectory{MakeDirectory: &pb.MakeDirectoryRequest{Path: []byte("/a/\xff")}}},
		{Operation: &pb.Command_OpenUpload{OpenUpload: &pb.OpenUploadCommand{Request: &pb.OpenUploadRequest{Root: []byte("/"), RemainingBytes: 1}}}},
		{Operation: &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{Token: seeds.token}}},
		{Operation: &pb.Command_Concatenate{Concatenate: &pb.ConcatenateCommand{Request: &pb.ConcatenateRequest{
			Sources: []*pb.ConcatenateRequest_Source{source}, Destination: []byte("/a/b"), Commit: catalogtest.NewCommit(100),
		}}}},
	} {
		encoded, err := proto.Marshal(command)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		command := &pb.Command{}
		if proto.Unmarshal(encoded, command) != nil || command.GetOperation() == nil {
			return
		}
		s := startSession(t)
		s.mustSaveFile(catalogtest.NewFile("/a/b", 1))
		s.saveFile(newRegistration("/pending", catalogtest.NewExtent(1, 1, 2, 3)))
		command.Caller, command.Format = &pb.Caller{Name: "alice"}, catalog.FormatVersion
		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		_, err = s.Log.Propose(s.ctx, encoded)
		require.NoError(t, err)
	})
}
