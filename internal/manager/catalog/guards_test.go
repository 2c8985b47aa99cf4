package catalog_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) sumListableTotals(user, directory string) catalog.Totals {
	view := s.GetView()
	entry, err := view.RequireEntry(directory)
	require.NoError(s.t, err)
	tree, err := view.GetTree(entry)
	require.NoError(s.t, err)
	totals, err := view.NewAccess(&pb.Caller{Name: user}).SumListableTotals(tree)
	require.NoError(s.t, err)
	return totals
}

func TestTotalsAreExactBelowMoreGuardsThanARecordStores(t *testing.T) {
	const groupCount = 24
	s := startSession(t)
	s.addGroup("all", "alice", "bob", "carol")
	for index := range groupCount {
		group, directory := fmt.Sprint(strings.Repeat("g", 50), index), fmt.Sprint("/top/runs/", index)
		request := &pb.ChangeUserGroupRequest{Group: group, Users: []string{"alice", "bob"}[:1+index%2]}
		s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: request}})
		s.saveFileWithMode(directory+"/file", 0o644)
		s.mustSetMode(directory, 0o750, group)
	}
	countFiles := func(user string) int64 { return s.sumListableTotals(user, "/").Files }
	require.Equal(t, []int64{groupCount, groupCount / 2, 0}, []int64{countFiles("alice"), countFiles("bob"), countFiles("carol")})
	require.NoError(t, s.moveTree("/top/runs", "/other/runs"))
	require.NoError(t, s.removeTree("/other/runs/1"))
	require.EqualValues(t, groupCount/2-1, countFiles("bob"))
	checkInvariants(t, s.GetView())
	s.mustSetMode("/other", 0o700, "")
	require.Zero(t, countFiles("bob"))
	require.NoError(t, s.purgeTree("/other"))
	collectAllGarbage(t, s.Fixture)
	rowCount, err := s.GetView().CountGuardRows()
	require.NoError(t, err)
	require.Zero(t, rowCount)
}

func TestTotalsBelowTooManyGuardsReadNoChildren(t *testing.T) {
	const groupCount, fileCount = 24, 100
	s := startSession(t)
	s.addGroup("all", "alice", "bob")
	for index := range fileCount {
		s.saveFileWithMode(fmt.Sprint("/runs/file-", index), 0o644)
	}
	for index := range groupCount {
		group, directory := fmt.Sprint(strings.Repeat("g", 50), index), fmt.Sprint("/runs/", index)
		s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: group, Users: []string{"alice"}}}})
		s.saveFileWithMode(directory+"/file", 0o644)
		s.mustSetMode(directory, 0o750, group)
	}
	view := s.GetView()
	entry, err := view.RequireEntry("/")
	require.NoError(t, err)
	tree, err := view.GetTree(entry)
	require.NoError(t, err)
	require.Less(t, view.CountRowReads(func() {
		totals, err := view.NewAccess(&pb.Caller{Name: "bob"}).SumListableTotals(tree)
		require.NoError(t, err)
		require.EqualValues(t, fileCount, totals.Files)
	}), fileCount)

	for index := range groupCount - 1 {
		require.NoError(t, s.purgeTree(fmt.Sprint("/runs/", index)))
		checkInvariants(t, s.GetView())
	}
	rowCount, err := s.GetView().CountGuardRows()
	require.NoError(t, err)
	require.Zero(t, rowCount)
	require.EqualValues(t, fileCount, s.sumListableTotals("bob", "/").Files)
}

func TestTotalsOmitAPrivateDirectoryOfFormat3(t *testing.T) {
	s := session{Fixture: catalogtest.New(t), t: t}
	for _, directory := range []string{"/private", "/private/secret"} {
		request := &pb.MakeDirectoryRequest{Path: []byte(directory), Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o700}}
		encoded, err := proto.Marshal(&pb.Command{Format: 3, Caller: &pb.Caller{Name: "alice"}, RequestId: []byte(rand.Text()), Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
		require.NoError(t, err)
		_, err = s.Log.Propose(t.Context(), encoded)
		require.NoError(t, err)
	}
	s.AdvanceTime(time.Second)
	require.EqualValues(t, 2, s.sumListableTotals("alice", "/").Directories)
	require.EqualValues(t, 1, s.sumListableTotals("bob", "/").Directories)
	checkInvariants(t, s.GetView())
}

func TestMoveCountsNoEntryOfAPrivateDirectory(t *testing.T) {
	s := startSession(t)
	bob := s.switchUser("bob")
	s.saveFileWithMode("/run/own", 0o644)
	s.mustSetMode("/run", 0o777, "")
	bob.saveFileWithMode("/run/private/file", 0o644)
	bob.mustSetMode("/run/private", 0o700, "")
	result := s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_Move{Move: &pb.MoveRequest{Source: []byte("/run"), Destination: []byte("/moved")}}})
	require.EqualValues(t, 3, result.GetMove().GetEntries())
}
