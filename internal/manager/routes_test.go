package manager

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestFollowerThatKnowsNoStagedOutputsIsToldToUpgrade(t *testing.T) {
	_, err := followerCheck{}.PollChanges(t.Context(), &pb.PollChangesRequest{Path: []byte("/run"), AfterRevision: 1, WaitNanos: 1})

	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
}
