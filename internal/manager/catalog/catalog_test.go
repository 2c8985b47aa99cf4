package catalog_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// stalledLog counts proposals and never commits them.
type stalledLog struct {
	catalog.Log
	proposalCount atomic.Int64
}

func (l *stalledLog) Propose(ctx context.Context, _ []byte) (consensus.Result, error) {
	l.proposalCount.Add(1)
	<-ctx.Done()
	return consensus.Result{}, ctx.Err()
}

func TestSmallCommandPassesQueuedLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &stalledLog{}
		replicated := catalog.New(catalogtest.New(t).Store, log)
		startProposal := func(byteCount int) {
			go func() {
				_, err := replicated.Propose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Cursor: make([]byte, byteCount)}}})
				assert.ErrorIs(t, err, context.Canceled)
			}()
			synctest.Wait()
		}
		startProposal(4 << 20) // larger than the whole limit
		startProposal(1 << 20)
		require.EqualValues(t, 1, log.proposalCount.Load())
		startProposal(100)
		require.EqualValues(t, 2, log.proposalCount.Load())
	})
}
