package store

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

func (a testAllocation) addFill(batch *Batch) (*Fill, error) {
	hashes := exnode.BlockHashes(nil).AppendBlocks(a.data)
	return batch.AddFill(a.id, int64(len(a.data)), hashes.Digest(), hashes, func(int) {})
}

func (a testAllocation) getBlock(index int) (offset int64, block []byte) {
	return int64(index) * exnode.BlockSize, a.data[index*exnode.BlockSize : min((index+1)*exnode.BlockSize, len(a.data))]
}

// buildFilledBatch writes the blocks in reverse order. Commit reports the failures.
func (s *testStore) buildFilledBatch(allocations ...testAllocation) *Batch {
	batch := s.NewBatch(0)
	for _, allocation := range allocations {
		fill, err := allocation.addFill(batch)
		for index := exnode.CountBlocks(int64(len(allocation.data))) - 1; index >= 0 && err == nil; index-- {
			err = fill.Write(allocation.getBlock(index))
		}
	}
	return batch
}

func TestOnlyTheFilledBlocksAreReadable(t *testing.T) {
	s, random, errWouldWait := newTestStore(t, t.TempDir(), 16<<20), rand.New(rand.NewPCG(1, 2)), errors.New("would wait")
	for range 30 {
		allocation, batch := s.generateAllocations(1, 1+random.IntN(8*exnode.BlockSize))[0], s.NewBatch(0)
		fill, err := allocation.addFill(batch)
		require.NoError(t, err)
		order := random.Perm(exnode.CountBlocks(int64(len(allocation.data))))
		filledCount := random.IntN(len(order))
		for _, index := range order[:filledCount] {
			require.NoError(t, fill.Write(allocation.getBlock(index)))
		}
		reader := s.NewReader()
		reader.Wait = func(<-chan struct{}) error { return errWouldWait }
		content, err := reader.Open(allocation.id)
		require.NoError(t, err)
		requireBlocks := func(missingErr error) {
			for position, index := range order {
				offset, expected := allocation.getBlock(index)
				actual, err := io.ReadAll(content.GetData(offset, int64(len(expected))))
				if position < filledCount {
					require.Equal(t, expected, actual)
				} else {
					require.ErrorIs(t, err, missingErr)
				}
			}
		}
		requireBlocks(errWouldWait)
		results, _ := batch.Commit(0)
		require.ErrorIs(t, results[0], depoterr.ErrIncomplete)
		require.Error(t, fill.Write(allocation.getBlock(order[filledCount])))
		requireBlocks(depoterr.ErrIncomplete)
		reader.Close()
		s.requireReadError(depoterr.ErrAbsent, allocation)
		require.Zero(t, s.GetUsage().UsedBytes)
	}
}

func TestMemoryOfAFillIsRecycledOnlyAfterItsLastReader(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 16<<20)
	allocations := s.generateAllocations(9, 1000)
	batch, reader := s.buildFilledBatch(allocations[0]), s.NewReader()
	fill := s.FindFill(allocations[0].id)
	reader.Wait = func(<-chan struct{}) error { return nil }
	content, err := reader.Open(allocations[0].id)
	require.NoError(t, err)
	batch.Commit(0)
	s.buildFilledBatch(allocations[1:]...).Commit(0)
	actual, err := io.ReadAll(content.GetData(0, content.Length))
	require.NoError(t, err)
	require.Equal(t, allocations[0].data, actual)
	reader.Close()
	require.Nil(t, fill.memory)
}

func TestReaderOfAFillWakesOnlyForItsBlockOrTheEnd(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 16<<20)
	allocation, batch := s.generateAllocations(1, 4*exnode.BlockSize)[0], s.NewBatch(0)
	fill, err := allocation.addFill(batch)
	require.NoError(t, err)
	var arrivals []<-chan struct{} // by block
	for index := range int64(3) {
		_, err := fill.waitForBytes(index*exnode.BlockSize, 4*exnode.BlockSize, func(arrival <-chan struct{}) error {
			arrivals = append(arrivals, arrival)
			return io.ErrNoProgress
		})
		require.ErrorIs(t, err, io.ErrNoProgress)
	}
	listWoken := func() (blockIndexes []int) {
		for index, arrival := range arrivals {
			select {
			case <-arrival:
				blockIndexes = append(blockIndexes, index)
			default:
			}
		}
		return blockIndexes
	}
	require.NoError(t, fill.Write(allocation.getBlock(1)))
	require.Equal(t, []int{1}, listWoken())
	batch.Commit(0)
	require.Equal(t, []int{0, 1, 2}, listWoken())
}

func TestFillIsNotSealedAfterItsFreeOrFence(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 16<<20)
	allocations := s.generateAllocations(2, largeLength)
	freed, fenced := s.buildFilledBatch(allocations[0]), s.NewBatch(7)
	fill, err := allocations[1].addFill(fenced)
	require.NoError(t, err)
	require.NoError(t, fill.Write(0, allocations[1].data))
	require.NoError(t, s.Free(collectIDs(allocations[:1])))
	s.FenceTags([]uint64{7}, 0, 1)
	for _, batch := range []*Batch{freed, fenced} {
		results, _ := batch.Commit(0)
		require.ErrorIs(t, results[0], depoterr.ErrAbsent)
	}
	require.Zero(t, s.GetUsage().UsedBytes)
}
