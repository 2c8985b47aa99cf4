package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) startTask(kind pb.TaskKind, path string, change *pb.PolicyChange) uint64 {
	request := &pb.StartTaskRequest{Kind: kind, Path: []byte(path), Change: change}
	return s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_StartTask{StartTask: request}}).GetTaskId()
}

func (s session) startRetentionTask(path string, retention time.Duration) uint64 {
	return s.startTask(pb.TaskKind_TASK_KIND_POLICY, path, &pb.PolicyChange{RetentionNanos: new(int64(retention))})
}

func (s session) applyTask(id uint64) { s.advanceTaskTo(id, pb.TaskState_TASK_STATE_RUNNING) }

func (s session) saveOneExtentFiles(paths ...string) {
	for _, path := range paths {
		s.mustSaveFile(catalogtest.NewFile(path, 1))
	}
}

func TestRetentionTaskSparesLaterSavesAndChanges(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/runs/expired", "/runs/kept", "/runs/overwritten", "/runs/repeated", "/other/file", "/other/tree/file")
	id := s.startRetentionTask("/runs", time.Minute)
	s.saveOneExtentFiles("/runs/new", "/runs/overwritten")
	s.renewRetention("/runs/repeated", time.Second)
	require.NoError(t, s.setRetention("/runs/kept", 0))
	require.NoError(t, s.moveTree("/other/file", "/runs/moved-file"))
	require.NoError(t, s.moveTree("/other/tree", "/runs/moved-tree"))
	require.NoError(t, s.moveTree("/runs", "/renamed"))
	s.applyTask(id)
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/renamed/expired", "/runs/overwritten"}, s.listTrash())
}

func TestRetentionTaskFailsAtFileThatMayHaveComeFromOutside(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/runs/removed", "/other/file")
	id := s.startRetentionTask("/runs", time.Minute)
	require.NoError(t, s.removeTree("/runs/removed"))
	require.NoError(t, s.moveTree("/other/file", "/runs/file"))
	requireErrorCode(t, connect.CodeAborted, s.advanceTask(id))
	require.Zero(t, s.getContent("/runs/file").ExpiresAt)
}

func TestRetentionTaskSparesOutputsThatArePublishedLater(t *testing.T) {
	s := startSession(t)
	p := s.startWatch("disk", "attempt", 0, 1)
	p.publish("/run/plt0", "a=0")
	firstSeal, secondSeal := p.stage("/run/plt1", "a=1"), p.stage("/run/plt2", "a=2")
	id := s.startRetentionTask("/run", time.Minute)
	p.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, "/run/plt1", firstSeal)
	s.applyTask(id)
	p.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, "/run/plt2", secondSeal)
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/run/plt0"}, s.listTrash())
}

func TestRemovalOfRetentionReachesFileThatWasSavedAgainUnchanged(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/runs/file")
	require.NoError(t, s.setRetention("/runs", time.Minute))
	id := s.startRetentionTask("/runs", 0)
	s.renewRetention("/runs/file", time.Minute)
	s.applyTask(id)
	require.Zero(t, s.getContent("/runs/file").ExpiresAt)
}

func TestLowerMinimumSparesLaterSavesAndAugments(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/runs/lowered", "/runs/inherited", "/runs/overwritten", "/runs/augmented", "/runs/set")
	id := s.startTask(pb.TaskKind_TASK_KIND_POLICY, "/runs", &pb.PolicyChange{MinReplicas: 1})
	s.saveOneExtentFiles("/runs/new", "/runs/inherited")
	overwritten := catalogtest.NewFile("/runs/overwritten", 1)
	overwritten.Commit.SetsMinReplicas = true
	s.mustSaveFile(overwritten)
	s.applyTask(s.startAugment("/runs/augmented", &pb.PolicyChange{Replicas: 3}))
	require.NoError(t, s.setPolicy("/runs/set", &pb.PolicyChange{MinReplicas: 3}, 1<<20))
	s.applyTask(id)
	for name, expected := range map[string][]int{"lowered": {1, 1}, "inherited": {1, 1}, "augmented": {1, 3}, "new": {3, 3}, "overwritten": {3, 3}, "set": {3, 3}} {
		policy := s.getContent("/runs/" + name).Policy
		require.Equal(t, expected, []int{policy.MinReplicas, policy.TargetReplicas}, name)
	}
}

func TestTrimAndAugmentYieldToALaterOpposite(t *testing.T) {
	s := startSession(t)
	s.saveOneExtentFiles("/runs/a", "/runs/b")
	trim := &pb.PolicyChange{Trim: true}
	id := s.startAugment("/runs", &pb.PolicyChange{})
	s.applyTask(s.startTask(pb.TaskKind_TASK_KIND_TRIM, "/runs/a", trim))
	s.applyTask(id)
	s.requirePlacement("/runs/a", 3)
	s.requirePlacement("/runs/b", 4)

	id = s.startTask(pb.TaskKind_TASK_KIND_TRIM, "/runs", trim)
	s.applyTask(s.startAugment("/runs/a", &pb.PolicyChange{}))
	s.applyTask(id)
	s.requirePlacement("/runs/a", 4)
	s.requirePlacement("/runs/b", 3)
}

func TestAugmentAddsOneReplicaToOverwrittenFiles(t *testing.T) {
	s := startSession(t)
	s.saveEmptyFiles("/run/%04d", 600)
	s.completeUpload()
	id := s.startAugment("/run", &pb.PolicyChange{})
	require.NoError(t, s.advanceTask(id))
	s = s.switchUser("alice")
	for _, path := range []string{"/run/0000", "/run/0599"} {
		s.mustSaveFile(catalogtest.NewFile(path, 0))
	}
	require.NoError(t, s.moveTree("/run/0001", "/run/renamed"))
	s.applyTask(id)
	require.Equal(t, map[string]int{"4 []": 600}, s.countPlacements("/run"))
}

func TestTasksOfFormat5ContinueAfterTheUpgrade(t *testing.T) {
	fixture := catalogtest.New(t)
	fixture.Log.CommandFormat = 5
	s := startSessionOn(t, fixture)
	s.saveEmptyFiles("/run/%04d", 1500)
	s.completeUpload()
	ids := []uint64{s.startAugment("/run", &pb.PolicyChange{}), s.startRetentionTask("/run", time.Hour), s.startTimedAugment("/run")}
	for _, id := range ids {
		require.NoError(t, s.advanceTask(id))
		require.Zero(t, s.getTask(id).GetStartRevision())
	}
	fixture.Log.CommandFormat = 6
	s = s.switchUser("alice")
	s.mustSaveFile(catalogtest.NewFile("/run/later", 0))
	for _, id := range ids {
		s.applyTask(id)
	}
	require.Equal(t, map[string]int{"4 [site-05]": 1500, "3 []": 1}, s.countPlacements("/run"))
	require.NotZero(t, s.getContent("/run/1499").ExpiresAt)
	require.Zero(t, s.getContent("/run/later").ExpiresAt)
}
