package catalog_test

import (
	"fmt"
	"math"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// startGroupSession returns alice, who with bob is in flash. Anyone may save in /flash, which has that group.
func startGroupSession(s session) session {
	s.addGroup("flash", "alice", "bob")
	s.addGroup("other", "mallory")
	attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o777}
	s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_MakeDirectory{
		MakeDirectory: &pb.MakeDirectoryRequest{Path: []byte("/flash"), Attributes: attributes},
	}})
	require.NoError(s.t, s.setTreeGroup("/flash", "flash"))
	return s
}

func (s session) setTreeGroup(path, group string) error {
	return s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(path), Group: &group, Recursive: true})
}

func (s session) configureGroup(request *pb.ConfigureUserGroupRequest) error {
	_, err := s.Propose(s.t.Context(), &pb.Command{Operation: &pb.Command_ConfigureUserGroup{ConfigureUserGroup: request}})
	return err
}

func (s session) limitFlash(quotaBytes int64) {
	require.NoError(s.t, s.configureGroup(&pb.ConfigureUserGroupRequest{Group: "flash", QuotaBytes: &quotaBytes, Owner: new("alice")}))
}

func (s session) changeMembers(group string, isRemoval bool, users ...string) error {
	request := &pb.ChangeUserGroupRequest{Group: group, Users: users, Remove: isRemoval}
	return s.propose(&pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: request}})
}

func (s session) requireFlashUsage(expected int64) {
	s.t.Helper()
	groups, err := s.GetView().ListUserGroups()
	require.NoError(s.t, err)
	require.Equal(s.t, "flash", groups[0].GetName())
	require.Equal(s.t, expected, groups[0].GetUsedBytes())
}

func (s session) proposeSave(path string, extentCount int) error {
	return s.propose(s.NewSaveCommand(s.ctx, s.token, catalogtest.NewFile(path, extentCount)))
}

func TestGroupQuotaAdmitsEveryGrowth(t *testing.T) {
	alice := startGroupSession(startSession(t))
	bob := alice.switchUser("bob")
	alice.limitFlash(500)
	require.NoError(t, alice.proposeSave("/flash/a", 3))
	require.NoError(t, bob.proposeSave("/flash/run/b", 2))
	require.NoError(t, bob.proposeSave("/own/c", 1))
	alice.requireFlashUsage(500)

	require.ErrorContains(t, bob.proposeSave("/flash/d", 1), "the group flash uses 500")
	requireErrorCode(t, connect.CodeResourceExhausted, bob.setTreeGroup("/own", "flash"))
	_, err := bob.OpenUpload(bob.ctx, &pb.OpenUploadRequest{Root: []byte("/flash/new/run"), RemainingBytes: 1}, math.MaxInt32)
	requireErrorCode(t, connect.CodeResourceExhausted, err)

	require.NoError(t, bob.moveTree("/flash/run", "/moved"), "a file keeps its group")
	alice.requireFlashUsage(500)
	require.NoError(t, bob.removeTree("/moved"))
	alice.requireFlashUsage(300)
	require.NoError(t, bob.setTreeGroup("/own", "flash"))
	requireErrorCode(t, connect.CodeResourceExhausted, bob.restore("/moved", ""))

	alice.limitFlash(100)
	require.NoError(t, alice.proposeSave("/flash/a", 2), "a group above its quota may shrink")
	require.NoError(t, bob.setTreeGroup("/own", ""))
	alice.requireFlashUsage(200)
}

func TestOnlyMembersUseAGroupsQuota(t *testing.T) {
	alice := startGroupSession(startSession(t))
	bob, mallory := alice.switchUser("bob"), alice.switchUser("mallory")
	alice.limitFlash(500)
	require.NoError(t, mallory.proposeSave("/flash/large", 9))
	alice.requireFlashUsage(0)
	requireErrorCode(t, connect.CodeResourceExhausted, alice.changeMembers("flash", false, "mallory"))

	require.NoError(t, bob.proposeSave("/flash/b", 2))
	require.NoError(t, alice.changeMembers("flash", true, "bob"))
	alice.requireFlashUsage(200)
	require.NoError(t, bob.proposeSave("/flash/later", 9))
	alice.requireFlashUsage(200)
	require.NoError(t, bob.removeTree("/flash/b"))
	require.NoError(t, bob.removeTree("/flash/later"))
	alice.requireFlashUsage(0)
}

func TestOwnerManagesOnlyTheirGroup(t *testing.T) {
	alice := startGroupSession(startSession(t))
	requireErrorCode(t, connect.CodePermissionDenied, alice.changeMembers("flash", false, "mallory"))
	alice.limitFlash(0)
	requireErrorCode(t, connect.CodePermissionDenied, alice.switchUser("bob").changeMembers("flash", true, "alice"))
	requireErrorCode(t, connect.CodePermissionDenied, alice.changeMembers("other", false, "alice"))
	requireErrorCode(t, connect.CodePermissionDenied, alice.changeMembers("new", false, "alice"))
	require.NoError(t, alice.changeMembers("flash", true, "alice", "bob"))
	require.NoError(t, alice.changeMembers("flash", false, "mallory"), "an empty group keeps its owner")

	requireErrorCode(t, connect.CodeNotFound, alice.configureGroup(&pb.ConfigureUserGroupRequest{Group: "flsah", QuotaBytes: new(int64(1))}))
	requireErrorCode(t, connect.CodeNotFound, alice.configureGroup(&pb.ConfigureUserGroupRequest{Group: "flash", Owner: new("nobody")}))
	require.NoError(t, alice.configureGroup(&pb.ConfigureUserGroupRequest{Group: "flash", Owner: new("")}))
	requireErrorCode(t, connect.CodePermissionDenied, alice.changeMembers("flash", false, "alice"))
}

func TestGroupsOfAnEarlierFormatAreCountedWhileFilesChange(t *testing.T) {
	const directoryCount, fileCount = 3, 4000
	s := startGroupSession(startFormat4Session(t))
	for directory := range directoryCount {
		var updates []*pb.FileUpdate
		for index := range fileCount {
			updates = append(updates, catalogtest.NewFile(fmt.Sprintf("/flash/%d/%04d", directory, index), 1))
		}
		s.SaveFiles(s.ctx, s.token, updates...)
	}
	s.Log.CommandFormat = 0
	require.NoError(t, s.moveTree("/flash/0/0000", "/flash/2/counted"))
	require.NoError(t, s.moveTree("/flash/2/3999", "/flash/0/uncounted"))
	require.NoError(t, s.removeTree("/flash/2/3998"))
	require.NoError(t, s.removeTree("/flash/1"))
	require.True(t, s.GetView().IsCountingGroups())
	require.NoError(t, s.GetView().CheckDirectories())

	s.AdvanceTime(1)
	require.False(t, s.GetView().IsCountingGroups())
	s.requireFlashUsage((2*fileCount - 1) * catalogtest.ExtentLength)
	require.NoError(t, s.restore("/flash/1", ""))
	s.requireFlashUsage((3*fileCount - 1) * catalogtest.ExtentLength)
}

func TestGroupQuotaAdmitsAnUploadIntoATreeWithAnotherGroup(t *testing.T) {
	s := startGroupSession(startSession(t))
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: &pb.ChangeUserGroupRequest{Group: "castro", Users: []string{"alice"}}}})
	s.saveOneExtentFiles("/flash/castro/file")
	s.limitFlash(catalogtest.ExtentLength)
	request := &pb.OpenUploadRequest{Root: []byte("/flash"), Kind: pb.UploadKind_UPLOAD_KIND_TREE, RemainingBytes: 2 * catalogtest.ExtentLength}
	_, err := s.OpenUpload(s.ctx, request, 1<<40)
	requireErrorCode(t, connect.CodeResourceExhausted, err)
	require.NoError(t, s.setTreeGroup("/flash/castro", "castro"))
	_, err = s.OpenUpload(s.ctx, request, 1<<40)
	require.NoError(t, err)
}

func TestUserOverQuotaCanAbortARun(t *testing.T) {
	s := startSession(t)
	s.addGroup("flash", "alice")
	s.saveEmptyFiles("/earlier/%04d", 5000)
	s.completeUpload()
	p := s.startWatch("disk", "attempt", 0, 1)
	for index := range 60 {
		p.stage(fmt.Sprint("/run/plt", index), "a=1")
	}
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: &pb.SetQuotaRequest{Name: "alice", QuotaBytes: 1}}})
	require.NoError(t, s.abortUploads("/run"))
}
