package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestDepotPromisesEachEpochToOneActivation(t *testing.T) {
	directory := Directory(t.TempDir())
	require.NoError(t, directory.savePeers(peers{}))
	_, err := directory.raiseEpoch(3)
	require.NoError(t, err)
	requestPromise := func(epoch uint64, activationID string) (promisedID string) {
		restarted := &managerListService{directory: directory, fence: &depot.EpochFence{}}
		request := &pb.ListKnownManagersRequest{Promise: &pb.EpochPromise{Epoch: epoch, ActivationId: activationID}}
		response, err := restarted.ListKnownManagers(t.Context(), request)
		require.NoError(t, err)
		return response.GetPromise().GetActivationId()
	}

	require.Empty(t, requestPromise(3, "first"), "the depot has heard of that epoch")
	require.Equal(t, "first", requestPromise(4, "first"))
	require.Equal(t, "first", requestPromise(4, "second"))
	require.Equal(t, "second", requestPromise(5, "second"))
	require.Equal(t, "second", requestPromise(4, "first"))
}
