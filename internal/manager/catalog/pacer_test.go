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
	reserveThree := func() []time.Duration {
		return []time.Duration{pacer.reserveStart(command, now), pacer.reserveStart(command, now), pacer.reserveStart(command, now)}
	}
	pacer.recordRequest("alice", now)
	pacer.recordBulkCommand(command, 10*time.Millisecond)
	require.Equal(t, []time.Duration{0, 0, 0}, reserveThree())

	pacer.recordRequest("bob", now)
	pacer.recordRequest("alice", now)
	pacer.recordRequest("alice", now)
	require.Equal(t, []time.Duration{0, 30 * time.Millisecond, 60 * time.Millisecond}, reserveThree())

	now = now.Add(activityWindow + 1)
	require.Equal(t, []time.Duration{0, 0, 0}, reserveThree())
}
