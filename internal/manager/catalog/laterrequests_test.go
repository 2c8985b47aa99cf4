package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRestoreVoidsOnlyEarlierExpiries(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/file", "/tree/kept", "/tree/sub/moved-out", "/tree/set-again", "/tree/saved-again", "/moved-in")
	require.NoError(t, s.setRetention("/", time.Minute))
	for _, path := range []string{"/file", "/tree"} {
		require.NoError(t, s.removeTree(path))
		require.NoError(t, s.restore(path, ""))
	}
	require.NoError(t, s.moveTree("/tree/sub/moved-out", "/moved-out"))
	require.NoError(t, s.moveTree("/moved-in", "/tree/moved-in"))
	require.NoError(t, s.setRetention("/tree/set-again", time.Minute))
	s.renewRetention("/tree/saved-again", time.Second)
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/tree/moved-in", "/tree/set-again"}, s.listTrash())
}

func TestOutputThatIsRestoredDuringItsExpiryStaysWhole(t *testing.T) {
	s := startSession(t)
	s.startWatch("disk", "attempt", 0, 1).publish("/run/plt", "a=1", "b=2", "c=3")
	require.NoError(t, s.setRetention("/run", time.Minute))
	s.AdvanceTime(time.Hour)
	firstBatch := s.planExpiry()
	firstBatch.GetExpireFiles().Contents = firstBatch.GetExpireFiles().GetContents()[:1]
	s.MustPropose(t.Context(), firstBatch)
	require.NoError(t, s.restore("/run/plt", ""))
	require.NoError(t, s.moveTree("/run/plt/a", "/run/plt/renamed")) // which makes it an ordinary directory
	s.expireAfter(time.Hour)
	require.Empty(t, s.listTrash())
}

func TestRetentionOfAVersionSparesItsUnchangedFiles(t *testing.T) {
	s := startSession(t)
	s.startExpiringPublisher(0).publish("/run/plt", "same=1", "changed=1")
	s.startExpiringPublisher(time.Minute).publish("/run/plt", "same=1", "changed=2", "new=1")
	require.Zero(t, s.getContent("/run/plt/same").ExpiresAt)
	require.NotZero(t, s.getContent("/run/plt/changed").ExpiresAt)
	s.expireAfter(time.Hour)
	require.Len(t, s.listTexts("/run/plt"), 3)
}

func TestExpiryRemovesTheDirectoriesThatItEmpties(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/runs/1/a/file", "/runs/1/b/file", "/runs/2/a/file", "/runs/2/b/kept", "/runs/3/file")
	s.mustSaveFile(newDirectoryUpdate("/runs/1/empty", 0o755))
	for _, path := range []string{"/runs/1", "/runs/2", "/runs/3"} {
		require.NoError(t, s.setRetention(path, time.Minute))
	}
	require.NoError(t, s.setRetention("/runs/2/b/kept", 0))
	s.mustSaveFile(newDirectoryUpdate("/runs/3/later", 0o755))
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/runs/", "/runs/2/", "/runs/2/b/", "/runs/2/b/kept", "/runs/3/", "/runs/3/later/"}, s.listSortKeys())
	require.NoError(t, s.restore("/runs/1/a/file", ""))
}

// openTreeUpload starts an upload that saves the directory root.
func (s session) openTreeUpload(root string, retention time.Duration) session {
	request := &pb.OpenUploadRequest{Root: []byte(root), Policy: &pb.Policy{RetentionNanos: int64(retention)}}
	response, err := s.OpenUpload(s.ctx, request, 1<<40)
	require.NoError(s.t, err)
	s.token = response.GetToken()
	return s
}

func (s session) saveSymlink(path string) {
	attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_SYMLINK, LinkTarget: []byte("target")}
	s.mustSaveFile(&pb.FileUpdate{Path: []byte(path), Commit: &pb.FileCommit{Attributes: attributes}})
}

func TestExpirySparesEntriesThatWereSavedWithoutARetention(t *testing.T) {
	s := startSession(t)
	s.openTreeUpload("/put", time.Minute).saveOneExtentFiles("/put/scratch/file")
	s.saveOneExtentFiles("/set/file")
	require.NoError(t, s.setRetention("/set", time.Minute))
	s.saveSymlink("/put/link")
	s.saveSymlink("/set/link")
	s.openTreeUpload("/put", time.Minute).saveSymlink("/put/link")
	require.NoError(t, s.moveTree("/set", "/renamed"))
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/put/", "/put/link", "/renamed/", "/renamed/link"}, s.listSortKeys())
}

func TestTreeOfSeveralUploadsExpiresWithItsLastFile(t *testing.T) {
	s := startSession(t)
	s.openTreeUpload("/runs/42", time.Minute).saveOneExtentFiles("/runs/42/a/file")
	later := s.openTreeUpload("/runs/42", 2*time.Minute)
	later.saveOneExtentFiles("/runs/42/b/file")
	later.saveSymlink("/runs/42/link")
	s.expireAfter(time.Hour)
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/runs/"}, s.listSortKeys())
}

func TestNeverOutlastsASaveWithoutARetention(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/touched", "/overwritten", "/expiring")
	require.NoError(t, s.setRetention("/", 0))
	require.NoError(t, s.setRetention("/expiring", time.Minute))
	s.renewRetention("/expiring", 0)
	s.renewRetention("/touched", 0)
	s.saveOneExtentFiles("/overwritten")
	require.NoError(t, s.setPolicy("/", &pb.PolicyChange{RetentionNanos: new(int64(time.Minute)), KeepsChosenRetention: true}, 1<<20))
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/overwritten", "/touched"}, s.listSortKeys())
}

func TestStagedVersionInheritsALongerLife(t *testing.T) {
	s := startSession(t)
	p := s.startExpiringPublisher(time.Minute)
	p.publish("/run/plt", "a=1")
	seal := p.stage("/run/plt", "a=1", "b=1")
	require.NoError(t, s.setRetention("/run/plt", 0))
	p.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, "/run/plt", seal)
	s.expireAfter(time.Hour)
	require.Len(t, s.listTexts("/run/plt"), 2)
}

func TestTaskCoversAFileThatIsChangedAfterARenameOfItsTree(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/run/file")
	id := s.startAugment("/run", &pb.PolicyChange{Replicas: 4})
	require.NoError(t, s.moveTree("/run", "/renamed"))
	require.NoError(t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte("/renamed/file"), ModeChanges: []*pb.ModeChange{{ClearBits: 0o077}}}))
	s.applyTask(id)
	s.requirePlacement("/renamed/file", 4)
}

func TestWithdrawnReplicasPassToAnotherReaderOnlyWithinTheQuota(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/run/a", "/run/b")
	bob, carol := s.switchUser("bob"), s.switchUser("carol")
	s.addGroup("readers", "carol")
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: &pb.SetQuotaRequest{Name: "carol", QuotaBytes: 3 * catalogtest.ExtentLength}}})
	bob.applyTask(bob.startAugment("/run", &pb.PolicyChange{Replicas: 5}))
	carol.applyTask(carol.startAugment("/run", &pb.PolicyChange{Replicas: 5}))
	id := bob.startTask(pb.TaskKind_TASK_KIND_TRIM, "/run", &pb.PolicyChange{Trim: true, Replicas: 3})
	bob.applyTask(id)
	s.requirePlacement("/run/a", 5)
	s.requirePlacement("/run/b", 3)
	require.Len(t, collectAll(t, s.GetView().ScanTaskContents(s.getTask(id), 0)), 2)
}

func TestTrimKeepsOnlyWhatALaterAugmentAskedFor(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/run/pinned", "/run/raised")
	s.applyTask(s.startAugment("/run", &pb.PolicyChange{Replicas: 5}))
	id, bob := s.startTask(pb.TaskKind_TASK_KIND_TRIM, "/run", &pb.PolicyChange{Trim: true}), s.switchUser("bob")
	bob.applyTask(bob.startAugment("/run/pinned", &pb.PolicyChange{Sites: []string{"site-01"}}))
	bob.applyTask(bob.startAugment("/run/raised", &pb.PolicyChange{Replicas: 4}))
	s.applyTask(id)
	s.requirePlacement("/run/pinned", 3, "site-01")
	s.requirePlacement("/run/raised", 4)
}

func TestPrivateSuccessorDropsAReadersAddition(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/saved", "/moved")
	bob := s.switchUser("bob")
	bob.applyTask(bob.startAugment("/", &pb.PolicyChange{}))
	for _, path := range []string{"/saved", "/private"} {
		update := catalogtest.NewFile(path, 2)
		update.Commit.Attributes.Mode = 0o600
		s.mustSaveFile(update)
	}
	require.NoError(t, s.moveTree("/private", "/moved"))
	require.Zero(t, s.getUsage("bob"))
}

func TestRepeatedRetentionCanKeepWhatWasChosen(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/run/expiring", "/run/kept")
	change := &pb.PolicyChange{RetentionNanos: new(int64(time.Hour)), KeepsChosenRetention: true}
	require.NoError(t, s.setPolicy("/run", change, 1<<20))
	require.NoError(t, s.setRetention("/run/kept", 0))
	for range 4 {
		s.expireAfter(40 * time.Minute)
		require.NoError(t, s.setPolicy("/run", change, 1<<20))
	}
	require.Equal(t, []string{"/run/expiring"}, s.listTrash())
}

func (s session) startTimedAugment(path string) (taskID uint64) {
	request := newRuleRequest(path, "site-05")
	request.OmitsFutureFiles, request.LifetimeNanos = true, int64(time.Hour)
	return s.getRule(s.addRule(request)).GetTaskId()
}

func TestTimedAugmentFollowsRenames(t *testing.T) {
	s := startSession(t)
	s.saveEmptyFiles("/run/m/%04d", 1500)
	s.saveEmptyFiles("/run/z/%d", 2)
	s.completeUpload()
	id := s.startTimedAugment("/run")
	require.NoError(t, s.advanceTask(id))
	require.NoError(t, s.moveTree("/run", "/renamed"))
	require.NoError(t, s.advanceTask(id))
	require.NoError(t, s.moveTree("/renamed/z", "/renamed/a"))
	s.applyTask(id)
	require.Equal(t, map[string]int{"3 [site-05]": 1502}, s.countPlacements("/renamed"))
	require.EqualValues(t, 1502, s.getTask(id).GetApplied().GetFiles())
}

func TestTimedAugmentFailsIfItsTreeIsRemovedOrTrimmed(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/removed/file", "/trimmed/file")
	id := s.startTimedAugment("/removed")
	require.NoError(t, s.removeTree("/removed"))
	s.advanceTaskTo(id, pb.TaskState_TASK_STATE_FAILED)
	require.EqualValues(t, connect.CodeNotFound, s.getTask(id).GetProgress().GetErrorCode())

	id = s.startTimedAugment("/trimmed")
	s.applyTask(id)
	require.Len(t, collectAll(t, s.GetView().ScanTaskContents(s.getTask(id), 0)), 1)
	s.applyTask(s.startTask(pb.TaskKind_TASK_KIND_TRIM, "/trimmed", &pb.PolicyChange{Trim: true, Sites: []string{"site-05"}}))
	_, _, err := catalog.Collect(s.GetView().ScanTaskContents(s.getTask(id), 0), -1)
	requireErrorCode(t, connect.CodeAborted, err)
}

func TestOneUsersRulesLeaveRoomForAnothers(t *testing.T) {
	alice := startSession(t)
	alice.saveOneExtentFiles("/run/file")
	bob := alice.switchUser("bob")
	for range 64 {
		bob.applyTask(bob.startTimedAugment("/run"))
	}
	alice.applyTask(alice.startTimedAugment("/run"))
	bob.advanceTaskTo(bob.startTimedAugment("/run"), pb.TaskState_TASK_STATE_FAILED)
	require.Len(t, alice.getContent("/run/file").RulePins, 65)
}

func TestCancellationKeepsWhatALaterAugmentAskedFor(t *testing.T) {
	for _, test := range []struct {
		laterUser, expectedPayer string
		change                   *pb.PolicyChange
	}{
		{"bob", "bob", &pb.PolicyChange{Sites: []string{"site-05"}}}, {"bob", "bob", &pb.PolicyChange{Replicas: 4}}, {"carol", "carol", &pb.PolicyChange{Replicas: 4}},
	} {
		s := startSession(t)
		s.saveOneExtentFiles("/run/again", "/run/once")
		bob, later := s.switchUser("bob"), s.switchUser(test.laterUser)
		id := bob.startAugment("/run", test.change)
		bob.applyTask(id)
		later.applyTask(later.startAugment("/run/again", test.change))
		require.NoError(t, bob.cancelTask(id))
		s.requirePlacement("/run/once", 3)
		content := s.getContent("/run/again")
		require.Equal(t, []int{4, 1}, []int{content.Policy.TargetReplicas, content.GetAddition(test.expectedPayer).Replicas})
		require.Len(t, content.Policy.PinnedSites, len(test.change.GetSites()))

		later.applyTask(later.startTask(pb.TaskKind_TASK_KIND_TRIM, "/run/again", &pb.PolicyChange{Trim: true}))
		s.requirePlacement("/run/again", 3)
	}
}

func TestReaderIsRefundedOnlyForPinsThatAddedAReplica(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/file")
	bob := s.switchUser("bob")
	bob.applyTask(bob.startAugment("/file", &pb.PolicyChange{Sites: []string{"site-01", "site-05"}}))
	bob.applyTask(bob.startTask(pb.TaskKind_TASK_KIND_TRIM, "/file", &pb.PolicyChange{Trim: true, Sites: []string{"site-01"}}))
	s.requirePlacement("/file", 4, "site-05")
	bob.applyTask(bob.startTask(pb.TaskKind_TASK_KIND_TRIM, "/file", &pb.PolicyChange{Trim: true, Sites: []string{"site-05"}}))
	s.requirePlacement("/file", 3)
}

func TestSuccessorDropsTheAdditionOfAUserWhoMayNotReadIt(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/file")
	s.mustSaveFile(newDirectoryUpdate("/private", 0o700))
	bob := s.switchUser("bob")
	bob.applyTask(bob.startAugment("/file", &pb.PolicyChange{}))
	require.NoError(t, s.moveTree("/file", "/private/file"))
	s.mustSaveFile(catalogtest.NewFile("/private/file", 2))
	s.requirePlacement("/private/file", 3)
	require.Zero(t, s.getUsage("bob"))
}

func TestReadersPinYieldsToASuccessorThatItsSiteCannotHold(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/file")
	s.mustSaveFile(catalogtest.NewFile("/larger", 8))
	s.completeUpload()
	for _, pin := range []struct{ user, site string }{{"carol", "site-04"}, {"bob", "site-05"}} {
		reader := s.switchUser(pin.user)
		reader.applyTask(reader.startAugment("/file", &pb.PolicyChange{Sites: []string{pin.site}}))
		reader.completeUpload()
	}
	space := s.NewSpace(1 << 30)
	for _, site := range space.GetSites() {
		if site.GetSite() == "site-05" {
			site.CapacityBytes, site.FreeBytes = 2*catalogtest.ExtentLength, 2*catalogtest.ExtentLength
		}
	}
	s.MustPropose(s.ctx, &pb.Command{Space: space, Operation: &pb.Command_Move{Move: &pb.MoveRequest{Source: []byte("/larger"), Destination: []byte("/file")}}})
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: &pb.ReassessExtentsCommand{}}})
	s.requirePlacement("/file", 4, "site-04")
}

func TestOwnPartOfAnotherUsersTrashItemIsListedAndKept(t *testing.T) {
	alice := startSession(t)
	alice.mustSaveFile(newDirectoryUpdate("/run", 0o777))
	alice.saveOneExtentFiles("/run/data")
	bob := alice.switchUser("bob")
	bob.saveOneExtentFiles("/run/analysis")
	require.NoError(t, alice.removeTree("/run"))
	view := alice.GetView()
	parts := collectAll(t, view.ScanOwnParts(view.NewAccess(&pb.Caller{Name: "bob"}), collectAll(t, view.ScanTrash("/", ""))[0]))
	require.Len(t, parts, 1)
	require.Equal(t, "/run/analysis", parts[0].Entry.Path)
	result := alice.MustPropose(alice.ctx, &pb.Command{Operation: &pb.Command_EmptyTrash{EmptyTrash: &pb.EmptyTrashRequest{Path: []byte("/")}}})
	require.EqualValues(t, 1, result.GetEmptyTrash().GetKeptItems())
	require.NoError(t, bob.restore("/run/analysis", ""))
}

func TestStagedVersionInheritsALaterChangeOfPolicy(t *testing.T) {
	s := startSession(t)
	p := s.startWatch("disk", "attempt", 0, 1)
	p.publish("/run/chk", "a=1", "b=1")
	seal := p.stage("/run/chk", "a=2", "b=2")
	require.NoError(t, s.setPolicy("/run/chk/a", &pb.PolicyChange{MinReplicas: 4}, 1<<20))
	s.applyTask(s.startAugment("/run/chk/b", &pb.PolicyChange{Sites: []string{"site-05"}}))
	p.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, "/run/chk", seal)
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ReassessExtents{ReassessExtents: &pb.ReassessExtentsCommand{}}})
	require.Equal(t, 4, s.getContent("/run/chk/a").Policy.MinReplicas)
	s.requirePlacement("/run/chk/b", 4, "site-05")
}
