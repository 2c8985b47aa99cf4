package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestDelayedRemovalIsRejected(t *testing.T) {
	f := newReplicaFixture(t, 1)
	f.applyCommands(f.newAddition(4))
	removal := f.newRemoval(0, 3)
	removal.GetRemoveReplicas().ExpiryTime = int64(f.GetView().Time().Add(time.Second))
	f.AdvanceTime(2 * time.Second)

	_, err := f.Propose(t.Context(), removal)

	require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
	require.Len(t, f.listDepots(), 4)
}
