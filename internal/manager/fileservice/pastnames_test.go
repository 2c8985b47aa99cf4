package fileservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRenameThatGivesAGroupRevealsNoEarlierName(t *testing.T) {
	alice := newFixture(t)
	for _, name := range []string{"alice", "bob"} {
		alice.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: name, Role: "user", Site: "site-01"}}})
	}
	alice.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: "team", Users: []string{"alice", "bob"}}}})
	for _, directory := range []string{"/run/out", "/run/staging"} {
		alice.saveFile(&pb.FileUpdate{Path: []byte(directory), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o750}}})
	}
	_, err := alice.service.ChangeAccess(alice.ctx, &pb.ChangeAccessRequest{Path: []byte("/run/out"), Group: new("team")})
	require.NoError(t, err)
	alice.saveFile(catalogtest.NewFile("/run/staging/secret", 0))
	revision := alice.pollChanges("/run", 0, 0).GetRevision()
	alice.removeTree("/run/staging/secret")
	require.Empty(t, alice.saveFile(&pb.FileUpdate{Path: []byte("/run/out"), RenamedFrom: []byte("/run/staging")}).GetErrorMessage())
	require.Equal(t, "/run/staging", string(alice.switchToBob().pollChanges("/run", revision, 0).GetRemovals()[0].GetPath()))
}
