package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// startNextLogEpoch has the effect of restoring a backup of the current state.
func (s session) startNextLogEpoch() {
	_, err := s.Store.Apply([]consensus.Entry{{Index: consensus.GetEpochStart(s.Store.AppliedIndex()) + 1<<40 + 1}})
	require.NoError(s.t, err)
}

func TestIfVersionRejectsAVersionThatARestoreDiscarded(t *testing.T) {
	s := startSession(t)
	newConditionalFile := func(version uint64) *pb.FileUpdate {
		update := catalogtest.NewFile("/file", 1)
		update.Commit.IfVersion = &version
		return update
	}
	keptVersion := s.mustSaveFile(newConditionalFile(0)).GetVersion()
	for range 2 {
		s.startNextLogEpoch()
		s.requireRejected(connect.CodeAborted, newConditionalFile(keptVersion+1))
	}
	s.mustSaveFile(newConditionalFile(keptVersion))
}
