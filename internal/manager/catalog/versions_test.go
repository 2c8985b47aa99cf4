package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// enrollAlice is needed before StartEpoch, after which the catalog refuses unknown logins.
func (s session) enrollAlice() {
	s.MustPropose(s.t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: "alice", Role: "user", Site: "site-01", Enrolled: true}}})
}

func TestIfVersionRejectsAVersionThatARestoreDiscarded(t *testing.T) {
	s := startSession(t)
	s.enrollAlice()
	newConditionalFile := func(version uint64) *pb.FileUpdate {
		update := catalogtest.NewFile("/file", 1)
		update.Commit.IfVersion = &version
		return update
	}
	keptVersion := s.mustSaveFile(newConditionalFile(0)).GetVersion()
	for range 2 {
		s.StartEpoch()
		s.requireRejected(connect.CodeAborted, newConditionalFile(keptVersion+1))
	}
	s.mustSaveFile(newConditionalFile(keptVersion))
}

func TestVersionOfAHigherEpochCountsAsDiscarded(t *testing.T) {
	s := startSession(t)
	s.enrollAlice()
	s.mustSaveFile(catalogtest.NewFile("/file", 1))
	backupRevision := s.GetView().Revision()
	s.StartEpoch()
	update := catalogtest.NewFile("/file", 1)
	update.Commit.IfVersion = new(uint64(2*consensus.EpochLength + 1))
	s.requireRejected(connect.CodeAborted, update)
	lastKept, err := s.GetView().FindLastKeptRevision(2*consensus.EpochLength + 1)
	require.NoError(t, err)
	require.Equal(t, backupRevision, lastKept)
}
