package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

func TestFenceListsEarlierAllocationsAndRefusesLaterOnes(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 1<<20)
	startBatch := func(tag uint64, id exnode.AllocationID) (commit func() error) {
		batch := s.NewBatch(tag)
		require.NoError(t, batch.Add(id, 1, &memorySource{[]byte{1}}))
		return func() error {
			results, _ := batch.Commit(0)
			return results[0]
		}
	}
	require.NoError(t, startBatch(8, exnode.AllocationID{1})())
	require.NoError(t, startBatch(7, exnode.AllocationID{2})())
	commitOvertaken := startBatch(7, exnode.AllocationID{3})

	ids, cursor := s.FenceTags([]uint64{7}, 0, 1)
	require.Empty(t, ids)
	ids, cursor = s.FenceTags([]uint64{7}, cursor, 1)
	require.Equal(t, []exnode.AllocationID{{2}}, ids)
	require.Zero(t, cursor)
	require.ErrorIs(t, commitOvertaken(), depoterr.ErrAbsent)
	require.NoError(t, startBatch(8, exnode.AllocationID{4})())
}
