package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestBulkCommandsAreSpacedOnlyWhileAnotherUserIsActive(t *testing.T) {
	var pacer Pacer
	now, command := time.Now(), &pb.Command{Caller: &pb.Caller{Name: "alice"}, Operation: &pb.Command_SaveFiles{}}
	reserveThree := func(expectedCost time.Duration) (delays []time.Duration) {
		for range 3 {
			delay, cost := pacer.ScheduleCommand(command, 2*minBulkCommandBytes, false, now)
			require.Equal(t, expectedCost, cost)
			delays = append(delays, delay)
		}
		return delays
	}
	pacer.RecordRead("alice", now)
	pacer.RecordCommand(command, minBulkCommandBytes, now.Add(-5*time.Millisecond), now)
	require.Equal(t, []time.Duration{0, 0, 0}, reserveThree(10*time.Millisecond/loneUserDivisor))

	pacer.RecordRead("bob", now)
	pacer.RecordRead("alice", now)
	pacer.RecordRead("alice", now)
	require.Equal(t, []time.Duration{0, 30 * time.Millisecond, 60 * time.Millisecond}, reserveThree(10*time.Millisecond))

	delay, _ := pacer.ScheduleCommand(&pb.Command{Caller: &pb.Caller{Name: "bob"}, Operation: &pb.Command_SaveFiles{}}, 2*minBulkCommandBytes, false, now)
	require.Zero(t, delay, "the catalog idles while two users have bulk commands")

	now = now.Add(activityWindow + 1)
	require.Equal(t, []time.Duration{0, 0, 0}, reserveThree(10*time.Millisecond/loneUserDivisor))
}

func TestBackgroundCommandsAreOneSeriesBesideAUsersBulkCommands(t *testing.T) {
	var pacer Pacer
	now := time.Now()
	upload := &pb.Command{Caller: &pb.Caller{Name: "bob"}, Operation: &pb.Command_SaveFiles{}}
	for index, command := range []*pb.Command{
		{Operation: &pb.Command_AdvanceTask{AdvanceTask: &pb.AdvanceTaskCommand{Owner: "alice"}}},
		{Operation: &pb.Command_AddReplicas{AddReplicas: &pb.AddReplicasCommand{}}},
		{Operation: &pb.Command_ExpireFiles{}},
		{Operation: &pb.Command_RemoveReplicas{RemoveReplicas: &pb.RemoveReplicasCommand{}}},
		{Operation: &pb.Command_CollectEntries{}},
	} {
		require.True(t, IsBackgroundCommand(command))
		pacer.RecordCommand(command, 1, now.Add(-2*time.Millisecond), now)
		pacer.RecordCommand(upload, minBulkCommandBytes, now, now)
		pacer.ScheduleCommand(upload, minBulkCommandBytes, false, now)
		delay, _ := pacer.ScheduleCommand(command, 1, true, now)
		require.Equal(t, time.Duration(index)*bulkTimeFactor*2*time.Millisecond, delay)
	}
}

func TestBatchesShrinkWithTheTimeOfARead(t *testing.T) {
	var pacer Pacer
	now := time.Now()
	pacer.RecordRead("bob", now)
	for _, sample := range []struct {
		readTime        time.Duration
		expectedDivisor int
	}{
		{time.Millisecond, maxBatchDivisor},
		{time.Second, maxBatchDivisor}, // one stall
		{80 * time.Millisecond, 1},
		{fullBatchTime / 2, 5},
	} {
		pacer.RecordReadTime(sample.readTime)
		require.Equal(t, sample.expectedDivisor, pacer.GetBatchDivisor("alice", now), sample.readTime)
	}
	require.Equal(t, 1, pacer.GetBatchDivisor("bob", now), "only the owner is active")
	require.Equal(t, 1, pacer.GetBatchDivisor("alice", now.Add(activityWindow+1)))
}
