package catalog_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

var commandSeedCount = flag.Int("command-seeds", 12, "seeds of TestRandomCommandsNeverFailAnInvariant")

// randomOperations are filled by reflection, so a new field needs no change here. The repeated ones are chosen more often.
var randomOperations = []protoreflect.Name{
	"move", "move", "move", "move", "remove", "remove", "restore_trash", "restore_trash", "change_access", "change_access", "abort_uploads", "make_directory",
	"empty_trash", "set_checksums", "open_upload", "update_upload", "close_upload", "concatenate", "finish_run", "start_task", "cancel_task",
	"add_rule", "remove_rule", "finish_restore", "release_paths", "confirm_modes",
}

// commandGenerator sends commands with the paths that a catalog has or had, staged ones included, and with malformed ones.
type commandGenerator struct {
	session
	random       *rand.Rand
	publishers   []publisher
	paths        []string
	removedPaths [][]byte
	// successCounts has the commands that were not rejected, by operation.
	successCounts map[protoreflect.Name]int
}

func TestRandomCommandsNeverFailAnInvariant(t *testing.T) {
	t.Parallel()
	successCounts := map[protoreflect.Name]int{}
	for seed := range *commandSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := &commandGenerator{session: startSession(t), random: rand.New(rand.NewPCG(uint64(seed), 0)), successCounts: successCounts}
			g.paths = []string{"/", "/run", "/run/a", "/archive"}
			for range 400 {
				g.sendCommand()
			}
			g.AdvanceTime(365 * 24 * time.Hour)
			g.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_PurgeTrash{PurgeTrash: &pb.PurgeTrashCommand{Bytes: math.MaxInt64}}})
			collectAllGarbage(t, g.Fixture)
		})
	}
	for _, name := range []protoreflect.Name{"move", "remove", "restore_trash", "change_access", "abort_uploads", "empty_trash", "save_files", "finish_run"} {
		require.NotZero(t, successCounts[name], name)
	}
	t.Log(successCounts)
}

func (g *commandGenerator) sendCommand() {
	user := chooseElement(g.random, []string{"alice", "alice", "alice", "bob"})
	g.ctx = catalogtest.WithUser(g.t.Context(), user)
	switch choice := g.random.IntN(20); {
	case choice == 0 || len(g.publishers) == 0:
		g.openUpload()
	case choice < 9:
		g.saveFiles(chooseElement(g.random, g.publishers[max(0, len(g.publishers)-3):]))
	case choice == 9:
		g.AdvanceTime(chooseElement(g.random, []time.Duration{time.Second, time.Second, time.Minute}))
		g.MustPropose(g.t.Context(), &pb.Command{Operation: &pb.Command_PurgeTrash{PurgeTrash: &pb.PurgeTrashCommand{Bytes: g.random.Int64N(2)}}})
		g.MustPropose(g.t.Context(), &pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}})
	default:
		command := &pb.Command{}
		message := command.ProtoReflect()
		g.fillMessage(message.Mutable(message.Descriptor().Fields().ByName(chooseElement(g.random, randomOperations))).Message(), 0)
		if restore := command.GetRestoreTrash(); restore != nil && len(g.removedPaths) > 0 && g.random.IntN(4) > 0 {
			restore.Path = g.removedPaths[max(0, len(g.removedPaths)-1-g.random.IntN(2))]
			restore.Destination = chooseElement(g.random, [][]byte{nil, nil, restore.GetDestination()})
		}
		if g.proposeAndCheck(command) && command.GetRemove() != nil {
			g.removedPaths = append(g.removedPaths, command.GetRemove().GetPath())
		}
	}
}

// proposeAndCheck fails if the command stops the state machine, or is rejected for a panic or a failed invariant.
func (g *commandGenerator) proposeAndCheck(command *pb.Command) (hasSucceeded bool) {
	_, err := g.Propose(g.ctx, command)
	require.NotContains(g.t, []connect.Code{connect.CodeInternal, connect.CodeUnavailable}, connect.CodeOf(err), "%v: %v", command, err)
	if message := command.ProtoReflect(); err == nil {
		g.successCounts[message.WhichOneof(message.Descriptor().Oneofs().ByName("operation")).Name()]++
	}
	return err == nil
}

func (g *commandGenerator) openUpload() {
	var run *pb.RunRequest
	if partCount := g.random.Uint32N(4); partCount < 3 {
		run = &pb.RunRequest{AttemptId: fmt.Append(nil, g.random.IntN(3)), Part: g.random.Uint32N(max(1, partCount)), PartCount: partCount, IsWatch: true}
	}
	p, err := g.tryPublisher(chooseElement(g.random, []string{"/run", "/run", "/run/a", "/archive", g.choosePath()}), fmt.Sprint(g.random.IntN(2)), run)
	if require.NotEqual(g.t, connect.CodeInternal, connect.CodeOf(err)); err == nil {
		g.publishers = append(g.publishers, p)
	}
}

// saveFiles stages an output, and may seal it. It also sends an ordinary file and an arbitrary update.
func (g *commandGenerator) saveFiles(p publisher) {
	view := g.OpenLocalView()
	defer view.Close()
	upload, isOpen, err := view.GetUpload(catalog.UploadID(p.token.GetId()))
	if require.NoError(g.t, err); !isOpen {
		g.openUpload()
		return
	}
	output := path.Join(upload.Root, chooseElement(g.random, []string{"chk", "plt", "a/chk"}))
	staged, seal := p.getStagedPath(output), &pb.Seal{EntryCount: 1}
	updates := []*pb.FileUpdate{catalogtest.NewFile(staged, 0)}
	if g.random.IntN(4) > 0 {
		seal = &pb.Seal{EntryCount: 2, ByteCount: catalogtest.ExtentLength}
		updates = []*pb.FileUpdate{newDirectoryUpdate(staged, g.chooseMode()), newTextUpdate(staged+"/data", fmt.Sprint(g.random.IntN(2)))}
	}
	if g.random.IntN(2) == 0 {
		updates = append(updates, &pb.FileUpdate{Path: []byte(output), Seal: seal})
	}
	arbitrary := &pb.FileUpdate{}
	g.fillMessage(arbitrary.ProtoReflect(), 1)
	updates = append(updates, newDirectoryUpdate(upload.Root, 0o777), catalogtest.NewFile(g.choosePath(), 0), arbitrary)
	g.paths, g.ctx = append(g.paths, output, path.Dir(staged), staged), p.ctx
	plan, err := view.PlanSaveFiles(&pb.SaveFilesRequest{Token: p.token, Files: updates}, upload.Owner)
	if err == nil {
		g.proposeAndCheck(&pb.Command{Operation: &pb.Command_SaveFiles{SaveFiles: &pb.SaveFilesCommand{Token: p.token, Files: updates, Confirmation: g.ConfirmPlan(plan)}}})
	}
}

func (g *commandGenerator) chooseMode() uint32 {
	return chooseElement(g.random, []uint32{0o700, 0o711, 0o755, 0o755, 0o777, 0o1777})
}

func (g *commandGenerator) choosePath() string {
	known := chooseElement(g.random, slices.Concat(g.paths[:4], g.paths[max(0, len(g.paths)-8):], []string{chooseElement(g.random, g.paths)}))
	switch g.random.IntN(16) {
	case 0:
		return chooseElement(g.random, []string{"", "run", known + "/", known + "/..", known + "/\x00", known + "/\xff"})
	case 1:
		return path.Join(known, exnode.FormatStagingName(g.random.Uint64N(3), g.random.IntN(2)-1))
	case 2:
		return (path.Join(known, "a") + strings.Repeat("/"+strings.Repeat("n", 254), 17))[:exnode.MaxPathLength-g.random.IntN(40)]
	case 3, 4:
		g.paths = append(g.paths, path.Join(known, chooseElement(g.random, []string{"a", "chk", "data", ".chk.~incomplete~"})))
		return g.paths[len(g.paths)-1]
	case 5, 6, 7:
		return known
	default:
		view := g.OpenLocalView()
		defer view.Close()
		entries := slices.DeleteFunc(listEntries(g.t, view), func(entry catalog.Entry) bool {
			return !entry.IsDirectory() && g.random.IntN(2) > 0 || exnode.IsStagedPath(entry.Path) && g.random.IntN(2) > 0
		})
		return cmp.Or(chooseElement(g.random, append(entries, catalog.Entry{})).Path, known)
	}
}

// fillMessage sets the fields that most commands need, and each other one with a small probability.
func (g *commandGenerator) fillMessage(message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		isNeeded := slices.Contains([]protoreflect.Name{"path", "source", "destination", "root", "request", "token", "scope", "attributes", "type", "recursive", "mode_changes"}, field.Name())
		if field.IsMap() || depth > 3 || field.Name() == "request_id" || (g.random.IntN(16) > 0) != isNeeded {
			continue
		}
		if field.IsList() {
			list := message.Mutable(field).List()
			list.Append(g.chooseValue(field, list.NewElement(), depth))
		} else {
			message.Set(field, g.chooseValue(field, message.NewField(field), depth))
		}
	}
}

func (g *commandGenerator) chooseValue(field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	number := chooseElement(g.random, []int64{1, 2, 3, g.random.Int64N(400), g.random.Int64N(400), -1, math.MaxInt64})
	switch empty.Interface().(type) {
	case protoreflect.Message:
		if field.Name() == "token" {
			return protoreflect.ValueOf(chooseElement(g.random, g.publishers[max(0, len(g.publishers)-3):]).token.ProtoReflect())
		}
		g.fillMessage(empty.Message(), depth+1)
		return empty
	case []byte:
		return protoreflect.ValueOf([]byte(g.choosePath()))
	case string:
		return protoreflect.ValueOf(chooseElement(g.random, []string{"alice", "bob", "site-01", "site-04", "*"}))
	case bool:
		return protoreflect.ValueOf(true)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(g.random.IntN(field.Enum().Values().Len() + 1)))
	case uint32:
		return protoreflect.ValueOf(chooseElement(g.random, []uint32{uint32(number), g.chooseMode(), 0o077}))
	case uint64:
		return protoreflect.ValueOf(uint64(number))
	case int32:
		return protoreflect.ValueOf(int32(number))
	case int64:
		return protoreflect.ValueOf(number)
	default:
		return empty
	}
}
