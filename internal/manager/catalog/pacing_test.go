package catalog_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// followerLog applies each command at the leader too.
type followerLog struct {
	*catalogtest.Log
	leader *catalogtest.Log
}

func (followerLog) IsLeader() bool { return false }

func (l followerLog) Propose(ctx context.Context, command []byte) (consensus.Result, error) {
	if _, err := l.leader.Propose(ctx, command); err != nil {
		return consensus.Result{}, err
	}
	return l.Log.Propose(ctx, command)
}

// startPacer returns once earlier requests no longer count as activity.
func startPacer(t *testing.T, paced *catalog.Catalog) {
	var running sync.WaitGroup
	running.Go(func() { paced.RunPacer(t.Context()) })
	t.Cleanup(running.Wait)
	time.Sleep(3 * time.Second)
}

func readAs(ctx context.Context, t *testing.T, source *catalog.Catalog, user string) {
	view, err := source.OpenView(catalogtest.WithUser(ctx, user))
	require.NoError(t, err)
	view.Close()
}

func TestTaskAndRuleTakeSmallerStepsWhileAUserIsActive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 1500
		s := startSession(t)
		s.saveEmptyFiles("/run/%04d", fileCount)
		s.completeUpload()
		id := s.startAugment("/run", &pb.PolicyChange{})
		startPacer(t, s.Catalog)
		countPageFiles := func() int64 {
			before := s.getTask(id).GetApplied().GetFiles()
			require.NoError(t, s.advanceTask(id))
			return s.getTask(id).GetApplied().GetFiles() - before
		}
		readAs(catalog.WithoutPacing(t.Context()), t, s.Catalog, "bob")
		require.Greater(t, countPageFiles(), int64(500), "bob only waits for the task")
		readAs(t.Context(), t, s.Catalog, "bob")
		require.Less(t, countPageFiles(), int64(50))
		s.advanceTaskTo(id, pb.TaskState_TASK_STATE_RUNNING)
		require.Equal(t, map[string]int{"4 []": fileCount}, s.countPlacements("/run"))

		s.addRule(newRuleRequest("/run", "site-05"))
		s.advanceRuleScans()
		require.Less(t, s.countPlacements("/run")["4 [site-05]"], 100)
		s.finishRuleScans()
		require.Equal(t, map[string]int{"4 [site-05]": fileCount}, s.countPlacements("/run"))
	})
}

func TestLeaderLearnsOfAUserWhoOnlyReadsAtAFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fullSize = 1000
		leader, fixture := catalogtest.New(t), catalogtest.New(t)
		follower := catalog.New(fixture.Store, followerLog{fixture.Log, leader.Log})
		startPacer(t, leader.Catalog)
		startPacer(t, follower)
		_, err := follower.Propose(t.Context(), &pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}})
		require.NoError(t, err)
		readAs(t.Context(), t, follower, "bob")
		require.Equal(t, fullSize, leader.ShrinkBatch(t.Context(), fullSize))
		time.Sleep(time.Second)
		require.Less(t, leader.ShrinkBatch(t.Context(), fullSize), fullSize/10)
		require.Equal(t, fullSize, leader.ShrinkBatch(catalog.WithoutPacing(t.Context()), fullSize), "repair keeps its batches")
		time.Sleep(2 * time.Second)
		require.Equal(t, fullSize, leader.ShrinkBatch(t.Context(), fullSize))
	})
}

func TestProposeInBatchesReturnsTheItemsFromTheFailedCommandOn(t *testing.T) {
	rest, err := catalog.ProposeInBatches(t.Context(), catalogtest.New(t).Catalog, []int64{0, 0, -1, 0, 0}, 2, func(part []int64) *pb.Command {
		return &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: &pb.AddReplicasCommand{ValidityNanos: part[0]}}}
	})
	require.ErrorContains(t, err, "confirmed")
	require.Equal(t, []int64{-1, 0, 0}, rest)
}
