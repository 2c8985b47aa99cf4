package catalog_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// session is one user with an open upload.
type session struct {
	*catalogtest.Fixture
	t     testing.TB
	ctx   context.Context
	token *pb.UploadToken
}

// startSession returns a session of alice on a new catalog of five sites, whose invariants are checked when the test ends.
func startSession(t testing.TB) session { return startSessionOn(t, catalogtest.New(t)) }

func startSessionOn(t testing.TB, fixture *catalogtest.Fixture) session {
	fixture.AddSites(5)
	t.Cleanup(func() {
		view := fixture.OpenLocalView()
		defer view.Close()
		checkInvariants(t, view)
	})
	return session{Fixture: fixture, t: t}.switchUser("alice")
}

func (s session) switchUser(name string) session {
	s.ctx = catalogtest.WithUser(s.t.Context(), name)
	s.token = s.MustOpenUpload(s.ctx, nil)
	return s
}

// saveFile applies one update, after edits have changed its complete confirmation.
func (s session) saveFile(update *pb.FileUpdate, edits ...func(*pb.Confirmation)) *pb.FileResult {
	s.t.Helper()
	command := s.NewSaveCommand(s.ctx, s.token, update)
	for _, edit := range edits {
		edit(command.GetSaveFiles().GetConfirmation())
	}
	return s.MustPropose(s.ctx, command).GetSaveFiles().GetResults()[0]
}

func (s session) mustSaveFile(update *pb.FileUpdate, edits ...func(*pb.Confirmation)) *pb.FileResult {
	s.t.Helper()
	result := s.saveFile(update, edits...)
	require.NotZero(s.t, result.GetVersion(), result)
	return result
}

func (s session) requireRejected(expected connect.Code, update *pb.FileUpdate) {
	s.t.Helper()
	result := s.saveFile(update)
	require.Equal(s.t, expected, connect.Code(result.GetErrorCode()), result)
	require.Zero(s.t, result.GetVersion())
}

func (s session) remove(request *pb.RemoveRequest) (*pb.RemoveResponse, error) {
	result, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_Remove{Remove: request}})
	return result.GetRemove(), err
}

func (s session) removeTree(path string) error {
	_, err := s.remove(&pb.RemoveRequest{Path: []byte(path), Recursive: true})
	return err
}

func (s session) purgeTree(path string) error {
	_, err := s.remove(&pb.RemoveRequest{Path: []byte(path), Recursive: true, Purge: true})
	return err
}

func (s session) moveTree(source, destination string) error {
	_, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_Move{Move: &pb.MoveRequest{Source: []byte(source), Destination: []byte(destination)}}})
	return err
}

func (s session) closeUpload(keepResumable bool) {
	s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{Token: s.token, KeepResumable: keepResumable}}})
}

func (s session) listSortKeys() (sortKeys []string) {
	for _, entry := range listEntries(s.t, s.GetView()) {
		sortKeys = append(sortKeys, entry.SortKey())
	}
	return sortKeys
}

func (s session) listExtents(result *pb.FileResult) []catalog.Extent {
	return collectAll(s.t, s.GetView().ScanExtents(exnode.ContentID(result.GetContentId()), 0))
}

func newRegistration(path string, extents ...*pb.StoredExtent) *pb.FileUpdate {
	return &pb.FileUpdate{Path: []byte(path), Extents: extents}
}

func newCommitUpdate(path string, extentCount int64, extents ...*pb.StoredExtent) *pb.FileUpdate {
	return &pb.FileUpdate{Path: []byte(path), Extents: extents, Commit: catalogtest.NewCommit(extentCount * catalogtest.ExtentLength)}
}

func (s session) propose(command *pb.Command) error {
	_, err := s.Propose(s.ctx, command)
	return err
}

func (s session) restore(path, destination string) error {
	return s.propose(&pb.Command{Operation: &pb.Command_RestoreTrash{RestoreTrash: &pb.RestoreTrashRequest{Path: []byte(path), Destination: []byte(destination)}}})
}

func (s session) emptyTrash(path string) error {
	return s.propose(&pb.Command{Operation: &pb.Command_EmptyTrash{EmptyTrash: &pb.EmptyTrashRequest{Path: []byte(path)}}})
}

func (s session) changeAccess(request *pb.ChangeAccessRequest) error {
	return s.propose(&pb.Command{Operation: &pb.Command_ChangeAccess{ChangeAccess: request}})
}

func newModeAssignment(mode uint32) []*pb.ModeChange {
	return []*pb.ModeChange{{ClearBits: 0o7777, SetBits: mode}}
}

// addGroup also adds its members to the cluster.
func (s session) addGroup(group string, members ...string) {
	for _, name := range members {
		s.MustPropose(s.t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: name, Role: "user", Site: "site-01"}}})
	}
	s.MustPropose(s.t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: group, Users: members}}})
}
