package catalog_test

import (
	"archive/zip"
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The second release wrote the fixture: logs of random commands by several users, each
// followed by its result, and a snapshot of the state at the end of each log.
func TestFormat2CommandsHaveTheirReleasedEffect(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format2-logs.zip")
	require.NoError(t, err)
	defer archive.Close()
	names, err := fs.Glob(archive, "*.log")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		log, logErr := fs.ReadFile(archive, name)
		snapshot, err := fs.ReadFile(archive, name+".snapshot")
		require.NoError(t, errors.Join(logErr, err))
		replayed := catalogtest.New(t)
		replayRecordedLog(t, replayed, name, log)
		require.Equal(t, describeNamespace(t, restoreSnapshot(t, snapshot)), describeNamespace(t, replayed), name)
	}
}

// replayRecordedLog applies the commands in log, each of which is followed by its expected result.
func replayRecordedLog(t *testing.T, replayed *catalogtest.Fixture, name string, log []byte) {
	for reader := bufio.NewReader(bytes.NewReader(log)); ; {
		command, expected := &pb.Command{}, &pb.CommandResult{}
		err := protodelim.UnmarshalFrom(reader, command)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, errors.Join(err, protodelim.UnmarshalFrom(reader, expected)))
		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		applied, err := replayed.Log.Propose(t.Context(), encoded)
		require.NoError(t, err)
		actual := applied.Value.(*pb.CommandResult)
		actual.ErrorMessage = expected.GetErrorMessage()
		require.True(t, proto.Equal(expected, actual), "%s: %v gave %v, expected %v", name, command, actual, expected)
	}
}

func describeNamespace(t *testing.T, fixture *catalogtest.Fixture) (rows [][]any) {
	view := fixture.GetView()
	checkInvariants(t, view)
	hidden, err := view.ListHiddenEntries()
	require.NoError(t, err)
	for _, entry := range append(listEntries(t, view), hidden...) {
		rows = append(rows, []any{entry.Path, entry.Owner, entry.Group, entry.Attributes.GetMode(), entry.Content, entry.Revision})
	}
	return rows
}

func TestFormerMemberHasNoRightsInTrashOfFormat2(t *testing.T) {
	fixture := catalogtest.New(t)
	applyFormat2 := func(user string, command *pb.Command) {
		command.Format, command.Caller, command.RequestId = 2, &pb.Caller{Name: user}, []byte(rand.Text())
		encoded, err := proto.Marshal(command)
		require.NoError(t, err)
		applied, err := fixture.Log.Propose(t.Context(), encoded)
		require.NoError(t, err)
		require.Empty(t, applied.Value.(*pb.CommandResult).GetErrorMessage())
	}
	for _, directory := range [][2]string{{"alice", "/project"}, {"bob", "/project/own"}, {"bob", "/project/mixed"}, {"alice", "/project/mixed/secret"}} {
		request := &pb.MakeDirectoryRequest{Path: []byte(directory[1]), Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o777}}
		applyFormat2(directory[0], &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
	}
	applyFormat2("alice", &pb.Command{Operation: &pb.Command_ChangeAccess{ChangeAccess: &pb.ChangeAccessRequest{Path: []byte("/project"), ModeChanges: newModeAssignment(0o700)}}})
	for _, path := range []string{"/project/own", "/project/mixed"} {
		applyFormat2("alice", &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte(path), Recursive: true}}})
	}
	fixture.AddSites(5)
	bob := session{Fixture: fixture, t: t}.switchUser("bob")
	require.NoError(t, bob.restore("/project/own", "/own"))
	require.Error(t, bob.restore("/project/mixed", "/taken"))
	require.NoError(t, bob.emptyTrash("/"))
	require.NoError(t, bob.switchUser("alice").restore("/project/mixed", ""))
}
