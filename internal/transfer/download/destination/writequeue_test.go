package destination

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// startWrites returns once each of writeCount concurrent writes has ended or is blocked.
func startWrites(queue *writeQueue, writeCount int) <-chan error {
	results := make(chan error, writeCount)
	for offset := range int64(writeCount) {
		go func() { results <- queue.write(offset, nil) }()
	}
	synctest.Wait()
	return results
}

func TestBacklogKeepsEveryWriterBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 16
		var exclusiveCount, mappedCount atomic.Int32
		finishExclusive, finishMapped := make(chan error), make(chan error)
		results := startWrites(&writeQueue{
			writeExclusive: func(int64, []byte) error { exclusiveCount.Add(1); return <-finishExclusive },
			writeMapped:    func(int64, []byte) error { mappedCount.Add(1); return <-finishMapped },
		}, writeCount)
		require.EqualValues(t, maxMappedWriters, mappedCount.Load())
		require.Empty(t, results)

		close(finishMapped)
		synctest.Wait()
		require.Len(t, results, writeCount-minBacklogForMapping)
		require.EqualValues(t, 1, exclusiveCount.Load())

		close(finishExclusive)
		for range writeCount {
			require.NoError(t, <-results)
		}
		require.EqualValues(t, writeCount, exclusiveCount.Load()+mappedCount.Load())
	})
}

func TestFailedMappedWriteReturnsTheResultOfAWriteCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 16
		finish := make(chan struct{})
		results := startWrites(&writeQueue{
			writeExclusive: func(int64, []byte) error { <-finish; return syscall.ENOSPC },
			writeMapped:    func(int64, []byte) error { return errors.ErrUnsupported },
		}, writeCount)
		close(finish)
		for range writeCount {
			require.ErrorIs(t, <-results, syscall.ENOSPC)
		}
	})
}
