package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// getAllocationID returns the allocation of the first extent of update on depot 1.
func (s session) getAllocationID(update *pb.FileUpdate) exnode.AllocationID {
	seed := exnode.KeySeed(update.GetExtents()[0].GetReplicas()[0].GetKeySeed())
	return seed.DeriveManageKey(s.token.GetGeneration(), string(update.GetPath()), 0).AllocationID()
}

// findOrphans returns the orphans among the allocations of updates on depot 1.
func (s session) findOrphans(updates ...*pb.FileUpdate) []exnode.AllocationID {
	var tagged []exnode.AllocationID
	for _, update := range updates {
		tagged = append(tagged, s.getAllocationID(update))
	}
	orphans, err := s.GetView().FindOrphans(1, []uint64{s.token.GetGeneration()}, tagged)
	require.NoError(s.t, err)
	return orphans
}

func TestOrphansAreTheUnlistedAllocationsOfAnEndedEpoch(t *testing.T) {
	for name, endEpoch := range map[string]func(session){
		"resume": func(s session) { s.resumeUpload(true) },
		"expire": func(s session) { s.AdvanceTime(25 * time.Hour) },
		"remove when interrupted": func(s session) {
			s.AdvanceTime(time.Minute)
			require.NoError(s.t, s.removeTree("/run"))
		},
		"remove when active": func(s session) {
			require.NoError(s.t, s.removeTree("/run"))
			s.AdvanceTime(time.Minute)
		},
		"close with an unknown outcome": func(s session) {
			request := &pb.CloseUploadRequest{Token: s.token, KeepResumable: true, OrphanDepotNumbers: []uint32{0, 1, 1000}}
			s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: request}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t).resumeUpload(false)
			moved, delayed := catalogtest.NewFile("/run/moved", 1), catalogtest.NewFile("/run/delayed", 1)
			pending := newRegistration("/run/pending", catalogtest.NewExtent(0, 1, 2, 3))
			s.mustSaveFile(moved)
			require.NoError(t, s.moveTree("/run/moved", "/moved"))
			s.saveFile(pending)
			delayedCommit := s.NewSaveCommand(s.ctx, s.token, delayed)
			require.Empty(t, s.findOrphans(moved, pending, delayed))

			endEpoch(s)
			require.Equal(t, []exnode.AllocationID{s.getAllocationID(delayed)}, s.findOrphans(moved, pending, delayed))
			_, err := s.Propose(s.ctx, delayedCommit)
			requireErrorCode(t, connect.CodeAborted, err)
		})
	}
}

func TestLiveClientKeepsItsAllocationsAfterAPauseOrARemoval(t *testing.T) {
	s, file := startSession(t).resumeUpload(false), catalogtest.NewFile("/run/file", 1)
	require.NoError(t, s.removeTree("/run"))
	s.mustSaveFile(catalogtest.NewFile("/run/first", 1))
	s.AdvanceTime(time.Hour)
	require.Empty(t, s.findOrphans(file))
	s.mustSaveFile(file)
}

func TestRestoredCatalogFindsNoOrphans(t *testing.T) {
	s := startSession(t).resumeUpload(false)
	s.enrollAlice()
	s.StartEpoch()
	s.resumeUpload(true)
	require.Empty(t, s.findOrphans(catalogtest.NewFile("/run/committed-after-the-backup", 1)))
}
