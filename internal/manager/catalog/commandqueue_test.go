package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestBulkCommandsAreSpacedOnlyWhileAnotherUserIsActive(t *testing.T) {
	var pacer bulkPacer
	now, command := time.Now(), &pb.Command{Caller: &pb.Caller{Name: "alice"}, Operation: &pb.Command_SaveFiles{}}
	reserveThree := func(expectedCost time.Duration) (delays []time.Duration) {
		for range 3 {
			delay, cost := pacer.scheduleCommand(command, 2000, now)
			require.Equal(t, expectedCost, cost)
			delays = append(delays, delay)
		}
		return delays
	}
	pacer.recordRequest("alice", now)
	pacer.recordBulkCommand(command, 1000, 5*time.Millisecond)
	require.Equal(t, []time.Duration{0, 0, 0}, reserveThree(10*time.Millisecond/loneUserDivisor))

	pacer.recordRequest("bob", now)
	pacer.recordRequest("alice", now)
	pacer.recordRequest("alice", now)
	require.Equal(t, []time.Duration{0, 30 * time.Millisecond, 60 * time.Millisecond}, reserveThree(10*time.Millisecond))

	delay, _ := pacer.scheduleCommand(&pb.Command{Caller: &pb.Caller{Name: "bob"}, Operation: &pb.Command_SaveFiles{}}, 2000, now)
	require.Zero(t, delay, "the catalog idles while two users have bulk commands")

	now = now.Add(activityWindow + 1)
	require.Equal(t, []time.Duration{0, 0, 0}, reserveThree(10*time.Millisecond/loneUserDivisor))
}

func TestPagesOfATaskAndItsCopiesAreSpacedAsOneSeries(t *testing.T) {
	var pacer bulkPacer
	now := time.Now()
	page := &pb.Command{Operation: &pb.Command_AdvanceTask{AdvanceTask: &pb.AdvanceTaskCommand{Owner: "alice"}}}
	pacer.recordRequest("bob", now)
	var delays []time.Duration
	for _, command := range []*pb.Command{page, {Operation: &pb.Command_AddReplicas{}}, page} {
		delay, _ := pacer.scheduleCommand(command, 1, now)
		delays = append(delays, delay)
	}
	require.Equal(t, []time.Duration{0, bulkTimeFactor * minCommandCost, 2 * bulkTimeFactor * minCommandCost}, delays)
}
