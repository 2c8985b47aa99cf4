package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalIsIncompleteWithoutTheItemsOfAnotherUser(t *testing.T) {
	items := []TrashItem{{ID: 1, RemovedBy: "alice", savedRevision: 10, removedRevision: 20}}
	require.True(t, selectLastRemoval(items, map[string]uint64{"bob": 21}).isIncomplete)
	require.False(t, selectLastRemoval(items, map[string]uint64{"bob": 9}).isIncomplete)
}
